//! How often a lane goes round.
//!
//! A packet, a wake-up or a sync costs about the same for one write as for ten. So a lane rests after
//! each round, and whatever arrives meanwhile shares the next. A round and its rest are a *poll
//! interval*, which follows what rounds cost on this machine and under this load. A lane that has
//! been idle for a poll interval acts at once, and one whose rounds take longer than the longest
//! poll interval never rests.
//!
//! The longest poll interval is short while cores are idle, and twice as long once they are
//! [crowded](super::crowding).

use super::crowding::shortage;
use std::time::Duration;

/// A poll interval is so many hundredths of a usual round.
const PERCENT_OF_ROUND: u32 = 160;
/// With idle cores. A write waits for three beats at worst.
const MAX_BEAT: Duration = Duration::from_micros(300);
/// The poll interval follows about this many rounds.
const SMOOTHING: u32 = 16;

#[derive(Default)]
pub(super) struct PollInterval {
    usual: Duration,
}

impl PollInterval {
    /// The least time from the start of a round of this `length`, to the next.
    pub(super) fn next(&mut self, length: Duration, crowding: f64) -> Duration {
        let wanted =
            (length * PERCENT_OF_ROUND / 100).min(MAX_BEAT.mul_f64(1.0 + shortage(crowding)));
        self.usual = (self.usual * (SMOOTHING - 1) + wanted) / SMOOTHING;
        self.usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_beat_follows_the_length_of_rounds_and_one_stall_hardly_moves_it() {
        let mut interval = PollInterval::default();
        let mut settle =
            |micros| (0..200).map(|_| interval.next(Duration::from_micros(micros), 0.0)).last();
        let after_short_rounds = settle(100).unwrap().as_micros() as u32;
        assert!((PERCENT_OF_ROUND - 1..=PERCENT_OF_ROUND).contains(&after_short_rounds));
        assert!(
            settle(5_000).is_some_and(|interval| interval <= MAX_BEAT && interval > MAX_BEAT / 2)
        );
        assert!(settle(10).is_some_and(|interval| interval.as_micros() <= 30));
        assert!(interval.next(Duration::from_secs(1), 0.0) < Duration::from_micros(100));
    }

    #[test]
    fn a_lane_that_waits_for_cores_goes_round_less_often_unless_its_rounds_are_short() {
        let settled = |micros, crowding| {
            let (mut interval, length) = (PollInterval::default(), Duration::from_micros(micros));
            (0..400)
                .map(|_| interval.next(length, crowding))
                .last()
                .unwrap()
                .as_nanos()
                .div_ceil(1_000)
        };
        assert_eq!([0.0, 0.05, 0.19, 0.9].map(|it| settled(500, it)), [300, 300, 450, 600]);
        assert_eq!(settled(50, 0.9), 80);
    }
}
