//! The room that a snapshot takes on a full disk.
//!
//! A full disk takes no new replicas. But one that is too full for the entries that it has missed
//! learns of deletes only through a snapshot, and frees its old copy once it has that.

use crate::Node;
use quillmark_model::{Applied, Data, GroupId, METADATA_GROUP};
use quillmark_runtime::snapshots::Header;
use quillmark_store::{DiskSpace, Mark};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::task::block_in_place;

/// Ample time for the disk's free space to be measured again.
const MEASURING: Duration = Duration::from_secs(1);

/// What one snapshot has taken. It counts until this is dropped, and a little longer.
pub(super) struct Replacement {
    node: Arc<Node>,
    bytes: u64,
    pub(super) terms: Terms,
}

/// How things stood when a snapshot began.
#[derive(Clone, Copy, Default)]
pub(super) struct Terms {
    /// Whether the copy that it replaces has been deleted to make room.
    pub(super) is_of_surrendered: bool,
    /// Whether what an earlier attempt wrote has yet to be deleted. If the next did not wait for that,
    /// they would take the room as fast as cleanup gives it back, and none would ever fit.
    is_too_soon: bool,
    /// Whether it gave way before, and was let in only because the disk is full. It must not take the
    /// room that then comes back, which may be the very room that it gave up.
    is_excluded: bool,
}

impl Terms {
    /// Whether the snapshot may go on without counting against what replacements may take.
    fn needs_no_share(self, group: GroupId, room: DiskSpace) -> bool {
        // The metadata group is small, and it is needed to move groups away. A group with no data
        // is refused like any other, since a voter here would keep it from ever taking any.
        !room.is_full && !self.is_excluded
            || group == METADATA_GROUP
            || self.is_of_surrendered && room.takes_surrendered()
    }
}

impl Replacement {
    pub(super) fn new(
        node: &Arc<Node>,
        &Header { group, to, .. }: &Header,
        is_excluded: bool,
    ) -> Replacement {
        let is_surrendered = |it: Applied| {
            it.replica == to && node.state.marks().mark(group, it.copy) == Some(Mark::Surrendered)
        };
        let is_of_surrendered = node.state.marks().holds_quarantined(group)
            && block_in_place(|| node.state.applied(group)).is_some_and(is_surrendered);
        let is_too_soon = node.snapshots.shortage.has_remains(&node.state, group);
        let terms = Terms { is_of_surrendered, is_too_soon, is_excluded };
        Replacement { node: node.clone(), bytes: 0, terms }
    }

    /// Whether the disk has room for `bytes` more of the snapshot. If it is full, they are counted.
    pub(super) fn fits(&mut self, header: &Header, bytes: u64) -> bool {
        let room = self.node.state.disk_space();
        self.terms.needs_no_share(header.group, room)
            || !self.terms.is_too_soon && self.take(header, bytes)
    }

    /// Counts `bytes` more of the snapshot, if it replaces a copy and they fit.
    fn take(&mut self, header: &Header, bytes: u64) -> bool {
        let (state, taken) = (&self.node.state, &self.node.snapshots.replacing_bytes);
        let current = block_in_place(|| state.applied(header.group));
        let limit = state.disk_space().replacement_bytes();
        let add = |total: u64| Some(total + bytes).filter(|&total| total <= limit);
        let fits = current.is_some_and(|copy| copy.replica == header.to)
            && taken.fetch_update(Relaxed, Relaxed, add).is_ok();
        self.bytes += if fits { bytes } else { 0 };
        fits
    }

    /// Gives the room back at once, for a snapshot that will not be written.
    pub(super) fn abandon(&mut self) {
        self.node.snapshots.replacing_bytes.fetch_sub(std::mem::take(&mut self.bytes), Relaxed);
    }
}

impl Drop for Replacement {
    fn drop(&mut self) {
        if self.bytes > 0 {
            let (node, bytes) = (self.node.clone(), self.bytes);
            self.node.snapshots.runtime.spawn(async move {
                tokio::time::sleep(MEASURING).await;
                node.snapshots.replacing_bytes.fetch_sub(bytes, Relaxed);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_that_gave_way_does_not_take_the_room_that_comes_back_after_its_opening() {
        let full = DiskSpace { total_bytes: 320, free_bytes: 79, reserve_bytes: 80, is_full: true };
        let rooms = [full, DiskSpace { free_bytes: 110, is_full: false, ..full }];
        let excluded = Terms { is_excluded: true, ..Terms::default() };
        assert_eq!(rooms.map(|room| Terms::default().needs_no_share(7, room)), [false, true]);
        assert_eq!(rooms.map(|room| excluded.needs_no_share(7, room)), [false, false]);
        assert_eq!(rooms.map(|room| excluded.needs_no_share(METADATA_GROUP, room)), [true, true]);
    }
}
