//! Compaction, which RocksDB carries out and this module directs.
//!
//! RocksDB's own choices are levels, which rewrite each byte dozens of times, and tiers, which at
//! times rewrite everything at once. Ours is size-tiered compaction, but each merge is done in
//! steps of a bounded size.

mod cancellation;
mod expiry;
mod ffi;
pub(crate) mod filter;
mod merge;
pub(crate) mod pace;
pub(crate) mod plan;
mod rewrite;
mod single_file;
mod small_files;
pub(crate) mod step;
mod tombstones;

pub(super) use cancellation::allow_cancellation;
pub(super) use filter::Filters;
pub(super) use pace::Speed;
pub(super) use step::bound_to;

use super::Tables;
use super::ingest::placeholders::is_placeholder;
use super::usage::Usage;
use crate::error::fatal;
use crate::signal;
use crate::signal::Signal;
use crate::state::READ;
use crate::state::caches::filter_index::estimator::Estimator;
use crate::state::file::{BOTTOM, File};
use crate::state::keys::{TABLES, Table};
use parking_lot::Mutex;
use plan::{Levels, Policy, Stack};
use std::{
    collections::BTreeSet,
    iter,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// Each table has threads of its own, since a merge hastens only for the debt of its own table.
/// A full node may have a merge under way for each of five sizes of run, and they mostly sleep.
const THREADS: [(Table, usize); TABLES] = [
    (Table::Meta, 1),
    (Table::Garbage, 1),
    (Table::Entries, 5),
    (Table::Numbers, 2),
    (Table::Outcomes, 1),
    (Table::History, 4),
];
/// RocksDB's own "low priority" is 19, which on busy cores starves compaction.
const NICENESS: i32 = 4;
/// A step overshoots, and the next rewrites that part again. With seven runs it is about 25 files.
const FILES_PER_STEP: u64 = 128;
/// A table usually has up to this many runs, and so many more each time it grows fivefold.
const USUAL_RUNS: f64 = 8.0;
const RUNS_PER_TIER: f64 = 3.0;
/// With less headroom than this, each level that is lacking counts as a run of debt.
const USUAL_HEADROOM: i32 = 40;
/// Every posting probes each run. With this much debt, heavy work gives way, and then flushes wait.
const BEHIND_DEBT: u32 = 10;
const MAX_DEBT: u32 = 28;
/// From here on the node takes no new data, so that what it has taken can still be flushed.
const OVERRUN_DEBT: u32 = 24;
/// A merge may become due without any new file, as the disk fills.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Compaction {
    pub(crate) filters: Filters,
    /// The size of a file. A step is at most half of the disk's reserve, and a fifth of what is free.
    pub(crate) file_bytes: u64,
    /// The size of a flush.
    run_bytes: u64,
    merges_per_table: usize,
    /// The runs of the table that has most.
    runs: AtomicU32,
    /// Held while the files are listed, so that an older list never replaces a newer.
    listing: Mutex<()>,
    pub(super) usage: Mutex<Arc<Usage>>,
    shared: Signal<Shared>,
    pub(crate) expiry: expiry::ExpiryCompaction,
}

#[derive(Default)]
struct Shared {
    /// By table, in order of level and then key.
    files: [Arc<Vec<File>>; TABLES],
    /// Of the files of entries, as they lately were.
    estimator: Estimator,
    /// By table, the levels that are being merged.
    claimed: [Vec<Levels>; TABLES],
    /// By table, whether the last merge to end passed over a step for lack of room.
    has_skipped: [bool; TABLES],
    /// Rises whenever the files or the claims change.
    version: u64,
    /// The steps under way, numbered as they began.
    running: BTreeSet<u64>,
    /// What they may yet write.
    running_bytes: u64,
    begun: u64,
}

impl Compaction {
    pub(super) fn new(filters: Filters, sizes: &crate::Options, run_bytes: u64) -> Compaction {
        let most = sizes.reserve_bytes / 2 / FILES_PER_STEP;
        let file_bytes = sizes.state_file_bytes.map_or(most, |bytes| bytes.min(most));
        let (runs, listing, usage, shared, expiry) = Default::default();
        let merges_per_table = sizes.merges_per_table;
        Compaction {
            filters,
            file_bytes,
            run_bytes,
            merges_per_table,
            runs,
            listing,
            usage,
            shared,
            expiry,
        }
    }

    pub(super) fn close(&self) {
        self.shared.close();
        self.filters.pace.stop.close();
    }

    pub(crate) fn runs(&self) -> u32 {
        self.runs.load(Relaxed)
    }

    pub(crate) fn debt(&self) -> u32 {
        self.filters.pace.debt()
    }

    pub(crate) fn note_flushed(&self, table: u8, bytes: usize) {
        self.filters.pace.note_flushed(table.into(), bytes, Instant::now());
    }

    /// How many runs a table with these files, and of this `depth`, has beyond the usual.
    fn debt_of(&self, files: &[File], depth: u32) -> u32 {
        let bytes: u64 = files.iter().map(|file| file.bytes).sum();
        let tiers = (bytes as f64 / self.run_bytes as f64).max(1.0).log(5.0);
        let usual = (USUAL_RUNS + RUNS_PER_TIER * tiers) as u32;
        let lacking = (USUAL_HEADROOM - Stack::of(files).headroom()).max(0) as u32;
        depth.saturating_sub(usual).max(lacking)
    }

    pub(crate) fn files(&self, table: Table) -> Arc<Vec<File>> {
        Arc::clone(&self.shared.lock().files[table as usize])
    }

    pub(super) fn take_in(&self, estimator: Estimator) {
        if self.shared.lock().estimator != estimator {
            self.change(|shared| shared.estimator = estimator);
        }
    }

    /// Waits until there are levels free for new runs. `None` once closed.
    pub(crate) fn wait_for_levels(&self) -> Option<()> {
        self.shared.wait(|_| self.debt() < MAX_DEBT).map(drop)
    }

    /// Hurries the steps that are now under way, and waits until they have ended. `None` once closed.
    pub(crate) fn wait_for_steps(&self) -> Option<()> {
        let begun = self.shared.lock().begun;
        self.filters.pace.is_hurried.store(true, Relaxed);
        drop(self.shared.wait(|shared| shared.running.first().is_none_or(|&it| it > begun))?);
        self.filters.pace.is_hurried.store(false, Relaxed);
        Some(())
    }

    fn change<T>(&self, edit: impl FnOnce(&mut Shared) -> T) -> T {
        let mut shared = self.shared.lock();
        shared.version += 1;
        self.shared.notify();
        edit(&mut shared)
    }
}

impl Tables {
    /// Whether compaction is so far behind that flushes will soon have to wait. It never waits.
    pub fn is_overrun(&self) -> bool {
        self.compaction.debt() >= OVERRUN_DEBT
    }

    /// How many more runs have piled up since compaction fell behind, if it has. It never waits.
    pub fn runs_behind(&self) -> Option<u32> {
        self.compaction.debt().checked_sub(BEHIND_DEBT)
    }

    /// The rate of large writes that this node can take as leader, and compact. It never waits.
    pub fn bulk_bytes_per_second(&self) -> u64 {
        self.compaction.filters.pace.bulk_bytes_per_second() as u64
    }

    /// Takes in how long a sync of the log has just taken.
    pub(crate) fn note_sync(&self, time: Duration, now: Instant) {
        self.compaction.filters.pace.backoff.note_sync(time, now);
    }

    /// The part of its pace that those syncs leave to work that can wait.
    pub(crate) fn share_beside_syncs(&self) -> f64 {
        self.compaction.filters.pace.backoff.share(Instant::now())
    }

    /// Lets compaction have only this fraction of the pace that it would choose. It chooses a
    /// higher one while it `is_awaited` by large writes.
    pub fn set_compaction_share(&self, share: f64, is_awaited: bool) {
        self.compaction.filters.pace.set_share(share, is_awaited);
    }

    pub(super) fn start_compaction(self: &Arc<Self>) -> impl Iterator<Item = JoinHandle<()>> {
        let most = self.compaction.merges_per_table;
        let tables = THREADS
            .into_iter()
            .flat_map(move |(table, count)| iter::repeat_n(table, count.min(most)));
        tables.map(Some).chain([None]).map(|table| {
            let tables = self.clone();
            signal::repeat_nicely("compaction", NICENESS, move || tables.compact_next(table))
        })
    }

    /// Must follow every change to RocksDB's files.
    pub(crate) fn list_files(&self) {
        let compaction = &self.compaction;
        let _listing = compaction.listing.lock();
        let mut tables = <[Vec<File>; TABLES]>::default();
        let files = self.database.latest.renew(&self.database.db).into_iter();
        for file in files.filter(|file| !is_placeholder(file)) {
            let table = file.first.first().and_then(|&table| tables.get_mut(usize::from(table)));
            table.unwrap_or_else(|| fatal(READ, "a file is of no known table")).push(file);
        }
        let mut runs = 0;
        for (files, debt) in tables.iter_mut().zip(&compaction.filters.pace.debts) {
            files.sort_by(|one, other| (one.level, &one.first).cmp(&(other.level, &other.first)));
            let depth = plan::depth(files);
            debt.store(compaction.debt_of(files, depth), Relaxed);
            runs = runs.max(depth);
        }
        compaction.runs.store(runs, Relaxed);
        self.caches.filter_index.renew(&tables);
        let usage = Arc::new(Usage::of(&tables));
        *compaction.usage.lock() = usage;
        self.space.note_tables(tables.iter().map(Vec::len).sum());
        compaction.filters.pace.is_short.store(self.disk_space().is_short(), Relaxed);
        self.caches
            .blocks
            .observe(tables[Table::Numbers as usize].iter().map(|it| it.entries).sum());
        compaction.change(|shared| shared.files = tables.map(Arc::new));
    }

    /// Does what is due in `table`, or without one the next rewrite of single files, or else waits for a change.
    /// `None` once closed.
    fn compact_next(&self, table: Option<Table>) -> Option<()> {
        let shared = &self.compaction.shared;
        let seen = shared.lock().version;
        let has_worked = match table {
            Some(Table::History) => self.merge_next(Table::History)? || self.thin_next()?,
            Some(table) => self.merge_next(table)?,
            None => {
                self.compact_next_file(self.disk_space().is_full)? || self.merge_small_files()?
            }
        };
        shared.wait_for(RECHECK_INTERVAL, |it| has_worked || it.version != seen).map(drop)
    }

    /// Does the merge that is due in `table`, and returns whether there was one. `None` once closed.
    fn merge_next(&self, table: Table) -> Option<bool> {
        let (compaction, room) = (&self.compaction, self.disk_space());
        // A disk stays full for a while after it has something to spare.
        let spare_bytes = if room.is_full { 0 } else { room.spare_bytes() };
        let mut shared = compaction.shared.lock();
        let files = &shared.files[table as usize];
        let mut claimed = shared.claimed[table as usize].clone();
        claimed.extend(self.damaged_levels(files).map(|level| level..=level));
        let is_lazy = matches!(table, Table::Entries | Table::History | Table::Meta);
        let policy = if is_lazy { Policy::LAZY } else { Policy::EAGER };
        let stack = Stack::of(files).hiding(files, &shared.estimator.hidden_bytes);
        // Debt holds back hot groups and repairs, so some merge must be paying it off.
        let is_owing = compaction.filters.pace.debts[table as usize].load(Relaxed) > 0
            && shared.claimed[table as usize].is_empty();
        let mut policies = iter::once(policy).chain(policy.narrower().filter(|_| is_owing));
        let Some(levels) = policies.find_map(|it| stack.pick(&claimed, it, spare_bytes)) else {
            return Some(false);
        };
        shared.claimed[table as usize].push(levels.clone());
        drop(shared);
        self.merge(table, levels).map(|()| true)
    }

    /// No merge can take in or pass a level with a damaged file.
    fn damaged_levels(&self, files: &[File]) -> impl Iterator<Item = i32> {
        let suspects = if self.database.damaged_files() > 0 { files } else { &[] };
        suspects
            .iter()
            .filter(|file| self.database.damage.has_file(&file.name))
            .map(|file| file.level)
    }
}
