//! A histogram of waits that many threads can fill at once.

use crate::stripes::{STRIPES, own_stripe};
use quillmark_proto::StageWait;
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// Bounds about 12% apart. They are decimal so that "under 10 ms" can be read off exactly.
const DECADE: [u64; 20] =
    [10, 11, 12, 14, 16, 18, 20, 22, 25, 28, 32, 36, 40, 45, 50, 56, 63, 71, 80, 90];

/// The bounds in microseconds, from 10 µs to 90 s. The last bucket also takes anything longer.
const BOUNDS: [u64; 7 * DECADE.len()] = {
    let mut bounds = [0; _];
    let mut index = 0;
    while index < bounds.len() {
        bounds[index] = DECADE[index % DECADE.len()] * 10u64.pow((index / DECADE.len()) as u32);
        index += 1;
    }
    bounds
};

#[repr(align(64))]
struct Stripe {
    sum_micros: AtomicU64,
    counts: [AtomicU64; BOUNDS.len()],
}

pub(crate) struct Histogram(Box<[Stripe]>);

impl Default for Histogram {
    fn default() -> Histogram {
        let empty = |_| Stripe { sum_micros: 0.into(), counts: [const { AtomicU64::new(0) }; _] };
        Histogram((0..STRIPES).map(empty).collect())
    }
}

impl Histogram {
    pub(crate) fn record(&self, wait: Duration, count: u64) {
        let micros = u64::try_from(wait.as_micros()).unwrap_or(u64::MAX);
        let bucket = BOUNDS.partition_point(|&bound| bound < micros).min(BOUNDS.len() - 1);
        let stripe = &self.0[own_stripe()];
        stripe.counts[bucket].fetch_add(count, Relaxed);
        stripe.sum_micros.fetch_add(micros.wrapping_mul(count), Relaxed);
    }

    /// The bound and count of each bucket that is not empty, ascending.
    pub(crate) fn buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        let count = |bucket: usize| self.0.iter().map(|s| s.counts[bucket].load(Relaxed)).sum();
        BOUNDS.into_iter().zip((0..).map(count)).filter(|&(_, count)| count > 0)
    }

    pub(crate) fn sum_micros(&self) -> u64 {
        self.0.iter().fold(0, |sum, stripe| sum.wrapping_add(stripe.sum_micros.load(Relaxed)))
    }
}

/// The time that `fraction` of the waits did not exceed, or `None` if there were none.
pub fn quantile_micros(waits: &StageWait, fraction: f64) -> Option<u64> {
    let rank = (waits.counts.iter().sum::<u64>() as f64 * fraction).ceil() as u64;
    let mut seen = 0;
    let bucket = waits.counts.iter().position(|count| {
        seen += count;
        seen >= rank
    })?;
    waits.bounds_micros.get(bucket).copied()
}
