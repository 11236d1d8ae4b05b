//! The one ready queue that all workers share, and their sleeping and waking.

use crate::{
    Config,
    ready::{Class, ReadyQueue},
    sync::{self, Condvar, Mutex, MutexGuard},
};
use std::sync::Arc;

/// What one worker sleeps on.
pub(crate) type Bell = Arc<Condvar>;

pub(crate) struct Dispatcher<T>(Mutex<Floor<T>>);

struct Floor<T> {
    ready: ReadyQueue<T>,
    /// The last to fall asleep is woken first, since its cache is warmest.
    asleep: Vec<Bell>,
    /// Rung, but not yet back at the queue. Counting them keeps a burst from waking everyone.
    waking: usize,
    stopped: bool,
}

impl<T> Dispatcher<T> {
    pub(crate) fn new(config: Config) -> Dispatcher<T> {
        let ready = ReadyQueue::new(config);
        Dispatcher(Mutex::new(Floor { ready, asleep: Vec::new(), waking: 0, stopped: false }))
    }

    pub(crate) fn push(&self, groups: impl IntoIterator<Item = (T, Class)>) {
        let mut floor = self.0.lock();
        groups.into_iter().for_each(|(group, class)| floor.ready.push(group, class));
        wake_if_wanted(floor);
    }

    /// Queues the groups that a worker hands back, and waits for its next batch.
    /// The batch stays empty only when the pool stops.
    pub(crate) fn exchange(
        &self,
        bell: &Bell,
        unfinished: impl Iterator<Item = (T, Class)>,
        batch: &mut Vec<T>,
    ) {
        let mut floor = self.0.lock();
        unfinished.for_each(|(group, class)| floor.ready.push(group, class));
        while !floor.stopped {
            let others = floor.asleep.len() + floor.waking;
            floor.ready.take(others, batch);
            if !batch.is_empty() {
                return wake_if_wanted(floor);
            }
            floor.asleep.push(bell.clone());
            while floor.asleep.iter().any(|other| Arc::ptr_eq(other, bell)) {
                floor = sync::wait(bell, floor);
            }
            floor.waking -= 1;
        }
    }

    pub(crate) fn stop(&self) {
        let mut floor = self.0.lock();
        floor.stopped = true;
        while let Some(bell) = floor.asleep.pop() {
            floor.waking += 1;
            bell.notify_one();
        }
    }
}

/// Wakes one worker at most; that one wakes the next if there is still reason to.
fn wake_if_wanted<T>(mut floor: MutexGuard<'_, Floor<T>>) {
    if floor.waking < floor.ready.workers_wanted()
        && let Some(bell) = floor.asleep.pop()
    {
        floor.waking += 1;
        drop(floor); // The system call is slow, and everyone needs this lock.
        bell.notify_one();
    }
}
