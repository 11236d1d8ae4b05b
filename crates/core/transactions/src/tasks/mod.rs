//! The work that a coordinator has under way. Each task awaits some reply or room, and all are
//! inspected together, so none has a timer.

mod multi_read;
mod outcome_lookup;
mod statement;
mod status_query;
mod two_phase_commit;

pub(crate) use multi_read::MultiRead;
pub(crate) use outcome_lookup::OutcomeLookupTask;
pub(crate) use statement::StatementTask;
pub(crate) use status_query::StatusQuery;
pub(crate) use two_phase_commit::TwoPhaseCommit;

use crate::{
    Caller,
    interface::{Token, Turn},
};
use quillmark_ledger::{Payment, Prepare};
use quillmark_proto::{Reply, Request};

pub(crate) enum Task<T> {
    TwoPhaseCommit(TwoPhaseCommit<T>),
    StatusQuery(StatusQuery),
    MultiRead(MultiRead<T>),
    StatementTask(StatementTask<T>),
    OutcomeLookupTask(OutcomeLookupTask),
}

/// Where a task stands after a reply.
pub(crate) enum TaskState {
    Waiting,
    /// It awaits the reply to this request, which must go through its group's latch on this node.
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
    /// Its intent, which has this vote, is to be aborted if that is
    /// [confirmed](crate::abort_checks).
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
        if let Task::TwoPhaseCommit(it) = self { it.ticket.clone() } else { Caller::NOBODY }
    }

    /// A bit for each of its client's groups that has yet to answer a step.
    pub(crate) fn awaited(&self) -> u16 {
        match self {
            Task::TwoPhaseCommit(it) => it.awaited(),
            Task::MultiRead(it) => it.awaited,
            Task::StatusQuery(_) | Task::StatementTask(_) | Task::OutcomeLookupTask(_) => 1,
        }
    }

    /// Whether it waits for a group that is late.
    pub(crate) fn is_late(&self) -> bool {
        match self {
            Task::TwoPhaseCommit(it) => it.is_late,
            Task::MultiRead(it) => it.is_late,
            Task::StatusQuery(_) | Task::StatementTask(_) | Task::OutcomeLookupTask(_) => false,
        }
    }

    /// Acts on the time that has passed. That never ends it. A statement's own requests end at its deadline.
    pub(crate) fn inspect(&mut self, owner: u64, turn: &mut Turn<'_, T>) {
        match self {
            Task::TwoPhaseCommit(it) => it.inspect(owner, turn),
            Task::MultiRead(it) => it.inspect(turn),
            Task::StatusQuery(_) | Task::StatementTask(_) | Task::OutcomeLookupTask(_) => {}
        }
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) -> TaskState {
        match self {
            Task::TwoPhaseCommit(it) => it.hear(token, reply, turn),
            Task::StatusQuery(it) => it.hear(token, &reply, turn),
            Task::MultiRead(it) => it.hear(token, reply, turn),
            Task::StatementTask(it) => it.hear(token, reply, turn),
            Task::OutcomeLookupTask(it) => it.hear(token, &reply, turn),
        }
    }
}
