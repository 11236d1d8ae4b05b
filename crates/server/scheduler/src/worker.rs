//! One worker: take a batch, give each group a turn, finish the batch, let the groups go.

use crate::{
    Inbox, Router, WorkerRole,
    buffers::Buffer,
    dispatcher::Wakeup,
    mailbox::{Mailbox, Spent},
    ready::Class,
    shared::{Ready, ReadyGroups},
    slot::SlotId,
    table::prefetch_lines,
    time::Time,
};
use std::time::{Duration, Instant};

/// A group's memory is fetched as far as this many pointers from its state.
const POINTERS: usize = 3;

/// What groups do with their turns. Each worker has its own.
pub trait Handler: Send + 'static {
    /// What a group remembers between turns.
    type State: Send;
    /// What a group is sent.
    type Message: Send;

    /// Runs first, on a thread that the pool has started for it.
    fn start(&mut self, _: WorkerRole) {}

    /// Makes a group's state, just before its first turn.
    fn create(&mut self, key: u64) -> Self::State;

    /// Runs before a batch's first turn.
    fn begin_batch(&mut self) {}

    /// Runs three times before a group's turn, each a turn or so after the last: to fetch what lies behind one
    /// pointer, behind two, and behind three.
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
struct Served<M> {
    id: SlotId,
    spent: Spent,
    unread: Option<Buffer<M>>,
    timer: Option<Time>,
}

pub(crate) struct Worker<H: Handler> {
    pub(crate) router: Router<H::State, H::Message>,
    handler: H,
    pub(crate) batch: Vec<Ready>,
    served: Vec<Served<H::Message>>,
    /// The checks that the timers of the last batch need.
    checks: Vec<(Time, SlotId)>,
    /// The groups of the last batch that need another turn.
    unfinished: ReadyGroups,
}

impl<H: Handler> Worker<H> {
    pub(crate) fn new(router: Router<H::State, H::Message>, handler: H) -> Worker<H> {
        let (batch, served, checks, unfinished) = Default::default();
        Worker { router, handler, batch, served, checks, unfinished }
    }

    /// Works until the pool stops, telling `worked` how long each batch took.
    pub(crate) fn run(mut self, role: WorkerRole, worked: impl Fn(Duration)) {
        self.handler.start(role);
        let wakeup = Wakeup::default();
        loop {
            self.router.0.offer_to_lanes(&mut self.unfinished);
            let unfinished = self.unfinished.drain(..).map(|ready| (ready, ready.class));
            self.router.0.dispatcher.exchange((role, &wakeup), unfinished, &mut self.batch);
            if self.batch.is_empty() {
                return;
            }
            worked(self.run_batch());
        }
    }

    /// Runs the batch that a lane has taken, which may be empty.
    pub(crate) fn run_taken(&mut self, worked: impl Fn(Duration)) {
        if !self.batch.is_empty() {
            worked(self.run_batch());
            self.router.0.queue(&mut self.unfinished);
        }
    }

    /// Returns how long it took.
    fn run_batch(&mut self) -> Duration {
        let began = self.router.0.clock.now();
        self.handler.begin_batch();
        self.serve(began);
        self.handler.end_batch();
        let ended = self.router.0.clock.now();
        self.release(ended);
        ended - began
    }

    /// Gives each group of the batch its turn.
    ///
    /// This is software pipelining. Each step asks for the memory of the next few groups, and goes one pointer
    /// further for each than the last step did. So that memory arrives during the turn which the step then runs.
    fn serve(&mut self, began: Time) {
        let Worker { router: Router(shared), handler, batch, served, .. } = self;
        let mut held: [Option<_>; POINTERS + 1] = Default::default();
        for step in 0..=batch.len() + POINTERS {
            let place = |age| step.checked_sub(age).filter(|&it| it < batch.len());
            place(0).inspect(|&it| prefetch_lines(shared.groups.slot(batch[it].id)));
            if let Some(place) = place(1) {
                let slot = shared.groups.slot(batch[place].id);
                let (state, mail) = (slot.state.lock(), slot.head.change(Mailbox::begin_turn));
                // It may have waited long, or come from another core.
                mail.iter().flatten().take(3).for_each(prefetch_lines);
                held[place % (POINTERS + 1)] = Some((slot.key(), state, mail));
            }
            for pointers in 1..=POINTERS {
                let group = place(pointers).and_then(|it| held[it % (POINTERS + 1)].as_ref());
                let Some((key, state, _)) = group else { continue };
                state.iter().for_each(|state| handler.prefetch(*key, state, pointers));
            }
            let Some(place) = place(POINTERS + 1) else { continue };
            let Ready { id, class, since, .. } = batch[place];
            let (key, mut state, mail) = held[place % (POINTERS + 1)].take().expect("it is held");
            let mut inbox = Inbox::new(mail, &shared.config, class != Class::Quiet, began - since);
            let state = state.get_or_insert_with(|| handler.create(key));
            let timer = handler.turn(key, state, &mut inbox).map(|it| shared.clock.time(it));
            let (spent, mut unread) = inbox.close();
            if let Some(empty) = unread.take_if(|mail| mail.is_empty()) {
                shared.buffers.give(empty);
            }
            served.push(Served { id, spent, unread, timer });
        }
        batch.clear();
    }

    /// Lets the groups of the batch go.
    fn release(&mut self, now: Time) {
        let Worker { router: Router(shared), served, checks, unfinished, .. } = self;
        for Served { id, spent, unread, timer } in served.drain(..) {
            let head = &shared.groups.slot(id).head;
            let (check, class) = head.change(|mailbox| {
                unread.into_iter().for_each(|unread| mailbox.put_back(unread));
                (mailbox.set_timer(timer, now), mailbox.release(spent, now))
            });
            checks.extend(check.map(|time| (time, id)));
            unfinished.extend(class.map(|class| Ready {
                id,
                class,
                lane: head.affinity.lane(),
                since: now,
            }));
        }
        if !checks.is_empty() {
            shared.timers.check(checks);
            checks.clear();
        }
    }
}
