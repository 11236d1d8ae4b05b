//! What waits for one poller in particular.

use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{cell::Cell, collections::VecDeque, iter, time::Instant};

pub(crate) type Keys = SmallVec<[u64; 16]>;

thread_local! {
    /// The poller that gets what this thread delivers: itself if it is one, and otherwise the first.
    pub(crate) static NEAREST_POLLER: Cell<usize> = const { Cell::new(0) };
}

/// Aligned, since each poller changes its own all the time.
#[repr(align(128))]
pub(crate) struct Seat<T> {
    ring: Box<dyn Fn() + Send + Sync>,
    /// Its next batch, unless it is the first poller, which takes that from the shared queue.
    kept: Mutex<Vec<T>>,
    /// The groups with deferred mail, oldest first. It may have been read since they were listed.
    deferred: Mutex<VecDeque<(Instant, u64)>>,
}

impl<T> Seat<T> {
    pub(crate) fn new(ring: impl Fn() + Send + Sync + 'static) -> Seat<T> {
        Seat { ring: Box::new(ring), kept: Mutex::default(), deferred: Mutex::default() }
    }

    /// Takes from `groups` until its next batch has `limit`.
    pub(crate) fn keep(&self, groups: impl Iterator<Item = T>, limit: usize) {
        let mut kept = self.kept.lock();
        let room = limit - kept.len();
        kept.extend(groups.take(room));
        (self.ring)();
    }

    pub(crate) fn take_kept(&self, batch: &mut Vec<T>) {
        batch.append(&mut self.kept.lock());
    }

    pub(crate) fn has_work(&self) -> bool {
        !self.kept.lock().is_empty() || self.deferred_since().is_some()
    }

    pub(crate) fn defer(&self, keys: &[u64], now: Instant) {
        self.deferred.lock().extend(keys.iter().map(|&key| (now, key)));
        (self.ring)();
    }

    pub(crate) fn deferred_since(&self) -> Option<Instant> {
        self.deferred.lock().front().map(|&(since, _)| since)
    }

    /// Takes up to `count` of the groups that were deferred by `time`.
    pub(crate) fn take_deferred(&self, count: usize, time: Instant) -> Keys {
        let mut deferred = self.deferred.lock();
        let old_enough = iter::from_fn(|| deferred.pop_front_if(|(since, _)| *since <= time));
        old_enough.take(count).map(|(_, key)| key).collect()
    }
}
