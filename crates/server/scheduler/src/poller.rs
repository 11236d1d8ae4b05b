//! The worker that also reads and writes the sockets, so that quiet work needs no hand-off.

use crate::{BusyTime, Handler, worker::Worker};

/// The first worker of a [`Pool`](crate::Pool), to be run by the thread that polls for input.
///
/// It runs the quiet groups itself, and no other worker is woken for them unless there are more
/// than [`Config::poller_batch`](crate::Config::poller_batch). All other groups are left to the
/// other workers, if there are any, so that a hot group never holds up the sockets.
pub struct Poller<H: Handler> {
    worker: Worker<H>,
    busy: BusyTime,
}

impl<H: Handler> Poller<H> {
    pub(crate) fn new(worker: Worker<H>, busy: BusyTime) -> Poller<H> {
        Poller { worker, busy }
    }

    /// Whether it has groups to run. If not, its wakeup is rung when it does.
    pub fn has_work(&self) -> bool {
        self.worker.router.0.dispatcher.has_work_for_poller()
    }

    /// Runs one batch, if it has groups to run. It never waits.
    pub fn run_batch(&mut self) {
        self.worker.poll(|time| self.busy.add(0, time));
    }
}
