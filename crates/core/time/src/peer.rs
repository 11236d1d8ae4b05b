//! How one node measures another's clocks: by the round trip of their messages, as in NTP.

use crate::{
    WallTime,
    offset::{Interval, Offset},
};
use quillmark_model::{IncarnationId, Moment};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A round trip that takes longer may have waited out a pause.
const PROMPT: Duration = Duration::from_secs(1);
/// How long a measurement of a wall clock counts.
const LIFETIME: Duration = Duration::from_secs(1);

/// What one node tells another of the time. It may be lost, delayed, repeated or reordered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReport {
    /// The sender's incarnation, and its monotonic clock.
    pub(crate) sent: (IncarnationId, u64),
    /// The `sent` of the receiver's latest report, and for how many microseconds the sender has had that.
    pub(crate) answers: Option<((IncarnationId, u64), u64)>,
    /// The sender's own wall clock, right or wrong.
    pub(crate) wall: u64,
    /// The cluster clock, if it has that: the serial number, the time of day and the write time.
    pub(crate) cluster: Option<(u64, u64, u64)>,
}

/// A report was made between these moments of the receiver.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RoundTrip {
    earliest: Moment,
    latest: Moment,
}

/// What is known of another node's clocks.
#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// The `sent` of its latest report, and when that came.
    heard: Option<((IncarnationId, u64), Moment)>,
    /// Since when every round trip has been slow.
    slow_since: Option<Moment>,
    /// Its wall clock, and when that was measured.
    pub(crate) wall: Option<(Interval, Moment)>,
}

impl RoundTrip {
    /// The offset of a clock that showed `time` in the report.
    pub(crate) fn measure(self, time: u64) -> Interval {
        let [one, other] = [self.latest, self.earliest].map(|at| Offset::of(WallTime(time), at));
        Interval::exactly(one).hull(Interval::exactly(other))
    }
}

impl Peer {
    /// Takes in a report. It counts if it answers one that this `incarnation` has sent `since`
    /// then.
    pub(crate) fn observe(
        &mut self,
        report: &ClockReport,
        (incarnation, since): (IncarnationId, Moment),
        now: Moment,
    ) -> Option<RoundTrip> {
        if self.heard.is_some_and(|(latest, _)| report.sent < latest) {
            return None;
        }
        self.heard = Some((report.sent, now));
        let ((asker, asked), held) = report.answers?;
        if asker != incarnation || Moment(asked) < since {
            return None;
        }
        let trip = RoundTrip { earliest: Moment(asked.saturating_add(held)).min(now), latest: now };
        // After a pause the next round trip is quick. Only a second slow one shows that the link will do no better.
        if now - trip.earliest <= PROMPT {
            self.slow_since = None;
        } else if Moment(asked) < *self.slow_since.get_or_insert(now) {
            return None;
        }
        self.wall = Some((trip.measure(report.wall), now));
        Some(trip)
    }

    /// What the next report to it [answers](ClockReport::answers).
    pub(crate) fn answer(&self, now: Moment) -> Option<((IncarnationId, u64), u64)> {
        self.heard.map(|(sent, at)| (sent, now.0 - at.0))
    }

    /// Its wall clock, if that was measured lately.
    pub(crate) fn recent_wall(&self, now: Moment) -> Option<Interval> {
        self.wall.filter(|&(_, at)| now - at <= LIFETIME).map(|(interval, _)| interval)
    }
}
