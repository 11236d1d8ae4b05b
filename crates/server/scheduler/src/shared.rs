//! What senders and workers share: the groups, the ready queue and the timers.

use crate::{
    Config,
    dispatcher::Dispatcher,
    mailbox::Mailbox,
    ready::Class,
    seat::{NEAREST_POLLER, Seat},
    sync::Mutex,
    table::Table,
    timers::Timers,
};
use smallvec::SmallVec;
use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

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
    pub(crate) hot: bool,
}

/// With the queue that it joins.
pub(crate) type Queued<S, M> = (Ready<S, M>, Class);

impl<S, M> Ready<S, M> {
    pub(crate) fn new(group: Arc<Group<S, M>>, class: Class, since: Instant) -> Ready<S, M> {
        Ready { group, since, hot: class != Class::Quiet }
    }
}

pub(crate) struct Shared<S, M> {
    pub(crate) config: Config,
    pub(crate) dispatcher: Dispatcher<Ready<S, M>>,
    pub(crate) timers: Timers,
    pub(crate) origin: Instant,
    seats: OnceLock<Vec<Seat<Ready<S, M>>>>,
    groups: Table<Group<S, M>>,
}

impl<S, M> Shared<S, M> {
    pub(crate) fn new(config: Config) -> Shared<S, M> {
        Shared {
            config,
            dispatcher: Dispatcher::new(config),
            timers: Timers::default(),
            origin: Instant::now(),
            seats: OnceLock::new(),
            groups: Table::new(config.expected_groups),
        }
    }

    pub(crate) fn seat_pollers(&self, seats: Vec<Seat<Ready<S, M>>>) {
        self.seats.get_or_init(|| seats);
    }

    /// One for each poller.
    pub(crate) fn seats(&self) -> &[Seat<Ready<S, M>>] {
        self.seats.get().map_or(&[], Vec::as_slice)
    }

    /// That of the poller which gets what this thread delivers, if there is one.
    pub(crate) fn nearest_seat(&self) -> Option<&Seat<Ready<S, M>>> {
        self.seats().get(NEAREST_POLLER.get())
    }

    /// Queues groups that this thread has made ready.
    pub(crate) fn queue(&self, mut groups: impl Iterator<Item = Queued<S, M>>) {
        let Some(seat) = self.nearest_seat().filter(|_| NEAREST_POLLER.get() > 0) else {
            return self.dispatcher.push(groups);
        };
        let mut others = SmallVec::<[_; 4]>::new();
        let quiet = groups.by_ref().filter_map(|queued| match queued {
            (ready, Class::Quiet) => Some(ready),
            other => {
                others.push(other);
                None
            }
        });
        seat.keep(quiet, self.config.poller_batch);
        others.extend(groups);
        if !others.is_empty() {
            self.dispatcher.push(others);
        }
    }

    pub(crate) fn prefetch(&self, keys: impl Iterator<Item = u64> + Clone) {
        self.groups.prefetch(keys);
    }

    pub(crate) fn find(&self, key: u64) -> Option<Arc<Group<S, M>>> {
        self.groups.find(key)
    }

    pub(crate) fn find_or_add(&self, key: u64) -> Arc<Group<S, M>> {
        let new = || Group { key, mailbox: Mutex::new(Mailbox::new()), state: Mutex::new(None) };
        self.groups.find_or_add(key, new)
    }
}
