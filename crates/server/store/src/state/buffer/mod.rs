//! Writes that have not been flushed, in place of RocksDB's memtable.
//!
//! A memtable is one skip list for all groups, so each search of it misses the processor's cache
//! dozens of times, and RocksDB stops all writes to it while it takes in a file. Here a write is
//! only appended, under a lock that a few groups share. The flush does all the sorting.

mod arena;
mod frozen;
mod groups;
mod index;
mod layer;
mod order;
mod pool;
mod stripe;
mod write;

pub(super) use frozen::Share;
pub(super) use stripe::Stripe;
pub(super) use write::{Span, Write};

use super::spin::lock_soon;
use crate::signal::Signal;
use crossbeam_utils::CachePadded;
use frozen::Frozen;
use parking_lot::{Mutex, MutexGuard};
use pool::Pool;
use quillmark_model::GroupId;
use quillmark_scheduler::{prefetch, prefetch_from};
use smallvec::SmallVec;
use std::sync::{
    Arc,
    atomic::{
        AtomicU64, AtomicUsize,
        Ordering::{Relaxed, SeqCst},
    },
};
use stripe::turn;

const STRIPES: usize = 1021;
/// A larger buffer is better spent on the writes that arrive during a flush, at the node's peak rate.
const MAX_FLUSH_BYTES: usize = 256 << 20;
/// The chunks that the stripes have yet to fill are not counted. They take at most one part in so many.
const OPEN_CHUNKS_PART: usize = 16;
/// No more than such a part of a flush is allocated before it is needed.
const STOCKED_PART: usize = 8;

pub(super) struct Buffer {
    stripes: Box<[Aligned]>,
    pool: Arc<Pool>,
    max_bytes: usize,
    freezes: AtomicU64,
    /// Of the active writes and of the frozen, which take turns with these. Padded, since every write changes
    /// them, and every read needs the other fields.
    bytes: CachePadded<[AtomicUsize; 2]>,
    releases: AtomicUsize,
    /// Writers wait here while it is full.
    emptied: Signal<()>,
}

#[repr(align(64))]
struct Aligned(Mutex<Stripe>);

impl Buffer {
    pub(super) fn new(max_bytes: usize) -> Buffer {
        let pool = Arc::new(Pool::new(max_bytes / OPEN_CHUNKS_PART / STRIPES));
        let stripe = |_| Aligned(Mutex::new(Stripe::new(Arc::clone(&pool))));
        let stripes = (0..STRIPES).map(stripe).collect();
        let (freezes, bytes, releases, emptied) = Default::default();
        Buffer { stripes, pool, max_bytes, freezes, bytes, releases, emptied }
    }

    pub(super) fn close(&self) {
        self.emptied.close();
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.iter().map(|bytes| bytes.load(Relaxed)).sum()
    }

    /// It leaves a margin, so that a write which follows at once need not wait.
    pub(super) fn has_room(&self) -> bool {
        self.bytes() < self.max_bytes / 16 * 15
    }

    /// How much of their room the writes since the last freeze have filled. The flush should end before
    /// they have it all, which is before the next is due, and before large writes would have to wait.
    /// A large buffer has more room than that, of which this `spare_part` is filled first.
    pub(super) fn filled_part(&self, spare_part: f64) -> f64 {
        let new = self.bytes[turn(self.freezes.load(Relaxed))].load(Relaxed);
        let frozen = self.bytes().saturating_sub(new);
        let all = (self.max_bytes / 16 * 11).saturating_sub(frozen);
        let room = all.min(self.flush_bytes() / 4 * 3);
        ((new + 1) as f64 - (all - room) as f64 * spare_part) / room as f64
    }

    pub(super) fn max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// The room that is then left takes the writes that are made during the flush.
    pub(super) fn needs_flush(&self) -> bool {
        self.bytes[turn(self.freezes.load(Relaxed))].load(Relaxed) >= self.flush_bytes()
    }

    /// Whether a flush will soon be due, so that a write made now is among the last that it takes.
    pub(super) fn is_near_flush(&self) -> bool {
        self.bytes[turn(self.freezes.load(Relaxed))].load(Relaxed) >= self.flush_bytes() / 16 * 15
    }

    pub(super) fn flush_bytes(&self) -> usize {
        (self.max_bytes / 2).min(MAX_FLUSH_BYTES)
    }

    pub(super) fn wait_for_room(&self) {
        if self.bytes() >= self.max_bytes {
            drop(self.emptied.wait(|()| self.has_room()));
        }
    }

    /// Waits while only the last quarter is left, which is for small writes. A flush is then due.
    pub(super) fn spare_reserve(&self) {
        if self.is_in_reserve() {
            drop(self.emptied.wait(|()| !self.is_in_reserve()));
        }
    }

    pub(super) fn is_in_reserve(&self) -> bool {
        self.bytes() >= self.max_bytes / 4 * 3
    }

    pub(super) fn stripe(&self, group: GroupId) -> MutexGuard<'_, Stripe> {
        self.lock_of(group).lock()
    }

    /// `None` if that would take waiting.
    pub(super) fn try_stripe(&self, group: GroupId) -> Option<MutexGuard<'_, Stripe>> {
        lock_soon(self.lock_of(group))
    }

    /// Taking a lock waits for every earlier request to memory. So the addresses are all found first, and
    /// asked for afterwards, which lets those waits overlap.
    pub(super) fn prefetch(&self, groups: &[GroupId]) {
        groups.iter().for_each(|&group| self.prefetch_lock(group));
        let places: SmallVec<[_; 32]> = groups.iter().filter_map(|&it| self.places(it)).collect();
        places.iter().for_each(|it| prefetch_from(it.0, groups::SLOT_BYTES));
    }

    pub(super) fn prefetch_lock(&self, group: GroupId) {
        prefetch(self.lock_of(group));
    }

    pub(super) fn prefetch_group(&self, group: GroupId, to_write: bool) {
        let Some((slot, end)) = self.places(group) else { return };
        prefetch_from(slot, groups::SLOT_BYTES);
        if to_write {
            prefetch_from(end, arena::USUAL_WRITE_BYTES);
        }
    }

    fn places(&self, group: GroupId) -> Option<(*const i8, *const i8)> {
        Some(self.lock_of(group).try_lock()?.places(group))
    }

    fn lock_of(&self, group: GroupId) -> &Mutex<Stripe> {
        &self.stripes[(group % STRIPES as u64) as usize].0
    }

    /// Makes changes to one group, which a flush takes all together or not at all.
    pub(super) fn write(
        &self,
        mut stripe: MutexGuard<'_, Stripe>,
        change: impl FnOnce(&mut Stripe),
    ) {
        let freezes = self.freezes.load(SeqCst);
        stripe.freeze_up_to(freezes);
        let before = stripe.active_bytes();
        change(&mut stripe);
        self.bytes[turn(freezes)].fetch_add(stripe.active_bytes() - before, Relaxed);
    }

    /// Sets all writes so far apart. The last that were must have been released.
    ///
    /// It holds one lock at a time. Yet they are exactly the writes that began before one moment, since
    /// a later one freezes its own stripe first.
    pub(super) fn freeze(&self) -> Frozen {
        let freezes = self.freezes.fetch_add(1, SeqCst) + 1;
        let freeze = |Aligned(stripe): &Aligned| {
            let mut stripe = stripe.lock();
            stripe.freeze_up_to(freezes);
            stripe.frozen()
        };
        Frozen(self.stripes.iter().filter_map(freeze).collect())
    }

    /// It rises after RocksDB has taken a flush in, and before any stripe lets go of those writes.
    pub(super) fn releases(&self) -> usize {
        self.releases.load(SeqCst)
    }

    /// Drops what was frozen, which RocksDB must now hold.
    pub(super) fn release(&self, Frozen(layers): Frozen) {
        self.releases.fetch_add(1, SeqCst);
        self.stripes.iter().for_each(|stripe| stripe.0.lock().release());
        // One that a snapshot is still reading is freed when that has done.
        layers.into_iter().filter_map(Arc::into_inner).for_each(|it| it.give_back(&self.pool));
        let waiting = self.emptied.lock();
        self.bytes[turn(self.freezes.load(Relaxed) + 1)].store(0, Relaxed);
        self.emptied.notify();
        drop(waiting);
        self.limit_spare_memory();
    }

    /// Readies memory for as many writes as there have been since the last call, and as many again.
    pub(super) fn stock_spare_memory(&self) {
        self.pool.stock(self.max_spare_bytes().min(self.flush_bytes() / STOCKED_PART));
    }

    /// Large writes allocate their own memory, so the spare must give way as they fill the buffer.
    pub(super) fn limit_spare_memory(&self) {
        self.pool.trim(self.max_spare_bytes());
    }

    fn max_spare_bytes(&self) -> usize {
        self.max_bytes.saturating_sub(self.bytes()).min(self.flush_bytes())
    }

    pub(super) fn free_spare_memory(&self) {
        self.pool.trim(0);
    }
}

#[cfg(test)]
mod tests;
