//! One batch of reads, and its attempts to have another voter compute the same replies.

use super::{Asking, Outvoted};
use crate::{
    ReadResult, Reading, Turn,
    apply::{Answer, Question},
    consensus::Consensus,
};
use prost::Message;
use quillmark_model::{Body, Moment, ReadRound, ReplicaId, Replicas, Urgency};
use quillmark_proto::{Refusal, Request, RequestBatch, refusal::Reason};
use std::{mem, time::Duration};

/// A message may then have been lost. A leader with requests has a turn at least this often.
const OVERDUE_AFTER: Duration = Duration::from_millis(200);
/// A round that only probes asks this seldom, so that it adds little to an overload.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A round is tried again at once this often, and after that whenever it is overdue.
const PROMPT_TRIES: u8 = 3;
/// A new try makes void what a slow voter is still working out. So each waits twice as long for that.
const DOUBLINGS: u8 = 5;

pub(super) struct ReadBatch<T> {
    pub(super) id: ReadRound,
    pub(super) began: Moment,
    pub(super) is_confirmed: bool,
    /// A sole voter is its own quorum, and would not learn that a clone of its node has gone on. So it
    /// also waits for the metadata group, which knows of any such clone.
    pub(super) needs_voucher: bool,
    /// For each read of the present try, with its deadline, until it is answered.
    pub(super) tickets: Vec<Option<(T, u64)>>,
    /// Whether it goes on until another voter has answered, though its clients may have given up.
    pub(super) is_probe: bool,
    /// The present try.
    pub(super) reading: Reading,
    pub(super) own: Option<ReadResult>,
    pub(super) others: Vec<(ReplicaId, Vec<Option<u64>>)>,
    /// Of all its tries.
    pub(super) reply_bytes: usize,
    /// Each read, for another try.
    requests: RequestBatch,
    /// Whether two copies have differed. All then read carefully, and are verified.
    has_differed: bool,
    /// Since one last answered a read.
    tries: u8,
    urgency: Urgency,
    tried_at: Moment,
    asked_at: Moment,
}

/// What keeps the reads of a try waiting.
#[derive(Default)]
struct Lack {
    /// Some are matched, and will be answered with no further try.
    confirmation: bool,
    /// Some are not.
    second_copy: bool,
    /// Of those, some have had another reply elsewhere.
    cross_check: bool,
}

impl<T> ReadBatch<T> {
    pub(super) fn begin(
        reads: Vec<(Request, T)>,
        (needs_voucher, urgency): (bool, Urgency),
        asking: &mut Asking<'_>,
        turn: &mut Turn<'_, T>,
    ) -> ReadBatch<T> {
        let (tickets, requests) = (reads.into_iter())
            .map(|(request, ticket)| (Some((ticket, request.deadline_unix_micros)), request))
            .unzip();
        let (requests, question) = (RequestBatch { requests }, asking.next_question());
        asking.consensus.confirm(question.number);
        let reading = Reading {
            question,
            position: asking.consensus.committed_position(),
            is_careful: asking.consensus.membership().has_sole_voter(),
            requests: requests.encode_to_vec().into(),
        };
        asking.readings.push(reading.clone());
        let mut round = ReadBatch {
            id: (question.term, question.number),
            began: turn.now,
            is_confirmed: false,
            needs_voucher,
            tickets,
            is_probe: false,
            reading,
            own: None,
            others: Vec::new(),
            reply_bytes: 0,
            requests,
            has_differed: false,
            tries: 1,
            urgency,
            tried_at: turn.now,
            asked_at: turn.now,
        };
        round.ask_others(asking.consensus, turn);
        round
    }

    /// One without clients stays until it is confirmed, since it shows whether the leader is heard.
    pub(super) fn is_over(&self) -> bool {
        (self.is_confirmed || self.needs_voucher)
            && !self.is_probe
            && self.tickets.iter().all(Option::is_none)
    }

    pub(super) fn has_heard(&self, voter: ReplicaId) -> bool {
        self.others.iter().any(|(from, _)| *from == voter)
    }

    pub(super) fn tend(
        &mut self,
        asking: &mut Asking<'_>,
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Outvoted> {
        self.is_probe &= self.others.is_empty() && !asking.consensus.membership().has_sole_voter();
        let lack = self.answer(asking.consensus, turn)?;
        if lack.second_copy && !lack.confirmation && self.is_spent(&lack, asking.consensus, turn) {
            self.try_again(lack.cross_check, asking, turn);
        } else if (lack.second_copy || self.own.is_none()) && self.is_overdue(turn.now)
            || self.is_probe && turn.now - self.asked_at >= PROBE_INTERVAL
        {
            self.ask_others(asking.consensus, turn);
        }
        Ok(())
    }

    fn answer(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) -> Result<Lack, Outvoted> {
        let mut lack = Lack::default();
        let Some(ReadResult { checksums, answers, .. }) = &mut self.own else { return Ok(lack) };
        let is_alone = consensus.membership().has_sole_voter();
        let is_handed = self.reading.position.index <= consensus.handed();
        let may_tell = self.is_confirmed && !self.needs_voucher && is_handed;
        for (place, waiting) in self.tickets.iter_mut().enumerate().filter(|it| it.1.is_some()) {
            let Some(answer) = answers.each.get_mut(place) else {
                lack.second_copy = true;
                break;
            };
            let others = || self.others.iter().filter_map(|(_, sums)| *sums.get(place)?);
            let is_matched = is_alone || others().any(|it| Some(it) == checksums[place]);
            let reply = match answer {
                Answer::Reply(reply) if is_matched && may_tell => {
                    self.tries = 0;
                    mem::take(reply)
                }
                Answer::Reply(_) if is_matched => {
                    lack.confirmation = true;
                    continue;
                }
                Answer::Reply(_) => {
                    let is_seconded = |sum| others().filter(|&it| it == sum).count() > 1;
                    if self.reading.is_careful && others().any(is_seconded) {
                        return Err(Outvoted);
                    }
                    lack.second_copy = true;
                    lack.cross_check |= others().next().is_some();
                    continue;
                }
                Answer::Expired => Refusal::new(Reason::Expired, "").into(),
                Answer::Dropped | Answer::Oversized(..) | Answer::Held(_) => {
                    Refusal::busy(20_000).into()
                }
            };
            let Some((ticket, _)) = waiting.take() else { continue };
            match reply.is_held() {
                true => turn.hold((self.requests.requests[place].clone(), reply), ticket),
                false => turn.effects.replies.push((ticket, reply)),
            }
        }
        Ok(lack)
    }

    /// Whether no more is to be expected of the present try.
    fn is_spent(&self, lack: &Lack, consensus: &Consensus, turn: &Turn<'_, T>) -> bool {
        let is_cut_short = self.tries == 0 && !lack.cross_check;
        if self.others.is_empty() && !consensus.membership().has_sole_voter() {
            false
        } else if is_cut_short || self.unheard_voters(consensus, turn).is_empty() {
            self.tries < PROMPT_TRIES || self.is_overdue(turn.now)
        } else {
            let doublings = self.tries.saturating_sub(1).min(DOUBLINGS);
            turn.now - self.tried_at >= OVERDUE_AFTER * (1 << doublings)
        }
    }

    fn is_overdue(&self, now: Moment) -> bool {
        now - self.asked_at >= OVERDUE_AFTER
    }

    /// One that waits for a snapshot, or for spooled entries, could only decline.
    fn unheard_voters(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> Replicas {
        let membership = consensus.membership();
        let others =
            membership.members().filter(|&id| id != consensus.id() && membership.votes(id));
        let is_able = |&id: &ReplicaId| turn.is_present(id) && !consensus.is_beyond_reach(id);
        others.filter(is_able).filter(|&id| !self.has_heard(id)).collect()
    }

    fn ask_others(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) {
        self.asked_at = turn.now;
        let Reading { question: Question { leader, term, number }, position, .. } = self.reading;
        for voter in self.unheard_voters(consensus, turn) {
            let requests = self.reading.requests.clone();
            let body = Body::Read { number, position, is_careful: self.has_differed, requests };
            turn.send(leader, voter, term, body, self.urgency);
        }
    }

    /// Asks about the reads that are left. Any entry that has been committed since will do, and the
    /// others may have passed the first.
    fn try_again(&mut self, differs: bool, asking: &mut Asking<'_>, turn: &mut Turn<'_, T>) {
        turn.effects.contradicted.extend(differs.then_some(turn.group));
        self.has_differed |= differs;
        let mut is_left = self.tickets.iter().map(Option::is_some);
        self.requests.requests.retain(|_| is_left.next() == Some(true));
        self.tickets.retain(Option::is_some);
        self.reading = Reading {
            question: asking.next_question(),
            position: asking.consensus.committed_position(),
            is_careful: self.reading.is_careful || differs,
            requests: self.requests.encode_to_vec().into(),
        };
        (self.tries, self.tried_at, self.own) = (self.tries.saturating_add(1), turn.now, None);
        self.others.clear();
        asking.readings.push(self.reading.clone());
        self.ask_others(asking.consensus, turn);
    }
}
