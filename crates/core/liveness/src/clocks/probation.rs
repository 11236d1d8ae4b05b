//! How a node that has just started takes up the present of a neighbour whose clock does not show it.
//!
//! That neighbour's word does not say when it was sent, and its time is early by as long as it took. So at first it only holds ledger
//! time back. It dates writes, and is passed on, once a later word has borne it out, and the heartbeat after that has proved to be fresh.

use super::{Clocks, TOLERANCE_MICROS, agree, origin, quorum::ROLL_CALL};
use quillmark_model::{Moment, NodeId, STEP_PROBATION};
use serde::{Deserialize, Serialize};
use std::{mem, time::Duration};

/// Words must agree for this long. A fresh heartbeat may follow an old word whose own was lost.
const AGREEING_FOR: Duration = Duration::from_millis(500);

/// A step of the clocks that a node does not trust. A node that has started since did not see it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probation {
    /// The time without that step.
    steady_unix_micros: u64,
    /// For how much longer it will keep to that, at least.
    left: Duration,
}

/// A neighbour's latest word, which is of unknown age.
#[derive(Debug)]
pub(super) struct Unconfirmed {
    origin: i64,
    /// `None` if too few clocks have stepped for a probation to begin.
    until: Option<Moment>,
    /// Whether its sender's next heartbeat has yet to come.
    awaits_heartbeat: bool,
    heard_at: Moment,
    /// Since when each word has given the time of the one before.
    agreeing_since: Moment,
}

impl Clocks {
    pub(crate) fn probation(&self) -> Option<Probation> {
        let (origin, left) = (self.present.get()?, self.present.probation_left(self.now));
        (self.verdict.has_present && (left.is_some() || !self.is_borne_out())).then(|| Probation {
            steady_unix_micros: self.now.0.saturating_add_signed(origin),
            left: left.unwrap_or(STEP_PROBATION),
        })
    }

    /// Takes in a neighbour's word, if the step came too early for this node to see it.
    pub(crate) fn join(&mut self, from: NodeId, word: Probation) {
        let Probation { steady_unix_micros, left } = word;
        let Some(lasted) = STEP_PROBATION.checked_sub(left) else { return };
        let has_missed_it = self.present.since.is_none_or(|since| self.now - since < lasted);
        if has_missed_it && !self.has_taken_word && self.present.probation_left(self.now).is_none()
        {
            let (origin, heard_at) = (origin(steady_unix_micros, self.now), self.now);
            let earlier = self.unconfirmed.get(&from).filter(|it| agree(it.origin, origin));
            let agreeing_since = earlier.map_or(heard_at, |it| it.agreeing_since);
            let until = (!lasted.is_zero()).then(|| self.now + left);
            let word =
                Unconfirmed { origin, until, awaits_heartbeat: true, heard_at, agreeing_since };
            self.unconfirmed.insert(from, word);
        }
    }

    /// A heartbeat has come. One that was sent after the word arrived shows only that the word's own was lost.
    pub(crate) fn confirm(&mut self, from: NodeId, sent_after: Option<Moment>) {
        let fresh = sent_after.filter(|it| self.now.0 - it.0 <= TOLERANCE_MICROS);
        if let Some(word) = self.unconfirmed.get_mut(&from)
            && mem::take(&mut word.awaits_heartbeat)
            && word.heard_at - word.agreeing_since >= AGREEING_FOR
            && fresh.is_some_and(|sent| sent <= word.heard_at)
            && self.present.get().is_none_or(|own| word.contradicts(own))
        {
            self.present.take_up(word.origin, word.until, self.now);
            self.has_taken_word = true;
            self.unconfirmed.clear();
        }
    }

    /// The earliest time to which a word may yet take the present back. One that nobody has repeated is dropped.
    pub(super) fn objection(&mut self) -> Option<i64> {
        self.unconfirmed.retain(|_, it| self.now - it.heard_at < ROLL_CALL);
        let own = self.present.origin?;
        self.unconfirmed.values().filter(|it| it.contradicts(own)).map(|it| it.origin).min()
    }
}

impl Unconfirmed {
    fn contradicts(&self, present: i64) -> bool {
        self.origin < present && !agree(self.origin, present)
    }
}
