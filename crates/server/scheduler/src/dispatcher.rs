//! The one ready queue that all workers share, and their sleeping and waking.

use crate::{
    Config, WorkerRole,
    ready::{Class, ReadyQueue},
    sync::{self, Condvar, Mutex, MutexGuard},
};
use std::{
    mem,
    sync::{Arc, OnceLock},
};

/// What one worker sleeps on.
pub(crate) type Wakeup = Arc<Condvar>;

pub(crate) struct Dispatcher<T> {
    shared: Mutex<Shared<T>>,
    /// Calls the first lane, in a pool that has no other workers to take from this queue.
    ring_lane: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

struct Shared<T> {
    ready: ReadyQueue<T>,
    reserved: Sleepers,
    general: Sleepers,
    stopped: bool,
}

/// The workers of one [`WorkerRole`] that have no batch.
#[derive(Default)]
struct Sleepers {
    /// The last to fall asleep is woken first, since its cache is warmest.
    asleep: Vec<Wakeup>,
    /// Rung, but not yet back at the queue. Counting them keeps a burst from waking everyone.
    waking: usize,
}

impl<T> Dispatcher<T> {
    pub(crate) fn new(config: Config) -> Dispatcher<T> {
        let (ready, (reserved, general)) = (ReadyQueue::new(config), Default::default());
        let shared = Mutex::new(Shared { ready, reserved, general, stopped: false });
        Dispatcher { shared, ring_lane: OnceLock::new() }
    }

    pub(crate) fn leave_to_lane(&self, ring: impl Fn() + Send + Sync + 'static) {
        assert!(self.ring_lane.set(Box::new(ring)).is_ok(), "a router has one pool in its life");
    }

    pub(crate) fn push(&self, groups: impl IntoIterator<Item = (T, Class)>) {
        let mut shared = self.shared.lock();
        groups.into_iter().for_each(|(group, class)| shared.ready.push(group, class));
        self.wake_if_wanted(shared);
    }

    /// Queues the groups that a worker hands back, and waits for its next batch.
    /// The batch stays empty only when the pool stops.
    pub(crate) fn exchange(
        &self,
        (role, wakeup): (WorkerRole, &Wakeup),
        unfinished: impl ExactSizeIterator<Item = (T, Class)>,
        batch: &mut Vec<T>,
    ) {
        let (mut shared, mut has_news) = (self.shared.lock(), unfinished.len() > 0);
        unfinished.for_each(|(group, class)| shared.ready.push(group, class));
        while !shared.stopped {
            shared.take(role, batch);
            if !batch.is_empty() {
                return self.wake_if_wanted(shared);
            }
            // What it has handed back is for a worker of the other role.
            if mem::take(&mut has_news) {
                self.wake_if_wanted(shared);
                shared = self.shared.lock();
                continue;
            }
            shared.sleepers(role).asleep.push(wakeup.clone());
            while shared.sleepers(role).asleep.iter().any(|other| Arc::ptr_eq(other, wakeup)) {
                shared = sync::wait(wakeup, shared);
            }
            shared.sleepers(role).waking -= 1;
        }
    }

    pub(crate) fn waiting(&self) -> usize {
        self.shared.lock().ready.waiting()
    }

    pub(crate) fn unhurried(&self) -> usize {
        self.shared.lock().ready.unhurried()
    }

    pub(crate) fn has_work_for_lane(&self) -> bool {
        self.ring_lane.get().is_some() && self.shared.lock().ready.workers_wanted() > 0
    }

    /// Adds to the first lane's batch, if this queue is left to it.
    pub(crate) fn take_for_lane(&self, batch: &mut Vec<T>) {
        if self.ring_lane.get().is_some() {
            self.shared.lock().ready.take_some_of_each(batch);
        }
    }

    /// See [`ReadyQueue::take_starved`]. It takes none rather than wait for the lock, whose holder may be starved too.
    pub(crate) fn take_starved(
        &self,
        is_starved: impl Fn(&T) -> bool,
        limit: usize,
        batch: &mut Vec<T>,
    ) {
        if let Some(mut shared) = self.shared.try_lock() {
            shared.ready.take_starved(is_starved, limit, batch);
        }
    }

    pub(crate) fn stop(&self) {
        let mut shared = self.shared.lock();
        shared.stopped = true;
        for role in [WorkerRole::Reserved, WorkerRole::General] {
            while let Some(wakeup) = shared.sleepers(role).rouse(usize::MAX) {
                wakeup.notify_one();
            }
        }
    }

    /// Wakes at most one worker of each role. That one wakes the next if there is still reason to.
    fn wake_if_wanted(&self, mut shared: MutexGuard<'_, Shared<T>>) {
        let for_quiet = shared.ready.wanted_for_quiet();
        let overflow = if shared.reserved.count() == 0 { for_quiet } else { 0 };
        let for_general = shared.ready.wanted_for_others() + overflow;
        let wakeups = [shared.reserved.rouse(for_quiet), shared.general.rouse(for_general)];
        drop(shared); // A system call is slow, and everyone needs this lock.
        if let Some(ring) = self.ring_lane.get() {
            ring();
        }
        for wakeup in wakeups.into_iter().flatten() {
            wakeup.notify_one();
        }
    }
}

impl<T> Shared<T> {
    fn sleepers(&mut self, role: WorkerRole) -> &mut Sleepers {
        match role {
            WorkerRole::Reserved => &mut self.reserved,
            WorkerRole::General => &mut self.general,
        }
    }

    fn take(&mut self, role: WorkerRole, batch: &mut Vec<T>) {
        match (role, self.reserved.count()) {
            (WorkerRole::Reserved, free) => self.ready.take_quiet(free, batch),
            (WorkerRole::General, 0) => self.ready.take(self.general.count(), batch),
            (WorkerRole::General, _) => self.ready.take_others(batch),
        }
    }
}

impl Sleepers {
    fn count(&self) -> usize {
        self.asleep.len() + self.waking
    }

    /// One that the caller must notify, unless `wanted` are on their way already.
    fn rouse(&mut self, wanted: usize) -> Option<Wakeup> {
        self.asleep.pop_if(|_| self.waking < wanted).inspect(|_| self.waking += 1)
    }
}
