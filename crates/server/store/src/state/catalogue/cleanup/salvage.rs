//! Gets rid of a damaged file.
//!
//! It is rewritten with only the copies that are still wanted, and the rest is not read. So that
//! succeeds unless a wanted copy cannot be read from it. Such a copy is *in the way*. The node has it
//! replaced, and the new one has a higher number than any before it, so it lies beyond the file.

use super::{Cleanup, purge::span};
use crate::{
    OpenError,
    state::{
        Key, Records,
        file::File,
        garbage::Garbage,
        keys::number_of,
        readers::{Salvage, salvaging},
        record::Current,
        tables::compaction::pace::Speed,
    },
};
use quillmark_model::{CopyId, GroupId};
use std::{
    collections::{BTreeMap, BTreeSet},
    slice::from_ref,
};

impl Cleanup {
    /// The copies that kept a damaged file on the disk at the last try. Some may not be current.
    pub fn copies_in_the_way(&self) -> Vec<(GroupId, CopyId)> {
        Vec::from_iter(self.engine.tables.database.damage.in_the_way.lock().iter().copied())
    }

    /// Tries to rewrite these neighbours without the `unwanted` copies, and returns the copies that
    /// were in the way. `None` once closed.
    pub(super) fn salvage(
        &self,
        files: &[File],
        unwanted: &BTreeSet<u64>,
        speed: Speed,
    ) -> Option<Vec<(GroupId, CopyId)>> {
        let Ok(mut wanted) = self.flushed_copies() else { return Some(Vec::new()) };
        wanted.retain(|number, _| !unwanted.contains(number));
        let within = |file| wanted.range(span(from_ref(file))).map(|it| *it.0).collect();
        let mut salvages = Vec::from_iter(files.iter().map(|it| Salvage::new(it, within(it))));
        let rewrite =
            || self.engine.tables.compact(&Vec::from_iter(files), files[0].level, u64::MAX, speed);
        salvaging(&mut salvages, rewrite)?;
        Some(salvages.iter().flat_map(Salvage::unreadable).map(|number| wanted[&number]).collect())
    }

    /// By number, all copies that have keys in the files which were there before this call. A copy's
    /// first keys come in together with a record of it, and it has one kind or the other until it is purged.
    fn flushed_copies(&self) -> Result<BTreeMap<u64, (GroupId, CopyId)>, OpenError> {
        let mut copies = BTreeMap::new();
        let mut note = |group, copy| _ = copies.insert(number_of(group, copy), (group, copy));
        // Or a flush could change a copy's kind of record between the two readings.
        let _alone = self.engine.tables.database.damage.ingesting.write();
        self.engine.read_all(Records::Current, |key, it: Current| {
            note(Key::group(key), it.applied.copy)
        })?;
        self.engine.read_all(Records::Garbage, |_, it: Garbage| note(it.group, it.copy))?;
        Ok(copies)
    }
}
