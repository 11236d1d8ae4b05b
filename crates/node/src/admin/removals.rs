//! Tells the callers of `Move` which of their removals have become final.
//!
//! One task looks after all that leave the same node, so a thousand calls cost that node no more
//! questions or connections than one does.

use crate::Node;
use futures::StreamExt;
use parking_lot::Mutex;
use quillmark_client::NodeConnection;
use quillmark_gateway::Removals;
use quillmark_model::{GroupId, MapVersion, NodeId};
use quillmark_placement::{Map, Progress, Removal};
use quillmark_proto::{GetStatusRequest, Removed};
use rustc_hash::FxHashMap;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc::{self, error::TrySendError};
use tokio::time::{sleep, timeout};
use tonic::Status;

const POLL: Duration = Duration::from_millis(50);
const ANSWER_LIMIT: Duration = Duration::from_secs(1);
/// Of the groups that stay where they are, an error names this many.
const MOST_NAMED: usize = 100;

/// The calls that each source's task has yet to take up. A source is listed while its task runs.
#[derive(Default)]
pub(crate) struct Arrivals(Mutex<FxHashMap<NodeId, Vec<Watch>>>);

/// Reports on `pending`, which the map has shown since `version`.
pub(super) fn watch(
    node: &Arc<Node>,
    from: NodeId,
    pending: Vec<Removal>,
    version: MapVersion,
) -> Removals {
    let (watch, mut reports) = Watch::new(pending, version);
    let start_task = || {
        tokio::spawn(follow(node.clone(), Source { id: from, connection: None, is_silent: false }));
        Vec::new()
    };
    node.watches.0.lock().entry(from).or_insert_with(start_task).push(watch);
    futures::stream::poll_fn(move |context| reports.poll_recv(context)).boxed()
}

async fn follow(node: Arc<Node>, mut source: Source) {
    let mut watches = Vec::new();
    while node.watches.take(source.id, &mut watches) {
        let mut enforced = 0;
        if let Some(view) = node.view.load_full() {
            watches.iter_mut().for_each(|watch| watch.look(view.map()));
            if watches.iter().any(|watch| !watch.gone.is_empty()) {
                enforced = source.enforced_version(&node, view.map()).await;
            }
        }
        watches.retain_mut(|watch| watch.report(enforced));
        sleep(POLL).await;
    }
}

impl Arrivals {
    /// Adds the new calls to `watches`. If there are then none, the task must end.
    fn take(&self, source: NodeId, watches: &mut Vec<Watch>) -> bool {
        let mut arrivals = self.0.lock();
        watches.append(arrivals.get_mut(&source).expect("a source is listed while its task runs"));
        if watches.is_empty() {
            arrivals.remove(&source);
        }
        !watches.is_empty()
    }
}

type Report = Result<Removed, Status>;

/// One call's removals.
struct Watch {
    reports: mpsc::Sender<Report>,
    /// Older maps have been looked at, or do not show the move.
    next_version: MapVersion,
    /// Replicas that the map still has.
    pending: Vec<Removal>,
    /// Replicas that had left the map by this version, but may still be running.
    gone: Vec<(Removal, MapVersion)>,
    called_off: Vec<GroupId>,
}

impl Watch {
    fn new(pending: Vec<Removal>, next_version: MapVersion) -> (Watch, mpsc::Receiver<Report>) {
        let (reports, receiver) = mpsc::channel(1);
        let (gone, called_off) = Default::default();
        (Watch { reports, next_version, pending, gone, called_off }, receiver)
    }

    fn look(&mut self, map: &Map) {
        if map.version() < self.next_version {
            return;
        }
        self.next_version = map.version() + 1;
        self.pending.retain(|&removal| {
            match removal.progress(map) {
                Progress::UnderWay => return true,
                Progress::Gone => self.gone.push((removal, map.version())),
                Progress::CalledOff => self.called_off.push(removal.group),
            }
            false
        });
    }

    /// Reports what is final once the source has `enforced` a version. Returns whether more is to come.
    fn report(&mut self, enforced: MapVersion) -> bool {
        let room = match self.reports.try_reserve() {
            Ok(room) => room,
            Err(TrySendError::Full(())) => return true,
            Err(TrySendError::Closed(())) => return false,
        };
        let finished = self.gone.extract_if(.., |(_, version)| *version <= enforced);
        let (groups, replicas): (Vec<_>, Vec<_>) =
            finished.map(|(removal, _)| (removal.group, removal.replica.0)).unzip();
        let is_waiting = !(self.pending.is_empty() && self.gone.is_empty());
        if !groups.is_empty() {
            room.send(Ok(Removed { groups, replicas }));
            return is_waiting || !self.called_off.is_empty();
        }
        // Last, since it ends the call.
        if !is_waiting && !self.called_off.is_empty() {
            let count = self.called_off.len();
            let named = &self.called_off[..count.min(MOST_NAMED)];
            let reason = format!("{count} groups stay, as their target was lost: {named:?}");
            room.send(Err(Status::aborted(reason)));
        }
        is_waiting
    }
}

/// The node that replicas are leaving.
struct Source {
    id: NodeId,
    connection: Option<NodeConnection>,
    is_silent: bool,
}

impl Source {
    /// The version up to which it can never again act on a removed replica. 0 if it does not say.
    async fn enforced_version(&mut self, node: &Node, map: &Map) -> MapVersion {
        let answer = timeout(ANSWER_LIMIT, self.ask(node)).await.ok().flatten();
        if answer.is_none() {
            self.connection = None;
            // It may never say, and its replicas can gather no majority.
            if !map.is_in_cluster(self.id)
                && node.departures.is_long_gone(self.id, node.clock.now())
            {
                return map.version();
            }
            if !self.is_silent {
                tracing::warn!(node = self.id, "removals wait for a node's client port to answer");
            }
        }
        self.is_silent = answer.is_none();
        answer.unwrap_or(0)
    }

    async fn ask(&mut self, node: &Node) -> Option<MapVersion> {
        if self.connection.is_none() {
            let tls = node.identity.as_ref().map(|identity| identity.tonic_client_config());
            let address = node.client_address(self.id)?;
            self.connection = NodeConnection::open(&address, tls.as_ref()).await.ok();
        }
        let mut cluster = self.connection.as_ref()?.cluster();
        let status = cluster.get_status(GetStatusRequest::default()).await.ok()?.into_inner();
        (status.id == self.id).then_some(status.enforced_map_version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_model::ReplicaId;

    fn gone(group: GroupId, version: MapVersion) -> (Removal, MapVersion) {
        (Removal { group, replica: ReplicaId::new(1, 1) }, version)
    }

    #[test]
    fn a_removal_is_reported_once_it_is_enforced_and_the_caller_has_room() {
        let (mut watch, mut reports) = Watch::new(Vec::new(), 2);
        watch.gone = vec![gone(7, 3), gone(8, 4)];
        assert!(watch.report(2) && reports.is_empty());
        assert!(watch.report(3) && watch.report(4));
        assert_eq!(reports.try_recv().unwrap().unwrap().groups, [7]);
        assert!(!watch.report(4));
        assert_eq!(reports.try_recv().unwrap().unwrap().groups, [8]);
    }

    #[test]
    fn a_group_that_stays_ends_the_call_only_after_the_others_are_reported() {
        let (mut watch, mut reports) = Watch::new(Vec::new(), 2);
        (watch.gone, watch.called_off) = (vec![gone(7, 3)], vec![8]);
        assert!(watch.report(2) && reports.is_empty());
        assert!(watch.report(3));
        assert_eq!(reports.try_recv().unwrap().unwrap().groups, [7]);
        assert!(!watch.report(3));
        assert_eq!(reports.try_recv().unwrap().unwrap_err().code(), tonic::Code::Aborted);
    }

    #[test]
    fn a_caller_that_has_left_is_forgotten() {
        let (mut watch, _) = Watch::new(vec![gone(7, 3).0], 2);
        assert!(!watch.report(0));
    }
}
