//! What a coordinator does before it aborts an attempt on which the home has voted.
//!
//! A forced recovery commits whatever a deposed leader has put in its own log, so no abort may get
//! there while a recovery coordinator could still commit. The home first *withdraws* its vote. That
//! frees no lock, and a forced recovery disregards it.

use super::{Awaited, HOME, TwoPhaseCommit};
use crate::interface::Turn;
use quillmark_ledger::{Step, Verdict};

impl<T> TwoPhaseCommit<T> {
    /// Whether `verdict` must wait for that, which this then asks for.
    pub(super) fn awaits_vote_withdrawal(
        &mut self,
        verdict: &Verdict,
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> bool {
        let is_due = !matches!(verdict, Verdict::Commit(_)) && !self.is_vote_withdrawn;
        if is_due {
            self.participants[HOME].vote = None;
            self.ask(HOME, &Step::WithdrawVote(self.attempt), Awaited::VoteWithdrawal, owner, turn);
        }
        is_due
    }
}
