//! A node's transaction coordinator, and the calls by which its steps reach other groups.

use crate::{
    agenda::Step,
    io::{LINK_TIME, not_calm},
    node::{Node, Waiter, wait_for},
};
use quillmark_ledger::Attempt;
use quillmark_model::{GroupId, NodeId};
use quillmark_proto::Request;
use quillmark_runtime::{
    Handling, Payments,
    transactions::{CoordinatorIo, take_turn},
};
use quillmark_transactions::{
    Event, LastAgentPolicy, Token, TransactionCoordinator, standing::Policy,
};
use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

/// The node and the token of a step's caller. A client has none.
pub(crate) type Ticket = Option<Box<(NodeId, Token)>>;

pub(crate) struct CoordinatorSeat {
    coordinator: RefCell<TransactionCoordinator<Waiter>>,
    events: RefCell<Vec<Event<Waiter>>>,
    next_turn: Cell<Option<u64>>,
    pub(crate) payments: Payments<Ticket>,
}

impl CoordinatorSeat {
    pub(crate) fn new(node: NodeId) -> CoordinatorSeat {
        let coordinator = TransactionCoordinator::new(node.into(), LastAgentPolicy::default());
        CoordinatorSeat {
            coordinator: coordinator.into(),
            events: RefCell::default(),
            next_turn: Cell::new(None),
            payments: Payments::new(u64::from(node) << 32, Policy::default()),
        }
    }
}

impl Node {
    pub(crate) fn tell_coordinator(&self, event: Event<Waiter>) {
        self.shared.uncounted(|| {
            self.coordinator.events.borrow_mut().push(event);
            self.plan_coordinator(self.shared.agenda.now() + wait_for(Handling::Prompt));
        });
    }

    pub(crate) fn run_coordinator(&self) {
        let (seat, now) = (&self.coordinator, self.shared.agenda.now());
        if seat.next_turn.get() != Some(now) {
            return;
        }
        seat.next_turn.set(None);
        self.shared.count(|counts| counts.coordinator_turns += 1);
        let timer =
            take_turn(self, &mut &*self, &mut seat.coordinator.borrow_mut(), seat.events.take());
        if let Some(at) = timer {
            self.shared.uncounted(|| self.plan_coordinator(now.max(at.0 - self.founder.now.0)));
        }
    }

    fn plan_coordinator(&self, at: u64) {
        if self.coordinator.next_turn.get().is_none_or(|planned| at < planned) {
            self.coordinator.next_turn.set(Some(at));
            self.shared.agenda.add(at, self.id(), Step::Manage);
        }
    }
}

impl CoordinatorIo for &Node {
    fn call(&mut self, group: GroupId, step: Request, token: Token, _: Duration) {
        self.shared.count(|counts| counts.calls += 1);
        self.shared.uncounted(|| {
            let call = Step::Call(group, step.into(), Some(Box::new((self.id(), token))));
            self.later(LINK_TIME, self.leader_of(group), call);
        });
    }

    fn set_shut(&mut self, _: GroupId, _: bool) {
        not_calm("a gate")
    }

    fn note_doubt(&mut self, _: GroupId, _: Attempt) {
        not_calm("an operator")
    }
}
