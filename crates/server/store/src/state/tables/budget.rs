//! One budget for all that the state store writes to the disk or frees on it.
//!
//! Each kind of work has a pace of its own, but a sync of the log waits for their sum. So all are
//! charged to one token bucket. Flushes and incoming copies never wait for it, since writes and moves
//! wait for them. Merges that can wait, and the freeing of files, take what those leave.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// At a whole share. A full node writes about half as much.
const BYTES_PER_SECOND: f64 = 128e6;
/// The least part of that which the background throttle leaves.
const MIN_SHARE: f64 = 0.4;
/// Freeing a byte, on a disk that is mounted with `discard`, counts as writing so many.
pub(super) const DISCARD_COST: u64 = 4;
/// Debt beyond this is forgiven. So whoever waits still gets one request in each such time.
const MAX_WAIT: Duration = Duration::from_millis(8);

/// The time at which all that has been charged is paid for.
pub(crate) struct Budget(Mutex<Instant>);

impl Default for Budget {
    fn default() -> Budget {
        Budget(Mutex::new(Instant::now()))
    }
}

impl Budget {
    /// Charges for a request, while background work has this `share` of its pace.
    pub(super) fn charge(&self, bytes: u64, share: f64, now: Instant) {
        let time = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND / share.max(MIN_SHARE));
        let mut paid_at = self.0.lock();
        *paid_at = (now.max(*paid_at) + time).min(now + MAX_WAIT);
    }

    /// How long work that can wait should do so before its next request.
    pub(super) fn wait(&self, now: Instant) -> Duration {
        self.0.lock().saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_can_wait_gets_what_the_rest_leaves_and_never_starves() {
        let rate_beside = |other_bytes_per_milli: u64, share: f64| {
            let (budget, began) = (Budget::default(), Instant::now());
            let (mut due, mut bytes) = (began, 0);
            for now in (0..10_000).map(|tenth| began + tenth * Duration::from_micros(100)) {
                budget.charge(other_bytes_per_milli / 10, share, now);
                if now >= due {
                    budget.charge(128_000, share, now);
                    (due, bytes) = (now + budget.wait(now), bytes + 128_000);
                }
            }
            bytes / 1_000_000
        };
        assert!((120..=130).contains(&rate_beside(0, 1.0)));
        assert!((60..=70).contains(&rate_beside(0, 0.5)));
        assert!((60..=70).contains(&rate_beside(64_000, 1.0)));
        assert!((15..=17).contains(&rate_beside(500_000, 1.0)));
    }
}
