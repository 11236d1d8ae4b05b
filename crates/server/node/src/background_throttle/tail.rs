//! The p99 of the latest quiet requests, from a histogram of all that there have ever been.

use quillmark_proto::StageWait;
use quillmark_telemetry::quantile_micros;
use std::time::Duration;

/// Fewer requests than this say little about a percentile, so more are awaited.
const ENOUGH_SAMPLES: u64 = 200;
const MAX_LOOKS: u32 = 10;
/// With fewer than this after so many looks, there is nobody to protect.
const MIN_SAMPLES: u64 = 10;

#[derive(Debug, PartialEq)]
pub(super) enum Reading {
    Pending,
    Idle,
    P99(Duration),
}

#[derive(Default)]
pub(super) struct Tail {
    /// The histogram at the last reading.
    seen: StageWait,
    looks: u32,
}

impl Tail {
    pub(super) fn advance(&mut self, all: StageWait) -> Reading {
        let mut recent = all.clone();
        for (bound, count) in recent.bounds_micros.iter().zip(&mut recent.counts) {
            *count -=
                self.seen.bounds_micros.binary_search(bound).map_or(0, |at| self.seen.counts[at]);
        }
        let samples: u64 = recent.counts.iter().sum();
        self.looks += 1;
        if samples < ENOUGH_SAMPLES && self.looks < MAX_LOOKS {
            return Reading::Pending;
        }
        *self = Tail { seen: all, looks: 0 };
        // A bucket's bound is up to an eighth above its least value.
        let p99 = quantile_micros(&recent, 0.99).filter(|_| samples >= MIN_SAMPLES);
        p99.map_or(Reading::Idle, |bound| Reading::P99(Duration::from_micros(bound - bound / 16)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_telemetry::{Stage, Telemetry};

    #[test]
    fn only_requests_since_the_last_reading_count() {
        let (telemetry, mut tail) = (Telemetry::new(), Tail::default());
        let mut after = |count, millis| {
            (0..count)
                .for_each(|_| telemetry.record(Stage::Total, false, Duration::from_millis(millis)));
            tail.advance(telemetry.stage(Stage::Total, false))
        };
        assert_eq!(after(1_000, 80), Reading::P99(Duration::from_millis(75)));
        assert_eq!(after(100, 16), Reading::Pending);
        assert_eq!(after(100, 1), Reading::P99(Duration::from_millis(15)));
        assert_eq!((0..MAX_LOOKS).map(|_| after(0, 0)).last(), Some(Reading::Idle));
    }
}
