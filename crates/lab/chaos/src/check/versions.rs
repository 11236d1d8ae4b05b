//! Checks a group's versions against real time and against the writes that ran.
//!
//! Every function takes the events in the order that their versions claim.

use super::terms::{Event, Setting, Verdict};
use crate::{Violation, history::Micros};

/// The time that a leader may take between reading its clock and proposing.
pub(super) const PROPOSAL_SLACK: Micros = 100_000;

/// The versions that no answered write took.
pub(super) struct Gaps {
    /// The group's version before the run.
    pub(super) first: u64,
    /// Ascending.
    taken: Vec<u64>,
}

impl Gaps {
    /// How many there are up to and including `version`.
    pub(super) fn through(&self, version: u64) -> u64 {
        let taken = self.taken.partition_point(|&taken| taken <= version) as u64;
        version.saturating_sub(self.first).saturating_sub(taken)
    }
}

/// The newest version that clients knew of at each moment.
struct Known<'events>(Vec<&'events Event>);

impl<'events> Known<'events> {
    fn new(events: &'events [Event]) -> Self {
        let mut by_return: Vec<&Event> = events.iter().collect();
        by_return.sort_by_key(|event| event.returned);
        by_return.dedup_by(|later, kept| later.version <= kept.version);
        Known(by_return)
    }

    fn before(&self, time: Micros) -> Option<&'events Event> {
        self.0[..self.0.partition_point(|event| event.returned < time)].last().copied()
    }
}

/// No request may find a state older than one that was reported before it was sent.
pub(super) fn check_real_time(events: &[Event], verdict: &mut Verdict) {
    let known = Known::new(events);
    for event in events {
        if let Some(earlier) = known.before(event.call.sent)
            && event.version_found() < earlier.version
        {
            verdict.report(Violation::StaleAnswer, format_args!("{event:?} after {earlier:?}"));
        }
    }
}

/// A write that follows one sent after its deadline was itself proposed after that deadline.
pub(super) fn check_deadlines(events: &[Event], setting: &Setting, verdict: &mut Verdict) {
    let mut writes = events.iter().filter(|event| event.wrote());
    let Some(mut latest) = writes.next() else { return };
    for write in writes {
        if latest.call.sent > write.call.deadline + setting.clock_error + PROPOSAL_SLACK {
            verdict
                .report(Violation::ExpiredRequestRun, format_args!("{write:?} after {latest:?}"));
        }
        latest = std::cmp::max_by_key(latest, write, |event| event.call.sent);
    }
}

/// Each version must belong to exactly one write, and each write that ran to exactly one version.
/// `unreported` has the time of sending of each write that ran, and whose version no answer gave.
pub(super) fn check_sequence(
    events: &[Event],
    unreported: Vec<Micros>,
    verdict: &mut Verdict,
) -> Gaps {
    let writes: Vec<&Event> = events.iter().filter(|event| event.wrote()).collect();
    for pair in writes.windows(2).filter(|pair| pair[0].version == pair[1].version) {
        verdict.report(Violation::VersionCount, format_args!("one version for both of {pair:?}"));
    }
    let mut taken: Vec<u64> = writes.iter().map(|write| write.version).collect();
    taken.dedup();
    let gaps = Gaps { first: events.first().map_or(0, Event::version_found), taken };

    let (open, ran) = (gaps.through(events.last().map_or(0, |it| it.version)), unreported.len());
    if open == ran as u64 {
        check_fit(events, unreported, &gaps, verdict);
    } else {
        let detail =
            format_args!("{open} versions went unreported, but {ran} writes ran unanswered");
        verdict.report(Violation::VersionCount, detail);
    }
    gaps
}

/// The gaps that were behind the clients when a write was sent need writes sent earlier.
fn check_fit(events: &[Event], mut unreported: Vec<Micros>, gaps: &Gaps, verdict: &mut Verdict) {
    let known = Known::new(events);
    unreported.sort_unstable();
    for (sent_earlier, &sent) in unreported.iter().enumerate() {
        if let Some(earlier) = known.before(sent)
            && gaps.through(earlier.version) > sent_earlier as u64
        {
            let detail =
                format_args!("no version is left for the write sent at {sent} after {earlier:?}");
            return verdict.report(Violation::StaleAnswer, detail);
        }
    }
}
