//! A holder's part in reads of a busy account: it tells its time, and for a strict read it first pauses.
//!
//! A paused prepare's payments are still begun and announced. They wait just before they would be proposed.

use super::{Context, Holder, Output, Paying, holder::State};
use quillmark_ledger::{Answer, Mark, PrepareId};
use quillmark_model::Moment;
use std::mem;

pub(super) struct Pause {
    name: u64,
    /// It ends by itself then, and leaves no mark.
    pub(super) until: Moment,
    /// Who waits for its payments to end.
    askers: Vec<u64>,
    /// The ledger time that they have been told, once those have.
    reported: Option<u64>,
}

impl<T> Holder<T> {
    /// Takes a [`Step::AskHolder`](quillmark_ledger::Step::AskHolder). Its reply comes out once, among the
    /// [answers](Output::answers) of this call or a later one, with the caller's name for the `asker`.
    pub fn ask(
        &self,
        asker: u64,
        (id, pause): (PrepareId, Option<u64>),
        context: &Context<'_>,
    ) -> Output<T> {
        let (mut output, state) = (Output::default(), &mut *self.lock());
        let until = context.now + state.policy.patience;
        match (state.prepares.get_mut(&id), pause) {
            (held, None) => {
                let time = (context.next_time)();
                held.into_iter().for_each(|it| it.expect(time));
                output.answers.push((asker, Answer::Ended.at(time)));
            }
            (Some(held), Some(name)) if name != held.last_pause => {
                let new = || Pause { name, until, askers: Vec::new(), reported: None };
                held.pause.get_or_insert_with(new).askers.push(asker);
            }
            _ => output.answers.push((asker, Answer::Absent.at(0))),
        }
        Output { needs_upkeep: true, ..output }
    }

    /// Takes a [`Step::Resume`](quillmark_ledger::Step::Resume).
    pub fn resume(
        &self,
        (id, pause): (PrepareId, u64),
        mark: Option<(u64, Mark)>,
        context: &Context<'_>,
    ) -> Output<T> {
        let (mut output, state) = (Output::default(), &mut *self.lock());
        let Some(held) = state.prepares.get_mut(&id) else { return output };
        held.last_pause = pause;
        let Some(Pause { askers, reported, .. }) = held.pause.take_if(|it| it.name == pause) else {
            return output;
        };
        output.refuse(askers);
        if let Some((_, mark)) = mark.filter(|it| Some(it.0) == reported) {
            context.clock.observe(mark.time);
            (held.mark, held.due) = (Some(mark), held.due.map(|_| context.now));
        }
        state.propose_kept(&mut output);
        Output { needs_upkeep: true, ..output }
    }
}

impl<T> State<T> {
    /// Lets payments go to their payers' groups, but for those that a pause keeps back.
    pub(super) fn propose(&mut self, mut payments: Vec<Paying<T>>, output: &mut Output<T>) {
        let prepares = &mut self.prepares;
        self.kept.extend(payments.extract_if(.., |paying| {
            let ids = &paying.payment.prepares;
            let is_paused =
                ids.iter().filter_map(|id| prepares.get(id)).any(|it| it.pause.is_some());
            for id in ids.iter().filter(|_| !is_paused) {
                prepares.entry(*id).and_modify(|it| it.proposed += 1);
            }
            is_paused
        }));
        payments.splice(..0, mem::take(&mut output.proposals));
        output.proposals = payments;
    }

    fn propose_kept(&mut self, output: &mut Output<T>) {
        let kept = mem::take(&mut self.kept);
        self.propose(kept, output);
    }

    /// Answers for the pauses whose payments have ended, and ends those that have lasted too long.
    pub(super) fn tend_pauses(&mut self, context: &Context<'_>, output: &mut Output<T>) {
        for held in self.prepares.values_mut() {
            if let Some(pause) = held.pause.take_if(|it| it.until <= context.now) {
                held.last_pause = pause.name;
                output.refuse(pause.askers);
            }
            if let Some(pause) = held.pause.as_mut().filter(|_| held.proposed == 0) {
                let time = *pause.reported.get_or_insert_with(context.next_time);
                output
                    .answers
                    .extend(pause.askers.drain(..).map(|it| (it, Answer::Ended.at(time))));
            }
        }
        self.propose_kept(output);
    }

    /// Forgets a prepare that its group no longer has.
    pub(super) fn forget(&mut self, id: PrepareId, output: &mut Output<T>) {
        let pause = self.prepares.remove(&id).and_then(|it| it.pause);
        output.refuse(pause.map_or_else(Vec::new, |it| it.askers));
    }
}

impl<T> Output<T> {
    fn refuse(&mut self, askers: Vec<u64>) {
        self.answers.extend(askers.into_iter().map(|it| (it, Answer::Absent.at(0))));
    }
}
