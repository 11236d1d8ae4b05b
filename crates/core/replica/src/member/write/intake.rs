//! Which requests a member turns away as they arrive.

use super::{disk_space, waiting::Waiting};
use crate::{Turn, member::Member};
use quillmark_ledger::{Oversized, Step};
use quillmark_model::{Backpressure, METADATA_GROUP, Urgency};
use quillmark_proto::{Refusal, Request};

impl<T> Member<T> {
    pub(crate) fn enqueue(
        &mut self,
        request: Request,
        oversized: Option<Oversized>,
        ticket: T,
        turn: &mut Turn<'_, T>,
    ) {
        let mut waiting = Waiting::new(request, oversized, ticket);
        let mut rank = None;
        if waiting.is_oversized {
            if let Some(Step::Prepare(it, _) | Step::Conclude(it, ..)) = Step::of(&waiting.request)
            {
                rank = Some(it.work.rank());
            }
            waiting.promise = turn.budget.promise(waiting.weight(), rank.is_some()).map(Box::new);
        }
        if turn.world.is_room_short() {
            waiting.inspect_legs();
        }
        // The metadata group must go on, since it may take a repair to free the memory.
        // Nor is a step turned away that ends an intent, for which other requests wait.
        if turn.group != METADATA_GROUP
            && !waiting.request.ends_work()
            && (rank.is_none() && self.lacks_memory_for(&waiting, turn)
                || self.consensus.is_leader()
                    && self.kept.rate_limit.is_overbooked(&waiting.request, turn))
        {
            // It may take this member's election to free that memory, so the client counts as waiting.
            self.work.has_turned_away = !self.consensus.is_leader();
            self.suspect_stall(turn.now);
            return turn.refuse(waiting.ticket, Refusal::busy(100_000));
        }
        if let Some(refusal) = disk_space::lacking_for(&waiting, &self.consensus, turn) {
            return turn.refuse(waiting.ticket, refusal);
        }
        if let Some(complaint) = self.backpressure_against(&waiting, turn) {
            self.suspect_stall(turn.now);
            let message = format!("the leader cannot take this now: {complaint}");
            return turn.refuse(waiting.ticket, Refusal { message, ..Refusal::busy(100_000) });
        }
        let needs_pool = self.kept.pool_use.is_likely(|| waiting.request.writes());
        if needs_pool && !self.pools_admit(&waiting, turn) {
            return turn.refuse(waiting.ticket, Refusal::busy(10_000));
        }
        match rank.filter(|_| self.lacks_memory_for(&waiting, turn)) {
            Some(rank) => self.work.requests.defer(waiting, rank, turn),
            None => self.work.requests.enqueue(waiting),
        }
    }

    /// Once a write is in the log, every member must draft it, however late. So this is the last chance to refuse.
    fn pools_admit(&self, waiting: &Waiting<T>, turn: &Turn<'_, T>) -> bool {
        let members = self.consensus.membership().members().map(|it| it.node());
        turn.group == METADATA_GROUP
            || !self.consensus.is_leader()
            || waiting.request.ends_work()
            || turn.budget.backlogs.admit(members, turn.now)
    }

    /// What keeps the state store from a request. Nothing could answer one that waited there.
    fn backpressure_against(
        &self,
        waiting: &Waiting<T>,
        turn: &Turn<'_, T>,
    ) -> Option<&'static str> {
        let backpressure = turn.budget.backpressure();
        let is_refused = backpressure == Backpressure::Stalled
            || backpressure == Backpressure::Overrun && waiting.adds_data();
        let applies = is_refused && turn.group != METADATA_GROUP && self.consensus.is_leader();
        backpressure.complaint().filter(|_| applies)
    }

    fn lacks_memory_for(&self, waiting: &Waiting<T>, turn: &Turn<'_, T>) -> bool {
        // Only a hot group's index can grow too large to be dropped.
        let grows_index = || {
            !waiting.request.request_id.is_empty()
                && waiting.request.writes()
                && self.kept.rate_limit.urgency(turn.now) == Urgency::Hot
        };
        let is_short = waiting.is_oversized && waiting.promise.is_none()
            || turn.budget.is_exhausted() && !self.is_modest(waiting, turn);
        // Its group has just committed its first try, so it will hold that value for only a round trip.
        let is_brief = || {
            waiting.moves_one_value()
                && self.work.requests.is_empty()
                && !turn.budget.is_behind_with_applying()
        };
        is_short && !is_brief()
            || turn.budget.index_bytes() > turn.budget.limits.index_bytes && grows_index()
    }

    /// Whether a request is small, and all that this group asks of the node's memory. The entries that
    /// fill it may belong to groups without a majority, which must not stop those that have one.
    fn is_modest(&self, waiting: &Waiting<T>, turn: &Turn<'_, T>) -> bool {
        self.work.requests.is_empty()
            && (self.kept.retention.budgeted_bytes.pending == 0 || !waiting.request.writes())
            && waiting.is_small()
            && !turn.budget.is_behind_with_applying()
    }
}
