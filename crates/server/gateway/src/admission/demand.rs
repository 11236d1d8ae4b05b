//! Which connections have asked for more than the others lately.
//!
//! What a connection holds does not tell: once the node is full, one that sends ten times as much
//! holds no more than one that sends a fair share and meets a burst.

use rustc_hash::FxHashMap;
use std::{
    mem,
    time::{Duration, Instant},
};

const INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Demand {
    /// Requests by connection, refused ones included.
    present: FxHashMap<u64, u64>,
    since: Instant,
    /// The same for the last whole interval.
    last: FxHashMap<u64, u64>,
    last_total: u64,
}

impl Demand {
    pub(super) fn new(since: Instant) -> Demand {
        Demand { present: FxHashMap::default(), since, last: FxHashMap::default(), last_total: 0 }
    }

    pub(super) fn advance(&mut self, now: Instant) {
        if now.saturating_duration_since(self.since) >= INTERVAL {
            (self.last, self.since) = (mem::take(&mut self.present), now);
            self.last_total = self.last.values().sum();
        }
    }

    pub(super) fn add(&mut self, connection: u64) {
        *self.present.entry(connection).or_default() += 1;
    }

    /// Whether it asks for less than two thirds of the average.
    pub(super) fn is_modest(&self, connection: u64) -> bool {
        let asked = |counts: &FxHashMap<u64, u64>| counts.get(&connection).copied().unwrap_or(0);
        asked(&self.last).max(asked(&self.present)) * self.last.len() as u64 * 3
            < self.last_total * 2
    }
}
