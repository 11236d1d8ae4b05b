//! What a thread would have used by now without a stall.

use crate::{Cause, kernel::ThreadTimes, time::Micros};

/// The kernel's figures are read once in so many short spans.
const SPANS_PER_READING: i64 = 64;
/// Or in so many, at first and once stalls have taken [`STALE_READINGS`] in a row.
const SPANS_WHEN_STALE: i64 = 8;
const STALE_READINGS: u32 = 16;
/// Cores count as short for so many readings after one that has found a wait of [`NOTABLE_WAIT`].
const WARY_READINGS: u32 = 8;
const NOTABLE_WAIT: Micros = 1_000;

pub(crate) struct Baseline {
    /// As of the last reading, with the stalls that have gone unmeasured since.
    last: ThreadTimes,
    /// The short spans since then.
    spans: i64,
    /// For one of them, with whatever the thread does between two.
    usual: ThreadTimes,
    /// The readings since that was learnt.
    age: u32,
    /// For how many more readings cores count as short.
    wary: u32,
}

impl Baseline {
    pub(crate) fn new(now: ThreadTimes) -> Baseline {
        Baseline {
            last: now,
            spans: 0,
            usual: ThreadTimes::default(),
            age: STALE_READINGS,
            wary: 0,
        }
    }

    /// Says whether it is time to [learn](Baseline::learn).
    #[inline]
    pub(crate) fn count_short(&mut self) -> bool {
        self.spans += 1;
        self.spans >= if self.age < STALE_READINGS { SPANS_PER_READING } else { SPANS_WHEN_STALE }
    }

    pub(crate) fn count_unmeasured(&mut self, cause: Cause, length: Micros) {
        match cause {
            Cause::Work => self.last.running += length,
            Cause::Core => self.last.queued += length,
            Cause::Disk | Cause::Network | Cause::Host => self.spans += 1,
        }
    }

    #[inline]
    pub(crate) fn lacks_cores(&self) -> bool {
        self.wary > 0
    }

    /// Takes a reading that follows some short spans.
    pub(crate) fn learn(&mut self, now: ThreadTimes) {
        let each = |of: fn(ThreadTimes) -> Micros| (of(now) - of(self.last)).max(0) / self.spans;
        (self.usual, self.age) =
            (ThreadTimes { running: each(|it| it.running), queued: each(|it| it.queued) }, 0);
        self.advance(now);
    }

    /// Takes any other. Returns what has been used since the last, beyond what its short spans account for.
    pub(crate) fn excess(&mut self, now: ThreadTimes) -> ThreadTimes {
        let beyond = |of: fn(ThreadTimes) -> Micros| {
            (of(now) - of(self.last) - of(self.usual) * self.spans).max(0)
        };
        let excess =
            ThreadTimes { running: beyond(|it| it.running), queued: beyond(|it| it.queued) };
        self.age = self.age.saturating_add(1);
        self.advance(now);
        excess
    }

    fn advance(&mut self, now: ThreadTimes) {
        let has_waited = now.queued - self.last.queued >= NOTABLE_WAIT;
        self.wary = if has_waited { WARY_READINGS } else { self.wary.saturating_sub(1) };
        (self.last, self.spans) = (now, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thread whose short spans each run for 200 µs, and wait 5 for a core.
    struct Thread {
        now: ThreadTimes,
        baseline: Baseline,
        readings: u32,
    }

    impl Thread {
        fn new() -> Thread {
            Thread { now: <_>::default(), baseline: Baseline::new(<_>::default()), readings: 0 }
        }

        fn spend(&mut self, running: Micros, queued: Micros) -> ThreadTimes {
            self.now.running += running;
            self.now.queued += queued;
            self.now
        }

        fn go_round(&mut self, times: u32) {
            for _ in 0..times {
                let now = self.spend(200, 5);
                if self.baseline.count_short() {
                    self.baseline.learn(now);
                    self.readings += 1;
                }
            }
        }

        fn stall(&mut self, running: Micros, queued: Micros) -> (Micros, Micros) {
            let now = self.spend(running, queued);
            let excess = self.baseline.excess(now);
            (excess.running, excess.queued)
        }
    }

    #[test]
    fn neither_short_spans_nor_unmeasured_stalls_are_charged_to_the_next_stall() {
        let mut thread = Thread::new();
        for _ in 0..100 {
            thread.go_round(30);
            assert_eq!(thread.stall(300, 2_500), (300, 2_500));
        }
        thread.spend(0, 4_000);
        thread.baseline.count_unmeasured(Cause::Core, 4_000);
        assert_eq!(thread.stall(3_000, 0), (3_000, 0));
    }

    #[test]
    fn a_calm_thread_takes_few_readings_and_none_as_it_wakes_unless_it_has_lately_queued() {
        let mut thread = Thread::new();
        thread.go_round(6_400);
        assert!(thread.readings == 100 && !thread.baseline.lacks_cores());
        thread.stall(0, 2_000);
        assert!(thread.baseline.lacks_cores());
        thread.go_round(640);
        assert!(!thread.baseline.lacks_cores());
    }
}
