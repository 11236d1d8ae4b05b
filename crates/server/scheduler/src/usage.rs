//! Whether a group has used much lately.

use crate::time::Time;
use std::time::Duration;

/// A group stays quiet while it spends less than about 500 kB/s. A hot group that the background
/// throttle has slowed still spends more.
const TIME_PER_COST: Duration = Duration::from_micros(2);
/// How far ahead of that rate a quiet group may get.
const BURST: Duration = Duration::from_millis(256);
/// Debt beyond this is forgiven, so that a group is soon quiet again after a long rush.
const MAX_DEBT: Duration = Duration::from_millis(384);

/// A leaky bucket, kept as the time at which it will be empty, so that it needs no upkeep.
#[derive(Debug, Default)]
pub(crate) struct Usage {
    empty_at: Option<Time>,
}

impl Usage {
    pub(crate) fn spend(&mut self, cost: u64, now: Time) {
        let added = TIME_PER_COST * u32::try_from(cost).unwrap_or(u32::MAX);
        self.empty_at = Some(now + (self.debt(now) + added).min(MAX_DEBT));
    }

    pub(crate) fn is_heavy(&self, now: Time) -> bool {
        self.debt(now) > BURST
    }

    fn debt(&self, now: Time) -> Duration {
        self.empty_at.map_or(Duration::ZERO, |empty_at| empty_at - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_trickle_is_light_and_a_rush_is_soon_forgotten() {
        let (mut usage, mut now) = (Usage::default(), Time::START);
        for _ in 0..10_000 {
            now = now + Duration::from_millis(4);
            usage.spend(1_000, now);
            assert!(!usage.is_heavy(now));
        }
        usage.spend(u64::MAX, now);
        assert!(usage.is_heavy(now));
        assert!(!usage.is_heavy(now + (MAX_DEBT - BURST)));
    }
}
