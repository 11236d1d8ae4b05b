//! When a node looks for the groups whose history is due.

use super::due_here;
use crate::Io;
use quillmark_control::View;
use quillmark_ledger::Thresholds;
use quillmark_model::{METADATA_GROUP, Moment, World};
use std::time::Duration;

/// Groups that are led elsewhere, or that fail, are looked at again, less and less often. So are new arrivals.
const FIRST_RETRY: Duration = Duration::from_secs(5);
const LAST_RETRY: Duration = Duration::from_secs(3600);
/// While any disk refuses data.
const LAST_URGENT_RETRY: Duration = Duration::from_secs(5);
/// Plain changes may outstay their time by one part in so many, so that one entry takes many.
const SLACK_PART: u32 = 16;

/// A node's rounds. Each reads the heads of all its groups.
#[derive(Debug, Default)]
pub struct Schedule {
    /// What the last has gone for.
    through: Thresholds,
    ended_at: Moment,
    /// Whether it has left any group that was due.
    is_partial: bool,
    retry: Duration,
}

impl Schedule {
    /// Must be called about once a second, from the end of the [`loading`](crate::loading) on. If it is time for a
    /// round, it returns what that should go for.
    pub fn tick(&mut self, io: &impl Io) -> Option<Thresholds> {
        let view = io.view()?;
        note_missed_holds(io, &view);
        let due = due_here(io, &view)?;
        let slack = view.map().retention().keep_for() / SLACK_PART;
        // The marks of an idle cluster stand still, so a smaller rise may be the last.
        let rise = Duration::from_nanos(due.plain.saturating_sub(self.through.plain));
        let is_new = due.all > self.through.all
            || rise > slack
            || !rise.is_zero() && io.now() - self.ended_at > slack;
        let longest = if view.is_room_short() { LAST_URGENT_RETRY } else { LAST_RETRY };
        let rest = if self.is_partial { self.retry.min(longest) } else { longest };
        (is_new || io.now() - self.ended_at >= rest).then(|| {
            self.retry =
                if is_new { FIRST_RETRY } else { (2 * self.retry).clamp(FIRST_RETRY, LAST_RETRY) };
            self.through = due;
            due
        })
    }

    /// Ends a round. It `is_partial` if it has left any group that was due.
    pub fn end_round(&mut self, is_partial: bool, now: Moment) {
        (self.is_partial, self.ended_at) = (is_partial, now);
    }

    /// Ends a round that has got no permit. The next follows soon, however often that happens.
    pub fn break_off_round(&mut self, now: Moment) {
        self.retry = FIRST_RETRY;
        self.end_round(true, now);
    }
}

/// A hold may count without a node that was not yet in the metadata group.
fn note_missed_holds(io: &impl Io, view: &View) {
    match view.own_replica(METADATA_GROUP) {
        None => io.budget().protected_timestamps.note_gap(io.now()),
        Some(own) if own.version() > 1 => io.budget().protected_timestamps.note_gap(Moment(0)),
        Some(_) => {}
    }
}
