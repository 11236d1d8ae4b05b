//! How a leader makes sure that a write has had the same outcome on a second copy, before it tells the client.
//!
//! The log holds requests, and each copy works out their outcomes. One that bad memory has changed can
//! run a write that the others abort, and will be outvoted. So a leader holds the replies to an entry
//! until another voter has reported the same checksum of them. A resent write is an entry like any other.

use super::{Member, requests::Proposal};
use crate::{
    Outcomes, Question, Task, Turn,
    apply::{Answer, REMEMBERED},
    consensus::Consensus,
};
use quillmark_model::{Body, Moment, ReplicaId, Replicas, Urgency};
use quillmark_proto::{Refusal, refusal::Reason};
use std::{collections::VecDeque, mem, time::Duration};

/// Once one voter has failed to corroborate an entry, another that lags is awaited for this long.
/// A leader transfer waits no longer for an entry either, since it may be the cure for a store that is stuck.
const PATIENCE: Duration = Duration::from_secs(1);

/// The committed entries whose clients still wait, oldest first.
pub(super) struct Uncorroborated<T>(VecDeque<Held<T>>);

struct Held<T> {
    proposal: Proposal<T>,
    since: Moment,
    /// What came of it on this copy.
    own: Option<Box<Outcomes>>,
    asked: Replicas,
    reports: Vec<Report>,
}

struct Report {
    from: ReplicaId,
    checksum: Option<u64>,
    at: Moment,
}

impl<T> Default for Uncorroborated<T> {
    fn default() -> Self {
        Uncorroborated(VecDeque::new())
    }
}

impl<T> Uncorroborated<T> {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a leader transfer should wait for any of them.
    pub(super) fn has_recent(&self, now: Moment) -> bool {
        self.0.back().is_some_and(|held| now - held.since < PATIENCE)
    }

    pub(super) fn push(&mut self, proposal: Proposal<T>, since: Moment) {
        self.0.push_back(Held {
            proposal,
            since,
            own: None,
            asked: Replicas::new(),
            reports: Vec::new(),
        });
    }

    pub(super) fn proposals(&mut self) -> impl Iterator<Item = &mut Proposal<T>> {
        self.0.iter_mut().map(|held| &mut held.proposal)
    }

    /// Assumes that the questions, or their answers, were lost.
    pub(super) fn ask_again(&mut self) {
        self.0.iter_mut().for_each(|held| held.asked.clear());
    }

    pub(super) fn abandon(&mut self) -> impl Iterator<Item = Proposal<T>> {
        self.0.drain(..).map(|held| held.proposal)
    }

    fn find(&mut self, index: u64) -> Option<&mut Held<T>> {
        self.0.iter_mut().find(|held| held.proposal.position.index == index)
    }
}

impl<T> Held<T> {
    fn has_heard(&self, voter: ReplicaId) -> bool {
        self.reports.iter().any(|report| report.from == voter)
    }

    /// Asks each of `voters` once it holds the entry. `oldest` is the first that may yet be asked about.
    fn ask(
        &mut self,
        voters: &[ReplicaId],
        oldest: u64,
        settled: u64,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) {
        let index = self.proposal.position.index;
        for &voter in voters {
            let is_new = !self.asked.contains(&voter) && !self.has_heard(voter);
            if is_new && consensus.matched(voter) >= index {
                self.asked.push(voter);
                for body in [consensus.notice(voter, settled), Body::AskOutcomes { index, oldest }]
                {
                    turn.send(consensus.id(), voter, consensus.term(), body, Urgency::Quiet);
                }
            }
        }
    }

    /// Whether this copy's outcomes may be told, once that is decided.
    fn verdict(&self, voters: &[ReplicaId], is_upgrading: bool, now: Moment) -> Option<bool> {
        let own = self.own.as_ref()?.checksum;
        if self.reports.iter().any(|report| report.checksum == Some(own)) || is_upgrading {
            return Some(true);
        }
        let has_waited = now - self.reports.first()?.at >= PATIENCE;
        (has_waited || voters.iter().all(|&voter| self.has_heard(voter))).then_some(false)
    }

    /// A voter that has reported other outcomes than this copy's.
    fn dissenter(&self) -> Option<ReplicaId> {
        let own = self.own.as_ref()?.checksum;
        let differs = |report: &&Report| report.checksum.is_some_and(|it| it != own);
        self.reports.iter().find(differs).map(|report| report.from)
    }
}

impl<T> Member<T> {
    /// Takes what came of an entry on this copy.
    pub(crate) fn hold(&mut self, outcomes: Box<Outcomes>) {
        let held = self.requests.uncorroborated.find(outcomes.position.index);
        if let Some(held) = held.filter(|held| held.proposal.position == outcomes.position) {
            held.own = Some(outcomes);
        }
    }

    /// Takes what came of it on another.
    pub(super) fn note_report(
        &mut self,
        from: ReplicaId,
        index: u64,
        checksum: Option<u64>,
        now: Moment,
    ) {
        if self.consensus.membership().votes(from)
            && let Some(held) = self.requests.uncorroborated.find(index)
            && !held.has_heard(from)
        {
            held.reports.push(Report { from, checksum, at: now });
        }
    }

    /// Asks the other voters about the entries that are held, and ends those that are decided.
    pub(super) fn corroborate(&mut self, turn: &mut Turn<'_, T>) {
        let Some(oldest) = self.requests.uncorroborated.0.front() else { return };
        let (oldest, settled) = (oldest.proposal.position.index, self.lasting.retention.settled);
        let membership = self.consensus.membership();
        let is_other = |&id: &ReplicaId| id != self.id() && membership.votes(id);
        let voters: Replicas =
            membership.members().filter(is_other).filter(|&id| turn.is_present(id)).collect();
        // An earlier build cannot be asked, and may be the only other voter that has the entry.
        let is_upgrading = voters.iter().any(|voter| !(turn.can_corroborate)(voter.node()));

        let mut all = mem::take(&mut self.requests.uncorroborated.0);
        for held in &mut all {
            if held.proposal.tickets.is_empty() {
                continue;
            }
            match held.verdict(&voters, is_upgrading, turn.now) {
                Some(is_corroborated) => self.release(held, is_corroborated, turn),
                None if is_upgrading => {}
                None => held.ask(&voters, oldest, settled, &self.consensus, turn),
            }
        }
        // Only from the front, so that their number bounds what the others must remember.
        while all.pop_front_if(|held| held.proposal.tickets.iter().all(Option::is_none)).is_some() {
        }
        self.requests.uncorroborated.0 = all;
    }

    fn release(&mut self, held: &mut Held<T>, is_corroborated: bool, turn: &mut Turn<'_, T>) {
        let (dissenter, followers) = (held.dissenter(), &mut self.lasting.followers);
        turn.effects.contradicted.extend(dissenter.map(|_| turn.group));
        followers.dissenter = dissenter.or(followers.dissenter).filter(|_| !is_corroborated);
        let answers = held.own.take().expect("a verdict needs them").answers;
        for (ticket, answer) in mem::take(&mut held.proposal.tickets).into_iter().zip(answers) {
            let Some(ticket) = ticket else { continue };
            let unknown = |why| Refusal::new(Reason::OutcomeUnknown, why);
            match answer {
                _ if !is_corroborated => {
                    turn.refuse(ticket, unknown("no second copy has reported the same outcome"))
                }
                Answer::Reply(reply) => turn.effects.replies.push((ticket, reply)),
                Answer::Oversized(request, by) => self.enqueue(*request, Some(by), ticket, turn),
                Answer::Dropped => {
                    turn.refuse(ticket, unknown("the leader had no memory for the reply"))
                }
            }
        }
    }

    /// Takes a leader's question. One that is dropped is asked again.
    pub(super) fn note_question(&mut self, question: Question, turn: &Turn<'_, T>) {
        if self.questions.len() < REMEMBERED
            && !self.questions.contains(&question)
            && !turn.budget.is_behind_with_applying()
        {
            self.questions.push(question);
        }
    }

    /// Sends questions to the applier, behind the entries that they are about.
    pub(super) fn hand_questions(&mut self, turn: &mut Turn<'_, T>) {
        let handed = self.consensus.handed();
        for question in self.questions.extract_if(.., |question| question.index <= handed) {
            let task = Task::Report(Box::new(question));
            turn.budget.begin_applying(task.cost());
            turn.hand_to_applier(task);
        }
    }
}
