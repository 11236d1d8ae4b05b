//! Throttles a group that writes faster than a follower can catch up, by snapshots or from the
//! spool.
//!
//! What a group writes while a snapshot travels must be kept, or the follower needs another on
//! arrival, and so on for ever. The spool nearly always has room. Once it has not, the group is
//! slowed until its writes fit in memory.

use crate::member::write::rate_limit::time_for;
use quillmark_model::Moment;
use std::time::Duration;

/// A group is slowed for the sake of a snapshot, but never stopped.
const LEAST_BYTES_PER_SECOND: u64 = 16_000;
/// The same for spooled entries, which arrive at a steady rate.
const FIRST_CATCH_UP_CEILING: u64 = 12_000_000;
const MIN_CATCH_UP_CEILING: u64 = 750_000;
/// A follower that lacks no more entries than this is not being outrun.
const MAX_HARMLESS_GAP: u64 = 256;
/// One entry puts off the next no longer than this, however much it weighs.
const MAX_DEBT: Duration = Duration::from_secs(2);

/// When a group may write again, for one follower's sake. It is kept with its cause, and so ends with that.
#[derive(Default, Hash)]
pub(crate) struct Debt(pub(crate) Moment);

impl Debt {
    pub(crate) fn charge(&mut self, ceiling: Option<u64>, bytes: usize, now: Moment) {
        if let Some(rate) = ceiling {
            self.0 = now + time_for(bytes, rate).min(MAX_DEBT);
        }
    }
}

/// A follower's gain on its leader, from one transfer of spooled entries to the next.
#[derive(Default, Hash)]
pub(crate) struct CatchUpProgress {
    /// How many entries it still lacked after the last.
    gap: u64,
    pub(crate) debt: Debt,
    pub(crate) ceiling: Option<u64>,
}

impl CatchUpProgress {
    /// Halves the group's rate unless the gap has shrunk by a quarter.
    pub(crate) fn note(&mut self, gap: u64) {
        if self.gap > MAX_HARMLESS_GAP && gap > self.gap / 4 * 3 {
            let slower = self.ceiling.map_or(FIRST_CATCH_UP_CEILING, |ceiling| ceiling / 2);
            self.ceiling = Some(slower.max(MIN_CATCH_UP_CEILING));
        }
        self.gap = gap;
    }
}

/// The last snapshot ordered for a follower.
#[derive(Hash)]
pub(crate) struct CatchUpThrottle {
    ordered_at: Moment,
    matched_before: u64,
    pub(crate) debt: Debt,
    pub(crate) ceiling: Option<u64>,
}

impl CatchUpThrottle {
    pub(crate) fn after(
        last: Option<Box<CatchUpThrottle>>,
        matched: u64,
        log_bytes: usize,
        now: Moment,
    ) -> CatchUpThrottle {
        let ceiling = last.and_then(|last| {
            if matched <= last.matched_before {
                return last.ceiling; // It never arrived, which says nothing about speed.
            }
            let fitting = log_bytes as f64 / (now - last.ordered_at).as_secs_f64();
            let slower = last.ceiling.unwrap_or(u64::MAX).min(fitting as u64) / 2;
            Some(slower.max(LEAST_BYTES_PER_SECOND))
        });
        CatchUpThrottle { ordered_at: now, matched_before: matched, debt: Debt::default(), ceiling }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_is_slowed_only_while_its_follower_gains_little() {
        let mut progress = CatchUpProgress::default();
        let ceilings = [90_000, 9_000, 9_000, 8_000, 200, 200].map(|gap| {
            progress.note(gap);
            progress.ceiling.map_or(0, |ceiling| ceiling / 1_000_000)
        });
        assert_eq!(ceilings, [0, 0, 12, 6, 6, 6]);
    }
}
