//! Gets rid of a damaged file that no rewrite can get through.
//!
//! RocksDB drops a file unread only together with all others within its range of keys. That is safe
//! once no copy that is wanted lies in that range. A new copy has a higher number than any before it,
//! so the range is vacated by replacing its copies, which the node does if it needs the room.

use super::{
    Current, Key, Records, State,
    compaction::File,
    garbage::Garbage,
    keys::number_of,
    purge::{ends, span},
};
use crate::{OpenError, error::OrFatal};
use quillmark_model::{CopyId, GroupId};
use std::collections::BTreeSet;

impl State {
    /// If room is short, the copies that keep such a file on the disk. Some may no longer be current.
    pub fn copies_in_the_way(&self) -> Vec<(GroupId, CopyId)> {
        let spans = self.0.damage.stuck.lock().clone();
        if spans.is_empty() || !self.room().is_short() {
            return Vec::new();
        }
        let mut copies = self.flushed_current_copies().unwrap_or_default();
        copies.retain(|&(group, copy)| spans.iter().any(|it| it.contains(&number_of(group, copy))));
        copies
    }

    /// Drops these neighbours, and whatever else is within their range, if every copy there is `unwanted`.
    pub(super) fn drop_if_vacant(&self, files: &[File], unwanted: &BTreeSet<u64>) {
        let ((first, last), span) = (ends(files), span(files));
        let is_wanted = |number: &u64| span.contains(number) && !unwanted.contains(number);
        let is_vacant = || self.flushed_numbers().is_ok_and(|all| !all.iter().any(is_wanted));
        // The first look spares flushes the wait.
        if is_vacant() {
            let alone = self.0.damage.ingesting.write();
            if is_vacant() {
                let outcome = self.0.database.delete_file_in_range(first, last);
                outcome.or_fatal("delete a damaged file");
            }
            drop(alone);
            self.list_files();
        }
    }

    /// The numbers of all copies that have keys in a file, unless one is ingested meanwhile. A copy's first
    /// keys come in together with a record of it, and it has one or the other until it is purged.
    fn flushed_numbers(&self) -> Result<Vec<u64>, OpenError> {
        let current = self.flushed_current_copies()?.into_iter();
        let mut numbers = Vec::from_iter(current.map(|(group, copy)| number_of(group, copy)));
        self.read_all(Records::Garbage, |_, garbage: Garbage| numbers.push(garbage.number()))?;
        Ok(numbers)
    }

    fn flushed_current_copies(&self) -> Result<Vec<(GroupId, CopyId)>, OpenError> {
        let mut copies = Vec::new();
        self.read_all(Records::Current, |key, current: Current| {
            copies.push((Key::group(key), current.applied.copy));
        })?;
        Ok(copies)
    }
}
