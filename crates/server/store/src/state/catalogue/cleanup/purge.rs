//! Drops or rewrites the files that hold the keys of unwanted copies.

use super::Cleanup;
use crate::{
    error::OrFatal,
    state::{
        file::File,
        keys::{Table, number_in},
        tables::compaction::{
            pace::{MIN_BYTES_PER_SECOND, Speed},
            step::bound_to,
        },
    },
};
use std::{cmp::Reverse, collections::BTreeSet, ops::RangeInclusive, slice::from_ref};

/// A purge aims to take this long, within the limits on its pace.
const PURGE_SECONDS: f64 = 70.0;
const MAX_BYTES_PER_SECOND: f64 = 200e6;

pub(super) type Numbers = BTreeSet<u64>;

impl Cleanup {
    /// Sees that no sound file holds a key of the `fresh` copies, and tries every damaged file
    /// again, without those and the `stuck` ones. Returns the copies that a damaged file may still
    /// hold. `None` once closed.
    pub(super) fn purge(&self, fresh: &Numbers, stuck: &Numbers) -> Option<Numbers> {
        // Every file that a later step writes will be free of them, whoever takes that step.
        let (compaction, numbers) =
            (&self.engine.tables.compaction, self.drop_copies(&(fresh | stuck)));
        compaction.wait_for_steps()?;
        let tables = Table::DATA.map(|table| (table, compaction.files(table)));
        let all =
            tables.iter().flat_map(|(table, files)| files.iter().map(move |file| (*table, file)));
        let is_soiled = |file: &File| {
            !self.lingering.held_in(file, fresh).is_empty()
                || self.engine.tables.database.has_damage(from_ref(file))
        };
        let mut soiled: Vec<_> = all.filter(|(_, file)| is_soiled(file)).collect();
        // From the bottom up. Where something lies beneath, RocksDB leaves a marker for each key.
        soiled.sort_by_key(|(_, file)| Reverse(file.level));
        let mixed = soiled.iter().filter(|(_, file)| coverage(from_ref(file), &numbers) < 1.0);
        let rate = mixed.map(|(_, file)| file.bytes as f64).sum::<f64>() / PURGE_SECONDS;
        let (mut left, mut in_the_way) = (Numbers::new(), BTreeSet::new());
        for (table, file) in soiled {
            let chain = || bound_to(&compaction.files(table), file).to_vec();
            if let whole = chain()
                && !whole.is_empty()
                && coverage(&whole, &numbers) == 1.0
            {
                let (first, last) = ends(&whole);
                self.engine
                    .tables
                    .database
                    .db
                    .delete_file_in_range(first, last)
                    .or_fatal("delete a copy");
                self.engine.tables.list_files();
            }
            let rate = if self.engine.tables.disk_space().is_short() {
                MAX_BYTES_PER_SECOND
            } else {
                rate
            };
            let speed =
                Speed::BytesPerSecond(rate.clamp(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
            while let inputs = chain()
                && !inputs.is_empty()
            {
                if self.engine.tables.database.has_damage(&inputs) {
                    in_the_way.extend(self.salvage(&inputs, &numbers, speed)?);
                    if !chain().is_empty() {
                        left.extend(numbers.range(span(&inputs)));
                    }
                    break;
                } else if self.engine.tables.compact(
                    &Vec::from_iter(&inputs),
                    file.level,
                    u64::MAX,
                    speed,
                )? {
                    break;
                }
                compaction.wait_for_steps()?;
            }
        }
        *self.engine.tables.database.damage.in_the_way.lock() = in_the_way;
        self.lingering.forget(fresh);
        self.drop_copies(&left);
        Some(left)
    }
}

/// The first and last key of `files`, which are neighbours.
fn ends(files: &[File]) -> (&[u8], &[u8]) {
    (&files[0].first, &files[files.len() - 1].last)
}

/// The numbers of the copies that may have keys in them.
pub(super) fn span(files: &[File]) -> RangeInclusive<u64> {
    let ((first, last), number) = (ends(files), |key| number_in(key).expect("it holds data"));
    number(first)..=number(last)
}

/// How many of the copies that they span are among `numbers`, as a fraction.
fn coverage(files: &[File], numbers: &Numbers) -> f64 {
    let span = span(files);
    numbers.range(span.clone()).count() as f64 / (span.end() - span.start() + 1) as f64
}

#[cfg(test)]
mod tests;
