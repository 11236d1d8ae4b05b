//! The calls of `Move` that wait for their removals, by the node that the replicas are leaving.

use parking_lot::Mutex;
use quillmark_control::{RemovalAck, RemovalReport, RemovalWatch};
use quillmark_model::NodeId;
use quillmark_placement::Map;
use quillmark_proto::Removed;
use rustc_hash::FxHashMap;
use tokio::sync::{
    mpsc::{self, error::TrySendError},
    watch,
};
use tonic::Status;

/// Of the groups that stay where they are, an error names this many.
const MAX_NAMED: usize = 100;

#[derive(Default)]
pub(crate) struct Watches {
    /// The nodes that replicas are leaving. Each is listed while its task runs.
    sources: Mutex<FxHashMap<NodeId, Source>>,
    /// The latest that this node has given itself.
    pub(crate) own_ack: watch::Sender<Option<RemovalAck>>,
}

#[derive(Default)]
struct Source {
    /// The calls that its task has yet to take up.
    arrivals: Vec<Call>,
    ack: Option<RemovalAck>,
}

impl Watches {
    pub(crate) fn keep_removal_ack(&self, from: NodeId, ack: RemovalAck) {
        self.sources.lock().entry(from).and_modify(|source| source.ack = Some(ack));
    }

    /// Returns whether `source` had no task, so that the caller must start one.
    pub(super) fn add(&self, source: NodeId, call: Call) -> bool {
        let mut sources = self.sources.lock();
        let is_new = !sources.contains_key(&source);
        sources.entry(source).or_default().arrivals.push(call);
        is_new
    }

    pub(super) fn ack(&self, source: NodeId) -> Option<RemovalAck> {
        self.sources.lock()[&source].ack
    }

    /// Adds the new calls to `calls`. If there are then none, the task must end.
    pub(super) fn take(&self, source: NodeId, calls: &mut Vec<Call>) -> bool {
        let mut sources = self.sources.lock();
        let listed = sources.get_mut(&source).expect("a source is listed while its task runs");
        calls.append(&mut listed.arrivals);
        if calls.is_empty() {
            sources.remove(&source);
        }
        !calls.is_empty()
    }
}

pub(super) struct Call {
    pub(super) watch: RemovalWatch,
    pub(super) report_voted_out: bool,
    pub(super) reports: mpsc::Sender<Result<Removed, Status>>,
}

impl Call {
    /// Reports what is new, if the caller has room for it. Returns whether more is to come.
    pub(super) fn report(&mut self, map: &Map, ack: Option<RemovalAck>) -> bool {
        let room = match self.reports.try_reserve() {
            Ok(room) => room,
            Err(TrySendError::Full(())) => return true,
            Err(TrySendError::Closed(())) => return false,
        };
        let RemovalReport { mut voted_out, removed } = self.watch.advance(map, ack);
        if !self.report_voted_out {
            voted_out.clear();
        }
        let (is_over, called_off) = (self.watch.is_over(), self.watch.called_off());
        if !(removed.is_empty() && voted_out.is_empty()) {
            let (groups, replicas) = removed.iter().map(|it| (it.group, it.replica.0)).unzip();
            room.send(Ok(Removed { groups, replicas, voted_out }));
            return !(is_over && called_off.is_empty());
        }
        // Last, since it ends the call.
        if is_over && !called_off.is_empty() {
            let (count, named) = (called_off.len(), &called_off[..called_off.len().min(MAX_NAMED)]);
            let reason = format!(
                "{count} groups stay, as their target was lost or a repair comes first: {named:?}"
            );
            room.send(Err(Status::aborted(reason)));
        }
        !is_over
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_model::{ClusterId, DiskId, IncarnationId, ReplicaId};
    use quillmark_placement::{InitialNode, Location, Removal};

    const ACK: Option<RemovalAck> = Some(RemovalAck { disk: DiskId(4), enforced: 1 });

    /// One group is gone from node 4. Another is called off, if `with_stayer`.
    fn call(with_stayer: bool) -> (Map, Call, mpsc::Receiver<Result<Removed, Status>>) {
        let initial_node = |node: NodeId| InitialNode {
            node,
            location: Location {
                client: "a:1".into(),
                peer: "a:2".into(),
                zone: None,
                witness: false,
            },
            disk: DiskId(node.into()),
            incarnation: IncarnationId(0),
        };
        let map = Map::initial(ClusterId(1), 24, &[1, 2, 3, 4].map(initial_node)).unwrap();
        let removal = |is_listed| {
            let group = (0..24).find(|&it| map.replica_on(it, 4).is_some() == is_listed).unwrap();
            Removal { group, replica: ReplicaId::new(4, 1) }
        };
        let pending = [removal(false)].into_iter().chain(with_stayer.then(|| removal(true)));
        let (reports, receiver) = mpsc::channel(1);
        let watch = RemovalWatch::new(pending.collect(), 1);
        (map, Call { watch, report_voted_out: false, reports }, receiver)
    }

    #[test]
    fn a_removal_is_reported_once_it_is_enforced_and_the_caller_has_room() {
        let (map, mut call, mut reports) = call(false);
        call.report_voted_out = true;
        assert!(call.report(&map, None) && call.report(&map, ACK));
        let first = reports.try_recv().unwrap().unwrap();
        assert_eq!((first.voted_out.len(), first.groups.len()), (1, 0));
        assert!(!call.report(&map, ACK));
        assert_eq!(reports.try_recv().unwrap().unwrap().groups, first.voted_out);
    }

    #[test]
    fn a_group_that_stays_ends_the_call_only_after_the_others_are_reported() {
        let (map, mut call, mut reports) = call(true);
        assert!(call.report(&map, None) && reports.is_empty());
        assert!(call.report(&map, ACK));
        assert_eq!(reports.try_recv().unwrap().unwrap().groups.len(), 1);
        assert!(!call.report(&map, ACK));
        assert_eq!(reports.try_recv().unwrap().unwrap_err().code(), tonic::Code::Aborted);
    }

    #[test]
    fn a_caller_that_has_left_is_forgotten() {
        let (map, mut call, _) = call(false);
        assert!(!call.report(&map, None));
    }
}
