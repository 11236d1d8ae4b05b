//! Measures the delay that stands in one queue.
//!
//! CoDel times each wait as it ends. That tells of the queue as it was a whole wait ago, and refusals
//! that followed it would swing widely. So, as in PIE, the delay is the queue's length over its pace.

use quillmark_model::Moment;
use std::time::Duration;

/// The delay that may stand.
pub(crate) const TARGET: Duration = Duration::from_millis(20);
/// A delay stands once it has been over that for this long.
const BURST: Duration = Duration::from_millis(100);
/// The pace is measured over this long.
const INTERVAL: Duration = Duration::from_millis(50);
/// A measurement says nothing once it is this old.
pub(crate) const LIFETIME: Duration = Duration::from_millis(250);
/// So many may always wait. A shorter queue is slow without being crowded, and refusals would not help.
const CROWD: u32 = 64;

#[derive(Debug, Default)]
pub(crate) struct StandingDelay {
    began: Moment,
    /// How many have left the queue since then.
    served: u32,
    /// The time between them in the interval before.
    spacing: Duration,
    delay: Duration,
    observed_at: Moment,
    over_since: Option<Moment>,
}

impl StandingDelay {
    /// Notes that one has left the queue, and that so many are still `waiting`.
    pub(crate) fn observe(&mut self, waiting: usize, now: Moment) {
        self.served += 1;
        if now - self.began >= INTERVAL {
            self.spacing = ((now - self.began) / self.served).min(TARGET / CROWD);
            (self.began, self.served) = (now, 0);
        }
        self.delay = self.spacing * waiting as u32;
        let earlier = self.over_since.filter(|_| now - self.observed_at < LIFETIME);
        self.over_since = (self.delay > TARGET).then(|| earlier.unwrap_or(now));
        self.observed_at = now;
    }

    /// Zero unless a delay stands.
    pub(crate) fn at(&self, now: Moment) -> Duration {
        let stands = self.over_since.is_some_and(|since| self.observed_at - since >= BURST);
        if stands && now - self.observed_at < LIFETIME { self.delay } else { Duration::ZERO }
    }
}
