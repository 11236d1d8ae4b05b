//! Reads several keys of one group into the caches at once, on threads that only wait for the disk.

use super::{
    engine::Engine,
    keys::{COPY_PREFIX_BYTES, SmallKey, Table},
};
use crate::signal::{self, Signal};
use quillmark_model::GroupId;
use rocksdb::{PerfContext, PerfMetric};
use std::{cell::Cell, collections::VecDeque, sync::Arc, thread::JoinHandle};

const THREADS: usize = 8;

thread_local! {
    static COUNTS: PerfContext = PerfContext::default();
    static HAS_WAITED: Cell<bool> = const { Cell::new(false) };
}

/// Runs a lookup in RocksDB, and notes whether that has read a file.
pub(super) fn noting_waits<T>(look_up: impl FnOnce() -> T) -> T {
    let reads = || COUNTS.with(|it| it.metric(PerfMetric::BlockReadCount));
    let (before, outcome) = (reads(), look_up());
    HAS_WAITED.set(HAS_WAITED.get() || reads() != before);
    outcome
}

/// Whether one has since this was last asked.
pub(super) fn has_waited() -> bool {
    HAS_WAITED.take()
}

/// The reads that have yet to be taken up, by whoever asked for them.
#[derive(Default)]
pub(super) struct ReadAhead(Signal<VecDeque<Arc<Batch>>>);

struct Batch {
    group: GroupId,
    progress: Signal<Progress>,
}

struct Progress {
    unread: Vec<SmallKey>,
    under_way: usize,
}

impl ReadAhead {
    pub(super) fn close(&self) {
        self.0.close();
    }
}

impl Engine {
    pub(super) fn start_read_ahead(self: &Arc<Self>) -> impl Iterator<Item = JoinHandle<()>> {
        (0..THREADS).map(|_| {
            let engine = self.clone();
            signal::repeat("read-ahead", move || {
                let batch = engine.read_ahead.0.wait(|it| !it.is_empty())?.pop_front()?;
                engine.read_batch(&batch);
                Some(())
            })
        })
    }

    /// Reads those of the group's encoded keys that are not in memory, and returns once all have been.
    /// The caller reads too, so it never waits for a thread to become free.
    pub(super) fn read_in_parallel(&self, group: GroupId, mut keys: Vec<SmallKey>) {
        keys.retain(|key| self.look_up_cached(group, key, &mut Vec::new()).is_none());
        keys.reverse();
        let helpers = keys.len().saturating_sub(1).min(THREADS);
        if helpers == 0 {
            return;
        }
        self.lookups.ahead.add(keys.len() as u64);
        let progress = Signal::new(Progress { unread: keys, under_way: 0 });
        let (batch, queue) = (Arc::new(Batch { group, progress }), &self.read_ahead.0);
        queue.lock().extend(std::iter::repeat_n(batch.clone(), helpers));
        (0..helpers).for_each(|_| queue.notify_one());
        self.read_batch(&batch);
        queue.lock().retain(|it| !Arc::ptr_eq(it, &batch));
        // A lookup of a number must not overlap the group's next write, or it could cache an old value.
        drop(batch.progress.wait(|it| it.under_way == 0));
        has_waited();
    }

    fn read_batch(&self, Batch { group, progress: signal }: &Batch) {
        let (mut progress, mut value) = (signal.lock(), Vec::new());
        while let Some(key) = progress.unread.pop() {
            progress.under_way += 1;
            drop(progress);
            value.clear();
            // A failure is left for the read that needs the key.
            let options =
                || self.tables.caches.blocks.options(Table::of(&key[COPY_PREFIX_BYTES..]));
            _ = self.look_up_into(*group, &key, options, &mut value);
            progress = signal.lock();
            progress.under_way -= 1;
        }
        signal.notify();
    }
}
