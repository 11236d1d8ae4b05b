//! Finds the stalls of one thread, and their causes.
//!
//! The kernel's figures cost more to read than a short span may pay. So they are read only after a long
//! one, and now and then to learn what a short one uses. What the thread has used beyond that is the long one's.

use crate::{
    Cause, Recorder, Stage,
    baseline::Baseline,
    kernel::{ThreadClock, ThreadTimes},
    stall::Stall,
    time::{Micros, at, micros},
};
use std::{
    cell::Cell,
    ops::Range,
    time::{Duration, Instant},
};

/// The least stall. A lane's usual round takes a fifth of it.
const LONG: Duration = Duration::from_millis(1);
/// The same for a sync, with the wait for its turn.
const LONG_SYNC: Duration = Duration::from_micros(2_500);
/// A stall shorter than this is given the cause of one that was measured within [`CAUSE_LIFETIME`]. So a thread
/// whose every span is a little long pays for few readings.
const MINOR: Duration = Duration::from_millis(5);
const CAUSE_LIFETIME: Duration = Duration::from_millis(30);
/// An idle time from which a thread may have been late to wake.
const LONG_IDLE: Duration = Duration::from_millis(3);
/// What is read within this time of a stall's end may have come at its start.
pub(crate) const READ_WITHIN: Duration = Duration::from_millis(1);

thread_local! {
    static LAST_STALL: Cell<Option<(Instant, Instant)>> = const { Cell::new(None) };
}

/// How long before `now` this thread's last stall began, if that has only just ended.
pub(crate) fn stalled_before(now: Instant) -> Duration {
    let recent = LAST_STALL.get().filter(|&(_, end)| now < end + READ_WITHIN);
    recent.map_or(Duration::ZERO, |(start, _)| now - start)
}

/// One thread's means to record its stalls. It must stay on the thread that made it.
pub struct Meter {
    stage: Stage,
    long: Duration,
    clock: ThreadClock,
    baseline: Baseline,
    /// When the last stall that was measured ended, and its cause.
    measured: Option<(Instant, Cause)>,
}

impl Meter {
    /// For a thread that does the work of one of [`Stage::METERED`].
    pub fn new(stage: Stage) -> Meter {
        let (clock, long) =
            (ThreadClock::open(), if stage == Stage::Log { LONG_SYNC } else { LONG });
        Meter { stage, long, baseline: Baseline::new(clock.read()), clock, measured: None }
    }

    /// Notes a `span` that has just ended, during which requests may have waited for this thread.
    #[inline]
    pub fn note(&mut self, recorder: &Recorder, span: Range<Instant>) {
        self.note_turn(recorder, None, Duration::ZERO, span);
    }

    /// The same for work that only one `group` awaited. The time that it `waited` for this thread counts
    /// too. That is given the same cause, since the work before it was probably alike.
    #[inline]
    pub fn note_turn(
        &mut self,
        recorder: &Recorder,
        group: Option<u64>,
        waited: Duration,
        span: Range<Instant>,
    ) {
        if span.end - span.start + waited >= self.long {
            let cause = self.find_cause(span.end - span.start, span.end);
            self.record(recorder, cause, group, span.start - waited..span.end);
        } else if self.baseline.count_short() {
            self.baseline.learn(self.clock.read());
        }
    }

    /// Notes that the thread has just woken from an `idle` time. That may have ended in a wait for a core,
    /// but it pays to find out only if cores have lately been short.
    #[inline]
    pub fn note_waking(&mut self, recorder: &Recorder, idle: Range<Instant>) {
        if idle.end - idle.start >= LONG_IDLE && self.baseline.lacks_cores() {
            let queued = self.baseline.excess(self.clock.read()).queued;
            let late = Duration::from_micros(queued as u64).min(idle.end - idle.start);
            if late >= self.long {
                self.record(recorder, Cause::Core, None, idle.end - late..idle.end);
            }
        }
    }

    #[cold]
    fn find_cause(&mut self, length: Duration, now: Instant) -> Cause {
        if let Some((then, cause)) = self.measured
            && length < MINOR
            && now < then + CAUSE_LIFETIME
        {
            self.baseline.count_unmeasured(cause, micros(length));
            return cause;
        }
        let cause = main_cause(self.stage, self.baseline.excess(self.clock.read()), micros(length));
        self.measured = Some((now, cause));
        cause
    }

    #[cold]
    fn record(&self, recorder: &Recorder, cause: Cause, group: Option<u64>, span: Range<Instant>) {
        LAST_STALL.set(Some((span.start, span.end)));
        let stall = Stall::new(self.stage, cause, at(span.start)..at(span.end));
        recorder.inbox.add_stall(Stall { group, ..stall });
    }
}

/// Where a thread neither ran nor was ready to, it waited for the disk, if it ever does. Any other is not
/// meant to sleep, so the host is the suspect. The analyst checks that.
fn main_cause(stage: Stage, used: ThreadTimes, length: Micros) -> Cause {
    let otherwise =
        if matches!(stage, Stage::Log | Stage::Apply) { Cause::Disk } else { Cause::Host };
    let rest = length - used.running - used.queued;
    let parts = [(rest, otherwise), (used.queued, Cause::Core), (used.running, Cause::Work)];
    parts.into_iter().max_by_key(|it| it.0).map_or(otherwise, |it| it.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_part_of_a_span_is_its_cause() {
        let cause =
            |running, queued, stage| main_cause(stage, ThreadTimes { running, queued }, 3_000);
        assert_eq!(cause(2_500, 100, Stage::Lane), Cause::Work);
        assert_eq!(cause(300, 2_500, Stage::Lane), Cause::Core);
        assert_eq!(cause(300, 100, Stage::Lane), Cause::Host);
        assert_eq!(cause(300, 100, Stage::Log), Cause::Disk);
        assert_eq!(cause(100, 2_500, Stage::Log), Cause::Core);
    }

    #[test]
    fn a_minor_stall_soon_after_another_is_given_its_cause_and_any_other_is_measured() {
        let (recorder, mut meter) = (Recorder::default(), Meter::new(Stage::Log));
        let then = Instant::now();
        // No thread of this process has ever waited for that.
        let mut inherits = |later: Duration, length: Duration| {
            meter.measured = Some((then, Cause::Network));
            meter.note(&recorder, then + later..then + later + length);
            recorder.inbox.take_stalls()[0].cause == Cause::Network
        };
        assert!(inherits(Duration::ZERO, LONG_SYNC));
        assert!(!inherits(CAUSE_LIFETIME, LONG_SYNC));
        assert!(!inherits(Duration::ZERO, MINOR));
    }

    #[test]
    fn only_long_spans_are_recorded_and_what_is_read_next_may_have_waited_for_them() {
        let (recorder, mut meter) = (Recorder::default(), Meter::new(Stage::Lane));
        let start = Instant::now();
        (0..1_000).for_each(|_| meter.note(&recorder, start..start + LONG / 2));
        assert_eq!(recorder.inbox.take_stalls(), []);
        assert_eq!(recorder.unread_before(start + LONG / 2), Duration::ZERO);

        let end = start + Duration::from_secs(3_600);
        meter.note(&recorder, start..end);
        let stall = Stall::new(Stage::Lane, Cause::Host, at(start)..at(end));
        assert_eq!(recorder.inbox.take_stalls(), [stall]);
        assert_eq!(recorder.unread_before(end), end - start);
        assert_eq!(recorder.unread_before(end + READ_WITHIN), Duration::ZERO);
    }
}
