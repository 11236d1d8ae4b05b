//! A copy of a group on its way to another member.

use crate::{Turn, consensus::Consensus};
use quillmark_model::{Applied, Position, ReplicaId};

/// Asks for the group's current copy to be sent to another replica.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
#[derive(Hash)]
pub struct SnapshotOrder {
    pub from: ReplicaId,
    pub to: ReplicaId,
    /// Who gave the order, and gets the acknowledgement. It may be the sender itself.
    pub leader: ReplicaId,
    /// The term that it leads, or [`Self::NO_TERM`].
    pub term: u64,
    /// Whether the group can commit nothing until it arrives. An order that becomes so is repeated.
    pub is_urgent: bool,
    /// Whether it is for a learner, and so part of a move.
    pub is_move: bool,
}

impl SnapshotOrder {
    /// Marks a copy from a candidate, for a voter that has none and so cannot vote. It holds only what
    /// is committed, so any member can give it. It names no leader, and replaces no other copy.
    pub const NO_TERM: u64 = 0;

    /// For the member that `sender` belongs to, in its present term.
    pub(crate) fn new(
        sender: &Consensus,
        leader: ReplicaId,
        to: ReplicaId,
        is_urgent: bool,
    ) -> Self {
        let is_move = !sender.membership().votes(to);
        SnapshotOrder { from: sender.id(), to, leader, term: sender.term(), is_urgent, is_move }
    }

    /// Whether a follower is to send it.
    pub fn is_delegated(&self) -> bool {
        self.from != self.leader
    }
}

/// A received snapshot.
#[derive(Debug, Clone)]
pub struct Snapshot {
    /// The member that sent it.
    pub from: ReplicaId,
    /// As in its order.
    pub leader: ReplicaId,
    /// As in its order.
    pub term: u64,
    /// The sender's record, renamed to the receiving replica and its new copy.
    pub applied: Applied,
}

impl Snapshot {
    pub(crate) fn is_from_leader(&self) -> bool {
        self.term != SnapshotOrder::NO_TERM
    }

    /// Whether the member that sent it, or the one that ordered it, must be ignored.
    pub(crate) fn is_shut_out<T>(&self, turn: &Turn<'_, T>) -> bool {
        [self.from, self.leader].into_iter().any(|id| turn.world.shuts_out(turn.group, id))
    }

    /// A term that its sender had reached.
    pub(crate) fn least_term(&self) -> u64 {
        if self.is_from_leader() { self.term } else { self.applied.position.term }
    }

    /// Whether it can be the state of a group that its receiver belongs to.
    pub(crate) fn is_sound(&self) -> bool {
        let applied = &self.applied;
        applied.membership.members().any(|member| member == applied.replica)
            && applied.position.index >= Position::BOOTSTRAP.index
            && (Position::BOOTSTRAP.term..=self.least_term()).contains(&applied.position.term)
    }
}
