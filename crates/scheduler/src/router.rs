//! Finds a group by its key, and queues it when it has something to do.

use crate::{
    Config, dispatcher::Dispatcher, mailbox::Mailbox, ready::Class, sync::Mutex, timers::Timers,
};
use dashmap::DashMap;
use rustc_hash::FxBuildHasher;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// Enough that growing one shard of the table pauses its users for only microseconds.
const SHARDS: usize = 1024;

pub(crate) struct Group<S, M> {
    pub(crate) key: u64,
    /// Never held during a turn, so a sender never waits for one.
    pub(crate) mailbox: Mutex<Mailbox<M>>,
    pub(crate) state: Mutex<Option<S>>,
}

/// A group on its way to a worker.
pub(crate) struct Ready<S, M> {
    pub(crate) group: Arc<Group<S, M>>,
    pub(crate) since: Instant,
    pub(crate) backlogged: bool,
}

impl<S, M> Ready<S, M> {
    pub(crate) fn new(group: Arc<Group<S, M>>, class: Class, since: Instant) -> Ready<S, M> {
        Ready { group, since, backlogged: class != Class::Quiet }
    }
}

pub(crate) struct Shared<S, M> {
    pub(crate) config: Config,
    pub(crate) dispatcher: Dispatcher<Ready<S, M>>,
    pub(crate) timers: Timers,
    origin: Instant,
    groups: DashMap<u64, Arc<Group<S, M>>, FxBuildHasher>,
}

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
        Router(Arc::new(Shared {
            config,
            dispatcher: Dispatcher::new(config),
            timers: Timers::default(),
            origin: Instant::now(),
            groups: DashMap::with_hasher_and_shard_amount(FxBuildHasher, SHARDS),
        }))
    }

    /// Delivers a message however full the mailbox is. The caller must bound their number.
    pub fn send(&self, key: u64, message: M, cost: u32) {
        self.update(key, |mailbox, now| mailbox.push(message, cost, now));
    }

    /// Delivers a message, or returns it if the mailbox holds more than [`Config::mailbox_cost`].
    pub fn try_send(&self, key: u64, message: M, cost: u32) -> Result<(), M> {
        let mut result = Ok(());
        self.update(key, |mailbox, now| {
            if mailbox.cost() > self.0.config.mailbox_cost {
                result = Err(message);
                return None;
            }
            mailbox.push(message, cost, now)
        });
        result
    }

    /// Like [`send`](Self::send), for mail that nobody waits for. Unless other mail comes first, it is
    /// read within [`Config::unhurried_period`], along with all other such mail, which saves most wake-ups.
    pub fn send_unhurried(&self, key: u64, message: M, cost: u32) {
        self.update(key, |mailbox, now| {
            let period = self.0.config.unhurried_period;
            let into_period = (now - self.0.origin).as_nanos() % period.as_nanos();
            let due = now + period - Duration::from_nanos(into_period as u64);
            if let Some(replaced) = mailbox.defer(message, cost, due) {
                self.0.timers.replace(key, replaced, Some(due));
            }
            None
        });
    }

    /// Gives the group a turn that begins after this call, even if it has no mail.
    pub fn wake(&self, key: u64) {
        self.update(key, Mailbox::wake);
    }

    /// Looks at a group's state between turns; `None` if it has never had one.
    /// This waits for a turn under way, so a handler must not call it on its own pool.
    pub fn inspect<R>(&self, key: u64, look: impl FnOnce(&S) -> R) -> Option<R> {
        self.find(key)?.state.lock().as_ref().map(look)
    }

    /// Fires timers until the pool stops.
    pub(crate) fn run_timers(&self) {
        while let Some((due, key)) = self.0.timers.next_due() {
            self.update(key, |mailbox, now| mailbox.fire(due, now));
        }
    }

    fn update(&self, key: u64, change: impl FnOnce(&mut Mailbox<M>, Instant) -> Option<Class>) {
        let group = self.find(key).unwrap_or_else(|| self.add(key));
        let now = Instant::now();
        let became_ready = change(&mut group.mailbox.lock(), now);
        if let Some(class) = became_ready {
            self.0.dispatcher.push(Ready::new(group, class, now), class);
        }
    }

    fn find(&self, key: u64) -> Option<Arc<Group<S, M>>> {
        self.0.groups.get(&key).map(|group| group.clone())
    }

    fn add(&self, key: u64) -> Arc<Group<S, M>> {
        let new = || Group { key, mailbox: Mutex::new(Mailbox::new()), state: Mutex::new(None) };
        self.0.groups.entry(key).or_insert_with(|| Arc::new(new())).clone()
    }
}
