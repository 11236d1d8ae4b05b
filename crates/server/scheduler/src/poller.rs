//! A worker that also reads and writes sockets, so that quiet work needs no hand-off.

use crate::{
    BusyTime, Handler,
    mailbox::Mailbox,
    ready::Class,
    seat::{NEAREST_POLLER, Seat},
    shared::Ready,
    worker::Worker,
};
use std::time::Instant;

/// One of the first workers of a [`Pool`](crate::Pool), to be run by a thread that polls for input.
///
/// The first runs the quiet groups of the shared queue, and no other worker is woken for them unless
/// there are more than [`Config::poller_batch`](crate::Config::poller_batch). Any other keeps up to
/// so many of the quiet groups that its own thread's mail makes ready. All other groups are left to the
/// other workers, if there are any, so that a hot group never holds up the sockets.
pub struct Poller<H: Handler> {
    index: usize,
    worker: Worker<H>,
    busy: BusyTime,
}

impl<H: Handler> Poller<H> {
    pub(crate) fn new(index: usize, worker: Worker<H>, busy: BusyTime) -> Poller<H> {
        Poller { index, worker, busy }
    }

    /// Makes the calling thread this poller's. Returns its number, by which it is rung.
    pub fn adopt_thread(&self) -> usize {
        NEAREST_POLLER.set(self.index);
        self.index
    }

    /// Whether it has groups to run. If not, it is rung when it does.
    pub fn has_work(&self) -> bool {
        self.seat().has_work()
            || self.index == 0 && self.worker.router.0.dispatcher.has_work_for_poller()
    }

    /// Runs one batch, if it has groups with prompt mail. It never waits.
    pub fn run_batch(&mut self) {
        self.hurry_overdue();
        let Worker { router, batch, .. } = &mut self.worker;
        match self.index {
            0 => router.0.dispatcher.take_for_poller(batch),
            index => router.0.seats()[index].take_kept(batch),
        }
        self.run_taken();
    }

    /// Since when the oldest of its [deferred](crate::Haste::Deferred) mail has waited.
    pub fn deferred_since(&self) -> Option<Instant> {
        self.seat().deferred_since()
    }

    /// Runs a few of the groups that have such mail. It never waits.
    pub fn run_deferred(&mut self) {
        let (Worker { router, batch, .. }, now) = (&mut self.worker, Instant::now());
        let shared = &*router.0;
        for key in shared.seats()[self.index].take_deferred(shared.config.deferred_batch, now) {
            let group = shared.find_or_add(key);
            let Some(class) = group.mailbox.lock().hurry(now) else { continue };
            match (Ready::new(group, class, now), class) {
                (ready, Class::Quiet) => batch.push(ready),
                hot => shared.dispatcher.push([hot]),
            }
        }
        self.run_taken();
    }

    /// So other workers can help a poller that never has time.
    fn hurry_overdue(&self) {
        let router = &self.worker.router;
        let mut delivery = router.delivery();
        let overdue = delivery.began - router.0.config.max_deferral;
        for key in self.seat().take_deferred(usize::MAX, overdue) {
            delivery.update(key, Mailbox::hurry);
        }
    }

    fn run_taken(&mut self) {
        self.worker.run_taken(|time| self.busy.add(self.index, time));
    }

    fn seat(&self) -> &Seat<Ready<H::State, H::Message>> {
        &self.worker.router.0.seats()[self.index]
    }
}
