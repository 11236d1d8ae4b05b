//! A read of several accounts at one instant.
//!
//! It reads all their groups, again and again, until no group's version has changed between two passes. It
//! writes nothing, and leaves no lock. Once two have differed, it has the groups' leaders hold writes back.

use super::Standing;
use crate::{
    gates::PATIENCE,
    interface::{Token, Turn},
    parts::Part,
};
use quillmark_ledger::{Attempt, Step};
use quillmark_model::Moment;
use quillmark_proto::{
    LegResult, OpResult, Refusal, Reply, Transact, refusal::Reason, reply::Outcome,
};
use std::{mem, time::Duration};

/// Gates keep back what is born this long after it asks them to. All have heard by then, so no transaction
/// gets an intent in one group and is kept out of another.
const NOTICE: Duration = Duration::from_millis(5);

pub(crate) struct Reading<T> {
    name: Attempt,
    transact: Transact,
    parts: Vec<Part>,
    deadline: u64,
    began: Moment,
    ticket: Option<T>,
    /// The replies of the last whole pass, and of the present one.
    earlier: Vec<Reply>,
    present: Vec<Reply>,
    awaited: usize,
    holds_writes: bool,
}

impl<T> Reading<T> {
    pub(crate) fn begin(
        (name, transact, deadline, ticket): (Attempt, Transact, u64, T),
        parts: Vec<Part>,
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> Reading<T> {
        let mut reading = Reading {
            name,
            parts,
            transact,
            deadline,
            began: turn.outside.now,
            ticket: Some(ticket),
            earlier: Vec::new(),
            present: Vec::new(),
            awaited: 0,
            holds_writes: false,
        };
        reading.begin_pass(owner, turn);
        reading
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) -> Standing {
        self.present[usize::from(token.part)] = reply;
        self.awaited -= 1;
        if self.awaited == 0 && self.ticket.is_some() {
            match self.conclude(turn) {
                Some(reply) => self.end(reply, token.owner, turn),
                None => {
                    if !self.earlier.is_empty() && !mem::replace(&mut self.holds_writes, true) {
                        self.name.born =
                            turn.ledger_time().saturating_add(NOTICE.as_nanos() as u64);
                    }
                    self.begin_pass(token.owner, turn);
                }
            }
        }
        if self.awaited == 0 { Standing::Over } else { Standing::Waiting }
    }

    /// Any gates that it has shut open by themselves.
    pub(crate) fn answer_overdue(&mut self, turn: &mut Turn<'_, T>) {
        turn.reply(self.ticket.take(), Refusal::new(Reason::Expired, ""));
    }

    fn begin_pass(&mut self, owner: u64, turn: &mut Turn<'_, T>) {
        self.earlier = mem::replace(&mut self.present, vec![Reply::default(); self.parts.len()]);
        let reader = self.holds_writes.then_some(self.name);
        let look = |part: &Part| Step::Look { legs: part.cut_from(&self.transact), reader };
        self.awaited = self.ask_all(look, owner, turn);
    }

    fn end(&mut self, reply: Reply, owner: u64, turn: &mut Turn<'_, T>) {
        turn.reply(self.ticket.take(), reply);
        if self.holds_writes {
            self.awaited = self.ask_all(|_| Step::Release(self.name), owner, turn);
        }
    }

    fn ask_all(&self, step: impl Fn(&Part) -> Step, owner: u64, turn: &mut Turn<'_, T>) -> usize {
        for (place, part) in (0..).zip(&self.parts) {
            turn.call(part.group, &step(part), Token { owner, part: place });
        }
        self.parts.len()
    }

    /// What the client is told after a pass, unless it takes another.
    fn conclude(&mut self, turn: &Turn<'_, T>) -> Option<Reply> {
        let refusal = self.present.iter().find_map(Reply::refusal);
        let versions = |pass: &[Reply]| pass.iter().map(|it| it.version).collect::<Vec<_>>();
        let is_one_instant =
            self.parts.len() == 1 || versions(&self.earlier) == versions(&self.present);
        Some(match refusal {
            None if is_one_instant => self.assemble(),
            Some(refusal) if refusal.reason() == Reason::Invalid => refusal.clone().into(),
            _ if self.deadline <= turn.outside.unix_micros => {
                Refusal::new(Reason::Expired, "").into()
            }
            None if turn.outside.now - self.began < PATIENCE => return None,
            _ => {
                let message = "a leg's group kept changing, or was busy or out of reach".into();
                Refusal { message, ..Refusal::busy(10_000) }.into()
            }
        })
    }

    fn assemble(&mut self) -> Reply {
        let mut legs = vec![LegResult::default(); self.transact.legs.len()];
        for (part, reply) in self.parts.iter().zip(&mut self.present) {
            if let Some(Outcome::Done(done)) = reply.outcome.take() {
                let found = done.results.into_iter().flat_map(|result| result.legs);
                part.legs.iter().zip(found).for_each(|(&place, leg)| legs[place] = leg);
            }
        }
        let time = legs.iter().map(|leg| leg.time).max().unwrap_or(0);
        match LegResult::fit(&mut legs) {
            Ok(()) => Reply::done(OpResult { legs, ..OpResult::default() }, time),
            Err(refusal) => refusal.into(),
        }
    }
}
