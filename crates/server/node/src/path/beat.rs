//! How often a lane goes round.
//!
//! A packet, a wake-up or a sync costs about the same for one write as for ten. So a lane rests after
//! each round, and whatever arrives meanwhile shares the next. A round and its rest are a *beat*, which
//! follows what rounds cost on this machine and under this load. A lane that has been idle for a beat
//! acts at once, and one whose rounds take longer than the longest beat never rests.

use std::time::Duration;

/// A beat is so many hundredths of a usual round.
const PERCENT_OF_ROUND: u32 = 160;
/// A write waits for four beats at worst.
const MAX_BEAT: Duration = Duration::from_micros(450);
/// The beat follows about this many rounds.
const SMOOTHING: u32 = 16;

#[derive(Default)]
pub(super) struct Beat {
    usual: Duration,
}

impl Beat {
    /// The least time from the start of a round of this `length`, to the next.
    pub(super) fn next(&mut self, length: Duration) -> Duration {
        let wanted = (length * PERCENT_OF_ROUND / 100).min(MAX_BEAT);
        self.usual = (self.usual * (SMOOTHING - 1) + wanted) / SMOOTHING;
        self.usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_beat_follows_the_length_of_rounds_and_one_stall_hardly_moves_it() {
        let mut beat = Beat::default();
        let mut settle = |micros| (0..200).map(|_| beat.next(Duration::from_micros(micros))).last();
        let after_short_rounds = settle(100).unwrap().as_micros() as u32;
        assert!((PERCENT_OF_ROUND - 1..=PERCENT_OF_ROUND).contains(&after_short_rounds));
        assert!(settle(5_000).is_some_and(|beat| beat <= MAX_BEAT && beat > MAX_BEAT / 2));
        assert!(settle(10).is_some_and(|beat| beat.as_micros() <= 30));
        assert!(beat.next(Duration::from_secs(1)) < Duration::from_micros(100));
    }
}
