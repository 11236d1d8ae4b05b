//! A leader's rounds of reads.
//!
//! A read is answered once a quorum has confirmed that this replica still leads, and another voter has
//! worked out the same reply as of the same committed entry. Both take the one round trip.

use super::readings::Readings;
use crate::{
    Reading, Readout, Turn,
    apply::{Answer, Question},
    consensus::Consensus,
};
use prost::Message;
use quillmark_model::{Body, Moment, NodeId, ReadRound, ReplicaId, Replicas, Urgency};
use quillmark_proto::{Refusal, Request, RequestBatch, refusal::Reason};
use std::{mem, time::Duration};

const UNHEARD_AFTER: Duration = Duration::from_secs(4);
/// A message may then have been lost. A leader with requests has a turn at least this often.
const OVERDUE_AFTER: Duration = Duration::from_millis(200);
/// A round is tried again at once this often, and after that whenever it is overdue.
const PROMPT_TRIES: u8 = 3;

pub(super) struct Rounds<T>(Vec<Round<T>>);

struct Round<T> {
    id: ReadRound,
    began: Moment,
    is_confirmed: bool,
    /// A sole voter is its own quorum, and would not learn that a clone of its node has gone on. So it
    /// also waits for the metadata group, which knows of any such clone.
    needs_witness: bool,
    /// Each with its deadline, until it is answered.
    tickets: Vec<Option<(T, u64)>>,
    /// The present try.
    reading: Reading,
    tries: u8,
    urgency: Urgency,
    own: Option<Readout>,
    others: Vec<(ReplicaId, Vec<Option<u64>>)>,
    asked_at: Moment,
}

/// What a leader needs to try a round.
pub(super) struct Asking<'a> {
    pub(super) consensus: &'a mut Consensus,
    pub(super) readings: &'a mut Readings,
    /// The last number given to a round or to a try.
    pub(super) number: &'a mut u64,
}

/// Two other copies have agreed on another reply than this one's careful reading.
pub(super) struct Outvoted;

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Rounds(Vec::new())
    }
}

impl<T> Rounds<T> {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a round has found no quorum for longer than any working disk explains.
    pub(super) fn is_unheard(&self, now: Moment) -> bool {
        self.0.first().is_some_and(|it| !it.is_confirmed && now - it.began > UNHEARD_AFTER)
    }

    /// Whether a round began less than `patience` ago, or still lacks its quorum.
    pub(super) fn has_recent(&self, patience: Duration, now: Moment) -> bool {
        self.0.iter().any(|it| !it.is_confirmed || now - it.began < patience)
    }

    pub(super) fn begin(
        &mut self,
        reads: Vec<(Request, T)>,
        (needs_witness, urgency): (bool, Urgency),
        asking: &mut Asking<'_>,
        turn: &mut Turn<'_, T>,
    ) {
        let (tickets, requests) = (reads.into_iter())
            .map(|(request, ticket)| (Some((ticket, request.deadline_unix_micros)), request))
            .unzip();
        let question = asking.next_question();
        asking.consensus.confirm(question.number);
        let reading = Reading {
            question,
            position: asking.consensus.committed_position(),
            is_careful: asking.consensus.membership().has_sole_voter(),
            requests: RequestBatch { requests }.encode_to_vec().into(),
        };
        asking.readings.push(reading.clone());
        let mut round = Round {
            id: (question.term, question.number),
            began: turn.now,
            is_confirmed: false,
            needs_witness,
            tickets,
            reading,
            tries: 1,
            urgency,
            own: None,
            others: Vec::new(),
            asked_at: turn.now,
        };
        round.ask_others(asking.consensus, turn);
        self.0.push(round);
        self.ask_for_witness(turn);
    }

    pub(super) fn witnessed(&mut self, through: ReadRound) {
        self.0.iter_mut().for_each(|it| it.needs_witness &= it.id > through);
    }

    pub(super) fn note_own(&mut self, readout: Readout) {
        if let Some(round) = self.find(readout.question) {
            round.own = Some(readout);
        }
    }

    pub(super) fn note_other(
        &mut self,
        question: Question,
        from: ReplicaId,
        sums: Vec<Option<u64>>,
    ) {
        if let Some(round) = self.find(question).filter(|it| !it.has_heard(from)) {
            round.others.push((from, sums));
        }
    }

    /// Answers the reads that can be, and tries again where the copies have not agreed.
    pub(super) fn tend(
        &mut self,
        asking: &mut Asking<'_>,
        turn: &mut Turn<'_, T>,
    ) -> Result<(), Outvoted> {
        let term = asking.consensus.term();
        for number in asking.consensus.take_confirmed() {
            self.0.iter_mut().for_each(|it| it.is_confirmed |= it.id == (term, number));
        }
        self.0.iter_mut().try_for_each(|round| round.tend(asking, turn))?;
        self.0.retain(|round| !round.is_over());
        Ok(())
    }

    /// Refuses the reads whose deadlines are `overdue`, and asks again for the confirmations that may have been lost.
    pub(super) fn inspect(
        &mut self,
        mut overdue: impl FnMut(u64) -> bool,
        consensus: &mut Consensus,
        turn: &mut Turn<'_, T>,
    ) {
        for round in &mut self.0 {
            for ticket in &mut round.tickets {
                if let Some((ticket, _)) = ticket.take_if(|(_, deadline)| overdue(*deadline)) {
                    turn.refuse(ticket, Refusal::new(Reason::Expired, ""));
                }
            }
        }
        self.0.retain(|round| !round.is_over());
        self.ask_for_witness(turn);
        if self.0.iter().any(|round| !round.is_confirmed) {
            consensus.confirm_again();
        }
    }

    pub(super) fn abandon(&mut self, leader: NodeId, turn: &mut Turn<'_, T>) {
        for (ticket, _) in self.0.drain(..).flat_map(|round| round.tickets).flatten() {
            turn.refuse(ticket, Refusal::not_leader(leader));
        }
    }

    fn ask_for_witness(&self, turn: &mut Turn<'_, T>) {
        let last = self.0.iter().rfind(|round| round.needs_witness);
        turn.effects.unwitnessed.extend(last.map(|it| (turn.group, it.id)));
    }

    fn find(&mut self, question: Question) -> Option<&mut Round<T>> {
        self.0.iter_mut().find(|round| round.reading.question == question)
    }
}

impl Asking<'_> {
    fn next_question(&mut self) -> Question {
        *self.number += 1;
        Question { leader: self.consensus.id(), term: self.consensus.term(), number: *self.number }
    }
}

impl<T> Round<T> {
    /// One without clients stays until it is confirmed, since it shows whether the leader is heard.
    fn is_over(&self) -> bool {
        (self.is_confirmed || self.needs_witness) && self.tickets.iter().all(Option::is_none)
    }

    fn has_heard(&self, voter: ReplicaId) -> bool {
        self.others.iter().any(|(from, _)| *from == voter)
    }

    fn unheard_voters(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> Replicas {
        let membership = consensus.membership();
        let others =
            membership.members().filter(|&id| id != consensus.id() && membership.votes(id));
        others.filter(|&id| turn.is_present(id) && !self.has_heard(id)).collect()
    }

    fn ask_others(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) {
        self.asked_at = turn.now;
        let Reading { question: Question { leader, term, number }, position, is_careful, .. } =
            self.reading;
        for voter in self.unheard_voters(consensus, turn) {
            let requests = self.reading.requests.clone();
            let body = Body::Read { number, position, is_careful, requests };
            turn.send(leader, voter, term, body, self.urgency);
        }
    }

    fn tend(&mut self, asking: &mut Asking<'_>, turn: &mut Turn<'_, T>) -> Result<(), Outvoted> {
        let is_overdue = turn.now - self.asked_at >= OVERDUE_AFTER;
        let is_alone = asking.consensus.membership().has_sole_voter();
        let is_handed = self.reading.position.index <= asking.consensus.handed();
        let may_tell = self.is_confirmed && !self.needs_witness && is_handed;
        let (mut is_unmatched, mut differs) = (false, false);
        for (place, waiting) in self.tickets.iter_mut().enumerate().filter(|it| it.1.is_some()) {
            let Some(Readout { checksums, answers, .. }) = &mut self.own else { break };
            let Some(answer) = answers.each.get_mut(place) else {
                is_unmatched = true;
                continue;
            };
            let others = || self.others.iter().filter_map(|(_, sums)| *sums.get(place)?);
            let is_matched = is_alone || others().any(|it| Some(it) == checksums[place]);
            let reply = match answer {
                Answer::Reply(reply) if is_matched && may_tell => mem::take(reply),
                Answer::Reply(_) if is_matched => continue,
                Answer::Reply(_) => {
                    let is_seconded = |sum| others().filter(|&it| it == sum).count() > 1;
                    if self.reading.is_careful && others().any(is_seconded) {
                        return Err(Outvoted);
                    }
                    (is_unmatched, differs) = (true, differs || others().next().is_some());
                    continue;
                }
                Answer::Expired => Refusal::new(Reason::Expired, "").into(),
                Answer::Dropped | Answer::Oversized(..) => Refusal::busy(20_000).into(),
            };
            turn.effects.replies.extend(waiting.take().map(|(ticket, _)| (ticket, reply)));
        }
        let is_prompt =
            || self.tries < PROMPT_TRIES && self.unheard_voters(asking.consensus, turn).is_empty();
        if is_unmatched && (is_alone || !self.others.is_empty()) && (is_overdue || is_prompt()) {
            self.try_again(differs, asking, turn);
        } else if is_overdue && (is_unmatched || self.own.is_none()) {
            self.ask_others(asking.consensus, turn);
        }
        Ok(())
    }

    /// Any entry that has been committed since will do, and the others may have passed the first.
    fn try_again(&mut self, differs: bool, asking: &mut Asking<'_>, turn: &mut Turn<'_, T>) {
        turn.effects.contradicted.extend(differs.then_some(turn.group));
        self.reading.question = asking.next_question();
        self.reading.position = asking.consensus.committed_position();
        self.reading.is_careful |= differs;
        (self.tries, self.own) = (self.tries.saturating_add(1), None);
        self.others.clear();
        asking.readings.push(self.reading.clone());
        self.ask_others(asking.consensus, turn);
    }
}
