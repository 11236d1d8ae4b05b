//! The state store: RocksDB, with a write buffer and a plan for compaction of our own.
//!
//! Writes go to the `buffer`. The `flusher` turns all those made before one moment into sorted
//! files, which RocksDB takes in as one step, so a crash keeps a prefix of the writes. Incoming
//! copies become files too (`staging`). `compaction` merges files, and `cleanup` purges them.
//!
//! Each part keeps its data in a field of [`State`], and adds its methods to that type in its own file.

mod balances;
mod buffer;
mod bypass;
mod caching;
mod ceiling;
mod changes;
mod chunk;
mod cleanup;
mod compaction;
mod cursor;
mod damage;
mod data;
mod faults;
mod flusher;
mod gaps;
mod garbage;
mod history;
mod ingest;
mod keys;
mod lapsed_repair;
mod legacy;
mod lingering;
mod listener;
mod manifest;
mod marks;
mod merge;
mod metrics;
mod purge;
mod reads;
mod reclaimer;
mod record;
mod salvage;
mod scans;
mod sieve;
mod snapshot;
mod spin;
mod staging;
mod table_writer;
mod tables;
mod tuning;
mod unfinished;
mod usage;
mod version;
mod warming;
mod window;

pub use chunk::{ChunkBuilder, decode as decode_chunk};
pub use faults::Fault;
pub use garbage::Origin;
pub(crate) use history::Callback;
pub(crate) use keys::{Key, Records};
pub use legacy::{Shelved, Shelving};
pub(crate) use manifest::cut_torn_end;
pub use marks::Mark;
pub use merge::deletions_passed;
pub use snapshot::SnapshotReader;
pub use staging::Staging;
pub use usage::Usage;

use crate::{
    Descriptors, OpenError, Options, Room,
    directory::{Anchors, Directory},
    error::OrFatal,
    files,
    room::RoomWatch,
};
use balances::Balances;
use buffer::{Buffer, Stripe};
use caching::Caching;
use cleanup::Cleanup;
use compaction::{Compaction, Filters};
use damage::Damage;
use faults::Faults;
use flusher::Flusher;
use gaps::Gaps;
use garbage::Garbage;
use history::History;
use legacy::Legacy;
use lingering::Lingering;
use marks::Marks;
use quillmark_model::{Applied, CopyId, Data, GroupId, ReplicaId};
use reclaimer::Reclaimer;
use record::{decode, encode};
use rocksdb::DB;
use serde::{Deserialize, Serialize};
use sieve::Sieve;
use staging::Arrivals;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread::JoinHandle,
};
use version::Latest;
use warming::Warming;

const READ: &str = "read the state store";

/// An encoded key, and its new value unless it is deleted.
pub(crate) type Setting = (Vec<u8>, Option<Vec<u8>>);

/// A handle on the state store. A call that changes a group must not overlap another such call,
/// nor a `get` or `scan` of that group. Snapshots may be taken at any time.
#[derive(Clone)]
pub struct State(Arc<Inner>);

struct Inner {
    database: Arc<DB>,
    latest: Latest,
    options: rocksdb::Options,
    flush_options: rocksdb::Options,
    history_options: rocksdb::Options,
    /// Whether tables bypass the page cache.
    is_direct: bool,
    balances: Balances,
    caching: Caching,
    sieve: Sieve,
    gaps: Gaps,
    buffer: Buffer,
    flusher: Flusher,
    history: History,
    /// Each snapshot that reads ahead holds one, which is how they are counted.
    readers_ahead: Arc<()>,
    arrivals: Arrivals,
    compaction: Compaction,
    reclaimer: Reclaimer,
    cleanup: Cleanup,
    lingering: Lingering,
    warming: Warming,
    damage: Damage,
    faults: Faults,
    marks: Marks,
    legacy: Legacy,
    room: Arc<RoomWatch>,
    synced: AtomicU64,
    lookups: metrics::Lookups,
    /// Last, so that it outlives the database.
    _anchors: Arc<Anchors>,
}

/// A group's current copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct Current<A = Applied> {
    /// How far the log had been synced when this was written.
    pub(crate) synced: u64,
    pub(crate) applied: A,
}

impl State {
    pub(crate) fn open(directory: &Directory, sizes: &Options) -> Result<State, OpenError> {
        Descriptors::claim().check_tables(directory.state())?;
        let filters = Filters::default();
        let is_direct = files::allows_direct_io(&directory.state_marker());
        let caching = Caching::new(sizes.cache_bytes);
        let mut options = tuning::options(&caching.blocks(), filters.clone(), is_direct)?;
        options.create_if_missing(directory.is_new);
        listener::stop_if_manifest_fails(&mut options);
        let buffer = Buffer::new(sizes.buffer_bytes);
        let compaction = Compaction::new(filters, sizes, buffer.flush_bytes() as u64);
        let database = Arc::new(DB::open(&options, directory.state())?);
        let state = State(Arc::new(Inner {
            latest: Latest::new(&database),
            database,
            options,
            flush_options: tuning::flush_options(true),
            history_options: tuning::flush_options(false),
            is_direct,
            balances: Balances::within(caching.share_of_balances()),
            sieve: Sieve::default(),
            caching,
            gaps: Gaps::default(),
            buffer,
            flusher: Flusher::new(sizes.deletion_timeout),
            history: History::default(),
            readers_ahead: Arc::default(),
            arrivals: Arrivals::new(sizes.buffer_bytes / 4),
            compaction,
            reclaimer: Reclaimer::default(),
            cleanup: Cleanup::new(sizes.delete_delay),
            lingering: Lingering::new(sizes.max_lingering),
            warming: Warming::default(),
            damage: Damage::default(),
            faults: Faults::default(),
            marks: Marks::default(),
            legacy: Legacy::new(sizes.shelving),
            room: Arc::new(RoomWatch::new(directory.disks()?, sizes.reserve_bytes)?),
            synced: AtomicU64::new(0),
            lookups: metrics::Lookups::default(),
            _anchors: Arc::clone(&directory.anchors),
        }));
        state.check_files_are_whole()?;
        if directory.is_new {
            state.set(Key::Store, &directory.store);
            state.flush();
        }
        if state.read(Key::Store)? != Some(directory.store) {
            return Err(OpenError::damaged("the state store comes from another disk"));
        }
        ingest::remove_leftovers(directory.state())?;
        state.resume_history()?;
        Ok(state)
    }

    /// It writes to the disk, so it must come after every check of what was there.
    pub(crate) fn start(&self) -> Result<Vec<JoinHandle<()>>, OpenError> {
        let boot = self.read(Key::Boot)?.unwrap_or(0) + 1;
        self.set(Key::Boot, &boot);
        if self.read::<u64>(Key::Upgrade)?.is_none() {
            self.set(Key::Upgrade, &boot);
        }
        self.flush();
        self.0.arrivals.begin_boot(boot);
        let threads = [
            self.start_flusher(),
            self.start_reclaimer(),
            self.start_sieve(),
            Arc::clone(&self.0.room).start(),
        ];
        let pools = self.start_compaction().chain(self.start_staging()).chain(self.start_cleanup());
        Ok(pools.chain(threads).collect())
    }

    pub(crate) fn close(&self) {
        self.0.buffer.close();
        self.0.flusher.close();
        self.0.arrivals.close();
        self.0.compaction.close();
        self.0.reclaimer.close();
        self.0.cleanup.close();
        self.0.warming.close();
        self.0.sieve.close();
        self.0.room.close();
    }

    /// The space on the disk at the last look. It never waits.
    pub fn room(&self) -> Room {
        self.0.room.room()
    }

    /// What entries may still add to the disk, deletes included.
    pub fn headroom_bytes(&self) -> u64 {
        let buffered_bytes = self.0.buffer.bytes();
        self.room().headroom_bytes(buffered_bytes)
    }

    /// The index of the log's last synced commit.
    pub(crate) fn synced(&self) -> u64 {
        self.0.synced.load(Ordering::Acquire)
    }

    pub(crate) fn note_synced(&self, index: u64) {
        self.0.synced.store(index, Ordering::Release);
    }

    /// Whose the group's current copy is, which, and an index that has been applied to it.
    pub(crate) fn progress(&self, group: GroupId) -> Option<(ReplicaId, CopyId, u64)> {
        let noted = self.0.buffer.stripe(group).progress(group);
        noted.or_else(|| {
            self.applied(group)
                .map(|applied| (applied.replica, applied.copy, applied.position.index))
        })
    }

    pub(crate) fn set(&self, key: Key, value: &impl Serialize) {
        self.set_together(key.owner(), [setting(key, value)]);
    }

    /// A crash keeps all of these or none. Their keys must all be the group's.
    pub(crate) fn set_together(&self, group: GroupId, changes: impl IntoIterator<Item = Setting>) {
        self.0.buffer.wait_for_room();
        self.commit(group, changes);
    }

    pub(crate) fn delete(&self, key: Key) {
        self.commit(key.owner(), [deletion(key)]);
    }

    fn commit(&self, group: GroupId, changes: impl IntoIterator<Item = Setting>) {
        self.write_buffer(group, |stripe| {
            for (key, value) in changes {
                self.change(stripe, group, &key, value.as_deref());
            }
        });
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
        self.set_together(group, records.into_iter().map(encode));
        self.0.gaps.forget_all();
    }

    fn write_buffer(&self, group: GroupId, write: impl FnOnce(&mut Stripe)) {
        self.0.buffer.write(self.0.buffer.stripe(group), write);
        if self.0.buffer.needs_flush() {
            self.0.flusher.wake();
        }
    }

    fn change(&self, stripe: &mut Stripe, group: GroupId, key: &[u8], value: Option<&[u8]>) {
        if value.is_none() && keys::number_in(key).is_some() {
            self.0.flusher.note_deletion();
        }
        stripe.set(group, key, value);
    }

    fn current(&self, group: GroupId, applied: &Applied) -> Setting {
        setting(Key::Current(group), &Current { synced: self.synced(), applied })
    }

    /// Makes `changes`, and in the same write lists a copy as garbage.
    fn retire(
        &self,
        group: GroupId,
        changes: impl IntoIterator<Item = Setting>,
        garbage: Option<Garbage>,
    ) {
        self.0.buffer.stripe(group).forget_progress(group);
        let listing =
            garbage.as_ref().map(|garbage| setting(Key::Garbage(group, garbage.copy), &garbage));
        self.commit(group, changes.into_iter().chain(listing));
        // Only now, or the old copy would pass for sound while it is still current.
        garbage.iter().for_each(|garbage| self.forget_mark(group, garbage.copy));
        self.0.marks.release(group);
        garbage.into_iter().for_each(|garbage| self.dispose_of(garbage));
    }

    fn property(&self, name: &str) -> u64 {
        self.0.database.property_int_value(name).or_fatal(READ).unwrap_or(0)
    }
}

pub(crate) fn setting(key: Key, value: &impl Serialize) -> Setting {
    (key.encode(), Some(encode(value)))
}

pub(crate) fn deletion(key: Key) -> Setting {
    (key.encode(), None)
}
