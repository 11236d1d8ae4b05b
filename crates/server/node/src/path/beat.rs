//! How often the poller goes round.
//!
//! A packet, a wake-up or a sync costs about the same for one write as for ten. So the poller begins
//! at most one round in each *beat*, and whatever arrives meanwhile shares them. The beat follows
//! what those things cost on this machine and network. A node that has been idle for a beat
//! acts at once, and one whose rounds take longer than a beat never rests.

use std::time::Duration;

/// Writing to sockets may take one part in this many of the poller's time.
const BEAT_PER_WRITE_TIME: u32 = 2;
/// A write waits for four beats at worst.
const MAX_BEAT: Duration = Duration::from_micros(600);
/// The beat follows about this many rounds.
const SMOOTHING: u32 = 16;

pub(super) struct Beat {
    usual: Duration,
    least: Duration,
}

impl Beat {
    pub(super) fn at_least(least: Duration) -> Beat {
        Beat { usual: least, least }
    }

    /// The least time from the start of a round that spent `write_time` writing, to the next.
    pub(super) fn next(&mut self, write_time: Duration) -> Duration {
        let wanted = (write_time * BEAT_PER_WRITE_TIME).clamp(self.least, MAX_BEAT);
        self.usual = (self.usual * (SMOOTHING - 1) + wanted) / SMOOTHING;
        self.usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_beat_follows_the_cost_of_writing_and_one_stall_hardly_moves_it() {
        let mut beat = Beat::at_least(Duration::ZERO);
        let mut settle = |micros| (0..200).map(|_| beat.next(Duration::from_micros(micros))).last();
        assert!(settle(100).is_some_and(|beat| (199..=200).contains(&beat.as_micros())));
        assert!(settle(5_000).is_some_and(|beat| beat <= MAX_BEAT && beat > MAX_BEAT / 2));
        assert!(settle(10).is_some_and(|beat| beat.as_micros() <= 30));
        assert!(beat.next(Duration::from_secs(1)) < Duration::from_micros(100));
    }
}
