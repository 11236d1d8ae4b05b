//! What is to happen, and when, in virtual time.

use crate::coordinator::Ticket;
use quillmark_model::{Envelope, GroupId, IncarnationStamp, NodeId};
use quillmark_proto::{Reply, Request};
use quillmark_transactions::Token;
use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

/// A length of time, or a time since the cluster was founded.
pub(crate) type Micros = u64;

/// Something for a node to do.
pub(crate) enum Step {
    /// It is skipped if the group has had its turn for another reason.
    Turn(GroupId),
    Apply(GroupId),
    EndSync,
    /// It is skipped if the transaction coordinator has had its turn for another reason.
    Manage,
    /// A step of a transaction arrives at its group's leader.
    Call(GroupId, Box<Request>, Ticket),
    Answer(Token, Box<Reply>),
    Receive(NodeId, IncarnationStamp, Vec<Envelope>),
}

#[derive(Default)]
pub(crate) struct Agenda {
    now: Cell<Micros>,
    /// By time, and then in the order of their adding.
    steps: RefCell<BTreeMap<(Micros, u64), (NodeId, Step)>>,
    added: Cell<u64>,
}

impl Agenda {
    pub(crate) fn now(&self) -> Micros {
        self.now.get()
    }

    pub(crate) fn add(&self, at: Micros, node: NodeId, step: Step) {
        let number = self.added.replace(self.added.get() + 1);
        self.steps.borrow_mut().insert((at, number), (node, step));
    }

    /// Moves the time on to the next step, or else to `end`.
    pub(crate) fn next_before(&self, end: Micros) -> Option<(NodeId, Step)> {
        let mut steps = self.steps.borrow_mut();
        let next = steps.first_entry().filter(|it| it.key().0 < end);
        self.now.set(next.as_ref().map_or(end, |it| it.key().0));
        next.map(|it| it.remove())
    }
}
