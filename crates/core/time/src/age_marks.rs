//! The age of history, counted in running time, so that no wall clock can make a change older than it is.

use crate::LedgerTime;
use quillmark_model::MapVersion;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The time for which history is kept is counted in this many edits, and spans half as many marks.
const EDITS: u32 = 16;
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);
/// What a leader has counted is lost if it restarts.
const LONGEST_INTERVAL: Duration = Duration::from_secs(600);

/// A few ledger times, each with an age that every change up to that time has at least. The map keeps them.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgeMarks {
    edited_in: MapVersion,
    /// The oldest first.
    marks: Vec<(LedgerTime, Duration)>,
}

/// One edit of the [`AgeMarks`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aging {
    /// The [previous edit](AgeMarks::edited_in). This one applies only if that is still the latest,
    /// so no time counts twice.
    pub after: MapVersion,
    /// The time since its sender first saw that edit, by its monotonic clock.
    pub elapsed: Duration,
    /// A time that `Now` has given, so that no change is yet to be dated by it.
    pub mark: Option<LedgerTime>,
}

/// What `Now` is called for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A client, whose time moves on with the write time though nothing is written.
    Client,
    /// A mark, which need only cover the changes that exist. So it takes ledger time along with no jump of the clocks.
    Mark,
}

impl AgeMarks {
    /// The version of the map that has the latest edit.
    pub fn edited_in(&self) -> MapVersion {
        self.edited_in
    }

    /// Whether an edit is due, so long after the last, while history is kept for `keep`.
    pub fn is_due(elapsed: Duration, keep: Duration) -> bool {
        elapsed >= (keep / EDITS).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL)
    }

    /// Whether that edit should bring a new mark.
    pub fn wants_mark(&self, elapsed: Duration, keep: Duration) -> bool {
        self.marks.last().is_none_or(|&(_, age)| age.saturating_add(elapsed) >= keep / (EDITS / 2))
    }

    /// Makes an edit, as part of that `version` of the map.
    pub fn edit(&mut self, aging: Aging, keep: Duration, version: MapVersion) {
        if aging.after != self.edited_in {
            return;
        }
        self.edited_in = version;
        self.marks.iter_mut().for_each(|(_, age)| *age = age.saturating_add(aging.elapsed));
        self.marks.extend(aging.mark.map(|time| (time, Duration::ZERO)));
        let superseded = self.marks.iter().rposition(|&(_, age)| age >= keep).unwrap_or(0);
        self.marks.drain(..superseded);
    }

    /// Forgets them all, since changes with earlier times may have been brought in.
    pub fn clear(&mut self) {
        self.marks.clear();
    }

    /// The ledger time up to which every change has existed for at least `keep`.
    pub fn aged_through(&self, keep: Duration) -> LedgerTime {
        let old = self.marks.iter().filter(|&&(_, age)| age >= keep);
        old.map(|&(time, _)| time).max().unwrap_or_default()
    }
}
