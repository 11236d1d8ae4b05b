//! The one account of disk space. Every writer asks [`DiskSpace`] how much it may take.
//!
//! As the disk fills they stop in a fixed order, and those that can empty it stop last:
//!
//! | Free, in reserves | What stops |
//! |---|---|
//! | 2, and at least 2 GiB beyond the reserve | The reuse of deleted tables |
//! | 2 | The spool, lingering copies, and all else that is kept only to save work |
//! | 1 | Writes that add data, and snapshots for new replicas |
//! | 1/2 | The widening of merges |
//! | 3/8 | Deletes and most other entries, and compactions that began with more |
//! | 5/16 | Snapshots whose old copies were deleted to make room |
//! | 1/4 | Snapshots that replace copies, and entries that hold their groups up |
//! | 1/8 | Entries that expire history |
//! | 1/16 | Entries that end transactions |

pub(crate) mod capacity;
pub(crate) mod monitor;

/// The space on the store's disk, or if it has several, on the one with the least free.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct DiskSpace {
    /// The size of the file system.
    pub total_bytes: u64,
    /// What the store could still write.
    pub free_bytes: u64,
    /// See [`Options::reserve_bytes`](crate::Options::reserve_bytes).
    pub reserve_bytes: u64,
    /// Whether writes that add data, and incoming snapshots, must be refused.
    pub is_full: bool,
}

impl DiskSpace {
    /// What entries may still take, deletes included, once `buffered_bytes` have been flushed.
    pub(crate) fn headroom_bytes(&self, buffered_bytes: usize) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes / 8 * 3 + buffered_bytes as u64)
    }

    /// The same for entries that hold their groups up, those that expire history, and those that end transactions.
    /// Those store much, so they get at a time only about what a compaction must leave, and never less than two commits need.
    pub(crate) fn last_room_bytes(&self, buffered_bytes: usize) -> [u64; 3] {
        let above = |part: u64| self.free_bytes.saturating_sub(self.reserve_bytes / part);
        let at_a_time = (self.free_bytes / 2).max(self.reserve_bytes / 16 * 5);
        let rooms = [above(4), above(8), above(16).min(at_a_time)];
        rooms.map(|it| it.saturating_sub(buffered_bytes as u64))
    }

    /// What a compaction that begins now must leave free, for the entries that have been taken. It
    /// may always use half, since it may be all that can empty the disk.
    pub(crate) fn compaction_floor_bytes(&self) -> u64 {
        (self.reserve_bytes / 8 * 3).min(self.free_bytes / 2)
    }

    /// The most that the next step of a merge may take, beside the `promised_bytes` of those under way.
    /// Together they keep out of the reserve if they can, since the disk would then count as full.
    pub(crate) fn step_bytes(&self, promised_bytes: u64) -> u64 {
        let most = self.free_bytes.saturating_sub(promised_bytes) / 5;
        let spare = self.spare_bytes().saturating_sub(promised_bytes) / 4;
        if self.is_full { most } else { most.min(spare.max(self.reserve_bytes / 8)) }
    }

    /// The largest input of any rewrite, beside the `promised_bytes` of those under way.
    pub(crate) fn rewrite_bytes(&self, promised_bytes: u64) -> u64 {
        self.free_bytes.saturating_sub(promised_bytes) / 3
    }

    /// What small files may take together, if they are merged only to spare descriptors.
    pub(crate) fn small_merge_bytes(&self) -> u64 {
        self.free_bytes / 5
    }

    /// Whether merges should take in more runs: the disk is full, yet has room for wide steps.
    pub(crate) fn calls_for_wide_merges(&self) -> bool {
        self.is_full && self.free_bytes > self.reserve_bytes / 2
    }

    /// Whether room will be short once so much more has been written.
    pub(crate) fn is_short_after(&self, bytes: u64) -> bool {
        self.spare_bytes().saturating_sub(bytes) < self.reserve_bytes
    }

    /// What snapshots may take together on a full disk, if they replace copies. It reaches below
    /// the headroom, since nothing else can empty a disk that has none. It is only half of what is
    /// there, so that those which turn out larger than the old copies leave room for smaller ones.
    pub fn replacement_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes / 4) / 2
    }

    /// What one snapshot that replaces a copy may take: what is spare, and then its share of a full disk.
    /// That share shrinks by half of what is written, so only two thirds of it can be had.
    pub fn second_copy_bytes(&self) -> u64 {
        let spare_bytes = if self.is_full { 0 } else { self.spare_bytes() };
        let when_full = DiskSpace { free_bytes: self.free_bytes - spare_bytes, ..*self };
        spare_bytes + when_full.replacement_bytes() / 3 * 2
    }

    /// Whether more may be written of a snapshot whose copy was deleted to make room for it.
    pub fn takes_surrendered(&self) -> bool {
        self.free_bytes > self.reserve_bytes / 16 * 5
    }

    /// Whether space must be given back at once, even at the cost of some slow syncs.
    pub fn is_short(&self) -> bool {
        self.is_short_after(0)
    }

    /// What is free beyond the reserve.
    pub fn spare_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }

    /// A full disk stays so until it has a little more than the reserve, so that it does not flap.
    fn with_free(self, free_bytes: u64) -> DiskSpace {
        let margin = if self.is_full { self.reserve_bytes / 16 } else { 0 };
        DiskSpace { free_bytes, is_full: free_bytes < self.reserve_bytes + margin, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_needs_a_margin_before_it_has_room_again() {
        let mut room = DiskSpace { reserve_bytes: 1600, ..DiskSpace::default() };
        let verdicts = [1650, 1599, 1650, 1700, 1650].map(|free| {
            room = room.with_free(free);
            room.is_full
        });
        assert_eq!(verdicts, [false, true, true, false, false]);
    }

    #[test]
    fn the_ends_of_transactions_fit_in_what_a_compaction_leaves() {
        let room = DiskSpace { reserve_bytes: 1600, ..DiskSpace::default() }.with_free(1100);
        let [.., for_ending] = room.last_room_bytes(100);
        assert_eq!(100 + for_ending, room.compaction_floor_bytes());
    }

    #[test]
    fn four_steps_at_once_do_not_fill_a_disk_that_has_its_reserve_to_spare() {
        let room = DiskSpace { reserve_bytes: 1600, ..DiskSpace::default() }.with_free(3200);
        let promised = (0..4).fold(0, |promised, _| promised + room.step_bytes(promised));
        assert!(promised < room.spare_bytes() * 3 / 4, "{promised}");
    }

    #[test]
    fn the_room_for_a_second_copy_is_what_a_snapshot_gets_as_the_disk_fills() {
        for free in [400, 1000, 1600, 5000] {
            let before = DiskSpace { reserve_bytes: 1600, ..DiskSpace::default() }.with_free(free);
            let (mut room, mut taken) = (before, 0);
            while !room.is_full || taken < room.replacement_bytes() {
                taken += u64::from(room.is_full);
                room = room.with_free(room.free_bytes - 1);
            }
            assert!(before.second_copy_bytes().abs_diff(free - room.free_bytes) <= 1, "{free}");
        }
    }
}
