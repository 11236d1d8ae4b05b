//! Finds how many payments to busy accounts a node can take in a surge without harming quiet requests. Free of I/O and clocks.
//!
//! Their payers' groups are quiet, so the hot groups' bandwidth does not hold them, and admission only bounds their queue.
//! They are paced once they crowd the node while quiet requests are slow. The pace then rises and falls with those.
//! It stays well above what the node was carrying before, so that a slow spell or a failover costs no usual payment.

use quillmark_transactions::standing::Load;
use std::{num::NonZero, time::Duration};

/// So many payments in a node are a surge, or a stall.
const CROWD: usize = 256;
/// The pace is lifted once it has held nothing back at so many readings in a row.
const READINGS_TO_LIFT: u32 = 10;
/// A node of three that fails gives each other half as much again.
const LEAST_OVER_USUAL: f64 = 1.6;
const LEAST_PER_SECOND: f64 = 2_000.0;
/// Payments are worth more than other heavy work, so they give way only this far beyond its target,
const MARGIN: Duration = Duration::from_millis(2);
/// and only if quiet requests are this much slower than usual.
const TOLERATED_OVER_USUAL: f64 = 1.15;
const STEP_UP: f64 = 1.05;
const STEP_DOWN: f64 = 0.8;
/// The weight of one reading in what is usual.
const WEIGHT: f64 = 0.1;

#[derive(Default)]
pub(super) struct Surge {
    usual_per_second: f64,
    usual_p99: Duration,
    pace: Option<f64>,
    slack_readings: u32,
}

impl Surge {
    /// How many payments may pass in a second, if that is limited.
    pub(super) fn pace(&self) -> Option<NonZero<u32>> {
        NonZero::new(self.pace? as u32)
    }

    /// Takes the `load` of the last `period`, and the p99 of its quiet requests if there were any.
    pub(super) fn observe(
        &mut self,
        p99: Option<Duration>,
        target: Duration,
        load: Load,
        period: Duration,
    ) {
        let per_second = f64::from(load.passed) / period.as_secs_f64();
        let tolerated = (target + MARGIN).max(self.usual_p99.mul_f64(TOLERATED_OVER_USUAL));
        let is_harmful = p99.is_some_and(|it| it > tolerated);
        let least = LEAST_PER_SECOND.max(LEAST_OVER_USUAL * self.usual_per_second);
        let is_slack = |pace: f64| per_second < STEP_DOWN * pace && load.backlog < CROWD;
        self.slack_readings =
            if self.pace.is_some_and(is_slack) { self.slack_readings + 1 } else { 0 };
        self.pace = match self.pace {
            _ if p99.is_none() || self.slack_readings >= READINGS_TO_LIFT => None,
            None => (is_harmful && load.backlog >= CROWD).then_some(least),
            Some(pace) if is_harmful => Some(least.max(pace * STEP_DOWN)),
            Some(pace) if is_slack(pace) => Some(pace),
            Some(pace) => Some(pace * STEP_UP),
        };
        if self.pace.is_none() {
            self.usual_per_second += WEIGHT * (per_second - self.usual_per_second);
            let (usual, p99) = (self.usual_p99, p99.unwrap_or(self.usual_p99));
            // One stall must not excuse a later surge.
            let p99 = p99.min(2 * tolerated);
            self.usual_p99 = if usual.is_zero() {
                p99
            } else {
                usual.mul_f64(1.0 - WEIGHT) + p99.mul_f64(WEIGHT)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);

    /// The mean rate that is served in so many `seconds`, given the p99 in ms that each rate makes.
    fn run(surge: &mut Surge, seconds: u32, offered: f64, p99: impl Fn(f64) -> Option<f64>) -> f64 {
        let mut sum = 0.0;
        for _ in 0..10 * seconds {
            let served = surge.pace().map_or(offered, |it| offered.min(it.get().into()));
            let p99 = p99(served).map(|millis| Duration::from_secs_f64(millis / 1e3));
            let under_way = served * p99.unwrap_or_default().as_secs_f64();
            let backlog = if served < offered { 2 * CROWD } else { under_way as usize };
            let load = Load { passed: (served / 10.0) as u32, backlog };
            surge.observe(p99, Duration::from_millis(6), load, PERIOD);
            sum += served;
        }
        sum / f64::from(10 * seconds)
    }

    #[test]
    fn a_surge_is_held_just_short_of_the_harm_on_a_fast_host_and_on_a_slow_one() {
        for baseline in [4.0, 15.0] {
            let (surge, p99) =
                (&mut Surge::default(), |rate: f64| Some(baseline + (rate - 8e3).max(0.0) / 300.0));
            assert_eq!(run(surge, 10, 2e3, p99), 2e3);
            let served = run(surge, 20, 40e3, p99);
            assert!((7e3..9.5e3).contains(&served), "{served} at a baseline of {baseline} ms");
            run(surge, 2, 2e3, p99);
            assert_eq!(surge.pace(), None);
        }
    }

    #[test]
    fn a_slow_spell_costs_no_usual_payment_even_with_a_failed_nodes_share() {
        let surge = &mut Surge::default();
        run(surge, 10, 4e3, |_| Some(5.0));
        assert_eq!(run(surge, 5, 6e3, |_| Some(200.0)), 6e3);
    }

    #[test]
    fn a_surge_that_harms_nobody_is_not_paced() {
        for p99 in [None, Some(7.0)] {
            assert_eq!(run(&mut Surge::default(), 5, 60e3, |_| p99), 60e3);
        }
    }
}
