//! The other design: a ready queue per worker, and idle workers steal. Build with the feature
//! `stealing` to compare it with the shared queue.

use crate::{
    Config,
    ready::{Class, ReadyQueue},
};
use parking_lot::{Condvar, Mutex};
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

const QUEUES: usize = 8;
/// Quiet groups are dealt to a queue in runs, so that they still form batches.
const RUN: usize = 16;

#[derive(Default)]
pub(crate) struct Bell {
    home: OnceLock<usize>,
    signal: Arc<Condvar>,
}

#[repr(align(64))]
struct Local<T> {
    ready: Mutex<ReadyQueue<T>>,
    wanted: AtomicUsize,
}

pub(crate) struct Dispatcher<T> {
    queues: Vec<Local<T>>,
    dealt: AtomicUsize,
    workers: AtomicUsize,
    asleep: Mutex<Vec<Arc<Condvar>>>,
    sleepers: AtomicUsize,
    waking: AtomicUsize,
    stopped: AtomicBool,
}

impl<T> Local<T> {
    fn change(&self, change: impl FnOnce(&mut ReadyQueue<T>)) {
        let mut ready = self.ready.lock();
        change(&mut ready);
        self.wanted.store(ready.workers_wanted(), SeqCst);
    }
}

impl<T> Dispatcher<T> {
    pub(crate) fn new(config: Config) -> Dispatcher<T> {
        let local = |_| Local { ready: Mutex::new(ReadyQueue::new(config)), wanted: 0.into() };
        Dispatcher {
            queues: (0..QUEUES).map(local).collect(),
            dealt: 0.into(),
            workers: 0.into(),
            asleep: Mutex::default(),
            sleepers: 0.into(),
            waking: 0.into(),
            stopped: false.into(),
        }
    }

    pub(crate) fn push(&self, group: T, class: Class) {
        let queue = self.dealt.fetch_add(1, SeqCst) / RUN % QUEUES;
        self.queues[queue].change(|ready| ready.push(group, class));
        self.wake_if_wanted();
    }

    pub(crate) fn exchange(
        &self,
        bell: &Bell,
        unfinished: impl Iterator<Item = (T, Class)>,
        batch: &mut Vec<T>,
    ) {
        let home = *bell.home.get_or_init(|| self.workers.fetch_add(1, SeqCst) % QUEUES);
        self.queues[home].change(|ready| {
            unfinished.for_each(|(group, class)| ready.push(group, class));
            if !self.stopped.load(SeqCst) {
                ready.take(0, batch);
            }
        });
        while batch.is_empty() && !self.stopped.load(SeqCst) {
            let mut queues = (0..QUEUES).map(|step| &self.queues[(home + step) % QUEUES]);
            match queues.find(|queue| queue.wanted.load(SeqCst) > 0) {
                Some(victim) => victim.change(|ready| ready.take(0, batch)),
                None => self.sleep(bell),
            }
        }
        self.wake_if_wanted();
    }

    pub(crate) fn stop(&self) {
        self.stopped.store(true, SeqCst);
        while self.wake_one() {}
    }

    fn wanted(&self) -> usize {
        self.queues.iter().map(|queue| queue.wanted.load(SeqCst)).sum()
    }

    fn sleep(&self, bell: &Bell) {
        let mut asleep = self.asleep.lock();
        self.sleepers.fetch_add(1, SeqCst);
        if self.wanted() > 0 || self.stopped.load(SeqCst) {
            self.sleepers.fetch_sub(1, SeqCst);
            return;
        }
        asleep.push(bell.signal.clone());
        bell.signal.wait(&mut asleep);
        self.waking.fetch_sub(1, SeqCst);
    }

    fn wake_if_wanted(&self) {
        if self.sleepers.load(SeqCst) > 0 && self.waking.load(SeqCst) < self.wanted() {
            self.wake_one();
        }
    }

    fn wake_one(&self) -> bool {
        let Some(signal) = self.asleep.lock().pop() else { return false };
        self.sleepers.fetch_sub(1, SeqCst);
        self.waking.fetch_add(1, SeqCst);
        signal.notify_one();
        true
    }
}
