//! Expiry compaction: rewrites the files of history in which much has [expired](Cutoffs), one at a
//! time.
//!
//! A merge drops what it finds behind a cutoff. But cutoffs arrive in new runs, and what they end lies in old ones.
//! A busy account's old files overlap no others, so no merge would ever take them.

use super::tombstones::without_tombstones;
use super::{BOTTOM, File, Speed, Table, bound_to, plan};
use crate::state::caches::filter_index::loading::sample_of;
use crate::state::caches::uncached;
use crate::state::changes::Changes;
use crate::state::keys::{COPY_PREFIX_BYTES, cutoff_for, number_in};
use crate::state::merge::Direction;
use crate::state::tables::Tables;
use parking_lot::Mutex;
use quillmark_model::Cutoffs;
use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

/// A file is rewritten once one part in so many of its sample has expired, or any on a disk that is short of room.
const EXPIRED_PART: usize = 3;
const SAMPLE_KEYS: usize = 15;
/// For each block that was read in vain. That is 2 MB a second, or ten times as much on such a disk.
const REST: Duration = Duration::from_millis(4);
/// Passing so many keys costs about as much as a seek in every run.
const MAX_PASSED: usize = 2_000;

thread_local! {
    /// The cutoffs that concern the file which this thread rewrites, by their encoded keys.
    static KNOWN: RefCell<Known> = const { RefCell::new(Known(BTreeMap::new())) };
}

#[derive(Default)]
pub(crate) struct ExpiryCompaction {
    /// Whether no cutoff has been flushed since the last round began, and that round has left nothing.
    is_done: AtomicBool,
    /// The numbers of the files that this round has yet to look at, the oldest last.
    left: Mutex<Vec<u64>>,
}

#[derive(Default)]
struct Known(BTreeMap<Vec<u8>, Vec<u8>>);

impl ExpiryCompaction {
    pub(in crate::state) fn call_for_round(&self) {
        self.is_done.store(false, Relaxed);
    }
}

impl Known {
    fn has_expired(&self, key: &[u8]) -> bool {
        let within = key.get(COPY_PREFIX_BYTES..).filter(|_| !self.0.is_empty());
        let length = within.and_then(Cutoffs::key_for).map(|it| COPY_PREFIX_BYTES + it.len());
        let cutoff = length.filter(|&it| it < key.len()).and_then(|it| self.0.get(&key[..it]));
        cutoff.is_some_and(|cutoff| Cutoffs::ends(cutoff, key))
    }
}

/// Whether an encoded key has expired by a cutoff that this thread has looked up.
pub(super) fn is_known_to_have_expired(key: &[u8]) -> bool {
    KNOWN.with_borrow(|known| known.has_expired(key))
}

impl Tables {
    /// Looks at one file, and returns whether there was one. `None` once closed.
    pub(super) fn thin_next(&self) -> Option<bool> {
        let (compaction, room) = (&self.compaction, self.disk_space());
        let Some(mut left) = compaction.expiry.left.try_lock() else { return Some(false) };
        let begins_round = left.is_empty() && !compaction.expiry.is_done.swap(true, Relaxed);
        let files = compaction.files(Table::History);
        if begins_round {
            left.extend(files.iter().map(File::number));
        }
        let Some(number) = left.pop() else { return Some(false) };
        let Some(file) = files.iter().find(|it| it.number() == number) else {
            // The merge that took it may have begun before the cutoff, and its files are not in this round.
            compaction.expiry.call_for_round();
            return Some(true);
        };

        let mut sample = sample_of(&self.database.db, file);
        sample.truncate(SAMPLE_KEYS);
        sample.retain(|key| self.cutoffs_for(key, key).has_expired(key));
        let least = if room.is_short() { 1 } else { SAMPLE_KEYS / EXPIRED_PART };
        if sample.len() >= least && !self.database.has_damage(bound_to(&files, file)) {
            let pinned = compaction.filters.pins.lock().clone();
            sample.retain(|key| number_in(key).is_some_and(|it| !pinned.contains(&it)));
            let claimed = compaction.shared.lock().claimed[Table::History as usize].clone();
            let is_free = file.level > 0 && !claimed.iter().any(|it| it.contains(&file.level));
            let is_rewritten = sample.len() >= least
                && is_free
                && file.bytes <= room.rewrite_bytes(0)
                && self.drop_expired(file)?;
            // Above the bottom, RocksDB leaves deletions, which the next round drops.
            if !is_rewritten || file.level < BOTTOM || !pinned.is_empty() {
                compaction.expiry.call_for_round();
            }
            if is_rewritten {
                return Some(true);
            }
        }
        let rest = REST * SAMPLE_KEYS as u32 * plan::depth(&files);
        compaction.shared.pause(if room.is_short() { rest / 10 } else { rest }).map(|()| true)
    }

    fn drop_expired(&self, file: &File) -> Option<bool> {
        let rewrite =
            || self.compact(&[file], file.level, u64::MAX, Speed::Table(Table::History as usize));
        self.with_cutoffs(&[file], || {
            without_tombstones(file.number(), &mut is_known_to_have_expired, rewrite)
        })
    }

    /// Has a `rewrite` of these files of history drop what has expired, though the cutoffs are in other files.
    pub(super) fn with_cutoffs<T>(&self, files: &[&File], rewrite: impl FnOnce() -> T) -> T {
        let first = files.iter().map(|it| &it.first[..]).min().unwrap_or_default();
        let last = files.iter().map(|it| &it.last[..]).max().unwrap_or_default();
        KNOWN.set(self.cutoffs_for(first, last));
        let outcome = rewrite();
        KNOWN.take();
        outcome
    }

    /// Those in the files that concern the keys from `first` to `last`. If a read fails, fewer are found.
    fn cutoffs_for(&self, first: &[u8], last: &[u8]) -> Known {
        let (mut known, mut next) = (Known::default(), cutoff_for(first).map(|it| it.start));
        let end = cutoff_for(last).map(|it| it.end).unwrap_or_default();
        while let Some(start) = next.take().filter(|start| *start < end) {
            let mut passed = 0;
            let note = &mut |key: &[u8], value: &[u8]| {
                passed += 1;
                if Cutoffs::is_cutoff(&key[COPY_PREFIX_BYTES..]) {
                    known.0.insert(key.into(), value.into());
                } else if passed > MAX_PASSED {
                    next =
                        cutoff_for(key).map(|it| beyond_account(it.start)).filter(|it| **it > *key);
                }
                next.is_none()
            };
            _ = self.database.walk(
                (uncached(), None),
                &start[..]..&end[..],
                Direction::Ascending,
                &Changes::new(),
                note,
            );
        }
        known
    }
}

/// The key of a cutoff ends with the separator, which leaves room for this.
fn beyond_account(mut cutoff: Vec<u8>) -> Vec<u8> {
    cutoff.last_mut().into_iter().for_each(|separator| *separator = u8::MAX);
    cutoff
}
