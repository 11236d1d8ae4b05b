//! How a node that has just started takes up its neighbours' probation of a step ahead.
//!
//! Their word does not say when it was sent, and its time is early by as long as it took. So at first it only holds ledger
//! time back. It dates writes, and is passed on, once a later word has borne it out, and the heartbeat after that has proved to be fresh.

use super::{Clocks, TOLERANCE_MICROS, origin, present::ROLL_CALL};
use quillmark_model::{Moment, NodeId, STEP_PROBATION};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Words must agree for this long. A fresh heartbeat may follow an old word whose own was lost.
const AGREEING_FOR: Duration = Duration::from_millis(500);

/// A step ahead that a node does not yet trust. A node that has started since did not see it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probation {
    /// The time without that step.
    steady_unix_micros: u64,
    /// For how much longer it will keep to that.
    left: Duration,
}

/// A probation that was taken up from a word of unknown age.
#[derive(Debug)]
pub(super) struct Unconfirmed {
    /// Who sent it, until that node's next heartbeat.
    sender: Option<NodeId>,
    heard_at: Moment,
    /// Since when each word has given the time of the one before.
    agreeing_since: Moment,
    /// What the node kept to before.
    steady: Option<i64>,
}

impl Clocks {
    pub(crate) fn probation(&self) -> Option<Probation> {
        let left = self.probation_until.filter(|_| self.unconfirmed.is_none())? - self.now;
        let steady_unix_micros = self.now.0.saturating_add_signed(self.steady?);
        Some(Probation { steady_unix_micros, left })
    }

    /// Takes up a neighbour's probation, if it began too early for this node to see the step.
    pub(crate) fn join(&mut self, from: NodeId, word: Probation) {
        let Probation { steady_unix_micros, left } = word;
        let Some(lasted) = STEP_PROBATION.checked_sub(left) else { return };
        let has_missed_it = self.watching_since.is_none_or(|since| self.now - since < lasted);
        if has_missed_it && (self.probation_until.is_none() || self.unconfirmed.is_some()) {
            let steady = self.unconfirmed.as_ref().map_or(self.steady, |it| it.steady);
            let (told, heard_at) = (origin(steady_unix_micros, self.now), self.now);
            let agrees = self.steady.is_some_and(|it| it.abs_diff(told) <= TOLERANCE_MICROS);
            let earlier = self.unconfirmed.as_ref().filter(|_| agrees);
            let agreeing_since = earlier.map_or(heard_at, |it| it.agreeing_since);
            self.unconfirmed =
                Some(Unconfirmed { sender: Some(from), heard_at, agreeing_since, steady });
            self.steady = Some(told);
            self.probation_until = Some(self.now + left);
        }
    }

    /// A heartbeat has come. One that was sent after the word arrived shows only that the word's own was lost.
    pub(crate) fn confirm(&mut self, from: NodeId, sent_after: Option<Moment>) {
        let fresh = sent_after.filter(|it| self.now.0 - it.0 <= TOLERANCE_MICROS);
        let is_proved = |it: &mut Unconfirmed| {
            it.sender.take_if(|sender| *sender == from).is_some()
                && it.heard_at - it.agreeing_since >= AGREEING_FOR
                && fresh.is_some_and(|sent| sent <= it.heard_at)
        };
        if self.unconfirmed.take_if(is_proved).is_some() {
            self.watching_since.get_or_insert(self.now);
        }
    }

    /// Drops a word that nobody has confirmed or repeated.
    pub(super) fn drop_unconfirmed(&mut self) {
        if let Some(old) = self.unconfirmed.take_if(|it| self.now - it.heard_at >= ROLL_CALL) {
            (self.steady, self.probation_until) = (old.steady, None);
        }
    }
}
