//! Sheds payments to hot groups first, if that is enough to make room for all quiet requests.
//!
//! Such payments fill a node to its limit and keep it there, so the least burst of quiet requests would pass that limit.
//! A burst is let in for as long as it is less than what those payments have had lately. They then find the node full.

use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(20);
/// The time in which both sums fall to 1/e.
const MEMORY: Duration = Duration::from_millis(640);

pub(super) struct SheddingOrder {
    since: Instant,
    /// The charges of the payments to hot groups that were let in.
    payments: i64,
    /// The charges that quiet requests have asked for, refused ones included, less those that were answered.
    unanswered: i64,
}

impl SheddingOrder {
    pub(super) fn new(since: Instant) -> SheddingOrder {
        SheddingOrder { since, payments: 0, unanswered: 0 }
    }

    pub(super) fn advance(&mut self, now: Instant) {
        if now - self.since >= INTERVAL {
            let kept = (-(now - self.since).div_duration_f64(MEMORY)).exp();
            let [payments, unanswered] =
                [self.payments, self.unanswered].map(|sum| (sum as f64 * kept) as i64);
            *self = SheddingOrder { since: now, payments, unanswered };
        }
    }

    pub(super) fn note_payment(&mut self, charge: u32) {
        self.payments += i64::from(charge);
    }

    /// Counts a quiet request, and says whether payments can make room for it.
    pub(super) fn add(&mut self, charge: u32) -> bool {
        self.unanswered += i64::from(charge);
        self.unanswered.max(charge.into()) < self.payments
    }

    pub(super) fn note_answer(&mut self, charge: u32) {
        self.unanswered -= i64::from(charge);
    }
}
