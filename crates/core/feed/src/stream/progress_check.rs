//! Whether a stream makes progress, and if not, whether it would at another node.
//!
//! A stream depends on its node for only two things: the map, and connections to the nodes that
//! hold its groups. While both are as good as another node's, a stream there would be held up too,
//! so this stream waits.

use quillmark_model::MapVersion;

/// A stream ends after so many reviews in a row have found it held up, and its node wanting.
const REVIEWS: u32 = 2;

#[derive(Default)]
pub(super) struct ProgressCheck {
    /// The watermark at the last review.
    reviewed: Option<u64>,
    /// Whether it has stood still since the one before.
    pub(super) is_held_up: bool,
    /// The latest that another node is known to have.
    latest_map: MapVersion,
    /// The same at the last review, which this node has had time to get.
    due_map: MapVersion,
    is_map_stale: bool,
    bad_reviews: u32,
}

impl ProgressCheck {
    pub(super) fn hear_of_map(&mut self, version: MapVersion) {
        self.latest_map = self.latest_map.max(version);
    }

    pub(super) fn note_rise(&mut self) {
        (self.is_held_up, self.bad_reviews) = (false, 0);
    }

    /// Silent nodes may be dead, and the other groups are then still worth reading. A stale map leaves no such doubt.
    pub(super) fn note_changes_read(&mut self) {
        if !self.is_map_stale {
            self.bad_reviews = 0;
        }
    }

    pub(super) fn begin_review(&mut self, watermark: u64) {
        self.is_held_up = self.reviewed.replace(watermark) == Some(watermark);
    }

    /// Ends a review, unless the stream has only just begun or resumed.
    pub(super) fn judge(&mut self, own_map: MapVersion, is_unanswered: bool) {
        self.is_map_stale = own_map < self.due_map;
        self.due_map = self.latest_map;
        let is_bad = self.is_held_up && (self.is_map_stale || is_unanswered);
        self.bad_reviews = if is_bad { self.bad_reviews + 1 } else { 0 };
    }

    pub(super) fn is_cut_off(&self) -> bool {
        self.bad_reviews >= REVIEWS
    }
}
