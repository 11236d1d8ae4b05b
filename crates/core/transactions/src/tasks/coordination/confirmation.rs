//! What a coordinator does before it aborts an attempt that a successor may have committed.
//!
//! A leader that wakes from a pause would put the abort in its own log, where a revival could make it stand.
//! So the coordinator first reads the home, which only a leader with a majority can answer. A successor's search does the same.

use super::{Awaited, Coordination, HOME};
use crate::interface::Turn;
use quillmark_ledger::{Answer, Step, Verdict};
use quillmark_proto::{Reply, refusal::Reason};

impl<T> Coordination<T> {
    /// Whether `verdict` must wait for that read, which this begins if need be.
    pub(super) fn awaits_confirmation(
        &mut self,
        verdict: &Verdict,
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> bool {
        let home = &self.participants[HOME];
        let may_have_successor =
            self.may_repeat || turn.outside.now - home.asked_at >= turn.patience;
        if let (Some(through), None) = (home.vote, &home.awaited)
            && may_have_successor
            && !self.is_confirmed
            && !matches!(verdict, Verdict::Commit(_))
        {
            let step = Step::Search { through, from: self.attempt };
            self.ask(HOME, &step, Awaited::Confirmation, owner, turn);
        }
        self.participants[HOME].awaited.is_some()
    }

    /// An intent that a revival has inherited is left to its traces.
    pub(super) fn note_confirmation(
        &mut self,
        answer: Option<Answer>,
        reply: &Reply,
        turn: &mut Turn<'_, T>,
    ) {
        self.is_confirmed = match answer {
            Some(Answer::Inherited(all, _)) => {
                all.iter().all(|(it, traces)| it.attempt != self.attempt || traces.is_none())
            }
            Some(_) => true,
            // A home that is overloaded must still get rid of its intents.
            None => reply.refusal().is_some_and(|it| it.reason() == Reason::Busy),
        };
        if !self.is_confirmed {
            self.note_decision(None, turn);
        }
    }
}
