//! A rate limiter that books time slots, and so never makes its caller wait.

use quillmark_model::Moment;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Time slots, handed out in order.
#[derive(Debug, Default)]
pub(super) struct RateLimiter {
    pub(super) booked_until: AtomicU64,
}

impl RateLimiter {
    /// Books the first free `micros` between `earliest` and `latest`, and returns their start.
    pub(super) fn book(&self, micros: u64, earliest: Moment, latest: Moment) -> Moment {
        let start = |until: u64| until.clamp(earliest.0, latest.0);
        Moment(start(self.booked_until.update(Relaxed, Relaxed, |until| start(until) + micros)))
    }
}
