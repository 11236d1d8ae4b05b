//! Brings a group to where it can give a statement that is final.
//!
//! A time beyond the group's own takes an entry first. If the time is left to the node, it must cover every
//! write that has been answered. Such a write may still be an intent here, whose time is not known. So the
//! intents that are there must end, and only then is the group's time taken. Or it may be a payment under a standing
//! prepare, whose credit has not come. Its holder's time is beyond that, so each holder is asked.

use super::TaskState;
use crate::{
    Caller,
    interface::{Action, LATE_AFTER, Token, Turn, request_for},
    standing::address_of,
};
use quillmark_ledger::{Answer, Step, Survey};
use quillmark_model::GroupId;
use quillmark_proto::{
    Refusal, Reply, Request, Statement, limits::check_time, op::Kind, refusal::Reason,
};

pub(crate) struct StatementTask<T> {
    group: GroupId,
    /// Without its operation.
    request: Request,
    statement: Statement,
    ticket: Option<T>,
    awaited: Awaited,
    /// Present once all holders have been heard. No payment that was answered before it came has a later time.
    holders_time: Option<u64>,
    /// Whether the intents that it found have ended.
    has_drained: bool,
    /// The time that it is to end at. It is 0 while that is left open.
    through: u64,
}

#[derive(Clone, Copy)]
enum Awaited {
    /// The statement, if it can be given at once.
    Try,
    Entry,
    Survey,
    /// So many have yet to answer. It has the group's time, and the greatest of theirs unless one has failed.
    Holders {
        left: usize,
        time: u64,
        latest: Option<u64>,
    },
    Draining,
    /// The statement, however long that takes.
    Answer,
}

impl<T> StatementTask<T> {
    pub(crate) fn begin(
        (group, request, statement, ticket): (GroupId, Request, Statement, T),
        has_prepares: bool,
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> StatementTask<T> {
        let (ticket, awaited) = (Some(ticket), Awaited::Try);
        let (holders_time, has_drained, through) = (None, false, statement.through);
        let mut it = StatementTask {
            group,
            request,
            statement,
            ticket,
            awaited,
            holders_time,
            has_drained,
            through,
        };
        let token = Token { owner, part: 0 };
        _ = if has_prepares && through == 0 {
            it.survey(token, turn)
        } else {
            it.try_at_once(token, turn)
        };
        it
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) -> TaskState {
        let Statement { after, through, .. } = self.statement;
        let is_undated = through == 0 && check_time(reply.time).is_err();
        let reply = match (self.awaited, reply.refusal().map(Refusal::reason)) {
            (Awaited::Try, _) if reply.is_held() && after.max(through) > turn.ledger_time() => {
                let message = "that time is ahead of the leader's ledger time".into();
                Refusal { message, ..Refusal::busy(10_000) }.into()
            }
            (Awaited::Try, _) if reply.is_held() => return self.wait(reply.time, token, turn),
            (Awaited::Survey, None) if let Some(Answer::Survey(it)) = Answer::of(&reply) => {
                return self.ask_holders(it, reply.time, token, turn);
            }
            (Awaited::Holders { left, time, latest }, _) => {
                let is_told = Answer::of(&reply) == Some(Answer::Ended);
                let latest = latest.filter(|_| is_told).map(|it| it.max(reply.time));
                return self.await_holders((left - 1, time, latest), token, turn);
            }
            (awaited @ (Awaited::Entry | Awaited::Draining), None) => {
                self.has_drained |= matches!(awaited, Awaited::Draining);
                return self.try_at_once(token, turn);
            }
            (_, Some(Reason::OutcomeUnknown)) => Refusal::unanswered(false, "").into(),
            (_, Some(_)) => Reply { time: 0, ..reply },
            // The group's only entries came before its leader knew the time, and no caller may name such a one.
            (_, None) if is_undated && check_time(turn.ledger_time()).is_ok() => {
                self.through = 0;
                return self.await_entry();
            }
            (_, None) if is_undated && turn.outside.write_time.is_none() => {
                let message = "too few clocks agree on the time for a statement to be dated".into();
                Refusal { message, ..Refusal::busy(100_000) }.into()
            }
            (_, None) => reply,
        };
        turn.reply(self.ticket.take(), reply);
        TaskState::Over
    }

    fn try_at_once(&mut self, token: Token, turn: &mut Turn<'_, T>) -> TaskState {
        self.awaited = Awaited::Try;
        self.submit(self.asking_for_all(), token, turn)
    }

    fn survey(&mut self, token: Token, turn: &mut Turn<'_, T>) -> TaskState {
        let ops = request_for(&Step::Survey(self.request.account.clone())).ops;
        self.awaited = Awaited::Survey;
        self.submit(Request { ops, ..self.request.clone() }, token, turn)
    }

    fn submit(&self, request: Request, token: Token, turn: &mut Turn<'_, T>) -> TaskState {
        turn.actions.push(Action::Submit {
            group: self.group,
            request,
            token,
            caller: Caller::NOBODY,
        });
        TaskState::Waiting
    }

    /// The survey was made at this `time` of the group.
    fn ask_holders(
        &mut self,
        survey: Survey,
        time: u64,
        token: Token,
        turn: &mut Turn<'_, T>,
    ) -> TaskState {
        self.has_drained |= !survey.has_intents;
        for &(id, (node, holder)) in &survey.holders {
            let step = Step::AskHolder { holder, id, pause: None };
            turn.call_for(LATE_AFTER, address_of(node), &step, token);
        }
        self.await_holders((survey.holders.len(), time, Some(0)), token, turn)
    }

    fn await_holders(
        &mut self,
        (left, time, latest): (usize, u64, Option<u64>),
        token: Token,
        turn: &mut Turn<'_, T>,
    ) -> TaskState {
        if left > 0 {
            self.awaited = Awaited::Holders { left, time, latest };
            return TaskState::Waiting;
        }
        self.holders_time = latest;
        match latest {
            // The prepare of one that is gone must be recovered first.
            None => self.drain(time),
            Some(_) if self.statement.after > time => self.try_at_once(token, turn),
            Some(_) => self.wait(time, token, turn),
        }
    }

    /// The group could not answer, and its own time was `time`.
    fn wait(&mut self, time: u64, token: Token, turn: &mut Turn<'_, T>) -> TaskState {
        if self.through == 0 && self.statement.after <= time {
            let Some(holders_time) = self.holders_time else { return self.survey(token, turn) };
            if !self.has_drained {
                return self.drain(time);
            }
            self.through = time.max(holders_time);
        }
        if self.statement.after.max(self.through) > time {
            if self.statement.after > time || self.holders_time.is_none_or(|it| it < self.through) {
                return self.await_entry();
            }
            // It must wait for deposits anyway. The entry matters only if the prepares have just ended.
            let token = Token { owner: turn.new_owner(), part: 0 };
            self.submit(self.entry(), token, turn);
        }
        self.awaited = Awaited::Answer;
        TaskState::Asking(self.asking_for_all())
    }

    fn drain(&mut self, time: u64) -> TaskState {
        self.awaited = Awaited::Draining;
        TaskState::Asking(self.asking_for(Statement { through: time, ..<_>::default() }))
    }

    fn await_entry(&mut self) -> TaskState {
        self.awaited = Awaited::Entry;
        TaskState::Asking(self.entry())
    }

    /// Any entry brings the group's time up to the leader's.
    fn entry(&self) -> Request {
        let ops = request_for(&Step::Forget(Vec::new())).ops;
        Request { ops, request_id: <_>::default(), ..self.request.clone() }
    }

    fn asking_for_all(&self) -> Request {
        self.asking_for(Statement { through: self.through, ..self.statement.clone() })
    }

    fn asking_for(&self, statement: Statement) -> Request {
        Request { ops: vec![Kind::Statement(statement).into()], ..self.request.clone() }
    }
}
