//! How a group that has fallen idle comes to forget its outcomes.
//!
//! Only an entry may make it forget them, or replicas would differ. So once their deadlines have
//! passed, the leader proposes a *sweep*: an entry with the time and no requests. Its applier says
//! when, at the first record and again after each entry without requests, such as a new leader's
//! first. That ends once no record is left.
//!
//! A clock that was ahead may have left records with any deadlines. So whatever is left, a leader sets
//! no timer for later than [`VIGIL`] after its last write or its election. The next write takes the plan up again.

use super::Member;
use crate::Turn;
use quillmark_ledger::Batch;
use quillmark_model::{Moment, STEP_PROBATION};
use quillmark_proto::limits::DEADLINE_AHEAD_MICROS;
use std::time::Duration;

/// Beyond the last deadline, so that one sweep is enough though clocks differ a little.
const GRACE_MICROS: u64 = 1_000_000;
const GRACE: Duration = Duration::from_micros(GRACE_MICROS);
/// Long enough for any valid deadline, though two leaders' clocks may differ by a few seconds.
const VIGIL: Duration = Duration::from_micros(DEADLINE_AHEAD_MICROS + 5_000_000 + GRACE_MICROS);

impl<T> Member<T> {
    /// Notes a write in flight, or a term that has just begun.
    pub(super) fn prolong_vigil(&mut self, turn: &Turn<'_, T>) {
        if self.requests.has_proposals() || !self.consensus.has_committed_in_term() {
            self.lasting.vigil_until = turn.now + VIGIL;
            // The applier plans nothing for deadlines that are far from the entry's time.
            if turn.steady_unix_micros < turn.unix_micros && self.consensus.is_leader() {
                self.lasting.sweep_at.get_or_insert(turn.now + STEP_PROBATION + GRACE);
            }
        }
    }

    pub(crate) fn plan_sweep(&mut self, after_unix_micros: u64, turn: &Turn<'_, T>) {
        // The clock may have gone back since that time was worked out.
        let due =
            after_unix_micros.min(turn.steady_unix_micros + DEADLINE_AHEAD_MICROS) + GRACE_MICROS;
        let wait = Duration::from_micros(due.saturating_sub(turn.steady_unix_micros));
        let (at, until) = (turn.now + wait, self.lasting.vigil_until);
        self.lasting.sweep_at = Some(if turn.now < until { at.min(until) } else { at });
    }

    /// Proposes a sweep if one is due, and otherwise returns when to wake for it.
    pub(super) fn sweep(&mut self, turn: &Turn<'_, T>) -> Option<Moment> {
        if self.lasting.sweep_at.take_if(|at| *at <= turn.now).is_some() {
            self.consensus.propose(Batch::new(turn.steady_unix_micros, Vec::new()).to_bytes());
        }
        self.lasting.sweep_at.filter(|&at| at <= self.lasting.vigil_until)
    }
}
