//! Which requests and entries a member has no room for.

use super::{Member, waiting::Waiting};
use crate::{
    Turn,
    consensus::{Consensus, memory_of},
    headroom::Claim,
};
use quillmark_ledger::{Command, Oversized};
use quillmark_model::{Entry, METADATA_GROUP, NodeId, ReplicaId, Strain, Urgency};
use quillmark_proto::{Refusal, Request, account_hash};

impl<T> Member<T> {
    pub(crate) fn enqueue(
        &mut self,
        request: Request,
        oversized: Option<Oversized>,
        ticket: T,
        turn: &mut Turn<'_, T>,
    ) {
        let waiting = Waiting::new(request, oversized, ticket);
        // The metadata group must go on, since it may take a repair to free the memory.
        // Nor is a step turned away that ends an intent, for which other requests wait.
        if turn.group != METADATA_GROUP
            && !waiting.request.ends_work()
            && (self.lacks_memory_for(&waiting, turn)
                || self.consensus.is_leader()
                    && self.lasting.pace.is_overbooked(&waiting.request, turn))
        {
            // It may take this member's election to free that memory, so the client counts as waiting.
            self.has_turned_away = !self.consensus.is_leader();
            return turn.refuse(waiting.ticket, Refusal::busy(100_000));
        }
        if let Some(refusal) = self.lacks_disk_for(&waiting, turn) {
            return turn.refuse(waiting.ticket, refusal);
        }
        if let Some(complaint) = self.strain_against(&waiting, turn) {
            let message = format!("the leader cannot take this now: {complaint}");
            return turn.refuse(waiting.ticket, Refusal { message, ..Refusal::busy(100_000) });
        }
        self.requests.enqueue(waiting);
    }

    fn lacks_disk_for(&self, waiting: &Waiting<T>, turn: &Turn<'_, T>) -> Option<Refusal> {
        if !turn.world.is_room_short() || !waiting.adds_data() {
            return None;
        }
        full_voter(&self.consensus, turn).map(Refusal::disk_full).or_else(|| {
            let hash = account_hash(&waiting.request.account);
            let refuses = |id| turn.world.refuses_account(id, hash);
            voter_without_room(&self.consensus, turn, refuses).map(Refusal::account_too_large)
        })
    }

    /// What keeps the state store from a request. Nothing could answer one that waited there.
    fn strain_against(&self, waiting: &Waiting<T>, turn: &Turn<'_, T>) -> Option<&'static str> {
        let strain = turn.budget.strain();
        let is_refused =
            strain == Strain::Stalled || strain == Strain::Overrun && waiting.adds_data();
        let applies = is_refused && turn.group != METADATA_GROUP && self.consensus.is_leader();
        strain.complaint().filter(|_| applies)
    }

    fn lacks_memory_for(&self, waiting: &Waiting<T>, turn: &Turn<'_, T>) -> bool {
        // Only a hot group's index can grow too large to be dropped.
        let grows_index = || {
            !waiting.request.request_id.is_empty()
                && waiting.request.writes()
                && self.lasting.pace.urgency(turn.now) == Urgency::Hot
        };
        let is_short = waiting.is_oversized && !turn.budget.has_room_for_large_replies()
            || turn.budget.is_exhausted() && !self.is_modest(waiting, turn);
        // Its group has just committed its first try, so it will hold that value for only a round trip.
        let is_brief = || {
            waiting.moves_one_value()
                && self.requests.is_empty()
                && !turn.budget.is_behind_with_applying()
        };
        is_short && !is_brief()
            || turn.budget.index_bytes() > turn.budget.limits.index_bytes && grows_index()
    }

    /// Whether a request is small, and all that this group asks of the node's memory. The entries that
    /// fill it may belong to groups without a majority, which must not stop those that have one.
    fn is_modest(&self, waiting: &Waiting<T>, turn: &Turn<'_, T>) -> bool {
        self.requests.is_empty()
            && (self.lasting.retention.budgeted_bytes.pending == 0 || !waiting.request.writes())
            && waiting.is_small()
            && !turn.budget.is_behind_with_applying()
    }
}

/// A voter whose disk is full.
pub(super) fn full_voter<T>(consensus: &Consensus, turn: &Turn<'_, T>) -> Option<NodeId> {
    let is_full = |id| turn.world.presence(id).is_some_and(|it| it.is_disk_full);
    voter_without_room(consensus, turn, is_full)
}

/// Whether these writes must free what they replace at once, and not by way of history. A backup comes first.
pub(super) fn is_short<T>(
    writes: &[Waiting<T>],
    consensus: &Consensus,
    turn: &Turn<'_, T>,
) -> bool {
    let has_no_room = |id| {
        let is_refused =
            |it: &Waiting<T>| turn.world.refuses_account(id, account_hash(&it.request.account));
        turn.world.presence(id).is_some_and(|it| it.is_disk_full) || writes.iter().any(is_refused)
    };
    (turn.budget.disk.is_scant() || voter_without_room(consensus, turn, has_no_room).is_some())
        && turn.budget.holds.earliest(turn.now).is_none()
}

/// Only the leader can ask this, before it proposes: every replica must apply what is committed,
/// whatever room it has.
fn voter_without_room<T>(
    consensus: &Consensus,
    turn: &Turn<'_, T>,
    has_no_room: impl Fn(ReplicaId) -> bool,
) -> Option<NodeId> {
    if !turn.world.is_room_short() || turn.group == METADATA_GROUP || !consensus.is_leader() {
        return None;
    }
    let membership = consensus.membership();
    membership.members().find(|&id| membership.votes(id) && has_no_room(id)).map(ReplicaId::node)
}

/// Counts a write that is about to be proposed against this node's disk, or says why it cannot be.
pub(super) fn take_room<T>(
    write: &Waiting<T>,
    is_alone: bool,
    full_voter: Option<NodeId>,
    turn: &Turn<'_, T>,
) -> Result<(), Refusal> {
    if let Some(node) = full_voter.filter(|_| write.adds_data()) {
        return Err(Refusal::disk_full(node));
    }
    let is_modest = !write.adds_data() || is_alone && write.is_small();
    let claim = if is_modest { Claim::Modest } else { Claim::Grow };
    if turn.group == METADATA_GROUP || turn.budget.disk.take(write.weight(), claim) {
        Ok(())
    } else if turn.budget.disk.is_gone() {
        Err(Refusal::disk_full(turn.world.node()))
    } else {
        Err(Refusal::busy(100_000))
    }
}

/// Counts a leader's entries against this node's disk, unless they must be ignored for now.
pub(super) fn takes_entries<T>(entries: &[Entry], turn: &Turn<'_, T>) -> bool {
    let has_room = || turn.budget.disk.take(entries.iter().map(memory_of).sum(), Claim::Follow);
    entries.iter().all(Command::is_bare)
        || !turn.budget.is_behind_with_applying() && (turn.group == METADATA_GROUP || has_room())
}
