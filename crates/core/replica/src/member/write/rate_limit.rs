//! Tells a quiet group from a hot one, and limits the hot group to its share of the node's
//! bandwidth.
//!
//! Work is metered where it enters, so the log, the links and the disk behind it stay short of
//! saturation, and a quiet write finds no queue at any of them.

use crate::Turn;
use quillmark_model::{Moment, Urgency};
use quillmark_proto::{Op, Request, op::Kind};
use std::time::Duration;

/// A group that stays under this rate is never held back.
const QUIET_BYTES_PER_SECOND: u64 = 200_000;
/// How much of that rate may be spent at once.
const BURST: Duration = Duration::from_millis(200);
/// How soon after a burst a group counts as quiet again.
const MEMORY: Duration = Duration::from_millis(500);
/// Once the node's hot work is booked this far ahead, hot groups refuse requests that read. Their
/// cost is known only afterwards, so they are the first to be turned away.
const MAX_BACKLOG_FOR_READS: Duration = Duration::from_millis(500);
/// The same for any request.
const MAX_BACKLOG: Duration = Duration::from_millis(1_500);

#[derive(Default, Hash)]
pub(crate) struct RateLimit {
    /// When the group's recent work would have been done, at the quiet rate.
    paid_until: Moment,
    resume_at: Moment,
}

impl RateLimit {
    #[inline]
    pub(crate) fn urgency(&self, now: Moment) -> Urgency {
        if self.paid_until - now > BURST { Urgency::Hot } else { Urgency::Quiet }
    }

    /// When the group may next start work, unless it may now.
    #[inline]
    pub(crate) fn held_until(&self, now: Moment) -> Option<Moment> {
        (self.resume_at > now).then_some(self.resume_at)
    }

    /// Whether `request` should be refused, because more hot work is booked than it should wait for.
    pub(crate) fn is_overbooked<T>(&self, request: &Request, turn: &Turn<'_, T>) -> bool {
        let wait = self.resume_at - turn.now;
        if wait > MAX_BACKLOG {
            return turn.unix_micros + wait.as_micros() as u64 >= request.deadline_unix_micros;
        }
        let reads = |op: &Op| matches!(op.kind, Some(Kind::Get(_) | Kind::Scan(_)));
        self.urgency(turn.now) == Urgency::Hot
            && match turn.budget.hot_backlog(turn.now) {
                backlog if backlog > MAX_BACKLOG_FOR_READS => {
                    backlog > MAX_BACKLOG || request.ops.iter().any(reads)
                }
                _ => false,
            }
    }

    /// Counts work that another node has already paced.
    #[inline]
    pub(crate) fn note(&mut self, bytes: usize, now: Moment) {
        let duration = time_for(bytes, QUIET_BYTES_PER_SECOND);
        self.paid_until = (self.paid_until.max(now) + duration).min(now + BURST + MEMORY);
    }

    /// Counts work just started here. If the group is hot, its next work waits for that.
    pub(crate) fn spend<T>(&mut self, bytes: usize, turn: &Turn<'_, T>) {
        self.spend_sparing(bytes, 0, turn);
    }

    /// The same, but `spared` of those bytes keep the usual pace when hot groups' share is lowered.
    pub(crate) fn spend_sparing<T>(&mut self, bytes: usize, spared: usize, turn: &Turn<'_, T>) {
        if self.urgency(turn.now) == Urgency::Hot {
            let booked = bytes - turn.budget.surcharge(spared);
            self.resume_at = self.resume_at.max(turn.budget.book(turn.group, booked, turn.now));
        }
        self.note(bytes, turn.now);
    }
}

#[inline]
pub(crate) fn time_for(bytes: usize, bytes_per_second: u64) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / bytes_per_second)
}
