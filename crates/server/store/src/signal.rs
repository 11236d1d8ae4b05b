//! How the store's threads start, wait for work and stop.

use parking_lot::{Condvar, Mutex, MutexGuard};
use quillmark_priority::Priority;
use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread::{self, JoinHandle},
    time::Duration,
};

/// Work shared with threads that sleep until there is some, or until the store closes.
#[derive(Default)]
pub(crate) struct Signal<T> {
    work: Mutex<T>,
    changed: Condvar,
    closed: AtomicBool,
}

impl<T> Signal<T> {
    pub(crate) fn new(work: T) -> Signal<T> {
        Signal { work: Mutex::new(work), changed: Condvar::new(), closed: false.into() }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
        self.work.lock()
    }

    pub(crate) fn notify(&self) {
        self.changed.notify_all();
    }

    pub(crate) fn notify_one(&self) {
        self.changed.notify_one();
    }

    /// Waits until `ready` holds. `None` once closed.
    pub(crate) fn wait(&self, ready: impl Fn(&T) -> bool) -> Option<MutexGuard<'_, T>> {
        let mut work = self.lock();
        self.changed.wait_while(&mut work, |work| !ready(work) && !self.is_closed());
        (!self.is_closed()).then_some(work)
    }

    /// The same, but for no longer than `limit`.
    pub(crate) fn wait_for(
        &self,
        limit: Duration,
        ready: impl Fn(&T) -> bool,
    ) -> Option<MutexGuard<'_, T>> {
        let mut work = self.lock();
        self.changed.wait_while_for(&mut work, |work| !ready(work) && !self.is_closed(), limit);
        (!self.is_closed()).then_some(work)
    }

    /// Sleeps. `None` once closed.
    pub(crate) fn pause(&self, duration: Duration) -> Option<()> {
        self.wait_for(duration, |_| false).map(drop)
    }

    pub(crate) fn close(&self) {
        let _work = self.lock();
        self.closed.store(true, Ordering::Relaxed);
        self.notify();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Relaxed)
    }
}

/// Starts a thread that repeats `turn` until it gives `None`.
pub(crate) fn repeat(
    name: &str,
    mut turn: impl FnMut() -> Option<()> + Send + 'static,
) -> JoinHandle<()> {
    spawn(name, move || while turn().is_some() {})
}

/// The same, at a lower priority.
pub(crate) fn repeat_nicely(
    name: &str,
    niceness: i32,
    mut turn: impl FnMut() -> Option<()> + Send + 'static,
) -> JoinHandle<()> {
    spawn(name, move || {
        // Elsewhere it would apply to the whole process.
        if cfg!(target_os = "linux") {
            let _ = rustix::process::nice(niceness);
        }
        while turn().is_some() {}
    })
}

pub(crate) fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    spawn_as(name, Priority::Bulk, run)
}

/// Only root may raise a thread's priority, so each thread takes its own at once.
pub(crate) fn spawn_as(
    name: &str,
    priority: Priority,
    run: impl FnOnce() + Send + 'static,
) -> JoinHandle<()> {
    let run = move || {
        priority.apply();
        run()
    };
    thread::Builder::new().name(name.to_owned()).spawn(run).expect("a thread can be started")
}
