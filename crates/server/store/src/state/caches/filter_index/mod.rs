//! The filter index: the Bloom and ribbon filters of all files, which tell without RocksDB which
//! files may hold a key.
//!
//! Every new entry of an account seeks a key that is in no file. RocksDB would hash the key, search
//! an index and look in its cache once for each of twenty runs, and other blocks could push a
//! filter out of that cache. Here the filters stay in memory, in place of the cache's copies, and
//! the key is hashed once.
//!
//! The index is renewed with the list of files, and so before the buffer lets go of a flush. A file
//! whose filter is not in memory may hold any key, and is left to RocksDB.

pub(crate) mod accounts;
mod bounds;
pub(crate) mod building;
pub(crate) mod estimator;
mod filter;
pub(crate) mod loading;

pub(super) use estimator::Estimator;

use crate::{
    signal::Signal,
    state::{
        file::File,
        keys::{TABLES, Table},
    },
};
use arc_swap::ArcSwapOption;
use bounds::{Bounds, PerRun, Probe};
use filter::{Filter, Verdicts};
use rustc_hash::FxHashMap;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

/// The runs of each, newest first.
type RunsByTable = [Vec<Run>; TABLES];

#[derive(Default)]
pub(crate) struct FilterIndex {
    /// `None` until the files have been listed.
    tables: ArcSwapOption<RunsByTable>,
    /// What a renewal has replaced. The loader drops those, so that no worker has to.
    outdated: Signal<Vec<Arc<RunsByTable>>>,
    bytes: AtomicUsize,
    /// The size of the filters that are not in memory, and of all indexes.
    missing_bytes: AtomicUsize,
    index_bytes: AtomicUsize,
    /// Whether the filters that the start found have been read.
    is_loaded: AtomicBool,
}

/// Files that do not overlap, ascending.
#[derive(Clone)]
struct Run {
    level: i32,
    keys: u64,
    /// For each file the stretch before it, which is taken to include its first key, and then its own.
    bounds: Bounds,
    slots: Vec<Arc<Slot>>,
}

/// What is known of one file.
#[derive(Default)]
struct Slot {
    number: u64,
    bytes: u64,
    deletions: u64,
    first: Vec<u8>,
    properties: OnceLock<Properties>,
    /// `None` within, if it could not be read.
    filter: OnceLock<Option<Filter>>,
    is_tombstone_heavy: OnceLock<bool>,
    /// Whether the next renewal is to forget all this.
    is_evicted: AtomicBool,
}

#[derive(Default)]
struct Properties {
    filter_bytes: usize,
    index_bytes: usize,
    /// It is empty in the files of earlier releases.
    sample: Vec<u8>,
    names_accounts: bool,
}

impl FilterIndex {
    pub(crate) fn close(&self) {
        self.outdated.close();
    }

    /// The memory that filters take.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// The memory that they would take if all fitted.
    pub(crate) fn wanted_bytes(&self) -> usize {
        self.bytes() + self.missing_bytes.load(Relaxed)
    }

    /// The size of the files' indexes.
    pub(crate) fn index_bytes(&self) -> usize {
        self.index_bytes.load(Relaxed)
    }

    /// Has the loader look again at which filters fit, though the files are the same.
    pub(crate) fn call_for_review(&self) {
        if self.is_loaded() {
            self.outdated.lock().push(Arc::default());
            self.outdated.notify();
        }
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.is_loaded.load(Relaxed)
    }

    /// `None` if no file holds the encoded `key`. Otherwise it runs `get`, which must ask RocksDB for that key alone.
    pub(crate) fn look_up<T>(&self, key: &[u8], get: impl FnOnce() -> T) -> Option<T> {
        let latest = self.tables.load();
        let Some(tables) = &*latest else { return Some(get()) };
        let mut verdicts = Verdicts::new();
        let may_be_held = probe_filters(&tables[usize::from(key[0])], key, &mut verdicts);
        drop(latest);
        may_be_held.then(|| filter::going_by(&verdicts, get))
    }

    /// Takes in the files of each table, in order of level and then key. Calls must not overlap.
    pub(crate) fn renew(&self, files: &[Vec<File>; TABLES]) {
        let older = self.tables().unwrap_or_default();
        let slots = older.iter().flatten().flat_map(|run| &run.slots);
        let kept = slots.filter(|slot| !slot.is_evicted.load(Relaxed));
        let known = FxHashMap::from_iter(kept.map(|slot| (slot.number, slot)));
        let slot_of = |file: &File| {
            let (number, bytes, deletions) = (file.number(), file.bytes, file.deletions);
            let fresh =
                || Slot { number, bytes, deletions, first: file.first.clone(), ..Slot::default() };
            known.get(&number).map_or_else(|| Arc::new(fresh()), |&slot| Arc::clone(slot))
        };
        let run_of = |files: &[File]| Run {
            level: files[0].level,
            keys: files.iter().map(|file| file.entries).sum(),
            bounds: Bounds::of(files.iter().flat_map(|file| [&file.first[..], &file.last[..]])),
            slots: files.iter().map(slot_of).collect(),
        };
        // Only the files of the top level may overlap each other.
        let is_same_run = |one: &File, next: &File| one.level == next.level && one.level > 0;
        let newer = files.each_ref().map(|it| it.chunk_by(is_same_run).map(run_of).collect());
        self.tables.store(Some(Arc::new(newer)));
        self.outdated.lock().push(older);
        self.outdated.notify();
    }

    fn tables(&self) -> Option<Arc<RunsByTable>> {
        self.tables.load_full()
    }
}

impl Run {
    /// The first file whose range includes `key`.
    fn slot_for(&self, key: Probe) -> Option<&Slot> {
        self.slot_in(self.bounds.find(key), key)
    }

    fn slot_in(&self, stretch: usize, key: Probe) -> Option<&Slot> {
        let slot = self.slots.get(stretch / 2)?;
        (stretch % 2 == 1 || slot.first == key.bytes).then_some(slot)
    }
}

impl Slot {
    fn evict(&self) {
        self.is_evicted.store(true, Relaxed);
    }

    fn filter(&self) -> Option<&Filter> {
        self.filter.get()?.as_ref()
    }
}

/// The runs in which keys are looked up. History is only ever scanned.
fn probed(tables: &RunsByTable) -> impl Iterator<Item = &Run> {
    tables[..Table::History as usize].iter().flatten()
}

/// Whether any file of `runs` may hold `key`. What their filters say is left in `verdicts`.
fn probe_filters(runs: &[Run], key: &[u8], verdicts: &mut Verdicts) -> bool {
    let (key, mut filters, mut is_unsure) = (Probe::new(key), PerRun::new(), false);
    Bounds::find_all(key, runs.iter().map(|run| (run, &run.bounds)), |run, stretch| {
        match run.slot_in(stretch, key).map(|slot| (slot.number, slot.filter())) {
            Some((file, Some(filter))) => filters.push((file, filter)),
            unfiltered => is_unsure |= unfiltered.is_some(),
        }
    });
    filter::probe(key, &filters, verdicts);
    is_unsure || verdicts.iter().any(|it| it.may_hold)
}
