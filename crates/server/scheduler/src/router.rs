//! Finds a group by its key, and queues it when it has something to do.

use crate::{Config, Delivery, Haste, mailbox::Mailbox, shared::Shared};
use std::sync::Arc;

/// About as many lines of memory as a processor can fetch at once.
const PREFETCHED_GROUPS: usize = 16;

/// Delivers mail to groups, from any thread, without waiting for a turn.
///
/// It can be used before its [`Pool`](crate::Pool) starts. A mailbox is made on a key's first use
/// and never freed, so check keys that come from outside.
pub struct Router<S, M>(pub(crate) Arc<Shared<S, M>>);

impl<S, M> Clone for Router<S, M> {
    fn clone(&self) -> Self {
        Router(self.0.clone())
    }
}

impl<S, M> Router<S, M> {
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
        self.0.prefetch(keys);
    }

    /// A prompt [`Delivery::send`] by itself.
    pub fn send(&self, key: u64, message: M, cost: u32) {
        self.delivery().send(key, message, cost, Haste::Prompt);
    }

    /// Gives the group a turn that begins after this call, even if it has no mail.
    pub fn wake(&self, key: u64) {
        self.delivery().update(key, Mailbox::wake);
    }

    /// Looks at a group's state between turns; `None` if it has never had one.
    /// This waits for a turn under way, so a handler must not call it on its own pool.
    pub fn inspect<R>(&self, key: u64, look: impl FnOnce(&S) -> R) -> Option<R> {
        self.0.find(key)?.state.lock().as_ref().map(look)
    }

    /// Lends a group's state to the caller, in place of a message and a turn. It does nothing unless
    /// the group has had a turn, has no mail and no turn due, and is not in use, so it never waits for a
    /// turn. To keep its place in the order of the group's mail, the caller must be the only sender.
    pub fn with_idle(&self, key: u64, work: impl FnOnce(&mut S)) {
        let Some(group) = self.0.find(key) else { return };
        let is_idle = group.mailbox.lock().is_idle();
        if is_idle && let Some(Some(state)) = group.state.try_lock().as_deref_mut() {
            work(state);
        }
    }

    /// Fires timers until the pool stops.
    pub(crate) fn run_timers(&self) {
        let mut due = Vec::new();
        while let Some(listed) = self.0.timers.wait_for_due(&mut due) {
            self.prefetch(due.iter().map(|&(_, key)| key));
            let mut delivery = self.delivery();
            for (at, key) in due.drain(..) {
                delivery.update(key, |mailbox, now| mailbox.fire(at, now));
            }
            for keys in listed.chunks(PREFETCHED_GROUPS) {
                self.prefetch(keys.iter().copied());
                keys.iter().for_each(|&key| delivery.update(key, Mailbox::end_period));
            }
        }
    }
}
