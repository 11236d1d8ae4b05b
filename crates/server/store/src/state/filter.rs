//! Tells, without a lock, that a group has none of something that few groups have.

use quillmark_model::GroupId;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

const SLOTS: usize = 4096;

/// Counts those things, by a few bits of their group's id.
pub(super) struct GroupFilter(Box<[AtomicU32]>);

impl Default for GroupFilter {
    fn default() -> GroupFilter {
        GroupFilter((0..SLOTS).map(|_| AtomicU32::new(0)).collect())
    }
}

impl GroupFilter {
    pub(super) fn may_contain(&self, group: GroupId) -> bool {
        self.slot(group).load(SeqCst) > 0
    }

    /// One thing of `group` may have come or gone.
    pub(super) fn update(&self, group: GroupId, was_there: bool, is_there: bool) {
        match (was_there, is_there) {
            (false, true) => _ = self.slot(group).fetch_add(1, SeqCst),
            (true, false) => _ = self.slot(group).fetch_sub(1, SeqCst),
            _ => {}
        }
    }

    fn slot(&self, group: GroupId) -> &AtomicU32 {
        &self.0[group as usize % SLOTS]
    }
}
