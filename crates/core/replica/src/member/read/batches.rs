//! A leader's batches of reads, which use Raft's ReadIndex.
//!
//! A read is answered once a quorum has confirmed that this replica still leads. Beyond ReadIndex,
//! another voter must have computed the same reply as of the same committed entry. Both checks take
//! the same round trip, which is called a *round*.

mod batch;

use super::local_reads::LocalReads;
use crate::{ReadResult, Turn, apply::Question, consensus::Consensus};
use batch::ReadBatch;
use quillmark_model::{Moment, NodeId, ReadRound, ReplicaId, Urgency};
use quillmark_proto::{Refusal, Request, refusal::Reason};
use std::{mem, time::Duration};

const UNHEARD_AFTER: Duration = Duration::from_secs(4);

pub(crate) struct ReadBatches<T>(Vec<ReadBatch<T>>);

/// What a leader needs to try a round.
pub(crate) struct Asking<'a> {
    pub(crate) consensus: &'a mut Consensus,
    pub(crate) readings: &'a mut LocalReads,
    /// The last number given to a round or to a try.
    pub(crate) number: &'a mut u64,
}

/// Two other copies have agreed on another reply than this one's careful reading.
pub(crate) struct Outvoted;

impl<T> Default for ReadBatches<T> {
    fn default() -> Self {
        ReadBatches(Vec::new())
    }
}

impl<T> ReadBatches<T> {
    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a round has found no quorum for longer than any working disk explains.
    pub(crate) fn is_unheard(&self, now: Moment) -> bool {
        self.0.first().is_some_and(|it| !it.is_confirmed && now - it.began > UNHEARD_AFTER)
    }

    /// The oldest round that has found no quorum.
    pub(crate) fn first_unconfirmed(&self) -> Option<ReadRound> {
        self.0.iter().find(|it| !it.is_confirmed).map(|it| it.id)
    }

    /// Whether a round began less than `time_limit` ago, or still lacks its quorum.
    pub(crate) fn has_recent(&self, time_limit: Duration, now: Moment) -> bool {
        self.0.iter().any(|it| !it.is_confirmed || now - it.began < time_limit)
    }

    pub(crate) fn begin(
        &mut self,
        reads: Vec<(Request, T)>,
        manner: (bool, Urgency),
        asking: &mut Asking<'_>,
        turn: &mut Turn<'_, T>,
    ) {
        self.0.push(ReadBatch::begin(reads, manner, asking, turn));
        self.ask_for_voucher(turn);
    }

    pub(crate) fn vouched(&mut self, through: ReadRound) {
        self.0.iter_mut().for_each(|it| it.needs_voucher &= it.id > through);
    }

    pub(crate) fn note_own(&mut self, read_result: ReadResult) {
        if let Some(round) = self.find(read_result.question) {
            round.reply_bytes += read_result.answers.bytes;
            round.own = Some(read_result);
        }
    }

    pub(crate) fn note_other(
        &mut self,
        question: Question,
        from: ReplicaId,
        sums: Vec<Option<u64>>,
    ) {
        if let Some(round) = self.find(question).filter(|it| !it.has_heard(from)) {
            round.others.push((from, sums));
        }
    }

    /// Answers the reads that can be, and tries again where the copies have not agreed. Returns the size
    /// of the replies that it took to work out the rounds which are now over.
    pub(crate) fn tend(
        &mut self,
        asking: &mut Asking<'_>,
        turn: &mut Turn<'_, T>,
    ) -> Result<usize, Outvoted> {
        let term = asking.consensus.term();
        for number in asking.consensus.take_confirmed() {
            self.0.iter_mut().for_each(|it| it.is_confirmed |= it.id == (term, number));
        }
        self.0.iter_mut().try_for_each(|round| round.tend(asking, turn))?;
        Ok(self.0.extract_if(.., |round| round.is_over()).map(|round| round.reply_bytes).sum())
    }

    /// Refuses the reads whose deadlines are `overdue`, and asks again for the confirmations that may have been lost.
    ///
    /// One such round stays as a probe, as an entry stays in the log. Otherwise a group that answers no read
    /// would look sound as soon as nobody asked it.
    pub(crate) fn inspect(
        &mut self,
        mut overdue: impl FnMut(u64) -> bool,
        consensus: &mut Consensus,
        turn: &mut Turn<'_, T>,
    ) {
        let mut has_probe = self.0.iter().any(|it| it.is_probe);
        for round in &mut self.0 {
            for ticket in &mut round.tickets {
                if let Some((ticket, _)) = ticket.take_if(|(_, deadline)| overdue(*deadline)) {
                    turn.refuse(ticket, Refusal::new(Reason::Expired, ""));
                    round.is_probe |=
                        round.others.is_empty() && !mem::replace(&mut has_probe, true);
                }
            }
        }
        self.ask_for_voucher(turn);
        if self.0.iter().any(|round| !round.is_confirmed) {
            consensus.confirm_again();
        }
    }

    pub(crate) fn abandon(&mut self, leader: NodeId, turn: &mut Turn<'_, T>) {
        for (ticket, _) in self.0.drain(..).flat_map(|round| round.tickets).flatten() {
            turn.redirect(ticket, leader);
        }
    }

    fn ask_for_voucher(&self, turn: &mut Turn<'_, T>) {
        let last = self.0.iter().rfind(|round| round.needs_voucher);
        turn.effects.unvouched.extend(last.map(|it| (turn.group, it.id)));
    }

    fn find(&mut self, question: Question) -> Option<&mut ReadBatch<T>> {
        self.0.iter_mut().find(|round| round.reading.question == question)
    }
}

impl Asking<'_> {
    fn next_question(&mut self) -> Question {
        *self.number += 1;
        Question { leader: self.consensus.id(), term: self.consensus.term(), number: *self.number }
    }
}
