//! One node's mailboxes, which give turns by the scheduler's rules, and the steps of its threads.

use crate::{
    GROUPS, Shared,
    agenda::{Micros, Step},
    coordinator::{CoordinatorSeat, Ticket},
    store::Store,
};
use quillmark_model::{GroupId, NodeId, Stored, World};
use quillmark_proto::Request;
use quillmark_replica::{Applier, Budget, Effects, Input, Limits, Replica, Task};
use quillmark_runtime::{self as runtime, AfterSync, Handling};
use quillmark_sim::Founder;
use quillmark_transactions::Event;
use std::{cell::RefCell, mem, rc::Rc};

pub(crate) type Waiter = runtime::Waiter<Ticket>;

pub(crate) struct Node {
    pub(crate) founder: Founder,
    pub(crate) shared: Rc<Shared>,
    pub(crate) budget: Budget,
    pub(crate) store: Store,
    pub(crate) seats: Vec<Seat>,
    pub(crate) coordinator: CoordinatorSeat,
    /// Those who wait for the sync that is under way.
    pub(crate) unsynced: RefCell<Vec<AfterSync>>,
    /// Reused from turn to turn, as a worker's are.
    buffers: RefCell<(Vec<Input<Waiter>>, Effects<Waiter>)>,
}

/// One group's place on the node.
pub(crate) struct Seat {
    replica: RefCell<Replica<Waiter>>,
    mailbox: RefCell<Mailbox>,
    pub(crate) applier: RefCell<Applier>,
    pub(crate) tasks: RefCell<Vec<Task>>,
}

#[derive(Default)]
struct Mailbox {
    inputs: Vec<Input<Waiter>>,
    next_turn: Option<Micros>,
    answers_needed: u8,
}

/// How long mail waits for its turn, unless other mail brings that sooner.
pub(crate) fn wait_for(handling: Handling) -> Micros {
    match handling {
        Handling::Prompt | Handling::Deferred | Handling::Answer => 10,
        Handling::Unhurried => 500,
        Handling::Lazy => 5_000,
        Handling::Idle => 50_000,
    }
}

impl Node {
    pub(crate) fn new(founder: Founder, shared: Rc<Shared>) -> Node {
        let seat = |_| Seat {
            replica: Replica::new(Stored::default()).into(),
            mailbox: RefCell::default(),
            applier: RefCell::default(),
            tasks: RefCell::default(),
        };
        let node = Node {
            coordinator: CoordinatorSeat::new(founder.view.node()),
            founder,
            budget: Budget::new(Limits::default()),
            store: Store::new(shared.clone()),
            shared,
            seats: (0..GROUPS).map(seat).collect(),
            unsynced: RefCell::default(),
            buffers: RefCell::default(),
        };
        for group in 0..GROUPS {
            node.budget.led_groups.set(group, node.leader_of(group) == node.id());
            node.deliver(group, Input::Review, Handling::Prompt);
        }
        node
    }

    pub(crate) fn id(&self) -> NodeId {
        self.founder.view.node()
    }

    pub(crate) fn leader_of(&self, group: GroupId) -> NodeId {
        self.founder.view.assignment(group).expect("it was founded").wanted[0].node()
    }

    pub(crate) fn submit(&self, group: GroupId, request: Request, ticket: Ticket) {
        runtime::submit(self, [(group, request, Waiter::Client(ticket))]);
    }

    pub(crate) fn take(&self, step: Step) {
        match step {
            Step::Turn(group) => self.take_turn(group),
            Step::Manage => self.run_coordinator(),
            Step::Call(group, step, ticket) => self.submit(group, *step, ticket),
            Step::Answer(token, reply) => {
                self.tell_coordinator(Event::Reply { token, reply: *reply })
            }
            Step::Apply(group) => self.apply(group),
            Step::EndSync => runtime::synced(self, &mut self.unsynced.take()),
            Step::Receive(from, stamp, messages) => {
                _ = runtime::receive(self, from, stamp, messages)
            }
        }
    }

    pub(crate) fn deliver(&self, group: GroupId, input: Input<Waiter>, handling: Handling) {
        let mailbox = &mut *self.seats[group as usize].mailbox.borrow_mut();
        mailbox.inputs.push(input);
        let handling = match (handling, mailbox.answers_needed) {
            (Handling::Answer, 2..) => return mailbox.answers_needed -= 1,
            _ => handling,
        };
        self.plan_turn(group, mailbox, self.shared.agenda.now() + wait_for(handling));
    }

    fn plan_turn(&self, group: GroupId, mailbox: &mut Mailbox, at: Micros) {
        if mailbox.next_turn.is_none_or(|planned| at < planned) {
            mailbox.next_turn = Some(at);
            self.shared.agenda.add(at, self.id(), Step::Turn(group));
        }
    }

    fn take_turn(&self, group: GroupId) {
        let (seat, shared, now) =
            (&self.seats[group as usize], &self.shared, self.shared.agenda.now());
        if seat.mailbox.borrow_mut().next_turn.take_if(|at| *at == now).is_none() {
            return;
        }
        let (replica, (inputs, effects)) =
            (&mut seat.replica.borrow_mut(), &mut *self.buffers.borrow_mut());
        shared.uncounted(|| inputs.append(&mut seat.mailbox.borrow_mut().inputs));
        let mail = inputs.len() as u64;
        let timer = runtime::take_turn(self, group, replica, inputs, effects);
        shared.uncounted(|| {
            let mailbox = &mut *seat.mailbox.borrow_mut();
            mailbox.answers_needed = replica.answers_needed();
            if let Some(at) = timer {
                self.plan_turn(group, mailbox, now.max(at.0 - self.founder.now.0));
            }
        });
        runtime::flush(self, effects);
        shared.count(|counts| {
            counts.turns += 1;
            counts.mail += mail;
            counts.rebuilds += mem::take(&mut effects.rebuilds);
        });
    }

    fn apply(&self, group: GroupId) {
        let seat = &self.seats[group as usize];
        let tasks = &mut *seat.tasks.borrow_mut();
        if !tasks.is_empty() {
            self.shared.count(|counts| counts.applier_turns += 1);
            runtime::apply(
                self,
                &self.store,
                group,
                &mut seat.applier.borrow_mut(),
                tasks.drain(..),
            );
        }
    }
}
