//! Puts mail in mailboxes, and queues the groups that it makes ready.

use crate::{
    Haste,
    mailbox::Mailbox,
    ready::Class,
    seat::Keys,
    shared::{Queued, Ready, Shared},
};
use smallvec::SmallVec;
use std::time::{Duration, Instant};

/// A long delivery gives the workers something to start on this often.
const GROUPS_AT_ONCE: usize = 32;

/// Mail for several groups, from one thread. It is in their mailboxes at once, but a worker may not
/// be told until this is dropped. Telling one for each message would wake it for next to nothing.
pub struct Delivery<'a, S, M> {
    shared: &'a Shared<S, M>,
    pub(crate) began: Instant,
    ready: SmallVec<[Queued<S, M>; 4]>,
    deferred: Keys,
    /// The groups to be listed for the end of each period.
    unhurried: SmallVec<[u64; 4]>,
    lazy: SmallVec<[u64; 16]>,
    idle: SmallVec<[u64; 16]>,
}

impl<'a, S, M> Delivery<'a, S, M> {
    pub(crate) fn new(shared: &'a Shared<S, M>) -> Delivery<'a, S, M> {
        let (ready, deferred, unhurried, lazy, idle) = Default::default();
        Delivery { shared, began: Instant::now(), ready, deferred, unhurried, lazy, idle }
    }

    /// Delivers a message however full the mailbox is. The caller must bound their number.
    pub fn send(&mut self, key: u64, message: M, cost: u32, haste: Haste) {
        _ = self.add(key, (message, cost, haste), u64::MAX);
    }

    /// Delivers a message, or returns it if the mailbox holds more than
    /// [`Config::mailbox_cost`](crate::Config::mailbox_cost).
    pub fn try_send(&mut self, key: u64, message: M, cost: u32, haste: Haste) -> Result<(), M> {
        self.add(key, (message, cost, haste), self.shared.config.mailbox_cost)
    }

    fn add(&mut self, key: u64, mail: (M, u32, Haste), max_cost: u64) -> Result<(), M> {
        let (message, cost, haste) = mail;
        let (mut result, mut listing) = (Ok(()), None);
        let may_defer = self.shared.nearest_seat().is_some();
        self.update(key, |mailbox, now| {
            if mailbox.cost() > max_cost {
                result = Err(message);
                return None;
            }
            match if haste == Haste::Answer { mailbox.count_answer() } else { Some(haste) } {
                Some(Haste::Prompt) => return mailbox.push(message, cost, now),
                Some(Haste::Deferred) if !may_defer || mailbox.is_hot(now) => {
                    return mailbox.push(message, cost, now);
                }
                Some(haste) => listing = mailbox.defer(message, cost, haste).then_some(haste),
                None => mailbox.hold(message, cost),
            }
            None
        });
        match listing {
            Some(Haste::Deferred) => self.deferred.push(key),
            Some(Haste::Unhurried) => self.unhurried.push(key),
            Some(Haste::Lazy) => self.lazy.push(key),
            Some(_) => self.idle.push(key),
            None => {}
        }
        result
    }

    pub(crate) fn update(
        &mut self,
        key: u64,
        change: impl FnOnce(&mut Mailbox<M>, Instant) -> Option<Class>,
    ) {
        let group = self.shared.find_or_add(key);
        let became_ready = change(&mut group.mailbox.lock(), self.began);
        if let Some(class) = became_ready {
            self.ready.push((Ready::new(group, class, self.began), class));
        }
        if self.ready.len() >= GROUPS_AT_ONCE {
            self.shared.queue(self.ready.drain(..));
        }
    }
}

impl<S, M> Drop for Delivery<'_, S, M> {
    fn drop(&mut self) {
        let Shared { config, origin, timers, .. } = self.shared;
        if !self.ready.is_empty() {
            self.shared.queue(self.ready.drain(..));
        }
        if let Some(seat) = self.shared.nearest_seat().filter(|_| !self.deferred.is_empty()) {
            seat.defer(&self.deferred, self.began);
        }
        for (keys, period) in [
            (&self.unhurried[..], config.unhurried_period),
            (&self.lazy[..], config.lazy_period),
            (&self.idle[..], config.idle_period),
        ] {
            if !keys.is_empty() {
                let into_period = (self.began - *origin).as_nanos() % period.as_nanos();
                timers.list(self.began + period - Duration::from_nanos(into_period as u64), keys);
            }
        }
    }
}
