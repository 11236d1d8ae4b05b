//! No copy loses a change that is held, or is in truth younger than the setting, unless an operator has expired it.

use crate::event_queue::{Micros, SECOND};
use quillmark_placement::Map;
use quillmark_proto::{Reply, reply::Outcome};
use std::collections::BTreeMap;

/// Clocks that agree may differ by a second.
const TOLERANCE: Micros = 3 * SECOND / 2;
const NANOS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Aging {
    /// The true time at which each request was begun.
    begun: Vec<Micros>,
    /// The earliest of those for each ledger time that a write was given.
    written: BTreeMap<u64, Micros>,
    /// Each with the true time of its end.
    holds: Vec<(u64, Micros)>,
    /// The latest true time that has ever been old enough.
    aged: Micros,
    expired: u64,
    /// The latest ledger time that has ever been due while no hold covered it.
    unheld: u64,
}

impl Aging {
    pub(crate) fn begin_order(&mut self, truth: Micros) {
        self.begun.push(truth);
    }

    pub(crate) fn note_write(&mut self, number: usize, reply: &Reply) {
        if let (Some(&begun), Some(Outcome::Done(_))) = (self.begun.get(number), &reply.outcome) {
            let earliest = self.written.entry(reply.time).or_insert(begun);
            *earliest = begun.min(*earliest);
        }
    }

    pub(crate) fn note_hold(&mut self, after: u64, until: Micros) {
        self.holds.push((after, until));
    }

    /// Returns the ledger times up to which any changes may be gone by now, and plain ones.
    pub(crate) fn advance(&mut self, latest: &Map, truth: Micros) -> (u64, u64) {
        self.holds.retain(|&(_, until)| truth < until);
        if !latest.is_expiry_suspended() {
            let kept_for = latest.retention().keep_for().as_micros() as Micros;
            let aged = (truth + TOLERANCE).saturating_sub(kept_for);
            self.aged = self.aged.max(aged);
            self.expired = self.expired.max(latest.retention().expired_through);
            let due = self.expired.max(aged * NANOS);
            self.unheld = self.unheld.max(self.holds.iter().map(|it| it.0).fold(due, u64::min));
        }
        (self.expired, self.unheld)
    }

    /// A copy has lost the change with this ledger time.
    pub(crate) fn check_loss(&self, time: u64) {
        let written = self.written.get(&time).copied().unwrap_or(time / NANOS);
        let is_due = time <= self.expired || written <= self.aged;
        assert!(is_due, "the change at {time} has expired {} µs early", written - self.aged);
        assert!(time <= self.unheld, "the change at {time} has expired though it was held");
    }
}
