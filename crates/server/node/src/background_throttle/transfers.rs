//! Finds the share of their bandwidth that snapshots can have. Free of I/O and clocks.
//!
//! No client waits for them, so they are held to a stricter rule than hot groups: they may add
//! hardly anything to the p99 from before they began. A wave of moves can be over before any harm
//! has been measured, so they start slowly, as TCP does. While they would break the promise, they all but stop.

use std::{collections::VecDeque, time::Duration};

/// They start at this share, and keep it while the promise is safe. Three nodes that receive at it
/// take well over 100 MB/s off a fourth.
pub(crate) const FIRST_SHARE: f64 = 0.3;
/// What they keep in any case. It is 12 MB/s.
const MIN_SHARE: f64 = 0.075;
/// A p99 this far above the target is about to break the promise.
const DANGER: Duration = Duration::from_millis(2);
/// These settle where one reading in four is slow. From the first share to all takes about 12 s.
const STEP_UP: f64 = 0.005;
const STEP_DOWN: f64 = 3.0 * STEP_UP;
const TOLERATED_OVER_USUAL: f64 = 1.25;
/// The usual p99 is taken from so many readings, which is about three seconds of them.
const USUAL_READINGS: usize = 32;
/// Transfers are over once this many readings in a row have seen none.
const READINGS_OF_REST: u32 = 20;

pub(super) struct Transfers {
    share: f64,
    /// The latest readings while there were no transfers.
    resting: VecDeque<Duration>,
    readings_since_active: u32,
}

impl Default for Transfers {
    fn default() -> Transfers {
        Transfers { share: 1.0, resting: VecDeque::new(), readings_since_active: READINGS_OF_REST }
    }
}

impl Transfers {
    /// It is whole until there are quiet requests to harm.
    pub(super) fn share(&self) -> f64 {
        self.share
    }

    /// Whether there are transfers, and they cannot have all that they would take.
    pub(super) fn are_held_back(&self) -> bool {
        self.readings_since_active < READINGS_OF_REST && self.share < 1.0
    }

    /// The p99 that three readings in four are under, while there are no transfers.
    pub(super) fn usual(&self) -> Option<Duration> {
        let mut readings = Vec::from(self.resting.clone());
        readings.sort_unstable();
        readings.get(readings.len() * 3 / 4).copied()
    }

    /// Takes the p99 of the latest quiet requests, which should be under `target` in any case.
    pub(super) fn observe(&mut self, p99: Duration, target: Duration, is_active: bool) {
        self.readings_since_active =
            if is_active { 0 } else { READINGS_OF_REST.min(self.readings_since_active + 1) };
        if self.readings_since_active == READINGS_OF_REST {
            self.resting.truncate(USUAL_READINGS - 1);
            self.resting.push_front(p99);
            self.share = FIRST_SHARE;
        } else if is_active {
            let tolerated = self.usual().map_or(target, |it| it.mul_f64(TOLERATED_OVER_USUAL));
            let step = if p99 > tolerated.max(target / 2) { -STEP_DOWN } else { STEP_UP };
            self.share = match p99 > tolerated.max(target + DANGER) {
                true => (self.share - STEP_DOWN).max(MIN_SHARE),
                false if self.share < FIRST_SHARE => FIRST_SHARE.min(self.share + STEP_UP),
                false => (self.share + step).clamp(FIRST_SHARE, 1.0),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share after so many readings.
    fn run(it: &mut Transfers, readings: u32, is_active: bool, millis: impl Fn(f64) -> f64) -> f64 {
        for _ in 0..readings {
            let p99 = Duration::from_secs_f64(millis(it.share()) / 1e3);
            it.observe(p99, Duration::from_millis(7), is_active);
        }
        it.share()
    }

    #[test]
    fn harmless_transfers_start_slowly_and_get_everything_however_slow_the_host() {
        for usual in [1.0, 4.0, 20.0] {
            let transfers = &mut Transfers::default();
            assert_eq!(run(transfers, 100, false, |_| usual), FIRST_SHARE);
            assert!(run(transfers, 10, true, |_| usual) < 0.5);
            assert_eq!(run(transfers, 200, true, |_| usual), 1.0);
            assert_eq!(run(transfers, 100, false, |_| usual), FIRST_SHARE);
        }
    }

    #[test]
    fn the_usual_p99_forgets_a_bulk_load_within_seconds_and_ignores_a_stall() {
        let transfers = &mut Transfers::default();
        run(transfers, 100, false, |_| 64.0);
        run(transfers, 30, false, |_| 4.0);
        run(transfers, 2, false, |_| 64.0);
        assert_eq!(transfers.usual(), Some(Duration::from_millis(4)));
    }

    #[test]
    fn harmful_transfers_are_held_where_the_harm_begins_though_the_target_is_far_off() {
        let transfers = &mut Transfers::default();
        run(transfers, 100, false, |_| 4.0);
        let share = run(transfers, 1_000, true, |share| if share > 0.6 { 6.0 } else { 4.0 });
        assert!((0.55..0.65).contains(&share), "{share}");
        assert_eq!(run(transfers, 100, true, |_| 8.0), FIRST_SHARE);
    }

    #[test]
    fn transfers_that_would_break_the_promise_at_their_first_share_go_slower_still() {
        let transfers = &mut Transfers::default();
        run(transfers, 100, false, |_| 4.0);
        let share = run(transfers, 30, true, |share| if share > 0.15 { 12.0 } else { 7.0 });
        assert!((0.13..0.16).contains(&share), "{share}");
        assert_eq!(run(transfers, 10, true, |_| 50.0), MIN_SHARE);
        assert_eq!(run(transfers, 50, true, |_| 7.0), FIRST_SHARE);
    }
}
