//! Making the groups prefer the leader zones.

use super::step::Step;
use crate::commands::leader_zones::Favoured;

/// Bounds the time that each node takes to apply one step.
const MAX_SPANS: usize = 4096;

impl Step<'_> {
    pub(super) fn rank_leader_zones(&mut self) {
        let map = &self.topology.map_edit.map;
        let favoured = Favoured::of(map);
        for span in favoured.unranked(map).take(MAX_SPANS) {
            let ranked = favoured.rank(span.assignment.clone());
            self.edits.push(self.topology.reassign(span.clone(), ranked));
        }
    }
}
