//! What an original coordinator does about a vote that is late.
//!
//! It cannot tell a slow group from one that has stopped. So it gives the attempt up, which frees the other groups' keys,
//! and goes on waiting for that vote. Once it comes, the request is begun again, and the group is given as long as it needs.

use super::{Awaited, HOME, Participant, Phase, TwoPhaseCommit};
use crate::interface::Turn;
use quillmark_ledger::Verdict;
use quillmark_proto::{Refusal, Reply, refusal::Reason};
use std::time::Duration;

/// Beyond the coordinator's patience, a vote may take this many times as long as its group's last
/// one, or as is usual.
const SLACK: u32 = 2;
const COMMITS_PER_VOTE: u32 = 4;

impl<T> TwoPhaseCommit<T> {
    pub(crate) fn awaited(&self) -> u16 {
        let places = self.participants.iter().enumerate();
        places.map(|(place, it)| u16::from(it.awaited.is_some()) << place).sum()
    }

    /// Whether it has begun the attempt, and is on its way to ending every intent. No status query
    /// is then needed.
    pub(crate) fn is_under_way(&self, turn: &Turn<'_, T>) -> bool {
        let is_in_time = |it: &Participant| it.awaited.is_none() || !self.is_overdue(it, turn);
        self.is_original
            && !matches!(self.phase, Phase::InDoubt)
            && self.participants.iter().all(is_in_time)
    }

    pub(crate) fn inspect(&mut self, owner: u64, turn: &mut Turn<'_, T>) {
        if !self.is_original {
            return;
        }
        let mut others = self.participants[1..].iter();
        let late = others.find(|it| it.awaited.is_some() && self.is_overdue(it, turn));
        let late = late.map(|it| it.part.group);
        self.is_late = late.is_some();
        // Only the home's vote shows how slow the disks are. And nothing can be given up before it.
        if let (Phase::Voting(objection @ None), Some(_), None) =
            (&mut self.phase, late, &self.participants[HOME].awaited)
        {
            (*objection, self.may_repeat) = (Some(Verdict::GiveUp), true);
            if self.withheld.is_some() {
                self.end_at_home(self.excuse(), turn);
            }
        }
        if self.may_repeat
            && turn.is_hopeless(late.unwrap_or(self.participants[HOME].part.group), self.deadline)
        {
            self.forgo_repeat(turn);
        }
        if self.deadline <= turn.outside.unix_micros {
            self.answer_overdue(turn);
        }
        self.decide(owner, turn);
        self.resolve(owner, turn);
    }

    /// Notes how long a group has taken to answer its Prepare.
    pub(super) fn note_vote_latency(
        &mut self,
        place: usize,
        reply: &Reply,
        is_barred: bool,
        turn: &mut Turn<'_, T>,
    ) {
        let (from, now) = (&self.participants[place], turn.outside.now);
        if !self.is_original || !matches!(from.awaited, Some(Awaited::Vote)) {
            return;
        }
        if reply.refusal().is_some() {
            return self.forgo_repeat(turn);
        }
        let took = now - from.asked_at;
        turn.vote_latencies.note(from.part.group, took, now);
        self.slowest_vote = self.slowest_vote.max(took);
        // It has waited at a latch for so long that a status query has barred it.
        self.may_repeat |= matches!(self.phase, Phase::Voting(None)) && is_barred;
    }

    /// Notes how long the home's replica has taken. A vote that must wait for other intents takes a few such commits.
    pub(crate) fn note_commit(&mut self, took: Duration) {
        self.usual_vote = self.usual_vote.max(COMMITS_PER_VOTE * took);
    }

    /// Answers the client, unless it would only be told to resend what is going to be begun again.
    pub(super) fn answer(&mut self, reply: Reply, turn: &mut Turn<'_, T>) {
        match reply.refusal().map(|it| (it.reason(), it.fresh_id.is_empty())) {
            Some((Reason::Busy, _)) if self.may_repeat => {}
            // The request was begun in time.
            Some((Reason::Expired, true)) if self.is_repeat => {
                turn.reply(self.ticket.take(), self.excuse())
            }
            _ => turn.reply(self.ticket.take(), reply),
        }
    }

    fn forgo_repeat(&mut self, turn: &mut Turn<'_, T>) {
        if std::mem::take(&mut self.may_repeat) && matches!(self.phase, Phase::Decided(None)) {
            self.answer(self.excuse(), turn);
        }
    }

    fn is_overdue(&self, it: &Participant, turn: &Turn<'_, T>) -> bool {
        let Some(excess) = (turn.outside.now - it.asked_at).checked_sub(turn.patience) else {
            return false;
        };
        // The reader waits for its intent, while another latch that is shut for that reader may
        // keep this vote back.
        if self.is_in_readers_way && matches!(it.awaited, Some(Awaited::Vote)) {
            return excess >= self.usual_vote / SLACK;
        }
        excess >= SLACK * turn.vote_latencies.of(it.part.group).max(self.usual_vote)
    }

    /// A home that has not been asked by the deadline will never vote.
    fn answer_overdue(&mut self, turn: &mut Turn<'_, T>) {
        if self.withheld.is_some() {
            return self.end_at_home(Refusal::new(Reason::Expired, "").into(), turn);
        }
        let why = "the transaction was not decided by its deadline";
        turn.reply(self.ticket.take(), Refusal::new(Reason::OutcomeUnknown, why));
    }
}
