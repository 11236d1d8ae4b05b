//! A worker that also reads and writes sockets, so that quiet work needs no hand-off.

use crate::{
    BusyTime, Handler, lane_queue::LaneQueue, mailbox::Mailbox, ready::Class, shared::Ready,
    worker::Worker,
};
use std::{cell::Cell, time::Instant};

thread_local! {
    static CURRENT_LANE: Cell<Option<usize>> = const { Cell::new(None) };
}

/// The number of the lane that the calling thread runs, if it runs one.
#[inline]
pub fn current_lane() -> Option<usize> {
    CURRENT_LANE.get()
}

/// One of the first workers of a [`Pool`](crate::Pool), to be run by a thread that polls for input.
///
/// It runs the quiet groups that its own thread's mail makes ready, and its share of those that other threads'
/// mail does, up to [`Config::lane_batch`](crate::Config::lane_batch) at a time. A group stays with its lane for as
/// long as it has a timer or a [pin](crate::Router::pin). All other groups are left to the other workers, if there
/// are any, so that a hot group never holds up the sockets.
pub struct Lane<H: Handler> {
    index: usize,
    worker: Worker<H>,
    busy: BusyTime,
}

impl<H: Handler> Lane<H> {
    pub(crate) fn new(index: usize, worker: Worker<H>, busy: BusyTime) -> Lane<H> {
        Lane { index, worker, busy }
    }

    /// Makes the calling thread this lane's. Returns its number, by which it is rung.
    pub fn adopt_thread(&self) -> usize {
        CURRENT_LANE.set(Some(self.index));
        self.index
    }

    /// Whether it has groups to run. If not, it is rung when it does.
    pub fn has_work(&self) -> bool {
        self.queue().has_work()
            || self.index == 0 && self.worker.router.0.dispatcher.has_work_for_lane()
    }

    /// Runs one batch, if it has groups with prompt mail. It never waits.
    pub fn run_batch(&mut self) {
        self.hurry_overdue();
        let Worker { router, batch, .. } = &mut self.worker;
        router.0.lanes()[self.index].take_ready(batch);
        if self.index == 0 {
            router.0.dispatcher.take_for_lane(batch);
            self.take_starved();
        }
        self.run_taken();
    }

    /// This is aging. Where cores are short, a busy lane keeps the other workers off them. It would then go on
    /// reading new work, while older work waits for those until its senders send it again.
    fn take_starved(&mut self) {
        let Worker { router, batch, .. } = &mut self.worker;
        let (config, now) = (&router.0.config, router.0.clock.now());
        let is_starved = |it: &Ready| it.since + config.max_starvation <= now;
        router.0.dispatcher.take_starved(is_starved, batch.len() + config.lane_batch, batch);
    }

    /// Since when the oldest of its [deferred](crate::MailPriority::Deferred) mail has waited.
    pub fn deferred_since(&self) -> Option<Instant> {
        self.queue().deferred_since().map(|since| self.worker.router.0.clock.instant(since))
    }

    /// Runs up to `count` of the groups that have such mail. It never waits.
    pub fn run_deferred(&mut self, count: usize) {
        let Worker { router, batch, .. } = &mut self.worker;
        let (shared, now) = (&*router.0, router.0.clock.now());
        for id in shared.lanes()[self.index].take_deferred(count, |_| true) {
            let head = &shared.groups.slot(id).head;
            let Some(class) = head.change(|mailbox| mailbox.hurry(now)) else { continue };
            let ready = Ready { id, class, lane: head.affinity.lane(), since: now };
            match class {
                Class::Quiet => batch.push(ready),
                _ => shared.dispatcher.push([(ready, class)]),
            }
        }
        self.run_taken();
    }

    /// So other workers can help a lane that never has time.
    fn hurry_overdue(&self) {
        let router = &self.worker.router;
        let (mut delivery, limit) = (router.delivery(), router.0.config.max_deferral);
        let now = delivery.began;
        for id in self.queue().take_deferred(usize::MAX, |since| since + limit <= now) {
            delivery.update(id, Mailbox::hurry);
        }
    }

    fn run_taken(&mut self) {
        self.worker.run_taken(|time| self.busy.add(self.index, time));
    }

    fn queue(&self) -> &LaneQueue {
        &self.worker.router.0.lanes()[self.index]
    }
}
