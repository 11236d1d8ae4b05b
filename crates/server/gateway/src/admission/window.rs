//! How many requests heavy users may fill the node to, going by the delay of one kind of request.

use super::{
    concurrency_limit::{ConcurrencyLimit, MIN_ALLOWANCE},
    probing::Probing,
};
use std::{
    ops::Range,
    time::{Duration, Instant},
};

pub(super) struct Window {
    widest: u64,
    pub(super) concurrency_limit: ConcurrencyLimit,
    probing: Probing,
}

impl Window {
    /// It shrinks while the delay is over the start of `delays`, and is not widened on trial beyond their end.
    pub(super) fn new(widest: u64, delays: Range<Duration>, now: Instant) -> Window {
        let probing = Probing::new((widest as f64 * MIN_ALLOWANCE) as u64, delays.end, now);
        Window { widest, concurrency_limit: ConcurrencyLimit::new(delays.start, now), probing }
    }

    pub(super) fn size(&self) -> u64 {
        self.concurrency_limit.scale(self.widest).max(self.probing.least_window()).max(1)
    }

    pub(super) fn is_widest(&self) -> bool {
        self.concurrency_limit.scale(self.widest) == self.widest
    }

    /// The mean delay, as it has lately been.
    pub(super) fn delay(&self) -> Duration {
        self.probing.last_delay
    }

    pub(super) fn observe(&mut self, delay: Duration) {
        self.concurrency_limit.observe(delay);
        self.probing.observe(delay);
    }

    /// Notes that it has shut out a request of that kind.
    pub(super) fn note_refusal(&mut self) {
        self.probing.note_refusal();
    }

    pub(super) fn advance(&mut self, now: Instant) {
        self.concurrency_limit.advance(now);
        self.probing.advance(now);
    }
}
