//! The work that a manager has under way. Each task always awaits some reply, so none has a timer.

mod coordination;
mod inquiry;
mod reading;
mod statement;
mod tracing;

pub(crate) use coordination::Coordination;
pub(crate) use inquiry::Inquiry;
pub(crate) use reading::Reading;
pub(crate) use statement::Stating;
pub(crate) use tracing::Tracing;

use crate::{
    Caller,
    interface::{Token, Turn},
};
use quillmark_ledger::Prepare;
use quillmark_proto::{Reply, Request};

pub(crate) enum Task<T> {
    Coordination(Coordination<T>),
    Inquiry(Inquiry),
    Reading(Reading<T>),
    Stating(Stating<T>),
    Tracing(Tracing),
}

/// Where a task stands after a reply.
pub(crate) enum Standing {
    Waiting,
    /// It awaits the reply to this request, which must go through its group's gate on this node.
    Asking(Request),
    /// The same for its home's vote. It may have those of all the others.
    Preparing(Box<Prepare>, Option<Vec<u64>>),
    Over,
    /// Every group has followed its decision, which may now be forgotten.
    Followed,
}

impl<T> Task<T> {
    /// The client whose write it is to start, if any.
    pub(crate) fn caller(&self) -> Caller<T> {
        if let Task::Coordination(it) = self { it.ticket.clone() } else { Caller::NOBODY }
    }

    /// Answers its client, if that still waits. A statement's own requests end at its deadline.
    pub(crate) fn answer_overdue(&mut self, turn: &mut Turn<'_, T>) {
        match self {
            Task::Coordination(it) => it.answer_overdue(turn),
            Task::Reading(it) => it.answer_overdue(turn),
            Task::Inquiry(_) | Task::Stating(_) | Task::Tracing(_) => {}
        }
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) -> Standing {
        match self {
            Task::Coordination(it) => it.hear(token, reply, turn),
            Task::Inquiry(it) => it.hear(token, &reply, turn),
            Task::Reading(it) => it.hear(token, reply, turn),
            Task::Stating(it) => it.hear(token, reply, turn),
            Task::Tracing(it) => it.hear(token, &reply, turn),
        }
    }
}
