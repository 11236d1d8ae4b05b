//! How a group that has fallen idle drops its expired deduplication records, and finishes its
//! backlog of changes.
//!
//! Only an entry may make it forget them, or replicas would differ. So once their deadlines have
//! passed, the leader proposes a *prune*: an entry with the time and no requests. Its drafts say
//! when, at the first record and again after each entry without requests, such as a new leader's
//! first. That ends once no record is left.
//!
//! A clock that was ahead may have left records with any deadlines. So whatever is left, a leader sets
//! no timer for later than [`PRUNE_WINDOW`] after its last write or its election. The next write
//! takes the plan up again.
//!
//! A backlog needs no plan. Every entry's draft tells from the head whether one is left, and whoever leads then prunes.
//! If finalizing it moves large values, or a disk is full, that takes an entry whose growth says
//! so, and which waits for room like any other.

use super::{disk_space, rate_limit::RateLimit};
use crate::{
    Turn,
    member::{Member, earliest},
};
use quillmark_ledger::{Batch, Command, Findings, HistoryRpc, RoomToFinalize};
use quillmark_model::{METADATA_GROUP, Moment, Urgency};
use quillmark_proto::limits::DEADLINE_AHEAD_MICROS;
use quillmark_time::HOLD_DOWN;
use std::{mem, num::NonZero, time::Duration};

/// How far an entry's time is behind the clock. After a jump, a group that forgets an outcome refuses
/// every deadline in the same whole second, so all of that second must have passed.
const LAG_MICROS: u64 = 1_000_000;
/// Beyond the last deadline, so that one prune is enough though clocks differ a little.
const GRACE_MICROS: u64 = LAG_MICROS + 1_000_000;
const GRACE: Duration = Duration::from_micros(GRACE_MICROS);
/// Long enough for any valid deadline, though two leaders' clocks may differ by a few seconds.
const PRUNE_WINDOW: Duration =
    Duration::from_micros(DEADLINE_AHEAD_MICROS + 5_000_000 + GRACE_MICROS);
/// About what a prune may move of small changes.
const USUAL_FINALIZED_BYTES: u32 = 1 << 20;
const ROOM_INTERVAL: Duration = Duration::from_millis(100);

/// It is never ahead of the one that deadlines are judged by.
fn time_to_forget_by<T>(turn: &Turn<'_, T>) -> u64 {
    turn.write_time.unwrap_or_default().0.min(turn.unix_micros)
}

fn prune_for<T>(turn: &Turn<'_, T>) -> Command {
    // A time of 0 would stand for the beginning of a term.
    Command::Prune(time_to_forget_by(turn).saturating_sub(LAG_MICROS).max(1))
}

/// The time for an entry of writes. Outcomes that are kept through a jump ahead stay for as long as the
/// jump was wide. So a hot group keeps only so many, and then forgets by the time that the clocks show.
pub(crate) fn entry_time<T>(pace: &RateLimit, turn: &Turn<'_, T>) -> u64 {
    // It is small because a node may follow the hot groups of several leaders.
    let is_full = turn.budget.index_bytes() > turn.budget.limits.index_bytes / 16;
    let time = match is_full && pace.urgency(turn.now) == Urgency::Hot {
        true => turn.unix_micros,
        false => time_to_forget_by(turn),
    };
    time.saturating_sub(LAG_MICROS)
}

impl<T> Member<T> {
    /// Notes a write in flight, or a term that has just begun.
    pub(crate) fn extend_prune_window(&mut self, turn: &Turn<'_, T>) {
        if self.work.requests.has_proposals() || !self.consensus.has_committed_in_term() {
            self.kept.prune_window_end = turn.now + PRUNE_WINDOW;
            // The applier plans nothing for deadlines that are far from the entry's time.
            if time_to_forget_by(turn) < turn.unix_micros && self.consensus.is_leader() {
                self.kept.prune_at.get_or_insert(turn.now + HOLD_DOWN + GRACE);
            }
        }
    }

    /// Takes in what an entry that is now stored means for the next prune.
    pub(crate) fn plan_prune(&mut self, findings: &Findings, turn: &Turn<'_, T>) {
        self.kept.owed_finalizing = findings.owed_finalizing;
        self.work.until_finalized = self.work.until_finalized.saturating_sub(1);
        self.work.backdate = findings.backdate.and_then(NonZero::new).or(self.work.backdate);
        if findings.is_prune && mem::take(&mut self.kept.is_prune_planned) {
            self.kept.prune_at.take_if(|at| *at <= turn.now && findings.prune_after.is_none());
        }
        let Some(after_unix_micros) = findings.prune_after else { return };
        if mem::replace(&mut self.kept.is_prune_planned, true) {
            return;
        }
        // The clock may have gone back since that time was worked out.
        let due =
            after_unix_micros.min(time_to_forget_by(turn) + DEADLINE_AHEAD_MICROS) + GRACE_MICROS;
        let wait = Duration::from_micros(due.saturating_sub(time_to_forget_by(turn)));
        let (at, until) = (turn.now + wait, self.kept.prune_window_end);
        self.kept.prune_at = Some(if turn.now < until { at.min(until) } else { at });
    }

    /// The first leader after a restart prunes at once, in the append that begins its term. Most groups would need that a moment
    /// later. And it has the node's ledger time. Once any client's call has brought that up to date, the group's head thus
    /// shows a sweep that no payment of an earlier incarnation can commit any more.
    pub(crate) fn prune_after_restart(&mut self, turn: &Turn<'_, T>) {
        let peer_position = turn.world.peer_position(turn.group).term;
        if peer_position > 0
            && self.consensus.term() == peer_position + 1
            && turn.group != METADATA_GROUP
            && turn.write_time.is_some()
        {
            self.consensus.propose_at(&prune_for(turn), turn.upkeep_heading(1));
        }
    }

    pub(crate) fn may_prune(&self) -> bool {
        self.work.backdate.is_some()
            || self.kept.owed_finalizing.is_some()
            || self.kept.prune_at.is_some()
    }

    /// Proposes a prune if one is due, and otherwise returns when to wake for it.
    pub(crate) fn prune(&mut self, turn: &Turn<'_, T>) -> Option<Moment> {
        if let Some(time) = self.work.backdate.take() {
            self.consensus.propose(&Command::Prune(time.get()));
        }
        let owed = self.kept.owed_finalizing.map(RoomToFinalize::bytes).map(|bytes| {
            disk_space::full_voter(&self.consensus, turn)
                .map_or(bytes, |_| bytes.max(USUAL_FINALIZED_BYTES))
        });
        let is_idle = || self.consensus.agreed() == self.consensus.last_index();
        let must_finalize = owed == Some(0) && is_idle();
        if self.kept.prune_at.take_if(|at| *at <= turn.now).is_some() || must_finalize {
            self.consensus.propose(&prune_for(turn));
        }
        let prune_at = self.kept.prune_at.filter(|&at| at <= self.kept.prune_window_end);
        match owed {
            Some(bytes @ 1..) => earliest([prune_at, self.finalize_with_room(bytes, turn)]),
            _ => prune_at,
        }
    }

    /// Proposes one entry at a time that may finalize so much. Returns when to look for room again,
    /// if there is none.
    #[cold]
    fn finalize_with_room(&mut self, bytes: u32, turn: &Turn<'_, T>) -> Option<Moment> {
        if self.work.until_finalized > 0 && self.consensus.agreed() < self.consensus.last_index() {
            return None;
        }
        if !disk_space::take_for_finalizing(bytes, &self.consensus, &mut self.kept.retention, turn)
        {
            return Some(turn.now + ROOM_INTERVAL);
        }
        let mut batch = Batch::with_capacity(entry_time(&self.kept.rate_limit, turn), 1);
        batch.push(HistoryRpc::Pass.into_request(), bytes);
        let index = self.consensus.propose_at(&Command::Writes(batch), turn.upkeep_heading(1));
        self.work.until_finalized = (index - self.consensus.agreed()).try_into().unwrap_or(u8::MAX);
        None
    }
}
