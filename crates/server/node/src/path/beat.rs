//! How often the poller goes round.
//!
//! A packet, a wake-up or a sync costs about the same for one write as for ten. So a busy poller begins
//! about one round in each *beat*, and whatever arrives meanwhile shares them. A whole number of beats fit into
//! a round and its sync. The end of that sync then begins a later round, and its acknowledgements wait for nothing.

use std::{ops::Range, time::Duration};

/// A write waits for three beats at worst.
const MAX_BEAT: Duration = Duration::from_micros(560);
/// With fewer turns than this in a beat there is too little to share, and the poller acts at once.
const MIN_TURNS: f64 = 4.0;
/// How much the last round counts for.
const SMOOTHING: f64 = 1.0 / 16.0;

/// What recent rounds were like.
#[derive(Default)]
pub(super) struct Beat {
    turns: f64,
    seconds_apart: f64,
    seconds_to_sync: f64,
}

/// One of them.
pub(super) struct Round {
    pub(super) turns: usize,
    /// From the start of the one before.
    pub(super) gap: Duration,
    /// From its start until it called for a sync.
    pub(super) time_to_sync: Duration,
}

impl Beat {
    /// How long after the start of `round` the next is to begin, unless that is at once. It does when
    /// a sync ends within the range, or else at the end of that.
    pub(super) fn next(&mut self, round: Round, sync: Duration) -> Option<Range<Duration>> {
        let follow = |mean: &mut f64, last: f64| *mean += (last - *mean) * SMOOTHING;
        follow(&mut self.turns, round.turns as f64);
        follow(&mut self.seconds_apart, round.gap.min(MAX_BEAT * 8).as_secs_f64());
        follow(&mut self.seconds_to_sync, round.time_to_sync.min(MAX_BEAT).as_secs_f64());
        let cycle = sync + Duration::from_secs_f64(self.seconds_to_sync);
        let beat = cycle / (cycle.div_duration_f64(MAX_BEAT) as u32 + 1);
        let is_busy = self.turns * MAX_BEAT.as_secs_f64() >= MIN_TURNS * self.seconds_apart;
        // A sync that ends too soon waits for the next, and the two then go on as one.
        is_busy.then(|| beat * 3 / 4..beat * 9 / 8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settle(turns: usize, gap: u64, sync: u64) -> Option<Range<Duration>> {
        let (mut beat, [gap, time_to_sync, sync]) =
            (Beat::default(), [gap, 100, sync].map(Duration::from_micros));
        (0..200).fold(None, |_, _| beat.next(Round { turns, gap, time_to_sync }, sync))
    }

    #[test]
    fn a_whole_number_of_beats_fit_into_a_round_and_its_sync() {
        for (sync, beat) in [(200, 300), (900, 500), (1_250, 450), (50_000, 556)] {
            let range = settle(20, 500, sync).unwrap();
            assert!((range.start * 4 / 3).as_micros().abs_diff(beat) <= 1, "{range:?}");
        }
    }

    #[test]
    fn a_lone_client_waits_for_no_beat() {
        assert_eq!(settle(1, 200, 1_250), None);
        assert!(settle(1, 50, 1_250).is_some());
    }
}
