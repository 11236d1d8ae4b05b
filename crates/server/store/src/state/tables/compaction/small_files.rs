//! Merges small files of the bottom run, before they use up the descriptors.
//!
//! A file that overlaps no other lands at the bottom, however small it is, as those of a copy that arrives
//! alone do. If its keys are never written again, no merge comes for it.

use super::{BOTTOM, File, Speed, Table, bound_to, step};
use crate::{Descriptors, state::tables::Tables};

/// With fewer, each arrival would have its large neighbour rewritten.
const MIN_MERGED: usize = 4;
const MAX_MERGED: usize = 256;

impl Tables {
    /// Once the tables have half of the descriptors that they may, merges a few small ones, and
    /// returns whether there were any to merge. `None` once closed.
    pub(super) fn merge_small_files(&self) -> Option<bool> {
        let compaction = &self.compaction;
        let count: usize = compaction.shared.lock().files.iter().map(|it| it.len()).sum();
        if count <= Descriptors::now().tables() / 2 {
            return Some(false);
        }
        let max_bytes = compaction.file_bytes.min(self.disk_space().small_merge_bytes());
        for table in Table::DATA.into_iter().chain([Table::Meta, Table::Garbage]) {
            let files = compaction.files(table);
            let bottom = &files[files.partition_point(|file| file.level < BOTTOM)..];
            let is_damaged = |file: &&File| self.database.damage.has_file(&file.name);
            if let Some(small) = mergeable(bottom, max_bytes, is_damaged) {
                self.compact(&small, BOTTOM, u64::MAX, Speed::Table(table as usize))?;
                return Some(true);
            }
        }
        Some(false)
    }
}

/// Small neighbours in `run` whose rewrite would read no damaged file.
fn mergeable(
    run: &[File],
    max_bytes: u64,
    is_damaged: impl Fn(&&File) -> bool,
) -> Option<Vec<&File>> {
    let barred = Vec::from_iter(run.iter().filter(is_damaged).flat_map(|it| bound_to(run, it)));
    let mut sound = run.split(|file| barred.iter().any(|it| it.name == file.name));
    sound.find_map(|files| small_neighbours(files, max_bytes))
}

/// The first stretch of enough `files` that together have at most `max_bytes`.
fn small_neighbours(files: &[File], max_bytes: u64) -> Option<Vec<&File>> {
    (0..files.len()).find_map(|start| {
        let mut stretch = Vec::new();
        for file in files[start..].iter().take(MAX_MERGED) {
            if step::bytes(&stretch) + file.bytes > max_bytes {
                break;
            }
            stretch.push(file);
        }
        (stretch.len() >= MIN_MERGED).then_some(stretch)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_shares_a_key_with_a_damaged_one_is_not_joined() {
        let file = |(first, last): (u8, u8)| File {
            name: first.to_string(),
            level: BOTTOM,
            first: vec![first],
            last: vec![last],
            bytes: 1,
            entries: 2,
            deletions: 0,
        };
        let run = [(1, 2), (2, 3), (4, 4), (5, 5), (6, 6), (7, 7)].map(file);
        let small = mergeable(&run, 100, |it| it.name == "1").unwrap();
        assert_eq!(Vec::from_iter(small.iter().map(|it| &it.name)), ["4", "5", "6", "7"]);
    }
}
