//! An adaptive concurrency limit: it shrinks while the node's delay stays high, and grows back when
//! that falls.
//!
//! It limits how much is in flight, not the rate, and only down to a minimum, which `probing`
//! raises on a node that is slow without being crowded.

use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(25);
/// One stall makes an interval or two slow. Overload makes them all slow.
const SLOW_INTERVALS_TOLERATED: u32 = 2;
const MIN_SAMPLES: u64 = 8;
/// A slow node answers in bursts. A gap of up to so many times its delay is no sign of spare room.
const DELAYS_PER_GAP: u32 = 2;
const LONGEST_GAP: Duration = Duration::from_millis(500);
const SHRINK: f64 = 0.75;
const GROW: f64 = 1.1;
pub(super) const MIN_ALLOWANCE: f64 = 0.0625;

pub(super) struct ConcurrencyLimit {
    target: Duration,
    began: Instant,
    samples: u64,
    slow_samples: u64,
    slow_intervals: u32,
    /// The latest delay that was over the target.
    slow_delay: Duration,
    allowance: f64,
}

impl ConcurrencyLimit {
    pub(super) fn new(target: Duration, began: Instant) -> ConcurrencyLimit {
        ConcurrencyLimit {
            target,
            began,
            samples: 0,
            slow_samples: 0,
            slow_intervals: 0,
            slow_delay: Duration::ZERO,
            allowance: 1.0,
        }
    }

    pub(super) fn observe(&mut self, delay: Duration) {
        self.samples += 1;
        if delay > self.target {
            (self.slow_samples, self.slow_delay) = (self.slow_samples + 1, delay);
        }
    }

    /// Judges by the median. The least delay would be a cached read's, and the greatest a stuck
    /// group's.
    pub(super) fn advance(&mut self, now: Instant) {
        let intervals = (now - self.began).div_duration_f64(INTERVAL);
        let is_in_gap = self.samples < MIN_SAMPLES
            && self.slow_intervals > 0
            && now - self.began < LONGEST_GAP.min(self.slow_delay * DELAYS_PER_GAP);
        if intervals < 1.0 || is_in_gap {
            return;
        }
        if self.samples >= MIN_SAMPLES && self.slow_samples * 2 > self.samples {
            self.slow_intervals = self.slow_intervals.saturating_add(1);
            if self.slow_intervals > SLOW_INTERVALS_TOLERATED {
                self.allowance = (self.allowance * SHRINK).max(MIN_ALLOWANCE);
            }
        } else {
            self.slow_intervals = 0;
            self.allowance = (self.allowance * GROW.powf(intervals)).min(1.0);
        }
        (self.began, self.samples, self.slow_samples) = (now, 0, 0);
    }

    pub(super) fn scale(&self, limit: u64) -> u64 {
        (limit as f64 * self.allowance) as u64
    }
}
