//! The threads.

use crate::{BusyTime, Handler, Lane, Router, WorkerRole, lane_queue::LaneQueue, worker::Worker};
use std::{
    ops::Range,
    thread::{self, JoinHandle},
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
        handler: impl FnMut(usize) -> H,
    ) -> Pool {
        Pool::start_threads(router, name, 0..workers, handler)
    }

    /// The same, but the first `lanes` of them are left to the caller to run. `ring` is called with one's
    /// number, from any thread, whenever groups are ready for it.
    pub fn start_with_lanes<H: Handler>(
        router: &Router<H::State, H::Message>,
        name: &str,
        (workers, lanes): (usize, usize),
        mut handler: impl FnMut(usize) -> H,
        ring: impl Fn(usize) + Clone + Send + Sync + 'static,
    ) -> (Pool, Vec<Lane<H>>) {
        assert!(
            (1..=workers.min(u8::MAX.into())).contains(&lanes),
            "{lanes} lanes among {workers} workers"
        );
        let ring = |index| {
            let ring = ring.clone();
            move || ring(index)
        };
        if workers == lanes {
            router.0.dispatcher.leave_to_lane(ring(0));
        }
        router.0.set_lanes((0..lanes).map(|index| LaneQueue::new(ring(index))).collect());
        let pool = Pool::start_threads(router, name, lanes..workers, &mut handler);
        let lane =
            |index| Lane::new(index, Worker::new(router.clone(), handler(index)), pool.busy());
        let lanes = (0..lanes).map(lane).collect();
        (pool, lanes)
    }

    fn start_threads<H: Handler>(
        router: &Router<H::State, H::Message>,
        name: &str,
        indexes: Range<usize>,
        mut handler: impl FnMut(usize) -> H,
    ) -> Pool {
        assert!(indexes.end > 0, "a pool needs a worker");
        let busy = BusyTime::new(indexes.end);
        let mut threads = Vec::new();
        let first_general = indexes.start + router.0.config.reserved_workers.min(indexes.len() / 3);
        for index in indexes {
            let role =
                if index < first_general { WorkerRole::Reserved } else { WorkerRole::General };
            let worker = Worker::new(router.clone(), handler(index));
            let busy = busy.clone();
            let work = move || worker.run(role, |time| busy.add(index, time));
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
