//! The replicas whose vote a move has taken away, though their own copies may not show it yet.
//!
//! Such a replica can neither lead nor send a snapshot, so its copy can replace no other. It may never
//! learn that, and so the node that asks goes by its own log.

use crate::Node;
use quillmark_model::{GroupId, LogSummary, Membership, ReplicaId};
use quillmark_replica::Replica;
use tokio::task::block_in_place;

/// What this node's log of a group says, if it has one.
pub(super) struct Leavers(Option<LogSummary>);

impl Leavers {
    pub(super) fn of(node: &Node, group: GroupId) -> Leavers {
        let summary = |it: &Replica<_>| it.status().id.and_then(|_| it.summary());
        Leavers(block_in_place(|| node.replicas.inspect(group, summary)).flatten())
    }

    /// Whether an entry takes the vote of `replica`. Even a condemned leader would commit that.
    pub(super) fn may_have_left(&self, replica: ReplicaId) -> bool {
        self.0.as_ref().is_some_and(|it| has_dropped(&it.latest, replica))
    }

    /// Whether that entry is known to be committed.
    pub(super) fn has_left(&self, replica: ReplicaId) -> bool {
        self.0.as_ref().is_some_and(|it| has_dropped(&it.committed, replica))
    }
}

/// A log that lags gives no vote to a newcomer either, but that one is later than all its voters.
fn has_dropped(membership: &Membership, replica: ReplicaId) -> bool {
    !membership.votes(replica) && replica.version() <= membership.newest_voter
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_end_of_joint_consensus_drops_a_replica_and_never_a_newcomer() {
        let [first, second, leaver] = [1, 2, 3].map(|node| ReplicaId::new(node, 1));
        let newcomer = ReplicaId::new(4, 2);
        let before = Membership::bootstrap([first, second, leaver].into());
        let voters = [first, second, newcomer].into();
        let after = Membership { voters, newest_voter: 2, ..before.clone() };
        let joint = Membership { outgoing: before.voters.clone(), ..after.clone() };
        let steps = [before, joint, after];
        let dropped = |replica| steps.each_ref().map(|it| has_dropped(it, replica));
        assert_eq!(dropped(leaver), [false, false, true]);
        assert_eq!([first, newcomer].map(dropped), [[false; 3]; 2]);
    }
}
