//! The threads.

use crate::{Handler, Router, worker::Worker};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

/// A router's workers, and the thread that fires its timers. A router has one pool in its life.
///
/// Dropping it lets the batches under way finish and joins the threads. Other mail stays unread.
#[must_use = "a pool stops when it is dropped"]
pub struct Pool {
    stop: Box<dyn Fn() + Send + Sync>,
    threads: Vec<JoinHandle<()>>,
    busy: BusyTime,
}

impl Pool {
    /// Starts `workers` threads called `name-0`, `name-1` and so on, each with its own handler.
    pub fn start<H: Handler>(
        router: &Router<H::State, H::Message>,
        name: &str,
        workers: usize,
        mut handler: impl FnMut(usize) -> H,
    ) -> Pool {
        assert!(workers > 0, "a pool needs a worker");
        let busy = BusyTime((0..workers).map(|_| Nanos::default()).collect());
        let mut threads = Vec::new();
        for index in 0..workers {
            let worker = Worker { router: router.clone(), handler: handler(index) };
            let busy = busy.clone();
            let work = move || worker.run(|time| busy.add(index, time));
            threads.push(spawn(format!("{name}-{index}"), work));
        }
        let timers = router.clone();
        threads.push(spawn(format!("{name}-timer"), move || timers.run_timers()));

        let shared = router.0.clone();
        let stop = Box::new(move || {
            shared.dispatcher.stop();
            shared.timers.stop();
        });
        Pool { stop, threads, busy }
    }

    /// A live view of how long the workers have spent on batches.
    pub fn busy(&self) -> BusyTime {
        self.busy.clone()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        (self.stop)();
        for thread in self.threads.drain(..) {
            assert!(thread.join().is_ok() || thread::panicking(), "a worker panicked");
        }
    }
}

fn spawn(name: String, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    thread::Builder::new().name(name).spawn(work).expect("the system allows another thread")
}

/// The time that a pool's workers have spent on batches.
#[derive(Debug, Clone)]
pub struct BusyTime(Arc<[Nanos]>);

#[derive(Debug, Default)]
#[repr(align(64))]
struct Nanos(AtomicU64);

impl BusyTime {
    /// Each worker's, by index.
    pub fn per_worker(&self) -> Vec<Duration> {
        self.0.iter().map(|nanos| Duration::from_nanos(nanos.0.load(Relaxed))).collect()
    }

    /// All workers' together.
    pub fn total(&self) -> Duration {
        self.per_worker().into_iter().sum()
    }

    fn add(&self, worker: usize, time: Duration) {
        self.0[worker].0.fetch_add(time.as_nanos() as u64, Relaxed);
    }
}
