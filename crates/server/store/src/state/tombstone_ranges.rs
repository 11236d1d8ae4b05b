//! A cache of the tombstone ranges that scans have found: ranges that hold many deletions, and no
//! live key.
//!
//! A deletion stays until a merge has taken it to the bottom level, so finding a queue's first job
//! would pass every job that was ever taken. Instead a scan skips a cached range, and a put into
//! such a range splits it.

use super::{
    keys::Table,
    merge::{Direction, Visit, deletions_passed},
};
use parking_lot::{Mutex, MutexGuard};
use quillmark_model::PackedChanges;
use std::{
    collections::BTreeMap,
    ops::{
        Bound::{Excluded, Included, Unbounded},
        Range,
    },
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const SHARDS: usize = 32;
const SHARD_BYTES: usize = 128 << 10;
const OVERHEAD_BYTES: usize = 96;
/// Passing so many costs about as much as the seek that a skip takes.
const MIN_DELETIONS: u64 = 64;
/// A piece that has been split off so often is forgotten. Each job that joins an empty queue makes one.
const MAX_SPLITS: u8 = 16;

#[derive(Default)]
pub(super) struct TombstoneRanges {
    /// By the copy's number, each with whether it has any.
    shards: [(AtomicBool, Mutex<Shard>); SHARDS],
    /// How often all have been forgotten.
    epoch: AtomicU64,
}

/// By their starts, which are encoded keys. They do not overlap.
#[derive(Default)]
pub(super) struct Shard {
    tombstone_ranges: BTreeMap<Vec<u8>, TombstoneRange>,
    bytes: usize,
}

struct TombstoneRange {
    end: Vec<u8>,
    splits: u8,
    /// A bad bit in either end would hide keys for as long as the node runs.
    checksum: u64,
}

impl TombstoneRanges {
    /// Must be told of all changes to the copy of this `number`. Returns false if `lock` gives up.
    pub(super) fn note_puts(
        &self,
        number: u64,
        changes: PackedChanges<'_>,
        lock: fn(&Mutex<Shard>) -> Option<MutexGuard<'_, Shard>>,
    ) -> bool {
        let (has_any, shard) = &self.shards[number as usize % SHARDS];
        if has_any.load(SeqCst) {
            let Some(mut shard) = lock(shard) else { return false };
            for (key, _) in changes.filter(|(_, value)| value.is_some()) {
                shard.split_at(&Table::of(key).small_key(number, key));
            }
            has_any.store(!shard.tombstone_ranges.is_empty(), SeqCst);
        }
        true
    }

    /// Follows a put that may have overlapped a scan.
    pub(super) fn forget_all(&self) {
        self.epoch.fetch_add(1, SeqCst);
        self.shards.iter().for_each(|(_, shard)| *shard.lock() = Shard::default());
    }

    /// Has `scan` show `visit` what `rest` holds outside the tombstone ranges of the copy of this
    /// `number`. Like `scan`, it returns whether it came to the end. It `may_note` new tombstone
    /// ranges only if no put can overlap it.
    pub(super) fn scan(
        &self,
        (number, mut rest): (u64, Range<Vec<u8>>),
        (direction, may_note): (Direction, bool),
        scan: impl Fn(Range<&[u8]>, Visit) -> bool,
        visit: Visit,
    ) -> bool {
        let ((has_any, shard), epoch) =
            (&self.shards[number as usize % SHARDS], self.epoch.load(SeqCst));
        let is_ascending = matches!(direction, Direction::Ascending);
        // What lies beyond the last key that was found.
        let (mut ahead, mut passed) = (rest.clone(), deletions_passed());
        let mut reach = |key: Option<&[u8]>| {
            let before = std::mem::replace(&mut passed, deletions_passed());
            if may_note && passed.saturating_sub(before) >= MIN_DELETIONS {
                let (mut tombstones, mut shard) = (ahead.clone(), shard.lock());
                key.inspect(|key| narrow(&mut tombstones, key, !is_ascending));
                if self.epoch.load(SeqCst) == epoch {
                    shard.join(tombstones);
                    has_any.store(true, SeqCst);
                }
            }
            key.inspect(|key| narrow(&mut ahead, key, is_ascending));
        };
        while !rest.is_empty() {
            let tombstones =
                has_any.load(SeqCst).then(|| shard.lock().first_in(&rest, is_ascending));
            let Range { start, end } = rest;
            let part;
            (part, rest) = match tombstones.flatten() {
                Some(tombstones) if is_ascending => (start..tombstones.start, tombstones.end..end),
                Some(tombstones) => (tombstones.end..end, start..tombstones.start),
                None => (start..end, Range::default()),
            };
            let visit = &mut |key: &[u8], value: &[u8]| {
                reach(Some(key));
                visit(key, value)
            };
            if !part.is_empty() && !scan(&part.start..&part.end, visit) {
                return false;
            }
        }
        reach(None);
        true
    }
}

impl Shard {
    /// The first or last that overlaps `range`, which must not be empty.
    fn first_in(&mut self, range: &Range<Vec<u8>>, is_ascending: bool) -> Option<Range<Vec<u8>>> {
        let from = self.around(&range.start).unwrap_or(&range.start);
        let mut within =
            self.tombstone_ranges.range::<[u8], _>((Included(from), Excluded(&range.end[..])));
        let (start, tombstones) = if is_ascending { within.next() } else { within.next_back() }?;
        if tombstones.checksum == checksum(start, &tombstones.end) {
            return Some(start.clone()..tombstones.end.clone());
        }
        *self = Shard::default();
        None
    }

    /// The start of the one that `key` is in.
    fn around(&self, key: &[u8]) -> Option<&[u8]> {
        let (start, tombstones) =
            self.tombstone_ranges.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (*key < *tombstones.end).then_some(start)
    }

    /// Adds `tombstones`, as one with those that it overlaps.
    fn join(&mut self, mut tombstones: Range<Vec<u8>>) {
        while !tombstones.is_empty()
            && let Some(other) = self.first_in(&tombstones, true)
        {
            self.remove(&other.start);
            tombstones = tombstones.start.min(other.start)..tombstones.end.max(other.end);
        }
        self.insert(tombstones, 0);
    }

    fn split_at(&mut self, key: &[u8]) {
        let Some(start) = self.around(key).map(Vec::from) else { return };
        let tombstones = self.remove(&start);
        if tombstones.splits < MAX_SPLITS
            && tombstones.checksum == checksum(&start, &tombstones.end)
        {
            self.insert(start..key.into(), tombstones.splits + 1);
            self.insert([key, &[0]].concat()..tombstones.end, tombstones.splits + 1);
        }
    }

    /// Room is made at the cost of its successors, but never for a piece that is split off again.
    fn insert(&mut self, Range { start, end }: Range<Vec<u8>>, splits: u8) {
        if start >= end || (splits > 1 && self.bytes > SHARD_BYTES / 2) {
            return;
        }
        while self.bytes > SHARD_BYTES {
            let later = self.tombstone_ranges.range::<[u8], _>((Included(&start[..]), Unbounded));
            let next = later.chain(&self.tombstone_ranges).next().expect("it has bytes").0.clone();
            self.remove(&next);
        }
        self.bytes += start.len() + end.len() + OVERHEAD_BYTES;
        let checksum = checksum(&start, &end);
        self.tombstone_ranges.insert(start, TombstoneRange { end, splits, checksum });
    }

    fn remove(&mut self, start: &[u8]) -> TombstoneRange {
        let tombstones = self.tombstone_ranges.remove(start).expect("it has just been found");
        self.bytes -= start.len() + tombstones.end.len() + OVERHEAD_BYTES;
        tombstones
    }
}

/// Leaves the part of `range` that is above `key`, or else the part below it.
fn narrow(range: &mut Range<Vec<u8>>, key: &[u8], keeps_above: bool) {
    let bound = if keeps_above { &mut range.start } else { &mut range.end };
    key.clone_into(bound);
    bound.extend(keeps_above.then_some(0));
}

fn checksum(start: &[u8], end: &[u8]) -> u64 {
    xxh3_64_with_seed(end, xxh3_64(start))
}
