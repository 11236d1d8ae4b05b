//! One worker: take a batch, give each group a turn, finish the batch, let the groups go.

use crate::{
    Duty, Inbox, Router,
    dispatcher::Wakeup,
    mailbox::Spent,
    ready::Class,
    shared::{Group, Queued, Ready},
    table::prefetch,
};
use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

/// What groups do with their turns. Each worker has its own.
pub trait Handler: Send + 'static {
    /// What a group remembers between turns.
    type State: Send;
    /// What a group is sent.
    type Message: Send;

    /// Runs first, on a thread that the pool has started for it.
    fn start(&mut self, _: Duty) {}

    /// Makes a group's state, just before its first turn.
    fn create(&mut self, key: u64) -> Self::State;

    /// Runs before a batch's first turn, with its groups' keys.
    fn begin_batch(&mut self, _: impl Iterator<Item = u64> + Clone) {}

    /// Runs next, for each of their states: to fetch what lies behind one pointer, and then behind two.
    fn prefetch(&self, _key: u64, _: &Self::State, _pointers: usize) {}

    /// Gives a group a turn. Returns when it wants another even if no mail comes, which replaces
    /// what it asked for last time.
    fn turn(
        &mut self,
        key: u64,
        state: &mut Self::State,
        inbox: &mut Inbox<'_, Self::Message>,
    ) -> Option<Instant>;

    /// Runs after a batch's last turn. No group of the batch runs anywhere until this returns,
    /// so output that is gathered in turns and sent here stays in each group's order.
    fn end_batch(&mut self) {}
}

/// A group that has had its turn, and is held until its batch ends.
struct Served<S, M> {
    group: Arc<Group<S, M>>,
    spent: Spent,
    timer: Option<Instant>,
}

pub(crate) struct Worker<H: Handler> {
    pub(crate) router: Router<H::State, H::Message>,
    handler: H,
    pub(crate) batch: Vec<Ready<H::State, H::Message>>,
    served: Vec<Served<H::State, H::Message>>,
    /// The groups of the last batch that need another turn.
    unfinished: Vec<Queued<H::State, H::Message>>,
}

impl<H: Handler> Worker<H> {
    pub(crate) fn new(router: Router<H::State, H::Message>, handler: H) -> Worker<H> {
        Worker { router, handler, batch: Vec::new(), served: Vec::new(), unfinished: Vec::new() }
    }

    /// Works until the pool stops, telling `worked` how long each batch took.
    pub(crate) fn run(mut self, duty: Duty, worked: impl Fn(Duration)) {
        self.handler.start(duty);
        let wakeup = Wakeup::default();
        loop {
            self.router.0.dispatcher.exchange(
                (duty, &wakeup),
                self.unfinished.drain(..),
                &mut self.batch,
            );
            if self.batch.is_empty() {
                return;
            }
            worked(self.run_batch());
        }
    }

    /// Runs the batch that a poller has taken, which may be empty.
    pub(crate) fn run_taken(&mut self, worked: impl Fn(Duration)) {
        if !self.batch.is_empty() {
            worked(self.run_batch());
        }
        if !self.unfinished.is_empty() {
            self.router.0.dispatcher.push(self.unfinished.drain(..));
        }
    }

    /// Returns how long it took.
    fn run_batch(&mut self) -> Duration {
        let began = Instant::now();
        let (mut batch, mut served) = (mem::take(&mut self.batch), mem::take(&mut self.served));
        batch.iter().for_each(|ready| prefetch(&*ready.group));
        self.handler.begin_batch(batch.iter().map(|ready| ready.group.key));
        for pointers in [1, 2] {
            for Ready { group, .. } in &batch {
                let state = group.state.lock();
                state.iter().for_each(|state| self.handler.prefetch(group.key, state, pointers));
            }
        }
        served.extend(batch.drain(..).map(|ready| self.serve(ready, began)));
        self.handler.end_batch();
        let ended = Instant::now();
        for served in served.drain(..) {
            if let Some(class) = self.release(&served, ended) {
                self.unfinished.push((Ready::new(served.group, class, ended), class));
            }
        }
        (self.batch, self.served) = (batch, served);
        ended - began
    }

    fn serve(
        &mut self,
        ready: Ready<H::State, H::Message>,
        began: Instant,
    ) -> Served<H::State, H::Message> {
        let Ready { group, since, hot } = ready;
        group.mailbox.lock().begin_turn();
        let mut inbox = Inbox::new(&group.mailbox, &self.router.0.config, hot, began - since);
        let timer = {
            let mut state = group.state.lock();
            let state = state.get_or_insert_with(|| self.handler.create(group.key));
            self.handler.turn(group.key, state, &mut inbox)
        };
        Served { spent: inbox.spent(), timer, group }
    }

    fn release(&self, served: &Served<H::State, H::Message>, now: Instant) -> Option<Class> {
        // The timer changes under the mailbox's lock, so the next owner's change comes after it.
        let mut mailbox = served.group.mailbox.lock();
        let old = mailbox.replace_timer(served.timer);
        self.router.0.timers.replace(served.group.key, old, served.timer);
        mailbox.release(served.spent, now)
    }
}
