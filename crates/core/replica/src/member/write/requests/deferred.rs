//! Legs that wait in the node's [wait queue](crate::budget::wait_queue) for memory. They stay out
//! of the queue, and so hold up nothing.

use super::Requests;
use crate::{
    Turn,
    apply::Answer,
    budget::wait_queue::{Place, PriorityReservation},
    member::write::waiting::Waiting,
};
use quillmark_ledger::Answer as StepAnswer;
use quillmark_model::{Moment, Position};
use quillmark_proto::Refusal;
use std::{mem, time::Duration};

/// Nothing tells a group that another has freed memory.
const POLL: Duration = Duration::from_millis(10);
/// How long a leg waits behind an earlier transaction. The earliest waits twice that, and so outlasts any deadlock between nodes.
const TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Deferred<T> {
    pub(super) leg: Waiting<T>,
    place: Place,
    since: Moment,
}

/// The right of way of a leg that has been taken.
#[derive(Hash)]
pub(crate) struct Privilege {
    _right: PriorityReservation,
    /// Its intent reserves more than this.
    pub(crate) bytes: u32,
}

impl<T> Requests<T> {
    pub(crate) fn defer(&mut self, mut leg: Waiting<T>, rank: u128, turn: &Turn<'_, T>) {
        leg.promise = None;
        self.deferred.push(Deferred { leg, place: turn.budget.line.join(rank), since: turn.now });
        self.poll_at = turn.now;
    }

    /// Queues those that may go on, and refuses those that have waited too long.
    #[cold]
    pub(super) fn poll_deferred(&mut self, turn: &mut Turn<'_, T>) {
        self.poll_at = turn.now + POLL;
        for Deferred { mut leg, place, since } in mem::take(&mut self.deferred) {
            let right = place.ask(turn.now);
            let time_limit = if matches!(right, Err(true)) { TIMEOUT } else { 2 * TIMEOUT };
            if turn.now - since >= time_limit
                || leg.request.deadline_unix_micros <= turn.unix_micros
            {
                let message = "other transactions that move large values go first".into();
                turn.refuse(leg.ticket, Refusal { message, ..Refusal::busy(100_000) });
                continue;
            }
            let promise = match right {
                _ if turn.budget.is_exhausted() => None,
                Ok(_right) => {
                    leg.privilege = Some(Box::new(Privilege { _right, bytes: leg.allowance / 2 }));
                    Some(turn.budget.promise_anyway(leg.weight()))
                }
                Err(_) => turn.budget.promise(leg.weight(), true),
            };
            leg.promise = promise.map(Box::new);
            match leg.promise {
                Some(_) => self.enqueue(leg),
                None => self.deferred.push(Deferred { leg, place, since }),
            }
        }
    }

    /// That of a leg in the entry at `position`, if it has become an intent.
    pub(crate) fn take_privilege(
        &mut self,
        position: Position,
        answers: &[Answer],
    ) -> Option<Box<Privilege>> {
        let proposal = self.proposals.front_mut().filter(|it| it.position == position)?;
        let (place, privilege) = proposal.privilege.take()?;
        let Answer::Reply(reply) = answers.get(place)? else { return None };
        matches!(StepAnswer::of(reply), Some(StepAnswer::Vote(_))).then_some(privilege)
    }
}
