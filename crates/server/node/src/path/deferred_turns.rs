//! How many of the turns that no client waits for a lane gives at a time.
//!
//! They are three of a write's seven turns, and are cheaper in a large batch, which fetches each group's memory
//! during the turns before it. So a lane takes as many as fit in its spare time.

use std::time::{Duration, Instant};

/// They may overrun a poll interval by one part in this many of the time that they have waited.
const WAIT_PER_OVERRUN: u32 = 12;
/// About what one takes.
const TURN: Duration = Duration::from_micros(5);
const LEAST_BATCH: usize = 4;
const MOST_BATCH: usize = 32;

/// How many to take now, if the oldest has waited `since` then.
pub(super) fn next_batch(since: Instant, end_of_beat: Instant, now: Instant) -> Option<usize> {
    let end = end_of_beat + (now - since) / WAIT_PER_OVERRUN;
    let fitting = (end - now).as_micros() / TURN.as_micros();
    (now < end).then(|| (fitting as usize).clamp(LEAST_BATCH, MOST_BATCH))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The batch so many microseconds after the oldest came, if the poll interval ends at `end`.
    fn batch(waited: u64, end: u64) -> Option<usize> {
        let since = Instant::now();
        let [now, end_of_beat] = [waited, end].map(|it| since + Duration::from_micros(it));
        next_batch(since, end_of_beat, now)
    }

    #[test]
    fn a_lane_takes_what_fits_in_its_spare_time() {
        let batches = [0, 5, 60, 300].map(|end| batch(0, end));
        assert_eq!(batches, [None, Some(4), Some(12), Some(32)]);
    }

    #[test]
    fn a_lane_without_spare_time_makes_more_for_them_the_longer_they_wait() {
        let batches = [120, 600, 1_200].map(|waited| batch(waited, waited - 10));
        assert_eq!(batches, [None, Some(8), Some(18)]);
    }
}
