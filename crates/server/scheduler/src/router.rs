//! Finds a group by its key, and queues it when it has something to do.

use crate::{
    Config, Delivery, MailPriority,
    mailbox::Mailbox,
    shared::Shared,
    slot::{Affinity, Slot, SlotId},
    table::prefetch_lines,
};
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// About as many lines of memory as a processor can fetch at once.
const PREFETCHED_GROUPS: usize = 16;

/// Delivers mail to groups, from any thread, without waiting for a turn.
///
/// It can be used before its [`Pool`](crate::Pool) starts. A mailbox is made on a key's first use
/// and never freed, so check keys that come from outside.
pub struct Router<S, M: Send>(pub(crate) Arc<Shared<S, M>>);

impl<S, M: Send> Clone for Router<S, M> {
    fn clone(&self) -> Self {
        Router(self.0.clone())
    }
}

impl<S, M: Send> Router<S, M> {
    /// A router with no groups yet.
    pub fn new(config: Config) -> Router<S, M> {
        Router(Arc::new(Shared::new(config)))
    }

    /// Starts delivering several messages, which then share one visit to the ready queue.
    pub fn delivery(&self) -> Delivery<'_, S, M> {
        Delivery::new(&self.0)
    }

    /// Makes a delivery to these groups, which follows at once, wait less for memory.
    pub fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        keys.clone().for_each(|key| self.prefetch_place(key));
        keys.for_each(|key| self.0.groups.prefetch_slot(key, |slot| &slot.head));
    }

    /// Asks for the memory that says where a group is.
    pub fn prefetch_place(&self, key: u64) {
        self.0.groups.prefetch_entry(key);
    }

    /// Reads that, and asks for what [`Router::with_idle`] will need.
    pub fn prefetch_state(&self, key: u64) {
        self.0.groups.prefetch_slot(key, |slot| slot);
    }

    /// A prompt [`Delivery::send`] by itself.
    pub fn send(&self, key: u64, message: M, cost: u32) {
        self.delivery().send(key, message, cost, MailPriority::Prompt);
    }

    /// Gives the group a turn that begins after this call, even if it has no mail.
    pub fn wake(&self, key: u64) {
        self.delivery().update(self.0.groups.find_or_add(key), Mailbox::wake);
    }

    /// How many groups wait for one of the pool's workers.
    pub fn waiting_groups(&self) -> usize {
        self.0.dispatcher.waiting()
    }

    /// How many more do so with mail that could wait. Prompt mail does not take a group out of that queue.
    pub fn unhurried_groups(&self) -> usize {
        self.0.dispatcher.unhurried()
    }

    /// Looks at a group's state between turns; `None` if it has never had one.
    /// This waits for a turn under way, so a handler must not call it on its own pool.
    pub fn inspect<R>(&self, key: u64, look: impl FnOnce(&S) -> R) -> Option<R> {
        self.find(key)?.state.lock().as_ref().map(look)
    }

    /// Lends a group's state to the caller, in place of a message and a turn. It does nothing unless
    /// the group has had a turn, has no mail and no turn due, and is not in use, so it never waits for a
    /// turn. To keep its place in the order of the group's mail, the caller must be the only sender.
    pub fn with_idle(&self, key: u64, work: impl FnOnce(&mut S)) {
        if let Some(slot) = self.find(key).filter(|slot| slot.head.is_idle())
            && let Some(Some(state)) = slot.state.try_lock().as_deref_mut()
        {
            work(state);
        }
    }

    /// From now on, mail from threads that are not lanes is spread over so many of the first lanes.
    pub fn set_open_lanes(&self, count: usize) {
        self.0.open_lanes.store(count, Relaxed);
    }

    /// The lane that the group belongs to for now, even if another worker gives it a turn.
    pub fn lane_of(&self, key: u64) -> usize {
        self.find(key).map_or(0, |slot| slot.head.affinity.lane().into())
    }

    /// The calling thread's lane, or if it runs none, the open one that `key` falls to.
    pub fn nearest_lane(&self, key: u64) -> usize {
        self.0.lane_for(key).into()
    }

    /// Keeps the group with its lane until a matching [`Router::unpin`], and returns that lane.
    pub fn pin(&self, key: u64) -> usize {
        self.affinity(key).pin().into()
    }

    /// Ends one [`Router::pin`].
    pub fn unpin(&self, key: u64) {
        self.affinity(key).unpin();
    }

    /// Fires timers until the pool stops.
    pub(crate) fn run_timers(&self) {
        let Shared { timers, clock, .. } = &*self.0;
        let mut later = Vec::new();
        while let Some((at, bucket)) = timers.wait_for_due(*clock) {
            let mut delivery = self.delivery();
            for id in self.fetching(&bucket.checked) {
                delivery.update(id, |mailbox, now| {
                    let (class, next_check) = mailbox.check_timer(at, now);
                    later.extend(next_check.map(|time| (time, id)));
                    class
                });
            }
            self.fetching(&bucket.listed).for_each(|id| delivery.update(id, Mailbox::end_period));
            // A few at a time, so that no worker waits long for the wheel.
            later.chunks(PREFETCHED_GROUPS).for_each(|checks| timers.check(checks));
            later.clear();
        }
    }

    /// Yields `ids`, and asks for their mailboxes a few ahead.
    fn fetching(&self, ids: &[SlotId]) -> impl Iterator<Item = SlotId> {
        let fetch = |&id: &SlotId| prefetch_lines(&self.0.groups.slot(id).head);
        ids.chunks(PREFETCHED_GROUPS)
            .inspect(move |ids| ids.iter().for_each(fetch))
            .flatten()
            .copied()
    }

    fn find(&self, key: u64) -> Option<&Slot<S, M>> {
        self.0.groups.find(key).map(|id| self.0.groups.slot(id))
    }

    fn affinity(&self, key: u64) -> &Affinity {
        &self.0.groups.slot(self.0.groups.find_or_add(key)).head.affinity
    }
}
