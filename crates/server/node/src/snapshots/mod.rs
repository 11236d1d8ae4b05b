//! Streams what a follower needs and memory no longer has: spooled entries, or a copy of the group.
//! It has threads and connections of its own, and a bounded rate.

mod channels;
mod drop_for_space;
mod entries;
mod frame;
mod outbox;
mod pacer;
mod partials;
mod readers;
mod receive;
mod replacement;
mod resumption;
mod send;
mod senders;
mod shortage;

pub(crate) use outbox::Order;
pub(crate) use partials::await_resumption;
pub(crate) use receive::receive;
pub(crate) use senders::send;

use pacer::{CatchUpPacer, Pacer, Pacers};
use parking_lot::Mutex;
use quillmark_model::{CopyId, GroupId, NodeId, ReplicaId};
use quillmark_store::State;
use rustc_hash::FxHashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tokio::{runtime::Handle, task::block_in_place};

/// One large group may be all that a node sends, so it can match what another takes.
const SENT_BYTES_PER_SECOND: f64 = 160_000_000.0;
/// These are written to the disk that the log syncs on.
const RECEIVED_BYTES_PER_SECOND: f64 = 160_000_000.0;
/// A group that has lost a copy is one failure from stopping. The store takes in about 400 MB/s.
const REPAIRED_BYTES_PER_SECOND: f64 = 300_000_000.0;
/// At this share four receivers still restore a full node in half an hour.
const MIN_REPAIR_SHARE: f64 = 0.27;
/// Entries are logged, applied and compacted, where a snapshot is written once. This makes up for
/// three minutes at full load in about one. The background throttle has no say, since a steady pace
/// harms less.
const CAUGHT_UP_BYTES_PER_SECOND: f64 = 28_000_000.0;
/// A smaller snapshot is neither interrupted nor resumed. A larger one is looked at this often.
const STRIDE_BYTES: usize = 4 << 20;
/// What backups, exports and listings may read together.
const ARCHIVE_BYTES_PER_SECOND: f64 = 160_000_000.0;
/// Even a share of it reads a node of 240,000 full replicas within a day.
const SCRUBBED_BYTES_PER_SECOND: f64 = 16_000_000.0;

pub(crate) struct Snapshots {
    runtime: Handle,
    outboxes: Mutex<FxHashMap<(NodeId, outbox::Kind), outbox::Outbox>>,
    interrupted: Mutex<FxHashMap<(GroupId, ReplicaId), resumption::Interrupted>>,
    partials: Mutex<resumption::Partials>,
    has_taken_entries: AtomicBool,
    /// An injected fault: none is sent.
    pub(crate) are_withheld: AtomicBool,
    /// Of snapshots that a full disk is taking.
    replacing_bytes: AtomicU64,
    shortage: shortage::Shortage,
    measuring: drop_for_space::Measuring,
    readers: readers::Readers,
    sending: Pacers,
    receiving: Pacers,
    catching_up: CatchUpPacer,
    archiving: Pacer,
    scrubbing: Pacer,
}

impl Snapshots {
    /// The store lets so many `readers` hold a whole group in memory.
    pub(crate) fn new(runtime: Handle, readers: usize) -> Snapshots {
        Snapshots {
            runtime,
            outboxes: Mutex::default(),
            interrupted: Mutex::default(),
            partials: Mutex::default(),
            has_taken_entries: AtomicBool::default(),
            are_withheld: AtomicBool::default(),
            replacing_bytes: AtomicU64::default(),
            shortage: <_>::default(),
            measuring: <_>::default(),
            readers: readers::Readers::new(readers),
            sending: Pacers::new(SENT_BYTES_PER_SECOND),
            receiving: Pacers::new(RECEIVED_BYTES_PER_SECOND),
            catching_up: CatchUpPacer::new(CAUGHT_UP_BYTES_PER_SECOND),
            archiving: Pacer::new(ARCHIVE_BYTES_PER_SECOND, 0),
            scrubbing: Pacer::new(SCRUBBED_BYTES_PER_SECOND, 0),
        }
    }

    /// Sets the fraction of their bandwidth that ordinary transfers may have, and that
    /// of repairs, backups and scrubbing.
    pub(crate) fn set_shares(&self, transfers: f64, others: f64) {
        for pacer in [&self.sending.ordinary, &self.receiving.ordinary] {
            pacer.set_share(transfers);
        }
        for pacer in [&self.sending.repairs, &self.receiving.repairs] {
            // They start from more than other work, and so give way faster.
            pacer.set_share(others.powi(2).max(MIN_REPAIR_SHARE));
        }
        for pacer in [&self.archiving, &self.scrubbing] {
            pacer.set_share(others);
        }
    }

    /// Whether ordinary transfers have run since this was last asked.
    pub(crate) fn were_active(&self) -> bool {
        self.sending.ordinary.was_used() | self.receiving.ordinary.was_used()
    }

    /// Waits until a backup, an export or a listing may have read `bytes` more.
    pub(crate) async fn pace_archiving(&self, bytes: usize) {
        self.archiving.spend(bytes).await;
    }

    /// The threads for bulk work.
    pub(crate) fn runtime(&self) -> &Handle {
        &self.runtime
    }

    pub(crate) async fn pace_scrubbing(&self, bytes: usize) {
        self.scrubbing.spend(bytes.max(4096)).await;
    }

    /// Whether a transfer that is under way should make room for an urgent order of the same.
    fn has_become_urgent(&self, group: GroupId, order: Order) -> bool {
        !order.is_urgent()
            && self.outboxes.lock()[&order.outbox()].is_wanted_urgently(group, order.to())
    }

    /// Whether a snapshot of the group is arriving.
    pub(crate) fn is_receiving(&self, group: GroupId) -> bool {
        self.partials.lock().get(&group).is_some_and(|it| it.term > 0)
    }

    /// Whether spooled entries have arrived since this was last asked.
    pub(crate) fn was_catching_up(&self) -> bool {
        self.has_taken_entries.swap(false, Relaxed)
    }

    /// Gives up a received copy, without making the caller wait for the store.
    pub(crate) fn discard(&self, state: &State, group: GroupId, copy: CopyId) {
        let state = state.clone();
        self.runtime.spawn(async move { block_in_place(|| state.cleanup().discard(group, copy)) });
    }
}

/// Runs `work`. Handing the thread's other tasks on costs more than an empty snapshot does, so that is
/// done only if it `may_wait`.
fn blocking_if<R>(may_wait: bool, work: impl FnOnce() -> R) -> R {
    if may_wait { block_in_place(work) } else { work() }
}

/// The same for work that reads no more than the group's head.
pub(crate) fn reading_head<R>(state: &State, group: GroupId, work: impl FnOnce() -> R) -> R {
    blocking_if(!state.engine().has_head_in_memory(group), work)
}
