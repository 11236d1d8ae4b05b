//! How a node that has just started takes up its neighbours' probation of a step ahead.
//!
//! Their word does not say when it was sent, and its time is early by as long as it took. So at first it only holds ledger
//! time back. It dates writes, and is passed on, once the heartbeat that was sent with it has proved to be fresh.

use super::{Clocks, TOLERANCE_MICROS, origin, present::ROLL_CALL};
use quillmark_model::{Moment, NodeId, STEP_PROBATION};
use serde::{Deserialize, Serialize};
use std::time::Duration;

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
            self.unconfirmed = Some(Unconfirmed { sender: Some(from), heard_at: self.now, steady });
            self.steady = Some(origin(steady_unix_micros, self.now));
            self.probation_until = Some(self.now + left);
        }
    }

    /// A heartbeat has come. One that was sent after the word arrived shows only that the word's own was lost.
    pub(crate) fn confirm(&mut self, from: NodeId, sent_after: Option<Moment>) {
        let fresh = sent_after.filter(|it| self.now.0 - it.0 <= TOLERANCE_MICROS);
        let is_proved = |it: &mut Unconfirmed| {
            it.sender.take_if(|sender| *sender == from).is_some()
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
