//! Brings a group to where it can give a statement that is final.
//!
//! A time beyond the group's own takes an entry first. If the time is left to the node, it must cover every
//! write that has been answered. Such a write may still be an intent here, whose time is not known. So the
//! intents that are there must end, and only then is the group's time taken.

use super::Standing;
use crate::{
    Caller,
    interface::{Action, Token, Turn, request_for},
};
use quillmark_ledger::Step;
use quillmark_model::GroupId;
use quillmark_proto::{
    Refusal, Reply, Request, Statement, limits::check_time, op::Kind, refusal::Reason,
};

pub(crate) struct Stating<T> {
    group: GroupId,
    /// Without its operation.
    request: Request,
    statement: Statement,
    ticket: Option<T>,
    awaited: Awaited,
    /// Whether the intents that it found have ended.
    has_drained: bool,
}

#[derive(Clone, Copy)]
enum Awaited {
    /// The statement, if it can be given at once.
    Try,
    Entry,
    Draining,
    /// The statement, however long that takes.
    Answer,
}

impl<T> Stating<T> {
    pub(crate) fn begin(
        (group, request, statement, ticket): (GroupId, Request, Statement, T),
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> Stating<T> {
        let (ticket, awaited) = (Some(ticket), Awaited::Try);
        let mut it = Stating { group, request, statement, ticket, awaited, has_drained: false };
        it.try_at_once(Token { owner, part: 0 }, turn);
        it
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) -> Standing {
        let Statement { after, through, .. } = self.statement;
        let is_undated = through == 0 && check_time(reply.time).is_err();
        let reply = match (self.awaited, reply.refusal().map(Refusal::reason)) {
            (Awaited::Try, _) if reply.is_held() && after.max(through) > turn.ledger_time() => {
                let message = "that time is ahead of the leader's ledger time".into();
                Refusal { message, ..Refusal::busy(10_000) }.into()
            }
            (Awaited::Try, _) if reply.is_held() => return self.wait(reply.time),
            (awaited @ (Awaited::Entry | Awaited::Draining), None) => {
                self.has_drained |= matches!(awaited, Awaited::Draining);
                return self.try_at_once(token, turn);
            }
            (_, Some(Reason::OutcomeUnknown)) => Refusal::unanswered(false, "").into(),
            (_, Some(_)) => Reply { time: 0, ..reply },
            // The group's only entries came before its leader knew the time, and no caller may name such a one.
            (_, None) if is_undated && check_time(turn.ledger_time()).is_ok() => {
                return self.await_entry();
            }
            (_, None) if is_undated && turn.outside.present.is_none() => {
                let message = "too few clocks agree on the time for a statement to be dated".into();
                Refusal { message, ..Refusal::busy(100_000) }.into()
            }
            (_, None) => reply,
        };
        turn.reply(self.ticket.take(), reply);
        Standing::Over
    }

    fn try_at_once(&mut self, token: Token, turn: &mut Turn<'_, T>) -> Standing {
        self.awaited = Awaited::Try;
        let request = self.asking_for(self.statement.clone());
        turn.actions.push(Action::Submit {
            group: self.group,
            request,
            token,
            caller: Caller::NOBODY,
        });
        Standing::Waiting
    }

    /// The group could not answer, and its own time was `time`.
    fn wait(&mut self, time: u64) -> Standing {
        let Statement { after, through, .. } = &self.statement;
        let (awaited, request) = if *after.max(through) > time {
            return self.await_entry();
        } else if *through == 0 && !self.has_drained {
            (Awaited::Draining, self.asking_for(Statement { through: time, ..<_>::default() }))
        } else {
            let through = if *through == 0 { time } else { *through };
            (Awaited::Answer, self.asking_for(Statement { through, ..self.statement.clone() }))
        };
        self.awaited = awaited;
        Standing::Asking(request)
    }

    /// Any entry brings the group's time up to the leader's.
    fn await_entry(&mut self) -> Standing {
        let ops = request_for(&Step::Forget(Vec::new())).ops;
        self.awaited = Awaited::Entry;
        Standing::Asking(Request { ops, request_id: <_>::default(), ..self.request.clone() })
    }

    fn asking_for(&self, statement: Statement) -> Request {
        Request { ops: vec![Kind::Statement(statement).into()], ..self.request.clone() }
    }
}
