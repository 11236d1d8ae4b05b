//! The latest time at which this node's map is known to have been current.
//!
//! The metadata group answers a question with its version, once a majority has confirmed that. A map of
//! that version has every edit that was committed before the question was asked.

use quillmark_model::{MapVersion, Moment};
use quillmark_placement::Map;

#[derive(Debug, Default)]
pub(crate) struct MapFreshness {
    /// Whether a question is due, once the one in flight has ended.
    pub(crate) is_wanted: bool,
    asked_at: Option<Moment>,
    /// The last answer, and when its question was asked.
    answer: Option<(MapVersion, Moment)>,
    current_as_of: Option<Moment>,
}

impl MapFreshness {
    /// Whether to ask now. No question may be in flight.
    pub(super) fn ask(&mut self, now: Moment) -> bool {
        self.asked_at = std::mem::take(&mut self.is_wanted).then_some(now);
        self.asked_at.is_some()
    }

    pub(super) fn hear(&mut self, version: Option<MapVersion>) {
        self.answer = version.zip(self.asked_at);
    }

    /// The latest moment at which no later map than this one, the node's own, is known to have existed.
    pub(crate) fn judge(&mut self, map: &Map, now: Moment) -> Option<Moment> {
        if self.is_wanted && map.is_metadata_destroyed() {
            // Nothing can commit an edit any more.
            (self.is_wanted, self.answer) = (false, Some((map.version(), now)));
        }
        let reached = self.answer.take_if(|(version, _)| *version <= map.version());
        self.current_as_of = self.current_as_of.max(reached.map(|(_, asked_at)| asked_at));
        self.current_as_of
    }
}
