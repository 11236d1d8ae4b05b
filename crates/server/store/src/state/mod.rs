//! The state store: RocksDB, with a write buffer and a plan for compaction of our own.
//!
//! Writes go to the `buffer`. The `flusher` turns all those made before one moment into sorted
//! files, which RocksDB takes in as one step, so a crash keeps a prefix of the writes. Incoming
//! copies become files too (`staging`). `compaction` merges files, and `cleanup` purges them.
//!
//! Each part knows only those before it: `database` (RocksDB), `caches`, [`Tables`] (sorted runs),
//! [`Engine`] (buffer and flushes), `catalogue` (the life of a copy). [`State`] is the handle on them all.

mod buffer;
mod caches;
mod catalogue;
mod changes;
mod chunk;
mod data;
mod database;
pub(crate) mod disk_reads;
mod engine;
mod faults;
mod file;
mod garbage;
mod keys;
mod merge;
mod metrics;
mod read_ahead;
mod readers;
pub(crate) mod record;
mod scans;
mod spin;
mod tables;
mod tombstone_ranges;
mod warming;

pub use caches::Borrowed;
pub use catalogue::cleanup::Cleanup;
pub use catalogue::compat::legacy::Legacy;
pub use catalogue::marks::Marks;
pub use catalogue::staging::{Arrivals, Staging};
pub use chunk::{ChunkBuilder, decode as decode_chunk};
pub(crate) use database::manifest::truncate_torn_end;
pub(crate) use engine::cross_check::Callback;
pub use engine::{Engine, snapshot::SnapshotReader};
pub use faults::Fault;
pub use garbage::{Origin, Shelved};
pub use keys::Mark;
pub(crate) use keys::{Key, Records};
pub use merge::deletions_passed;
pub use tables::{
    Tables,
    usage::{AccountUsage, Usage},
};
pub use warming::Warming;

use crate::{DiskSpace, OpenError, Options, directory::Directory};
use catalogue::Catalogue;
use faults::Faults;
use quillmark_model::{CopyId, GroupId};
use record::{decode, encode};
use std::{sync::Arc, thread::JoinHandle};
use tombstone_ranges::TombstoneRanges;

const READ: &str = "read the state store";

/// A handle on the state store. A call that changes a group must not overlap another such call,
/// nor a `get` or `scan` of that group. Snapshots may be taken at any time.
#[derive(Clone)]
pub struct State(Arc<Inner>);

struct Inner {
    catalogue: Catalogue,
    warming: Arc<Warming>,
    tombstone_ranges: TombstoneRanges,
    faults: Faults,
    engine: Arc<Engine>,
}

impl State {
    pub(crate) fn open(directory: &Directory, sizes: &Options) -> Result<State, OpenError> {
        let engine = Arc::new(Engine::open(directory, sizes)?);
        let catalogue = Catalogue::new(engine.clone(), sizes);
        let (warming, (tombstone_ranges, faults)) =
            (Arc::new(Warming::new(engine.clone())), Default::default());
        Ok(State(Arc::new(Inner { catalogue, warming, tombstone_ranges, faults, engine })))
    }

    /// It writes to the disk, so it must come after every check of what was there.
    pub(crate) fn start(&self) -> Result<Vec<JoinHandle<()>>, OpenError> {
        let Inner { engine, catalogue: Catalogue { arrivals, cleanup, .. }, .. } = &*self.0;
        arrivals.begin_incarnation(engine.begin_incarnation()?);
        engine.tables.spares.resume()?;
        let pools =
            engine.tables.start().chain(arrivals.start_staging()).chain(engine.start_read_ahead());
        Ok(pools.chain(cleanup.start_cleanup()).chain([engine.start_flusher()]).collect())
    }

    pub(crate) fn close(&self) {
        self.0.engine.buffer.close();
        self.0.engine.flusher.close();
        self.0.engine.read_ahead.close();
        self.arrivals().close();
        self.tables().close();
        self.cleanup().close();
        self.0.warming.close();
    }

    /// Waiters may hold handles on the state store, which would keep it open for ever.
    pub(crate) fn abandon_waiters(&self) {
        self.0.engine.abandon_waiters();
        self.arrivals().abandon();
    }

    /// Keys, flushes and frozen copies.
    pub fn engine(&self) -> &Engine {
        &self.0.engine
    }

    /// The files, and their compaction.
    pub fn tables(&self) -> &Tables {
        &self.0.engine.tables
    }

    /// Incoming copies.
    pub fn arrivals(&self) -> &Arc<Arrivals> {
        &self.0.catalogue.arrivals
    }

    /// Outgoing copies.
    pub fn cleanup(&self) -> &Cleanup {
        &self.0.catalogue.cleanup
    }

    /// What is known against copies.
    pub fn marks(&self) -> &Marks {
        &self.0.catalogue.marks
    }

    /// What concerns only copies that an earlier release stored.
    pub fn legacy(&self) -> &Legacy {
        &self.0.catalogue.legacy
    }

    /// What reads numbers into memory.
    pub fn warming(&self) -> &Arc<Warming> {
        &self.0.warming
    }

    /// Which copies are current.
    pub(crate) fn catalogue(&self) -> &Catalogue {
        &self.0.catalogue
    }

    /// Starts reading the group's current copy, if it has one.
    pub fn snapshot(&self, group: GroupId) -> Option<SnapshotReader> {
        self.0.engine.snapshot(group)
    }

    /// Starts a new copy of the group.
    pub fn stage(&self, group: GroupId) -> Staging {
        self.arrivals().stage(group)
    }

    /// The space on the disk at the last look. It never waits.
    pub fn disk_space(&self) -> DiskSpace {
        self.tables().disk_space()
    }

    /// What entries may still add to the disk, deletes included.
    pub fn headroom_bytes(&self) -> u64 {
        let buffered_bytes = self.engine().buffer.bytes();
        self.disk_space().headroom_bytes(buffered_bytes)
    }

    /// What entries that hold their groups up may still add, what expiries may, and what the ends of transactions may.
    pub fn last_room_bytes(&self) -> [u64; 3] {
        self.disk_space().last_room_bytes(self.engine().buffer.bytes())
    }

    /// Sets records of a copy beneath the ledger, so that its head stays as it is.
    pub fn patch<'a>(
        &self,
        group: GroupId,
        copy: CopyId,
        records: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) {
        let encode = |(key, value): (_, Option<&[u8]>)| {
            (Key::Data(group, copy, key).encode(), value.map(Vec::from))
        };
        self.engine().set_together(group, records.into_iter().map(encode));
        self.0.tombstone_ranges.forget_all();
    }
}
