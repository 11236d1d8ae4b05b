//! A node's manager of transactions, and the calls by which its steps reach other groups.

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
    transactions::{ManagerIo, take_turn},
};
use quillmark_transactions::{Event, Manager, Thrift, Token, standing::Policy};
use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

/// The node and the token of a step's caller. A client has none.
pub(crate) type Ticket = Option<Box<(NodeId, Token)>>;

pub(crate) struct ManagerSeat {
    manager: RefCell<Manager<Waiter>>,
    events: RefCell<Vec<Event<Waiter>>>,
    next_turn: Cell<Option<u64>>,
    pub(crate) payments: Payments<Ticket>,
}

impl ManagerSeat {
    pub(crate) fn new(node: NodeId) -> ManagerSeat {
        let manager = Manager::new(node.into(), Thrift::default());
        ManagerSeat {
            manager: manager.into(),
            events: RefCell::default(),
            next_turn: Cell::new(None),
            payments: Payments::new(u64::from(node) << 32, Policy::default()),
        }
    }
}

impl Node {
    pub(crate) fn tell_manager(&self, event: Event<Waiter>) {
        self.shared.uncounted(|| {
            self.manager.events.borrow_mut().push(event);
            self.plan_manager(self.shared.agenda.now() + wait_for(Handling::Prompt));
        });
    }

    pub(crate) fn run_manager(&self) {
        let (seat, now) = (&self.manager, self.shared.agenda.now());
        if seat.next_turn.get() != Some(now) {
            return;
        }
        seat.next_turn.set(None);
        self.shared.count(|counts| counts.manager_turns += 1);
        let timer =
            take_turn(self, &mut &*self, &mut seat.manager.borrow_mut(), seat.events.take());
        if let Some(at) = timer {
            self.shared.uncounted(|| self.plan_manager(now.max(at.0 - self.founder.now.0)));
        }
    }

    fn plan_manager(&self, at: u64) {
        if self.manager.next_turn.get().is_none_or(|planned| at < planned) {
            self.manager.next_turn.set(Some(at));
            self.shared.agenda.add(at, self.id(), Step::Manage);
        }
    }
}

impl ManagerIo for &Node {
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
