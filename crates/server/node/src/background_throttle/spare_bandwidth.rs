//! Finds how much more than their usual bandwidth the machine can spare for hot groups. Free of I/O and clocks.
//!
//! Several hot groups can be spread over nodes, so they get more only while quiet requests hardly
//! notice them. One group cannot be, so it gets whatever keeps quiet requests within their target.

use std::time::Duration;

/// Far beyond what credits let in. It bounds how long the way back takes.
const MAX_FACTOR: f64 = 4.0;
/// These settle where about one reading in four is slow, as the share does.
const GROWTH: f64 = 1.04;
const CUT: f64 = 0.88;
const UNNOTICED_OVER_UNLOADED: f64 = 1.1;

/// What hot groups ask for.
#[derive(Debug, Clone, Copy)]
pub(super) enum Demand {
    /// They have enough, or something else forbids more.
    Met,
    /// Several wait for their slots.
    Several,
    /// One does, and takes turns with no other.
    Lone,
}

pub(super) struct SpareBandwidth {
    factor: f64,
}

impl Default for SpareBandwidth {
    fn default() -> SpareBandwidth {
        SpareBandwidth { factor: 1.0 }
    }
}

impl SpareBandwidth {
    pub(super) fn factor(&self) -> f64 {
        self.factor
    }

    /// Takes the p99 of the latest quiet requests, and the one from before any group was hot.
    pub(super) fn observe(
        &mut self,
        p99: Duration,
        target: Duration,
        unloaded: Option<Duration>,
        demand: Demand,
    ) {
        let unnoticed = unloaded.map_or(target / 2, |it| it.mul_f64(UNNOTICED_OVER_UNLOADED));
        let step = match demand {
            _ if p99 > target => CUT,
            Demand::Several if p99 > unnoticed => CUT,
            Demand::Several | Demand::Lone => GROWTH,
            // What is not used is not known to be harmless.
            Demand::Met => GROWTH.sqrt().recip(),
        };
        self.factor = (self.factor * step).clamp(1.0, MAX_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The factor after a while, on a node whose p99 was 3 ms.
    fn run(
        spare_bandwidth: &mut SpareBandwidth,
        demand: Demand,
        millis: impl Fn(f64) -> f64,
    ) -> f64 {
        let time = |millis: f64| Duration::from_secs_f64(millis / 1e3);
        for _ in 0..200 {
            spare_bandwidth.observe(
                time(millis(spare_bandwidth.factor())),
                time(7.0),
                Some(time(3.0)),
                demand,
            );
        }
        spare_bandwidth.factor()
    }

    #[test]
    fn harmless_hot_groups_get_more_and_more_and_lose_what_they_leave_unused() {
        let spare_bandwidth = &mut SpareBandwidth::default();
        assert_eq!(run(spare_bandwidth, Demand::Several, |_| 3.1), MAX_FACTOR);
        assert_eq!(run(spare_bandwidth, Demand::Met, |_| 3.1), 1.0);
    }

    #[test]
    fn only_a_lone_group_may_slow_quiet_requests_for_more_and_not_beyond_their_target() {
        let harmful = |factor: f64| 2.0 + 2.0 * factor;
        assert_eq!(run(&mut SpareBandwidth::default(), Demand::Several, harmful), 1.0);
        assert!((2.0..2.6).contains(&run(&mut SpareBandwidth::default(), Demand::Lone, harmful)));
    }
}
