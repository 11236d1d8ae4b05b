//! What a holder does on its coordinator's thread: it opens and ends prepares, deposits, and
//! settles unknown outcomes.

use super::{
    Context, Holder, Output,
    held_prepare::{HeldPrepare, Phase},
    holder::State,
};
use crate::{Token, interface::request_for};
use quillmark_ledger::{Answer, Collection, Demand, PrepareId, StandingPrepare, Step};
use quillmark_model::{Checkpoint, GroupId, Moment};
use quillmark_proto::Reply;
use rustc_hash::FxHashMap;
use std::{mem, time::Duration};

/// How long a step that was refused waits for its next try.
const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Upkeep {
    /// The calls that are unanswered, by their tokens' owners.
    questions: FxHashMap<u64, Question>,
    last_owner: u64,
    /// Each with the moment at which it is to be sent.
    outcome_queries: Vec<(OutcomeQuery, Moment)>,
    period_ends_at: Moment,
}

enum Question {
    Open(PrepareId),
    Deposit(PrepareId),
    OutcomeQuery(OutcomeQuery),
}

/// Finds out whether a payment with an unknown outcome owes a credit. It counts as under way until then.
struct OutcomeQuery {
    id: PrepareId,
    payer: GroupId,
    born: u64,
    step: Collection,
}

impl Upkeep {
    pub(super) fn query_outcome(&mut self, id: PrepareId, payer: GroupId, born: u64) {
        let step = Collection::new(id, born, 0);
        self.outcome_queries.push((OutcomeQuery { id, payer, born, step }, Moment::default()));
    }

    fn ask<T>(&mut self, group: GroupId, step: &Step, question: Question, output: &mut Output<T>) {
        self.last_owner += 1;
        self.questions.insert(self.last_owner, question);
        output.calls.push((group, request_for(step), Token::for_holder(self.last_owner)));
    }
}

impl<T> Holder<T> {
    /// Takes the `replies` to its calls, and does what is due. Also returns when it must next be called.
    pub fn tend(
        &self,
        replies: Vec<(Token, Reply)>,
        context: &Context<'_>,
    ) -> (Output<T>, Option<Moment>) {
        let (mut output, state) = (Output::default(), &mut *self.lock());
        for (token, reply) in replies {
            context.clock.observe(reply.time);
            match state.upkeep.questions.remove(&token.owner).expect("each call has one reply") {
                Question::Open(id) => state.hear_vote(id, &reply, context),
                Question::Deposit(id) => state.hear_receipt(id, &reply, context, &mut output),
                Question::OutcomeQuery(query) => state.hear_payer(query, &reply, context.now),
            }
        }
        state.watch_neighbour(context, &mut output);
        state.tend_pauses(context, &mut output);
        let mut waiting = mem::take(&mut state.waiting);
        state.pacing.release(&mut waiting, context.now, &mut output);
        state.begin_all(waiting, context, &mut output);
        state.send_what_is_due(context, &mut output);
        state.advance_checkpoint(context);
        output.needs_upkeep = false;
        (output, state.timer(context.now))
    }
}

impl<T> State<T> {
    fn hear_vote(&mut self, id: PrepareId, reply: &Reply, context: &Context<'_>) {
        let held = self.prepares.get_mut(&id).expect("only an answer ends it");
        held.due = Some(self.policy.next_deposit(context));
        let answer = Answer::of(reply);
        if let Some(Answer::Standing(terms, _)) = answer {
            held.hear(terms, context.now);
            if held.phase != Phase::Ending && !terms.is_sealed {
                return held.phase = Phase::Open;
            }
        } else {
            // Some copy of the step may have been granted. If so, a deposit that has nothing ends it.
            held.through = 0;
            self.busy.note_refusal(&held.payee.account);
        }
        self.retire(id, false, context);
    }

    fn hear_receipt(
        &mut self,
        id: PrepareId,
        reply: &Reply,
        context: &Context<'_>,
        output: &mut Output<T>,
    ) {
        let held = self.prepares.get_mut(&id).expect("only an answer ends it");
        match Answer::of(reply) {
            Some(Answer::Standing(terms, demand)) if terms.through >= held.through => {
                held.hear(terms, context.now);
                let is_wanted =
                    demand == Demand::Hurry && !held.is_too_early() || held.mark.is_some();
                let is_urgent = is_wanted || held.is_behind || held.is_drained();
                held.due =
                    Some(if is_urgent { context.now } else { self.policy.next_deposit(context) });
                if demand == Demand::End || terms.is_sealed || held.is_half_spent() {
                    self.retire(id, true, context);
                }
            }
            // It has ended. Or a forced recovery has lost deposits, which only a recovery can make
            // up for.
            Some(_) => {
                self.retire(id, false, context);
                self.forget(id, output);
            }
            None => {
                held.awaited.clear();
                held.due = Some(context.now + RETRY_AFTER);
            }
        }
    }

    fn hear_payer(&mut self, mut query: OutcomeQuery, reply: &Reply, now: Moment) {
        let Some(held) = self.prepares.get_mut(&query.id) else { return };
        let Some(Answer::Credits(credits, next)) = Answer::of(reply) else {
            return self.upkeep.outcome_queries.push((query, now + RETRY_AFTER));
        };
        held.owed.add_all(&credits);
        match next {
            Some(next) => {
                query.step = next;
                self.upkeep.outcome_queries.push((query, now));
            }
            None => _ = (held.end_payment(query.born), held.end_proposal()),
        }
    }

    /// Ends the prepares that were hardly used in the last period.
    pub(super) fn begin_period_if_due(&mut self, context: &Context<'_>, output: &mut Output<T>) {
        if context.now < self.upkeep.period_ends_at {
            return;
        }
        self.upkeep.period_ends_at = context.now + self.policy.period;
        self.busy.begin_period();
        let least = self.policy.busy_credits.div_ceil(4);
        let is_idle = |it: &mut HeldPrepare| (mem::take(&mut it.uses) < least).then_some(it.id);
        for id in Vec::from_iter(self.prepares.values_mut().filter_map(is_idle)) {
            self.retire(id, false, context);
            output.needs_upkeep = true;
        }
    }

    /// Turns to another if it is late or unfit. A prepare never changes its neighbour, so all are replaced.
    fn watch_neighbour(&mut self, context: &Context<'_>, output: &mut Output<T>) {
        let (neighbour, patience) = (self.announcer.neighbour, self.policy.patience);
        let mut is_late = false;
        while let Some((to, payments)) =
            self.announcer.take_overdue(|sent_at| context.now - sent_at >= patience)
        {
            is_late |= Some(to) == neighbour;
            for paying in payments {
                self.end_at(&paying, None);
                output.decline(paying);
            }
        }
        if self.current.is_empty() || !self.policy.has_neighbour {
            return;
        }
        let last = neighbour.map_or(context.process.0, |it| it.0);
        if is_late || (context.neighbour_after)(last.wrapping_sub(1)) != neighbour {
            self.choose_neighbour(last, context);
            let current = Vec::from_iter(self.current.values().copied());
            current.into_iter().for_each(|id| self.retire(id, true, context));
        }
    }

    fn send_what_is_due(&mut self, context: &Context<'_>, output: &mut Output<T>) {
        let State { prepares, payers, upkeep, .. } = self;
        for held in prepares.values_mut() {
            // A request may be waiting for the last deposit, so that goes as soon as it can.
            let is_last = held.is_drained() && !held.has_sent_last;
            let is_due = |at| at <= context.now || is_last || held.has_awaited_deposit();
            // A span must not pass the mark before that is known.
            if held.pause.is_some() || !held.due.is_some_and(is_due) {
                continue;
            }
            let (id, time) = (held.id, (context.next_time)());
            (held.due, held.has_sent_last) = (None, held.is_drained());
            if let Phase::Opening { .. } = held.phase {
                let (payee, holder, neighbour) =
                    (held.payee.clone(), context.process, held.neighbour);
                let prepare =
                    StandingPrepare { id, payee, holder, neighbour, payers: held.offer(payers) };
                upkeep.ask(
                    held.group,
                    &Step::Open(prepare.into(), time),
                    Question::Open(id),
                    output,
                );
            } else {
                let step = Step::Deposit(held.deposit(time, payers));
                upkeep.ask(held.group, &step, Question::Deposit(id), output);
                output.calls.last_mut().expect("it has asked").1.account =
                    held.payee.account.clone();
            }
        }
        for (query, at) in mem::take(&mut upkeep.outcome_queries) {
            if at > context.now {
                upkeep.outcome_queries.push((query, at));
            } else if prepares.contains_key(&query.id) {
                let (payer, step) = (query.payer, Step::Collect(query.step.clone()));
                upkeep.ask(payer, &step, Question::OutcomeQuery(query), output);
            }
        }
    }

    fn advance_checkpoint(&mut self, context: &Context<'_>) {
        let Some(deposited) = self.prepares.values().map(|it| it.through).min() else { return };
        let through = (context.next_time)();
        let oldest = self.prepares.values().filter_map(HeldPrepare::oldest_payment).min();
        self.announcer
            .advance(deposited, Checkpoint { born_before: oldest.unwrap_or(through), through });
    }

    fn timer(&self, now: Moment) -> Option<Moment> {
        let is_idle =
            self.prepares.is_empty() && self.waiting.is_empty() && self.announcer.is_idle();
        let inspection = (!is_idle).then(|| now + self.policy.patience / 3);
        let deposits =
            self.prepares.values().filter_map(|it| it.pause.as_ref().map(|it| it.until).or(it.due));
        deposits
            .chain(self.upkeep.outcome_queries.iter().map(|it| it.1))
            .chain(inspection)
            .chain(self.pacing.timer())
            .min()
    }
}

impl super::Policy {
    /// All nodes deposit at the same times of day, so that their deposits share an entry.
    fn next_deposit(&self, context: &Context<'_>) -> Moment {
        let interval = self.interval.as_micros() as u64;
        context.now + Duration::from_micros(interval - context.unix_micros % interval)
    }
}
