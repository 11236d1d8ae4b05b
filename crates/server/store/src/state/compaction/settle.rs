//! Frees what snapshots have kept, once the disk is full.
//!
//! A merge keeps every value that an open snapshot can see, beside the deletion or the value that
//! replaced it. In the bottom run no later merge would come back for them.

use super::{BOTTOM, File, Speed, Table, bound_to, ffi};
use crate::state::State;

impl State {
    /// Rewrites one file that holds such values, and returns whether there was one. `None` once closed.
    pub(super) fn settle_next(&self) -> Option<bool> {
        let seen_by_all = match self.property("rocksdb.num-snapshots") {
            0 => u64::MAX,
            _ => self.property("rocksdb.oldest-snapshot-sequence"),
        };
        let numbers = ffi::sequence_numbers(&self.0.database);
        // Rewritten at the bottom, a file loses its deletions, and all its sequence numbers become 0.
        let can_settle = |file: &&File| {
            let Some(&(lowest, highest)) = numbers.get(&file.name) else { return false };
            file.level == BOTTOM
                && (file.deletions > 0 || lowest < highest)
                && highest <= seen_by_all
                && file.bytes <= self.room().free_bytes / 3
        };
        for table in Table::DATA.into_iter().chain([Table::Meta]) {
            let files = self.0.compaction.files(table);
            let is_sound = |file: &&File| !self.has_damage(bound_to(&files, file));
            if let Some(file) = files.iter().filter(can_settle).find(is_sound) {
                self.compact(&[file], BOTTOM, u64::MAX, Speed::Table(table as usize))?;
                return Some(true);
            }
        }
        Some(false)
    }
}
