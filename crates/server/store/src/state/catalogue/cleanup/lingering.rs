//! Deferred purges: leaves removed copies in their files for a while, where those files hold mostly
//! other data.
//!
//! A file holds parts of many copies, so purging one copy in a hundred would rewrite much of the
//! store. Instead such copies *linger*: they stay on the list of garbage, and every merge drops
//! their keys at no extra cost. All are purged together once that is worth its cost, or space is
//! short, or a file is damaged. Otherwise their files are rewritten slowly, to meet their
//! `deadline`.

use super::{
    Cleanup,
    purge::{Numbers, span},
};
use crate::state::{
    Key,
    file::File,
    garbage::{Garbage, Leftover, Reason},
    keys::Table,
    record::setting,
};
use parking_lot::Mutex;
use rocksdb::Range;
use std::{
    collections::BTreeMap,
    mem,
    slice::from_ref,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

/// A purge is worthwhile if it writes at most so many bytes for each that it frees, and a few more.
const MAX_COST: u64 = 2;
const NEGLIGIBLE_BYTES: u64 = 16 << 20;
/// Of the room that the files have. Placement sends no replicas beyond 80%, but it does not count lingering bytes.
const MAX_PERCENT_USED: u64 = 85;
/// So many copies are measured anew in each turn, since that may read indexes.
const MEASURED_AT_ONCE: usize = 8;

pub(crate) struct Lingering {
    limit: Duration,
    /// By number.
    copies: Mutex<BTreeMap<u64, (Garbage, Leftover)>>,
    /// The sum of theirs.
    bytes: AtomicU64,
}

/// How far the measuring of lingering copies has come.
#[derive(Default)]
pub(super) struct Measured {
    /// The number of the next copy.
    next: u64,
    /// The size of all files when this round began.
    file_bytes: u64,
}

impl Lingering {
    pub(super) fn new(limit: Duration) -> Lingering {
        Lingering { limit, copies: Mutex::default(), bytes: 0.into() }
    }

    pub(crate) fn add(&self, garbage: Garbage, leftover: Leftover) {
        let mut copies = self.copies.lock();
        let old = copies.insert(garbage.number(), (garbage, leftover));
        self.bytes.store(
            self.bytes.load(Relaxed) + leftover.bytes - old.map_or(0, |it| it.1.bytes),
            Relaxed,
        );
    }

    /// They are gone from the disk, or are stuck.
    pub(super) fn forget(&self, numbers: &Numbers) {
        let mut copies = self.copies.lock();
        copies.retain(|number, _| !numbers.contains(number));
        self.bytes.store(copies.values().map(|it| it.1.bytes).sum(), Relaxed);
    }

    /// By number, the seconds that are left for each copy that has used half of its time.
    pub(super) fn in_second_half(&self, now: u64) -> BTreeMap<u64, u64> {
        let (limit, copies) = (self.limit.as_secs(), self.copies.lock());
        let left = copies
            .iter()
            .map(|(&number, it)| (number, limit.saturating_sub(now.abs_diff(it.1.since))));
        left.filter(|&(_, seconds)| seconds <= limit / 2).collect()
    }

    /// Those of `numbers` that may have keys in `file`.
    pub(super) fn held_in(&self, file: &File, numbers: &Numbers) -> Vec<u64> {
        let (copies, written) = (self.copies.lock(), file.number());
        let is_held = |it: &u64| copies.get(it).is_none_or(|it| written <= it.1.last_file);
        numbers.range(span(from_ref(file))).copied().filter(is_held).collect()
    }

    fn numbers(&self) -> Numbers {
        self.copies.lock().keys().copied().collect()
    }
}

impl Cleanup {
    /// How many removed copies may still have bytes on the disk, though no cleanup is pending for them.
    pub fn lingering_copies(&self) -> usize {
        self.unpurged_copies() + self.purged.lock().len()
    }

    /// Those of them that still take room in the state store.
    pub fn unpurged_copies(&self) -> usize {
        self.lingering.copies.lock().len()
    }

    /// About what they take of its files. It never waits.
    pub fn unpurged_bytes(&self) -> u64 {
        self.lingering.bytes.load(Relaxed)
    }

    /// Measures the next few copies anew, since merges shrink them. It rests while the files stay as they are.
    pub(super) fn measure_lingering(&self, measured: &mut Measured) {
        let file_bytes = self.engine.tables.usage().bytes;
        if measured.next == 0 && mem::replace(&mut measured.file_bytes, file_bytes) == file_bytes {
            return;
        }
        let copies = self.lingering.copies.lock();
        let next = Vec::from_iter(
            copies.range(measured.next..).take(MEASURED_AT_ONCE).map(|it| it.1.clone()),
        );
        drop(copies);
        measured.next = next.last().map_or(0, |it| it.0.number() + 1);
        for (garbage, leftover) in next {
            let bytes = self.bytes_of_copy(garbage.number()).min(leftover.bytes);
            self.lingering.add(garbage, Leftover { bytes, ..leftover });
        }
    }

    /// Has the compactions that begin from now on drop these copies and the lingering ones. Returns them all.
    pub(crate) fn drop_copies(&self, numbers: &Numbers) -> Arc<Numbers> {
        let all = Arc::new(numbers | &self.lingering.numbers());
        self.engine.tables.compaction.filters.drop_copies(Arc::clone(&all));
        all
    }

    /// Whether some copies linger that may do so no longer, or that merges have dropped.
    pub(super) fn is_lingering_over(&self) -> bool {
        let numbers = self.lingering.numbers();
        !numbers.is_empty() && (self.forbids_lingering() || self.holding(&numbers).1 != numbers)
    }

    /// The size of the files that may hold keys of these copies, and the copies that any may hold.
    fn holding(&self, numbers: &Numbers) -> (u64, Numbers) {
        let (mut bytes, mut held) = (0, Numbers::new());
        for table in Table::DATA {
            for file in self.engine.tables.compaction.files(table).iter() {
                let within = self.lingering.held_in(file, numbers);
                bytes += if within.is_empty() { 0 } else { file.bytes };
                held.extend(within);
            }
        }
        (bytes, held)
    }

    fn forbids_lingering(&self) -> bool {
        let (Lingering { limit, copies, .. }, now) = (&self.lingering, unix_seconds());
        // A clock that has gone back must not keep them for longer.
        let is_overdue = |it: &Leftover| now.abs_diff(it.since) >= limit.as_secs();
        let has_overdue = copies.lock().values().any(|it| is_overdue(&it.1));
        let (room, bytes) = (self.engine.tables.disk_space(), self.engine.tables.usage().bytes);
        let is_filling = bytes > (bytes + room.spare_bytes()) / 100 * MAX_PERCENT_USED;
        has_overdue || is_filling || room.is_short() || self.engine.tables.has_damaged_file()
    }

    /// Takes out of `batch` the copies that are to linger, and adds those that are to linger no more. `unwanted`
    /// must have the numbers of the batch, and of the stuck copies. Returns how many it took out, and how many
    /// it added. `None` once closed.
    pub(super) fn put_off(
        &self,
        batch: &mut Vec<Garbage>,
        unwanted: &Numbers,
    ) -> Option<(usize, usize)> {
        let lingering = &self.lingering;
        let earlier = lingering.copies.lock().clone();
        let is_removed = |it: &Garbage| it.reason == Reason::Removed;
        let mut held = Numbers::new();
        let mut taken = 0;
        if !self.forbids_lingering() {
            self.drop_copies(unwanted);
            self.engine.tables.compaction.wait_for_steps()?;
            let tables = Table::DATA.map(|table| self.engine.tables.compaction.files(table));
            let files = || tables.iter().flat_map(|files| files.iter());
            let removed = batch.iter().filter(|it| is_removed(it)).map(Garbage::number);
            let bytes = BTreeMap::from_iter(removed.map(|it| (it, self.bytes_of_copy(it))));
            let numbers = Numbers::from_iter(bytes.keys().chain(earlier.keys()).copied());
            let soiled_bytes;
            (soiled_bytes, held) = self.holding(&numbers);
            let bytes_of = |it| bytes.get(it).copied().unwrap_or_else(|| earlier[it].1.bytes);
            let dead_bytes: u64 = held.iter().map(bytes_of).sum();
            if soiled_bytes <= (1 + MAX_COST) * dead_bytes + NEGLIGIBLE_BYTES {
                held.clear();
            }
            let (since, last_file) = (unix_seconds(), files().map(File::number).max().unwrap_or(0));
            for garbage in batch.extract_if(.., |it| is_removed(it) && held.contains(&it.number()))
            {
                self.let_linger(
                    &garbage,
                    Leftover { since, last_file, bytes: bytes[&garbage.number()] },
                );
                taken += 1;
            }
        }
        let before = batch.len();
        batch.extend(earlier.into_iter().filter(|it| !held.contains(&it.0)).map(|it| it.1.0));
        Some((taken, batch.len() - before))
    }

    fn let_linger(&self, &Garbage { group, copy, .. }: &Garbage, leftover: Leftover) {
        let garbage = Garbage { group, copy, reason: Reason::Lingering(leftover) };
        self.engine.commit(group, [setting(Key::Garbage(group, copy), &garbage)]);
        self.lingering.add(garbage, leftover);
    }

    /// It is exact to within a block of each file.
    fn bytes_of_copy(&self, number: u64) -> u64 {
        let ends = Table::DATA.map(|table| [number, number + 1].map(|it| table.key(it, &[])));
        let ranges = ends.each_ref().map(|[start, end]| Range::new(start, end));
        self.engine.tables.database.db.get_approximate_sizes(&ranges).into_iter().sum()
    }
}

pub(super) fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
