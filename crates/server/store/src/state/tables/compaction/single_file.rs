//! Single-file compaction: frees the dead data that no merge would come back for.
//!
//! A flush of keys that were put and deleted again holds deletions that hide nothing, and scans pass over each.
//! And a merge keeps every value that an open snapshot can see, beside the deletion or the value that replaced it.

use super::step::overlapping;
use super::tombstones::without_tombstones;
use super::{BOTTOM, File, Speed, Table, bound_to, ffi};
use crate::state::tables::Tables;

/// A scan passes fewer than this in about the time of one read.
const MIN_DELETIONS: u64 = 256;

impl Tables {
    /// Rewrites one such file, and returns whether there was one. Unless the disk `is_full`, a third
    /// of its keys must be deletions. `None` once closed.
    pub(super) fn compact_next_file(&self, is_full: bool) -> Option<bool> {
        let tables = Table::DATA.into_iter().chain([Table::Meta]);
        let tables = Vec::from_iter(tables.map(|table| (table, self.compaction.files(table))));
        let (mut due, tombstone_heavy) =
            (Vec::new(), self.compaction.shared.lock().estimator.tombstone_heavy.clone());
        for (table, files) in &tables {
            let is_due = |file: &&File| {
                let is_littered = matches!(table, Table::Entries | Table::Numbers)
                    && file.deletions >= MIN_DELETIONS.max(file.entries / 3);
                let is_tombstone_heavy =
                    || tombstone_heavy.contains(&file.number()) && bound_to(files, file).len() == 1;
                (is_full && file.level == BOTTOM)
                    || (is_littered
                        && file.level > 0
                        && (is_tombstone_heavy() || is_lowest(files, file)))
            };
            due.extend(files.iter().filter(is_due).map(|file| (*table, files, file)));
        }
        if due.is_empty() {
            return Some(false);
        }
        let seen_by_all = self.seen_by_all();
        let numbers = ffi::sequence_numbers(&self.database.db);
        // Rewritten with nothing beneath, a file loses its deletions, and all its sequence numbers become 0.
        let can_compact = |file: &File| {
            let Some(&(lowest, highest)) = numbers.get(&file.name) else { return false };
            (file.deletions > 0 || lowest < highest)
                && highest <= seen_by_all
                && file.bytes <= self.disk_space().rewrite_bytes(0)
        };
        for (table, files, file) in due {
            if can_compact(file) && !self.database.has_damage(bound_to(files, file)) {
                let rewrite =
                    || self.compact(&[file], file.level, u64::MAX, Speed::Table(table as usize));
                match self
                    .caches
                    .filter_index
                    .beneath(file)
                    .filter(|_| bound_to(files, file).len() == 1)
                {
                    Some(mut beneath) => {
                        without_tombstones(file.number(), &mut |it| beneath.lacks(it), rewrite)
                    }
                    None => rewrite(),
                }?;
                return Some(true);
            }
        }
        Some(false)
    }

    /// The last sequence number that every open snapshot sees.
    pub(super) fn seen_by_all(&self) -> u64 {
        match self.database.property("rocksdb.num-snapshots") {
            0 => u64::MAX,
            _ => self.database.property("rocksdb.oldest-snapshot-sequence"),
        }
    }
}

/// Whether no deeper file overlaps `file`, or the neighbours that are bound to it.
fn is_lowest(files: &[File], file: &File) -> bool {
    let from = |level| files.partition_point(|it| it.level < level);
    let is_clear = |first: &File, last: &File| {
        let mut runs = (file.level + 1..=BOTTOM).rev().map(|it| &files[from(it)..from(it + 1)]);
        runs.all(|run| overlapping(run, &first.first, &last.last).is_empty())
    };
    // Finding the neighbours goes through all the files, and thousands may be asked about.
    is_clear(file, file) && {
        let chain = bound_to(files, file);
        is_clear(chain.first().unwrap_or(file), chain.last().unwrap_or(file))
    }
}
