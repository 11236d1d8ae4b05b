//! A request on its way through a latch.

use crate::{
    Caller,
    interface::{Token, accounts_of},
    parts::most_result_bytes,
};
use bytes::Bytes;
use quillmark_ledger::{Attempt, Prepare, Role, Step};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Refusal, Reply, Request, op::Kind, refusal::Reason};

/// Who waits for its reply.
pub(crate) enum Asker<T> {
    Outside(Caller<T>),
    /// With the client whose write it would start, if any.
    Task(Token, Caller<T>),
}

pub(crate) struct Waiter<T> {
    pub(crate) group: GroupId,
    pub(super) request: Request,
    pub(super) asker: Asker<T>,
    /// Those in which it may need a moment with no escrow add pending.
    pub(super) accounts: Vec<Bytes>,
    /// When its transaction was begun, if it begins work for one.
    pub(super) born: Option<u64>,
    /// Whether it asks for a vote that its coordinator will not wait long for.
    pub(super) is_perishable: bool,
    /// Whether it is a deposit, whose answer may bring a [`Demand`](quillmark_ledger::Demand).
    pub(super) is_deposit: bool,
    /// Whether it is a step that has been sent here. However late that is, each try gets a deadline of its own.
    pub(crate) lacks_deadline: bool,
    /// Whether it is a step whose copies may share one answer, and whether any that come now do.
    pub(super) is_repeatable: bool,
    pub(super) is_shared: bool,
    /// When it first waited for the answer to another copy.
    pub(super) joined_at: Option<Moment>,
    /// Present if it wants all writes held back.
    pub(super) reader: Option<Attempt>,
    /// What it could find, if it is a read.
    pub(super) most_result_bytes: usize,
    /// When it was first held.
    pub(super) since: Option<Moment>,
    /// Which of its latch's shuttings is for its sake, once it has been held.
    pub(super) shutting: u64,
    /// When it last went to the replica.
    pub(crate) submitted_at: Moment,
    /// Whether it was last held by a transaction that it must give way to.
    pub(super) is_outranked: bool,
    /// Its latch's count of progress when it was last tried.
    pub(super) tried_at: Option<u64>,
}

impl<T> Waiter<T> {
    /// `step` is what `request` holds, if it holds one.
    pub(crate) fn new(
        group: GroupId,
        request: Request,
        step: Option<&Step>,
        asker: Asker<T>,
    ) -> Self {
        let is_statement = request.ops.iter().any(|op| matches!(op.kind, Some(Kind::Statement(_))));
        let accounts = match step {
            Some(step) => accounts_of(step),
            None if is_statement => Vec::new(),
            None => vec![request.account.clone()],
        };
        let born = match step {
            // It is needed by no transaction that has begun, so it never passes a latch that is
            // shut.
            Some(Step::Open(..)) => Some(u64::MAX),
            _ => step.and_then(Step::work).map(|work| work.attempt.born),
        };
        let (reader, most_result_bytes) = match step {
            Some(Step::Read { reader, legs } | Step::ReadAgain { reader, legs, .. }) => {
                (*reader, most_result_bytes(&legs.legs))
            }
            _ => (None, 0),
        };
        let is_repeatable = match step {
            Some(Step::Prepare(prepare, _)) => matches!(prepare.role, Role::Away { .. }),
            Some(Step::Resolve(..) | Step::Decide(..)) => true,
            // One without legs only renews a lease.
            Some(Step::Read { legs, .. } | Step::ReadAgain { legs, .. }) => !legs.legs.is_empty(),
            _ => false,
        };
        Waiter {
            is_repeatable: is_repeatable && matches!(asker, Asker::Outside(_)),
            is_shared: false,
            joined_at: None,
            group,
            request,
            asker,
            accounts,
            born,
            is_perishable: matches!(
                step,
                Some(Step::Prepare(Prepare { role: Role::Away { .. }, .. }, _))
            ),
            is_deposit: matches!(step, Some(Step::Deposit(_))),
            reader,
            most_result_bytes,
            lacks_deadline: false,
            since: None,
            shutting: 0,
            submitted_at: Moment::default(),
            is_outranked: false,
            tried_at: None,
        }
    }

    /// Whether it wants some account, and begins no transaction.
    pub(super) fn is_plain(&self) -> bool {
        self.born.is_none() && !self.accounts.is_empty()
    }

    pub(super) fn repeatable_step(&self) -> Option<&Bytes> {
        match self.request.ops.first()?.kind.as_ref()? {
            Kind::Step(step) if self.is_repeatable => Some(step),
            _ => None,
        }
    }

    /// One that was held until its deadline is told of the intent, and not that it came too late.
    pub(crate) fn explain(&self, reply: Reply, unix_micros: u64) -> Reply {
        let is_late = |it: &Refusal| {
            it.reason() == Reason::Expired && self.request.deadline_unix_micros <= unix_micros
        };
        match self.since.and(reply.refusal()).is_some_and(is_late) {
            true => {
                let message = "an undecided transaction has held it up until its deadline".into();
                Refusal { message, ..Refusal::busy(10_000) }.into()
            }
            false => reply,
        }
    }
}
