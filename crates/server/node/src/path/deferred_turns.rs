//! When a lane gives the turns that no client waits for, and how many at a time.
//!
//! They are three of a write's seven turns, and are cheap only in a large batch. That runs their code while it is in the
//! processor's caches, and fetches each group's memory during the turns before it. So a busy lane gathers them for a
//! few rounds, and then takes as many as fit in its spare time.

use std::time::{Duration, Instant};

/// A busy lane lets them gather for this long.
const GATHERING: Duration = Duration::from_millis(1);
/// They may overrun a poll interval by one part in this many of the time that they have waited beyond that.
const WAIT_PER_OVERRUN: u32 = 12;
/// About what one takes.
const TURN: Duration = Duration::from_micros(5);
const LEAST_BATCH: usize = 4;
const MOST_BATCH: usize = 32;

/// The rest of a poll interval.
#[derive(Clone, Copy)]
pub(super) struct SpareTime {
    pub(super) end_of_beat: Instant,
    /// Whether its round had turns that clients wait for. The first round without any ends the gathering.
    pub(super) is_busy: bool,
}

impl SpareTime {
    /// How many to take now, if the oldest has waited `since` then. Once it `has_begun`, it takes young ones too.
    pub(super) fn next_batch(self, since: Instant, has_begun: bool, now: Instant) -> Option<usize> {
        let waited = now - since;
        if self.is_busy && !has_begun && waited < GATHERING {
            return None;
        }
        let end = self.end_of_beat + waited.saturating_sub(GATHERING) / WAIT_PER_OVERRUN;
        let fitting = (end - now).as_micros() / TURN.as_micros();
        (now < end).then(|| (fitting as usize).clamp(LEAST_BATCH, MOST_BATCH))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first batch, so many microseconds after the oldest came, if the poll interval ends at `end`.
    fn batch(is_busy: bool, waited: u64, end: u64) -> Option<usize> {
        let since = Instant::now();
        let [now, end_of_beat] = [waited, end].map(|it| since + Duration::from_micros(it));
        SpareTime { end_of_beat, is_busy }.next_batch(since, false, now)
    }

    #[test]
    fn only_a_busy_lane_gathers_them_and_it_then_takes_what_fits() {
        assert_eq!([true, false].map(|is_busy| batch(is_busy, 500, 600)), [None, Some(20)]);
        let batches = [1_000, 1_005, 1_060, 1_300].map(|end| batch(true, 1_000, end));
        assert_eq!(batches, [None, Some(4), Some(12), Some(32)]);
    }

    #[test]
    fn a_lane_without_spare_time_makes_more_for_them_the_longer_they_wait() {
        assert_eq!([1_600, 2_200].map(|waited| batch(true, waited, waited)), [Some(10), Some(20)]);
    }
}
