//! Notices that the whole process was paused, as by a signal or a migration of its virtual machine.
//!
//! An idle thread cannot tell. But the analyst is due to wake several times a second, so it can, as jHiccup does.

use crate::{
    meter::READ_WITHIN,
    time::{Micros, at, micros},
};
use std::{
    ops::Range,
    sync::atomic::{AtomicI64, Ordering::SeqCst},
    time::{Duration, Instant},
};

/// So long a delay of the analyst may explain a request that is slow anyway.
const LEAST_PAUSE: Micros = 30_000;
/// Only one of this length makes the requests that are read next count as slow.
const SURE_PAUSE: Micros = 200_000;
/// All threads wake at once from a pause, and each has much to read.
const RECOVERY: Micros = 20 * micros(READ_WITHIN);

pub(crate) struct PauseDetector {
    /// When the analyst is to wake, while it sleeps.
    due: AtomicI64,
    /// The start and the end of the last pause.
    last: [AtomicI64; 2],
}

impl Default for PauseDetector {
    fn default() -> PauseDetector {
        PauseDetector { due: Micros::MAX.into(), last: [Micros::MIN.into(), Micros::MIN.into()] }
    }
}

impl PauseDetector {
    pub(crate) fn expect_waking(&self, due: Instant) {
        self.due.store(at(due), SeqCst);
    }

    /// Returns the pause that has just ended, if there was one.
    pub(crate) fn note_waking(&self, now: Instant) -> Option<Range<Micros>> {
        let pause = self.overdue(at(now), LEAST_PAUSE);
        if let Some(pause) = self.overdue(at(now), SURE_PAUSE) {
            self.last[0].store(pause.start, SeqCst);
            self.last[1].store(pause.end, SeqCst);
        }
        self.due.store(Micros::MAX, SeqCst);
        pause
    }

    /// How long before `now` a pause began that has only just ended, whether or not the analyst has woken yet.
    pub(crate) fn paused_before(&self, now: Instant) -> Duration {
        let now = at(now);
        let noted =
            || (now < self.last[1].load(SeqCst) + RECOVERY).then(|| self.last[0].load(SeqCst));
        let start = self.overdue(now, SURE_PAUSE).map(|pause| pause.start).or_else(noted);
        Duration::from_micros(start.map_or(0, |start| (now - start).max(0)) as u64)
    }

    fn overdue(&self, now: Micros, least: Micros) -> Option<Range<Micros>> {
        let due = self.due.load(SeqCst);
        (now - least >= due).then_some(due..now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_seen_whichever_thread_wakes_first_and_then_forgotten() {
        let pauses = PauseDetector::default();
        let due = Instant::now() + Duration::from_secs(1);
        let after = |millis| due + Duration::from_millis(millis);
        assert_eq!(pauses.paused_before(after(5_000)), Duration::ZERO);
        pauses.expect_waking(due);
        assert_eq!(pauses.paused_before(after(100)), Duration::ZERO);
        assert_eq!(pauses.paused_before(after(900)).as_millis(), 900);
        assert_eq!(pauses.note_waking(after(901)), Some(at(due)..at(after(901))));
        assert_eq!(pauses.paused_before(after(902)).as_millis(), 902);
        assert_eq!(pauses.paused_before(after(1_000)), Duration::ZERO);
    }
}
