//! When a node could first have seen a request, and whether it could then tell the time.

use crate::record::{Attempt, Call, Event, SECOND};
use std::ops::Range;

/// How far a leader's clock may be behind the recorder's.
const MAX_CLOCK_SKEW: u64 = 200_000;
/// How long a node may take to find out that its clock has been set back.
const TIME_TO_NOTICE: u64 = 10 * SECOND;

pub(super) struct Timing {
    pauses: Vec<(u32, Range<u64>)>,
    /// When some clock was behind, and its node may not have known.
    unnoticed: Vec<Range<u64>>,
}

impl Timing {
    pub(super) fn new(events: &[Event]) -> Self {
        let (mut pauses, mut unnoticed) = (Vec::new(), Vec::new());
        for event in events {
            match *event {
                Event::Paused { node, from, to } => pauses.push((node, from..to)),
                Event::ClockSet { at, seconds_ahead: ..0, .. } => {
                    unnoticed.push(at..at + TIME_TO_NOTICE)
                }
                _ => {}
            }
        }
        Self { pauses, unnoticed }
    }

    /// Whether the attempt came so late that it must not run.
    pub(super) fn is_late(&self, call: &Call, attempt: &Attempt) -> bool {
        let pause = (self.pauses.iter())
            .find(|(node, when)| *node == attempt.node && when.contains(&attempt.sent));
        let seen = pause.map_or(attempt.sent, |(_, when)| when.end);
        let is_excused =
            |when: &Range<u64>| when.start <= attempt.received.max(seen) && seen < when.end;
        seen > call.deadline + MAX_CLOCK_SKEW && !self.unnoticed.iter().any(is_excused)
    }
}
