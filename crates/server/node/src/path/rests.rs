//! How a busy thread of the gateway gathers its work.
//!
//! Waking, reading and writing cost it as much as twenty requests do. Left alone it does that for every packet
//! and every few replies, and most of its time goes to the kernel. So it rests between its rounds, as a network
//! card moderates its interrupts, and whatever arrives meanwhile shares the next. A thread that is seldom busy
//! never rests, so a light client waits no longer. Nor does one whose rounds are long already.

use std::time::{Duration, Instant};

/// It rests while it works for more than one part in so many of its time.
const TIME_PER_WORK: u32 = 6;
/// How far ahead of that share it may get.
const BURST: Duration = Duration::from_millis(4);
/// A round and its rest take no longer than this.
const MAX_BEAT: Duration = Duration::from_micros(400);

/// A leaky bucket of one thread's work.
pub(crate) struct Rests {
    began: Instant,
    /// When the work so far would have been no more than its share.
    paid_at: Instant,
}

impl Rests {
    pub(crate) fn new(now: Instant) -> Rests {
        Rests { began: now, paid_at: now }
    }

    pub(crate) fn begin_round(&mut self, now: Instant) {
        self.began = now;
    }

    /// Returns how long to rest.
    pub(crate) fn end_round(&mut self, now: Instant) -> Duration {
        let work = now - self.began;
        let paid_at = self.paid_at.max(self.began) + work * TIME_PER_WORK;
        // More is forgiven, so that the rests end with the load.
        self.paid_at = paid_at.min(now + 2 * BURST);
        (self.paid_at - now).saturating_sub(BURST).min(MAX_BEAT.saturating_sub(work))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rests after rounds of `work`, each of which could begin so long after the last one's end.
    fn rests(rounds: impl IntoIterator<Item = (u64, u64)>) -> Vec<u128> {
        let mut now = Instant::now();
        let mut rests = Rests::new(now);
        let run = |(work, gap)| {
            rests.begin_round(now);
            now += Duration::from_micros(work);
            let rest = rests.end_round(now);
            now += rest.max(Duration::from_micros(gap));
            rest.as_micros()
        };
        rounds.into_iter().map(run).collect()
    }

    #[test]
    fn a_light_load_or_a_short_burst_never_waits() {
        assert_eq!(rests([(30, 170); 1_000]), [0; 1_000]);
        assert_eq!(rests([(30, 0); 20]), [0; 20]);
    }

    #[test]
    fn a_steady_load_is_gathered_until_it_takes_its_share_or_fills_a_beat() {
        let last_rest = |work| rests([(work, 0); 1_000])[999];
        assert_eq!([30, 150, 400, 5_000].map(last_rest), [150, 250, 0, 0]);
    }

    #[test]
    fn the_rests_end_with_the_load() {
        let rush = [(5_000, 0); 100].into_iter();
        assert_eq!(rests(rush.chain([(30, 5_000), (30, 0)]))[101], 0);
    }
}
