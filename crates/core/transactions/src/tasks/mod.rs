//! The work that a manager has under way. Each task awaits some reply or room, and all are inspected together, so none has a timer.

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
use quillmark_ledger::{Payment, Prepare};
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
    /// The same, if it has those of all but the groups that have standing prepares for it.
    Paying(Box<Payment>),
    /// It needs room for the results of a pass.
    Queued {
        bytes: usize,
        has_begun: bool,
    },
    /// Its intent, which has this vote, is to be aborted if that is [confirmed](crate::confirmations).
    Confirming {
        vote: u64,
    },
    /// If its client is still unanswered, the request is begun again.
    Over,
    /// Every group has followed its decision, which may now be forgotten.
    Followed,
}

impl<T> Task<T> {
    /// The client whose write it is to start, if any.
    pub(crate) fn caller(&self) -> Caller<T> {
        if let Task::Coordination(it) = self { it.ticket.clone() } else { Caller::NOBODY }
    }

    /// A bit for each of its client's groups that has yet to answer a step.
    pub(crate) fn awaited(&self) -> u16 {
        match self {
            Task::Coordination(it) => it.awaited(),
            Task::Reading(it) => it.awaited,
            Task::Inquiry(_) | Task::Stating(_) | Task::Tracing(_) => 1,
        }
    }

    /// Whether it waits for a group that is late.
    pub(crate) fn is_late(&self) -> bool {
        match self {
            Task::Coordination(it) => it.is_late,
            Task::Reading(it) => it.is_late,
            Task::Inquiry(_) | Task::Stating(_) | Task::Tracing(_) => false,
        }
    }

    /// Acts on the time that has passed. That never ends it. A statement's own requests end at its deadline.
    pub(crate) fn inspect(&mut self, owner: u64, turn: &mut Turn<'_, T>) {
        match self {
            Task::Coordination(it) => it.inspect(owner, turn),
            Task::Reading(it) => it.inspect(turn),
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
