//! `Cluster.Move`: asks the directory for a move, then watches it happen.
//!
//! The move itself needs nothing from here, so it goes on if the caller or this node leaves.

use crate::Node;
use futures::StreamExt;
use quillmark_client::NodeConnection;
use quillmark_coordinator::Committed;
use quillmark_gateway::Removals;
use quillmark_model::{GroupId, MapVersion, NodeId};
use quillmark_placement::{Command, Map, Outcome, Refused, Removal};
use quillmark_proto::{GetStatusRequest, MoveRequest, Removed};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

const POLL: Duration = Duration::from_millis(50);
const ANSWER_LIMIT: Duration = Duration::from_secs(1);
/// How long a move waits for an earlier move of the same group to finish.
const QUEUE_LIMIT: Duration = Duration::from_secs(10);

pub(super) async fn start(node: Arc<Node>, request: MoveRequest) -> Result<Removals, Status> {
    let MoveRequest { groups, from, to, move_id } = request;
    // Even a caller without an id needs one, because the way to the directory retries.
    let move_id = match &move_id[..] {
        [] => rand::random(),
        id => id
            .try_into()
            .map_err(|_| Status::invalid_argument("a move id must be empty or 16 bytes"))?,
    };
    let Committed { outcome, version } =
        record(&node, Command::Move { groups, from, to, move_id: Some(move_id) }).await?;
    let Outcome::Moving(pending) = outcome else {
        return Err(Status::internal("the move was not recorded as one"));
    };
    let watch = Watch { node, from, version, pending, done: Vec::new(), connection: None };
    let reports =
        futures::stream::unfold(watch, async |mut watch| Some((watch.next().await?, watch)));
    Ok(reports.boxed())
}

async fn record(node: &Node, command: Command) -> Result<Committed, Status> {
    let give_up = Instant::now() + QUEUE_LIMIT;
    loop {
        match node.control.command(command.clone()).await? {
            Ok(recorded) => return Ok(recorded),
            Err(refused) if refused.is_retryable() && Instant::now() < give_up => {
                sleep(4 * POLL).await
            }
            Err(refused) => return Err(status_of(&refused)),
        }
    }
}

fn status_of(refused: &Refused) -> Status {
    match refused {
        _ if refused.is_retryable() => Status::unavailable(refused.to_string()),
        Refused::WrongStanding { .. }
        | Refused::CostsMajority { .. }
        | Refused::NowhereToPut(_) => Status::failed_precondition(refused.to_string()),
        _ => Status::invalid_argument(refused.to_string()),
    }
}

struct Watch {
    node: Arc<Node>,
    from: NodeId,
    /// The last version of the map looked at, or the one that recorded the move.
    version: MapVersion,
    /// Replicas that the map still has.
    pending: Vec<Removal>,
    /// Replicas that had left the map by this version, but may still be running.
    done: Vec<(Removal, MapVersion)>,
    connection: Option<NodeConnection>,
}

impl Watch {
    /// The next removals that are final, or `None` once all have been reported.
    async fn next(&mut self) -> Option<Result<Removed, Status>> {
        while !(self.pending.is_empty() && self.done.is_empty()) {
            if let Some(view) =
                self.node.view.load_full().filter(|view| view.map().version() >= self.version)
            {
                self.note_done(view.map());
                let enforced =
                    if self.done.is_empty() { 0 } else { self.enforced_version(view.map()).await };
                let finished = self.done.extract_if(.., |(_, version)| *version <= enforced);
                let (groups, replicas): (Vec<_>, Vec<_>) =
                    finished.map(|(removal, _)| (removal.group, removal.replica.0)).unzip();
                if !groups.is_empty() {
                    return Some(Ok(Removed { groups, replicas }));
                }
                if let Some(group) = self.called_off(view.map()).filter(|_| self.done.is_empty()) {
                    self.pending.clear();
                    let reason = format!("group {group} stays where it is: its target was lost");
                    return Some(Err(Status::aborted(reason)));
                }
            }
            sleep(POLL).await;
        }
        None
    }

    /// A group whose replica is wanted again.
    fn called_off(&self, map: &Map) -> Option<GroupId> {
        let is_wanted = |removal: &&Removal| {
            map.assignment(removal.group).is_some_and(|it| it.wanted.contains(&removal.replica))
        };
        self.pending.iter().find(is_wanted).map(|removal| removal.group)
    }

    fn note_done(&mut self, map: &Map) {
        self.version = map.version();
        let is_gone = |removal: &mut Removal| {
            let mut replicas = map
                .assignment(removal.group)
                .into_iter()
                .flat_map(|assignment| assignment.replicas());
            !replicas.any(|replica| replica == removal.replica)
        };
        self.done
            .extend(self.pending.extract_if(.., is_gone).map(|removal| (removal, map.version())));
    }

    /// The version up to which `from` can never again act on a removed replica. 0 if it does not say.
    async fn enforced_version(&mut self, map: &Map) -> MapVersion {
        if map.node(self.from).is_none_or(|record| record.standing.is_gone()) {
            return map.version();
        }
        let answer = timeout(ANSWER_LIMIT, self.ask()).await.ok().flatten();
        if answer.is_none() {
            self.connection = None;
        }
        answer.unwrap_or(0)
    }

    async fn ask(&mut self) -> Option<MapVersion> {
        if self.connection.is_none() {
            let tls = self.node.identity.as_ref().map(|identity| identity.tonic_client_config());
            self.connection =
                NodeConnection::open(&self.node.client_address(self.from)?, tls.as_ref())
                    .await
                    .ok();
        }
        let status = self
            .connection
            .as_ref()?
            .cluster()
            .get_status(GetStatusRequest::default())
            .await
            .ok()?
            .into_inner();
        (status.id == self.from).then_some(status.enforced_map_version)
    }
}
