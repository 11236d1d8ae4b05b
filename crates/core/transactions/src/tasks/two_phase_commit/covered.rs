//! A transaction of which some groups have voted in advance, by standing prepares, and the others must be asked.
//!
//! That is the usual payment to a merchant who is only warm, with a fee. Once the others have voted, the home's entry
//! commits it and keeps the credits in its outbox. If that entry cannot be made, the covered groups are asked after all.

use super::{HOME, Participant, TwoPhaseCommit, prepare_for};
use crate::{interface::Turn, parts::Part};
use quillmark_ledger::{Conclusion, Payment, Prepare};

/// The groups that are no participants, since they have standing prepares.
pub(super) struct Covered {
    parts: Vec<Part>,
    /// What the home is to be asked if the payment has no effect. It is present while that is under way.
    fallback: Option<Box<Prepare>>,
}

impl Covered {
    pub(super) fn new(parts: Vec<Part>) -> Covered {
        Covered { parts, fallback: None }
    }
}

impl<T> TwoPhaseCommit<T> {
    /// What the home is asked in place of `prepare`, given the `votes` of all other participants.
    pub(super) fn pay(&mut self, prepare: Box<Prepare>, votes: Vec<u64>) -> Box<Payment> {
        let legs = self.participants[1..].iter().map(|it| it.part.mask()).sum();
        let (work, others) = (prepare.work.clone(), prepare.role.others()[..votes.len()].to_vec());
        self.covered.as_mut().expect("only then is it a payment").fallback = Some(prepare);
        let conclusion = Some(Conclusion { legs, others, votes, forgotten: Vec::new() }.into());
        Payment { work, prepares: <_>::default(), expiry: 0, conclusion }.into()
    }

    /// Asks the covered groups for their votes, if what has had no effect at the home was a payment.
    pub(super) fn fall_back(&mut self, owner: u64, turn: &mut Turn<'_, T>) -> bool {
        let Some(prepare) = self.covered.as_mut().and_then(|it| it.fallback.take()) else {
            return false;
        };
        let voters = self.participants.len();
        self.uncover();
        let parts = Vec::from_iter(self.participants.iter().map(|it| it.part.clone()));
        self.unsent =
            (voters..parts.len()).map(|it| prepare_for(it, &parts, &prepare.work)).collect();
        (self.withheld, self.participants[HOME].awaited) = (Some(prepare), None);
        self.ask_others(owner, turn);
        true
    }

    /// Makes them participants that have not voted. Only a payment may commit without their votes.
    pub(super) fn uncover(&mut self) {
        let parts = self.covered.take().into_iter().flat_map(|it| it.parts);
        self.participants.extend(parts.map(Participant::new));
    }
}
