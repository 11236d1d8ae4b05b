//! Gets the permits that a round of expiry needs.

use crate::Node;
use futures::{StreamExt, stream::FuturesUnordered};
use quillmark_ledger::Thresholds;
use quillmark_model::{Disk, DiskId, NodeId};
use quillmark_proto::{GetHorizonRequest, NodeHorizon};
use quillmark_runtime::expiry::{Permit, Protected};
use std::time::Duration;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

const TIMEOUT: Duration = Duration::from_secs(5);
/// A majority is enough, but the others have this long to add what only they know.
const FOR_ALL_ANSWERS: Duration = Duration::from_millis(250);
const POLL: Duration = Duration::from_millis(10);

/// The latest, which the groups of one round share.
#[derive(Default)]
pub(super) struct Permits(Mutex<Option<Permit>>);

impl Permits {
    /// See [`Permit::limit`]. It asks for a new one if it must.
    pub(super) async fn limit(&self, node: &Node) -> Option<Thresholds> {
        let mut latest = self.0.lock().await;
        if let Some(limit) = latest.as_mut().and_then(|it| it.limit(node)) {
            return Some(limit);
        }
        let ((permit, nodes), began) = (Permit::ask(node)?, Instant::now());
        let permit = latest.insert(permit);
        let mut calls = FuturesUnordered::from_iter(nodes.into_iter().map(|id| held_at(node, id)));
        while began.elapsed() < TIMEOUT {
            tokio::select! {
                Some(Some((disk, held))) = calls.next() => permit.hear(disk, held),
                () = sleep(POLL) => {}
            }
            if (calls.is_empty() || began.elapsed() >= FOR_ALL_ANSWERS)
                && let Some(limit) = permit.limit(node)
            {
                return Some(limit);
            }
        }
        None
    }
}

async fn held_at(node: &Node, id: NodeId) -> Option<(Disk, Protected)> {
    if id == node.settings.id {
        return Some((
            Disk { node: id, id: node.disk },
            node.budget.protected_timestamps.held(node.clock.now()),
        ));
    }
    let answer = node.calls().ask(id, GetHorizonRequest::default(), TIMEOUT).await?;
    Some((Disk { node: id, id: DiskId(answer.disk?.id) }, held_in(&answer)))
}

fn held_in(answer: &NodeHorizon) -> Protected {
    Protected { after: answer.held_after, is_incomplete: !answer.has_all_holds }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_too_old_to_speak_of_holds_has_not_said_that_there_are_none() {
        assert!(held_in(&NodeHorizon::default()).is_incomplete);
    }
}
