//! What a coordinator does before it aborts an attempt on which the home has voted.
//!
//! A revival commits whatever a deposed leader has put in its own log, so no abort may get there while a successor
//! could still commit. The home first *retracts* its vote, which frees nothing, and which a revival disregards.

use super::{Awaited, Coordination, HOME};
use crate::interface::Turn;
use quillmark_ledger::{Step, Verdict};

impl<T> Coordination<T> {
    /// Whether `verdict` must wait for that, which this then asks for.
    pub(super) fn awaits_retraction(
        &mut self,
        verdict: &Verdict,
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> bool {
        let is_due = !matches!(verdict, Verdict::Commit(_)) && !self.is_retracted;
        if is_due {
            self.participants[HOME].vote = None;
            self.ask(HOME, &Step::Retract(self.attempt), Awaited::Retraction, owner, turn);
        }
        is_due
    }
}
