//! Finds the share that heavy work can have without harming quiet requests. Free of I/O and clocks.
//!
//! Slowness alone does not show that heavy work is to blame: the host or the network may be slow.
//! So once the share is at its least, heavy work all but pauses, to measure the *baseline*: the p99
//! that remains. Heavy work then gets back whatever it can use without adding a seventh to that.
//!
//! So short a pause leaves flushes and merges running, whose harm passes for the host's own. It
//! therefore excuses only half of the share. The rest is judged by the p99 from before any group was hot.
//! If that missed the target but kept the promise, every millisecond may decide it, and nothing is excused.
//! If it met the target, no p99 that breaks the promise is excused.

use quillmark_model::Moment;
use std::time::Duration;

/// Hot groups are slowed, never stopped.
const MIN_SHARE: f64 = 0.2;
/// Background work has to end some time, so it keeps more.
pub(super) const MIN_BACKGROUND_SHARE: f64 = 0.42;
/// While the baseline is measured. At the least share, much of the harm would pass for the host's
/// own.
const MEASURING_SHARE: f64 = 0.1;
/// Beyond this, a baseline that was measured in a pause is no excuse.
const EXCUSED_SHARE: f64 = 0.55;
/// These settle where one reading in four is slow.
const STEP_UP: f64 = 0.04;
const STEP_DOWN: f64 = 3.0 * STEP_UP;
/// A p99 this far above what is tolerated is no noise. Each such reading in a row doubles the step down.
const FAR_OVER: f64 = 1.25;
const MAX_DOUBLINGS: i32 = 2;
/// With this part of the target to spare, a hot spot starts at the greatest share.
const AMPLE_SLACK: f64 = 0.25;
/// The level may rise so far above the greatest share, so that a lone stall costs nothing.
const HEADROOM: f64 = 1.0 + STEP_DOWN;
/// A p99 so far above the target may still keep the promise.
const MARGIN: Duration = Duration::from_millis(3);
const TOLERATED_OVER_BASELINE: f64 = 1.15;
const BASELINE_READINGS: usize = 8;
/// So that measuring takes little from the least share.
const MEASURING_INTERVAL: Duration = Duration::from_secs(10);
/// Heavy work could hide that a host has become faster, so a baseline is not trusted for ever.
const BASELINE_LIFETIME: Duration = Duration::from_secs(30);
/// What was seen with no hot group at all is trusted for longer, since it cannot be measured again.
const UNLOADED_LIFETIME: Duration = Duration::from_secs(300);

pub(super) struct Controller {
    /// The greatest share, which is at least a whole one.
    most: f64,
    level: f64,
    /// Readings in a row that were [far over](FAR_OVER).
    far_over: i32,
    /// The readings so far, while the baseline is being measured.
    measuring: Option<Vec<Duration>>,
    baseline: Option<Baseline>,
    /// The usual p99 when there was last no hot group, and when that was.
    unloaded: Option<(Duration, Moment)>,
}

struct Baseline {
    p99: Duration,
    measured_at: Moment,
    /// Readings in a row that were far better, or well within the target, which shows that it was measured in a bad spell.
    better_readings: usize,
}

impl Controller {
    pub(super) fn new(most: f64) -> Controller {
        Controller {
            most,
            level: most * HEADROOM,
            far_over: 0,
            measuring: None,
            baseline: None,
            unloaded: None,
        }
    }

    pub(super) fn share(&self) -> f64 {
        if self.measuring.is_some() { MEASURING_SHARE } else { self.level.min(self.most) }
    }

    pub(super) fn background_share(&self) -> f64 {
        let least = if self.measuring.is_some() { 0.0 } else { MIN_BACKGROUND_SHARE };
        self.share().clamp(least, 1.0)
    }

    /// Notes that no group is hot, and the usual p99. A share that nobody has used is not known to be
    /// harmless, so the next hot spot starts at about a whole one. It starts higher as far as the usual p99 leaves
    /// slack under the `target`, and lower on a host that has lately missed that and still does.
    pub(super) fn note_unused(&mut self, usual: Option<Duration>, target: Duration, now: Moment) {
        self.unloaded = usual.map(|p99| (p99, now));
        let slack = usual.map_or(0.0, |p99| 1.0 - p99.div_duration_f64(target));
        let first = match slack > 0.0 {
            true => HEADROOM * (1.0 + (self.most - 1.0) * (slack / AMPLE_SLACK).min(1.0)),
            false if self.baseline.is_some() => MIN_BACKGROUND_SHARE,
            false => HEADROOM,
        };
        self.level = self.level.min(first);
    }

    /// The usual p99 when there was last no hot group.
    pub(super) fn unloaded(&self) -> Option<Duration> {
        self.unloaded.map(|(p99, _)| p99)
    }

    /// The p99 above which the share falls.
    pub(super) fn tolerated(&self, target: Duration) -> Duration {
        let is_close = self.unloaded.is_some_and(|(p99, _)| p99 > target && p99 <= target + MARGIN);
        let Some(baseline) = self.baseline.as_ref().filter(|_| !is_close) else { return target };
        let was_fast = self.unloaded.is_some_and(|(p99, _)| p99 <= target);
        let most = if was_fast { target + MARGIN } else { Duration::MAX };
        let unloaded = self.unloaded.filter(|_| self.level > EXCUSED_SHARE);
        let baseline = unloaded.map_or(baseline.p99, |(p99, _)| p99.min(baseline.p99));
        baseline.mul_f64(TOLERATED_OVER_BASELINE).clamp(target, most)
    }

    /// Takes the p99 of the latest quiet requests, which should be under `target`.
    pub(super) fn observe(&mut self, p99: Duration, target: Duration, now: Moment) {
        if let Some(readings) = &mut self.measuring {
            readings.push(p99);
            if readings.len() == BASELINE_READINGS {
                // One reading in four is worse, as it will be where the share settles.
                readings.sort_unstable();
                let p99 = readings[BASELINE_READINGS * 3 / 4 - 1];
                self.baseline = Some(Baseline { p99, measured_at: now, better_readings: 0 });
                (self.measuring, self.level) = (None, MIN_SHARE + STEP_DOWN);
            }
            return;
        }
        self.unloaded.take_if(|(_, at)| now - *at >= UNLOADED_LIFETIME);
        self.baseline.take_if(|baseline| {
            let is_better = p99 < (baseline.p99 / 2).max(target * 3 / 4);
            baseline.better_readings = if is_better { baseline.better_readings + 1 } else { 0 };
            now - baseline.measured_at >= BASELINE_LIFETIME
                || baseline.better_readings == 2 * BASELINE_READINGS
        });
        let tolerated = self.tolerated(target);
        let is_far_over = p99 > tolerated.mul_f64(FAR_OVER);
        let down = STEP_DOWN * 2f64.powi(if is_far_over { self.far_over } else { 0 });
        self.far_over = if is_far_over { MAX_DOUBLINGS.min(self.far_over + 1) } else { 0 };
        let step = if p99 > tolerated { -down } else { STEP_UP };
        let step = step * self.share().max(1.0);
        let is_fresh = |baseline: &Baseline| now - baseline.measured_at < MEASURING_INTERVAL;
        if self.level + step < MIN_SHARE && !self.baseline.as_ref().is_some_and(is_fresh) {
            self.measuring = Some(Vec::new());
        }
        self.level = (self.level + step).clamp(MIN_SHARE, self.most * HEADROOM);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    const TARGET: Duration = Duration::from_millis(7);

    /// A node whose p99 depends on the share, give or take a fifth, and stalls now and then.
    struct Host {
        controller: Controller,
        now: Moment,
        noise: SmallRng,
    }

    impl Host {
        fn new() -> Host {
            Host {
                controller: Controller::new(1.0),
                now: Moment::default(),
                noise: SmallRng::seed_from_u64(1),
            }
        }

        /// The mean share over so many seconds.
        fn run(&mut self, seconds: u32, p99_millis: impl Fn(f64) -> f64) -> f64 {
            let mut sum = 0.0;
            for _ in 0..seconds * 10 {
                self.now = self.now + Duration::from_millis(100);
                let stall = if self.noise.random_bool(0.03) { 50.0 } else { 0.0 };
                let millis =
                    p99_millis(self.controller.share()) * self.noise.random_range(0.8..1.2) + stall;
                self.controller.observe(Duration::from_secs_f64(millis / 1e3), TARGET, self.now);
                sum += self.controller.share();
            }
            sum / f64::from(seconds * 10)
        }
    }

    #[test]
    fn more_than_a_whole_share_is_had_only_once_it_has_proved_harmless() {
        let share_at = |millis| {
            let mut host = Host { controller: Controller::new(2.0), ..Host::new() };
            host.controller.note_unused(None, TARGET, host.now);
            assert_eq!(host.controller.share(), HEADROOM);
            host.run(60, |share| if share > HEADROOM { millis } else { 4.0 })
        };
        assert!(share_at(4.0) > 1.9);
        assert!((1.0..1.3).contains(&share_at(7.5)));
    }

    #[test]
    fn a_hot_spot_starts_as_high_as_the_slack_allows_whatever_an_earlier_spell_was_like() {
        let first_share = |micros| {
            let mut host = Host { controller: Controller::new(2.0), ..Host::new() };
            host.run(3, |_| 9.0);
            assert!(host.controller.baseline.is_some());
            for _ in 0..100 {
                let usual = Duration::from_micros(micros);
                host.controller.observe(usual, TARGET, host.now);
                host.controller.note_unused(Some(usual), TARGET, host.now);
            }
            host.controller.share()
        };
        assert_eq!(first_share(4_000), 2.0);
        assert!(first_share(8_000) <= MIN_BACKGROUND_SHARE);
        assert!((1.2..1.8).contains(&first_share(6_300)));
    }

    #[test]
    fn one_stall_costs_next_to_nothing_but_a_slow_spell_takes_the_share_within_half_a_second() {
        let mut controller = Controller::new(2.0);
        let shares = [(); 5].map(|()| {
            controller.observe(2 * TARGET, TARGET, Moment::default());
            controller.share()
        });
        assert!(shares[0] > 1.99 && shares[4] <= MIN_SHARE, "{shares:?}");
    }

    #[test]
    fn harmless_work_keeps_its_share_on_a_fast_host_and_on_a_slow_one() {
        assert!(Host::new().run(120, |share| 3.0 + share) > 0.99);
        assert!(Host::new().run(120, |share| 15.0 + share) > 0.8);
    }

    #[test]
    fn harmful_work_is_held_just_short_of_the_harm_on_both() {
        for baseline in [3.0, 15.0] {
            let share = Host::new().run(120, |share| baseline + 60.0 * (share - 0.6).max(0.0));
            assert!((0.5..0.7).contains(&share), "{share} at a baseline of {baseline} ms");
        }
    }

    #[test]
    fn work_that_harms_at_any_share_is_held_near_the_least() {
        let share = Host::new().run(120, |share| 10.0 + 20.0 * share);
        assert!((0.15..0.3).contains(&share), "{share}");
    }

    #[test]
    fn where_the_promise_is_only_just_kept_even_a_little_harm_is_too_much() {
        let share_at = |unloaded: f64| {
            let mut host = Host::new();
            host.controller.note_unused(
                Some(Duration::from_secs_f64(unloaded / 1e3)),
                TARGET,
                host.now,
            );
            host.run(120, |share| unloaded + share)
        };
        assert!((0.15..0.3).contains(&share_at(8.5)));
        assert!(share_at(15.0) > 0.5, "where it is lost anyway, nothing is gained by starving");
    }

    #[test]
    fn only_on_a_slow_host_does_a_hot_spot_start_low() {
        for (baseline, share) in [(3.0, 1.0), (15.0, MIN_BACKGROUND_SHARE)] {
            let mut host = Host::new();
            host.run(8, |_| baseline);
            host.controller.note_unused(None, TARGET, host.now);
            assert_eq!(host.controller.share(), share);
        }
    }

    #[test]
    fn harm_that_outlasts_a_pause_is_only_half_excused_on_a_host_that_was_fast() {
        let mut host = Host::new();
        host.controller.note_unused(Some(Duration::from_millis(4)), TARGET, host.now);
        let share = host.run(120, |_| 8.0);
        assert!((0.4..EXCUSED_SHARE + STEP_UP).contains(&share), "{share}");
        host.run(200, |_| 8.0);
        assert!(host.run(60, |_| 8.0) > 0.8);
    }

    #[test]
    fn such_harm_is_not_excused_at_all_if_it_breaks_the_promise() {
        let mut host = Host::new();
        host.controller.note_unused(Some(Duration::from_millis(4)), TARGET, host.now);
        let share = host.run(120, |_| 25.0);
        assert!(share < 0.25, "{share}");
        host.run(200, |_| 25.0);
        assert!(host.run(60, |_| 25.0) > 0.8, "in the end the host is taken to have changed");
    }

    #[test]
    fn a_bad_spell_does_not_excuse_later_harm() {
        let harmful = |share: f64| 3.0 + 60.0 * (share - 0.6).max(0.0);
        for (bad_spell_millis, forgotten_within_seconds) in [(500.0, 5), (20.0, 31)] {
            let mut host = Host::new();
            host.run(3, |_| bad_spell_millis);
            host.run(forgotten_within_seconds, harmful);
            assert!(host.run(10, harmful) < 0.7);
        }
    }
}
