//! Gathering the reports on a group's copies, and the verifications that a rule asks for.

use super::{
    peers, report,
    verification::{self, Pace},
};
use crate::Node;
use futures::future::join_all;
use quillmark_integrity::{CopyReport, Finding, Ruling, Unverified};
use quillmark_model::{Data, GroupId, ReplicaId, World};
use std::time::Duration;
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

/// How long a follower is given to store what its leader has.
const LAG_TIMEOUT: Duration = Duration::from_secs(5);
const LAG_POLL: Duration = Duration::from_millis(100);

/// Of each copy its replica, its id and its standing.
pub(super) type Names = Vec<(u64, u64, i32)>;

pub(super) struct Survey {
    pub(super) group: GroupId,
    pub(super) own: CopyReport,
    /// Of the other members that have answered. They were asked after `own` was taken.
    pub(super) others: Vec<CopyReport>,
}

impl Survey {
    /// `None` if the map has no replica of the group here.
    pub(super) async fn take(node: &Node, group: GroupId) -> Option<Survey> {
        let own = block_in_place(|| report::describe(node, group))?;
        Some(Survey::beside(node, group, own).await)
    }

    pub(super) async fn beside(node: &Node, group: GroupId, own: CopyReport) -> Survey {
        let others = members(node, group).into_iter().filter(|id| id.0 != own.replica);
        let others = join_all(others.map(|id| peers::describe(node, group, id))).await;
        Survey { group, own, others: others.into_iter().flatten().collect() }
    }

    /// Has copies verified until `rule` gives its answer. `None` if this node's own is gone
    /// meanwhile.
    pub(super) async fn decide<T>(
        &mut self,
        node: &Node,
        rule: impl Fn(&CopyReport, &[CopyReport]) -> Ruling<T>,
    ) -> Option<T> {
        loop {
            let replicas = match rule(&self.own, &self.others) {
                Ok(answer) => return Some(answer),
                Err(Unverified(replicas)) => replicas,
            };
            let proofs = join_all(replicas.iter().map(|&id| prove(node, self.group, id))).await;
            for (id, proof) in replicas.into_iter().zip(proofs) {
                if id.0 == self.own.replica {
                    self.own = proof.filter(|it| it.copy == self.own.copy)?;
                } else {
                    self.others.retain(|it| it.replica != id.0);
                    self.others.extend(proof);
                }
            }
        }
    }

    /// Tells the copies that were shown from any others that the group may come to have.
    pub(super) fn names(&self) -> Names {
        let all = self.others.iter().chain([&self.own]);
        let mut names = Vec::from_iter(all.map(|it| (it.replica, it.copy, it.standing)));
        names.sort_unstable();
        names
    }
}

/// The group's replicas, by the map.
pub(super) fn members(node: &Node, group: GroupId) -> Vec<ReplicaId> {
    let view = node.view.load();
    let assignment = view.as_ref().and_then(|view| view.assignment(group));
    assignment.into_iter().flat_map(|it| it.replicas()).collect()
}

async fn prove(node: &Node, group: GroupId, replica: ReplicaId) -> Option<CopyReport> {
    let proof = match replica.node() == node.settings.id {
        true => verification::prove(node, group, Pace::Awaited).await,
        false => peers::prove(node, group, replica).await,
    };
    proof.filter(|it| it.replica == replica.0 && it.finding() != Finding::Unread)
}

/// Has `replicas` verify their copies once they have come as far as this node's. For when the
/// group's sums have changed, so that those which now fail need not wait for the scrubber.
pub(super) fn expose(node: &Node, group: GroupId, replicas: Vec<ReplicaId>) {
    let shared = node.this.upgrade().expect("the node is running");
    node.snapshots.runtime().spawn(async move {
        let node = &*shared;
        let index = block_in_place(|| node.state.applied(group)).map_or(0, |it| it.position.index);
        let until = Instant::now() + LAG_TIMEOUT;
        let expose = async |replica: ReplicaId| {
            while replica.node() != node.settings.id
                && Instant::now() < until
                && peers::describe(node, group, replica).await.is_none_or(|it| it.index < index)
            {
                sleep(LAG_POLL).await;
            }
            prove(node, group, replica).await
        };
        join_all(replicas.into_iter().map(expose)).await;
    });
}
