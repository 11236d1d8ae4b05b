//! Two-phase commit for one attempt at a transaction, from its votes to its end.
//!
//! The *original* coordinator began the attempt, and may have told the client as soon as all groups
//! had voted. So only the original may give up on a silent group. A *recovery* coordinator has
//! found the attempt orphaned at its home. It commits if every group holds the intent, and aborts
//! only once some group has promised never to prepare it.
//!
//! With the *last agent* optimisation, the coordinator asks the home last. The home then votes and
//! decides in one entry, and takes no locks. To the other groups that is only a Prepare that
//! reached the home late. The client waits for two rounds. This is always done if some legs are
//! [covered] by standing prepares.

mod covered;
mod lateness;
mod vote_withdrawal;

use super::TaskState;
use crate::{
    Caller,
    interface::{Token, Turn},
    parts::Part,
};
use covered::Covered;
use quillmark_ledger::{Answer, Attempt, Counted, Prepare, Role, Step, Verdict, Work};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{OpResult, Refusal, Reply, refusal::Reason, reply::Outcome};
use std::time::Duration;

const HOME: usize = 0;

pub(crate) struct TwoPhaseCommit<T> {
    attempt: Attempt,
    participants: Vec<Participant>,
    phase: Phase,
    is_original: bool,
    /// What the home has yet to be asked, and the others.
    withheld: Option<Box<Prepare>>,
    unsent: Vec<Prepare>,
    covered: Option<Covered>,
    /// Until the client is answered.
    pub(super) ticket: Caller<T>,
    /// A group's refusal for want of room, which the client is told if the attempt is given up.
    full_disk: Option<Box<Refusal>>,
    deadline: u64,
    /// Going by the home's commit, and by the attempt before.
    usual_vote: Duration,
    pub(crate) slowest_vote: Duration,
    pub(super) is_late: bool,
    /// Whether its home's latch is shut for a reader.
    pub(crate) is_in_readers_way: bool,
    /// Whether the attempt ends only because it took too long, so that the request is to be begun again.
    may_repeat: bool,
    /// Whether an earlier attempt ended so.
    is_repeat: bool,
    /// Whether the home is known to have taken back its vote.
    is_vote_withdrawn: bool,
}

struct Participant {
    part: Part,
    vote: Option<u64>,
    awaited: Option<Awaited>,
    asked_at: Moment,
    /// Whether it may hold an intent that it has not been told the end of.
    must_be_told: bool,
    has_followed: bool,
}

enum Awaited {
    Vote,
    VoteWithdrawal,
    Decision,
    Resolution,
}

enum Phase {
    /// With the reason not to commit, once there is one.
    Voting(Option<Verdict>),
    /// With what the client is told if that verdict stands.
    Deciding(Reply),
    /// With the votes, if it has committed.
    Decided(Option<Vec<u64>>),
    /// There is no telling what the home has made of it. Orphan scans will see to that.
    InDoubt,
}

impl<T> TwoPhaseCommit<T> {
    /// [`Self::ask_others`] or [`Self::ask_home`] must follow, or both. Whoever is left is asked once those votes are in.
    ///
    /// The last so many parts are `covered` by standing prepares. The others must then be asked first.
    pub(crate) fn begin(
        (work, mut parts, ticket): (Work, Vec<Part>, T),
        covered: usize,
        repeat: Option<Duration>,
    ) -> TwoPhaseCommit<T> {
        let account_of = |part: &Part| work.transact.legs[part.legs[0]].account.clone();
        let (voters, deadline) = (parts.len() - covered, work.deadline);
        let unsent = (1..voters).map(|place| prepare_for(place, &parts, &work)).collect();
        let role = Role::Home { others: parts[1..].iter().map(account_of).collect() };
        let covered = (covered > 0).then(|| Covered::new(parts.split_off(voters)));
        let it = TwoPhaseCommit::new(work.attempt, parts, Some(ticket));
        let withheld = Some(Box::new(Prepare { work, role }));
        let (is_repeat, usual_vote) = (repeat.is_some(), repeat.unwrap_or_default());
        TwoPhaseCommit { withheld, unsent, covered, deadline, is_repeat, usual_vote, ..it }
    }

    pub(crate) fn ask_others(&mut self, owner: u64, turn: &mut Turn<'_, T>) {
        let first = (self.participants.len() - self.unsent.len()) as u8;
        for (part, prepare) in (first..).zip(std::mem::take(&mut self.unsent)) {
            let it = &mut self.participants[usize::from(part)];
            (it.awaited, it.asked_at, it.must_be_told) =
                (Some(Awaited::Vote), turn.outside.now, true);
            let (step, timeout) =
                (Step::Prepare(prepare, Vec::new()), turn.timeout_by(self.deadline));
            turn.call_for(timeout, it.part.group, &step, Token { owner, part });
        }
    }

    pub(crate) fn ask_home(&mut self, now: Moment) -> TaskState {
        self.participants[HOME].asked_at = now;
        self.participants[HOME].awaited = Some(Awaited::Vote);
        let prepare = self.withheld.take().expect("the home is asked once");
        if let Some(votes) = self.other_votes().filter(|_| self.covered.is_some()) {
            return TaskState::Paying(self.pay(prepare, votes));
        }
        self.uncover();
        TaskState::Preparing(prepare, self.other_votes())
    }

    fn other_votes(&self) -> Option<Vec<u64>> {
        self.participants[1..].iter().map(|it| it.vote).collect()
    }

    /// Takes up an intent or a decision that has these `votes`. The home is the first of `groups`.
    pub(crate) fn recover(
        (attempt, groups, votes): (Attempt, Vec<GroupId>, Vec<u64>),
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> TwoPhaseCommit<T> {
        let parts = groups.into_iter().map(|group| Part { group, legs: <_>::default() }).collect();
        let mut it = TwoPhaseCommit::new(attempt, parts, None);
        if let [vote] = votes[..] {
            it.participants[HOME].vote = Some(vote);
            for place in 1..it.participants.len() {
                it.ask(place, &Step::QueryStatus(attempt), Awaited::Vote, owner, turn);
            }
        } else if votes.is_empty() {
            (it.phase, it.is_vote_withdrawn) = (Phase::Voting(Some(Verdict::GiveUp)), true);
            it.decide(owner, turn);
        } else {
            it.phase = Phase::Decided(Some(votes));
            it.resolve(owner, turn);
        }
        it
    }

    fn new(attempt: Attempt, parts: Vec<Part>, ticket: Option<T>) -> TwoPhaseCommit<T> {
        let participant =
            |part| Participant { must_be_told: ticket.is_none(), ..Participant::new(part) };
        let participants = parts.into_iter().map(participant).collect();
        let (phase, is_original) = (Phase::Voting(None), ticket.is_some());
        TwoPhaseCommit {
            attempt,
            participants,
            phase,
            is_original,
            withheld: None,
            unsent: Vec::new(),
            covered: None,
            ticket: ticket.map_or(Caller::NOBODY, Caller::new),
            full_disk: None,
            deadline: 0,
            usual_vote: Duration::ZERO,
            slowest_vote: Duration::ZERO,
            is_late: false,
            is_in_readers_way: false,
            may_repeat: false,
            is_repeat: false,
            is_vote_withdrawn: false,
        }
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) -> TaskState {
        let (place, answer) = (usize::from(token.part), Answer::of(&reply));
        if place == HOME
            && (answer == Some(Answer::Absent) || reply.is_held())
            && self.fall_back(token.owner, turn)
        {
            return TaskState::Waiting;
        }
        self.note_vote_latency(place, &reply, answer == Some(Answer::Absent), turn);
        let from = &mut self.participants[place];
        match (from.awaited.take().expect("each request has one reply"), answer) {
            (Awaited::Vote, Some(Answer::Vote(vote))) => {
                from.vote = Some(vote);
                self.ask_others(token.owner, turn);
            }
            (Awaited::Vote, answer @ Some(Answer::Committed(_))) if place == HOME => {
                self.note_decision(answer, turn)
            }
            (Awaited::Vote, answer) if place == HOME => {
                self.end_at_home(if answer.is_some() { busy() } else { reply }, turn)
            }
            (Awaited::Vote, _) => self.note_objection(place, reply),
            (Awaited::VoteWithdrawal, Some(Answer::Ended)) => self.is_vote_withdrawn = true,
            (Awaited::VoteWithdrawal | Awaited::Decision, answer) => {
                self.note_decision(answer, turn)
            }
            (Awaited::Resolution, answer) => from.has_followed = answer == Some(Answer::Ended),
        }
        let have_voted = || self.participants[1..].iter().all(|it| it.vote.is_some());
        match self.withheld.as_ref().map(|_| &self.phase) {
            Some(Phase::Voting(None)) if !have_voted() => {}
            Some(Phase::Voting(Some(Verdict::GiveUp))) => self.end_at_home(self.excuse(), turn),
            Some(_) => return self.ask_home(turn.outside.now),
            None => {}
        }
        self.decide(token.owner, turn);
        self.resolve(token.owner, turn);
        let is_committed = matches!(self.phase, Phase::Decided(Some(_)));
        if self.participants.iter().any(|it| it.awaited.is_some()) {
            TaskState::Waiting
        } else if is_committed && self.participants[1..].iter().all(|it| it.has_followed) {
            TaskState::Followed
        } else {
            TaskState::Over
        }
    }

    /// The home has not voted. It is asked once at most, so unless it may yet, the attempt can never commit.
    fn end_at_home(&mut self, reply: Reply, turn: &mut Turn<'_, T>) {
        self.withheld = None;
        self.phase = if is_unknown(&reply) { Phase::InDoubt } else { Phase::Decided(None) };
        self.answer(reply, turn);
    }

    fn note_objection(&mut self, place: usize, mut reply: Reply) {
        let from = &mut self.participants[place];
        // A group that is overloaded must not get a Resolve for each Prepare that it turns away. If an earlier copy
        // has left an intent after all, an orphan scan finds that.
        from.must_be_told = is_unknown(&reply);
        let verdict = match &mut reply.outcome {
            Some(Outcome::Refusal(_)) if !self.is_original => return,
            Some(Outcome::Aborted(aborted)) => {
                aborted.leg = from.part.legs[aborted.leg as usize] as u32;
                Verdict::Fail(reply)
            }
            Some(Outcome::Refusal(refusal)) if refusal.is_disk_full() => {
                self.full_disk = Some(refusal.clone().into());
                Verdict::GiveUp
            }
            _ => Verdict::GiveUp,
        };
        // A failed condition answers the request, however late it is.
        if let Phase::Voting(objection @ (None | Some(Verdict::GiveUp))) = &mut self.phase {
            *objection = Some(verdict);
        }
    }

    fn excuse(&self) -> Reply {
        self.full_disk.as_deref().cloned().map_or_else(busy, Reply::from)
    }

    fn decide(&mut self, owner: u64, turn: &mut Turn<'_, T>) {
        let has_intent = self.participants[HOME].vote.is_some() || self.is_vote_withdrawn;
        let (Phase::Voting(objection), true) = (&self.phase, has_intent) else { return };
        let votes: Option<Vec<u64>> = self.participants.iter().map(|it| it.vote).collect();
        let Some(verdict) = votes.map(Verdict::Commit).or_else(|| objection.clone()) else {
            return;
        };
        if self.awaits_vote_withdrawal(&verdict, owner, turn) {
            return;
        }
        let step = Step::Decide(self.attempt, verdict.clone());
        self.ask(HOME, &step, Awaited::Decision, owner, turn);
        self.phase = Phase::Deciding(match verdict {
            Verdict::Commit(_) => {
                turn.reply(self.ticket.take(), Reply::done(OpResult::default(), step.time()));
                Reply::default()
            }
            // A late copy of a Prepare may yet get its vote, and a recovery coordinator commit
            // before this is decided.
            Verdict::Fail(reply) => reply,
            Verdict::GiveUp => self.excuse(),
        });
    }

    fn note_decision(&mut self, answer: Option<Answer>, turn: &mut Turn<'_, T>) {
        let why = "the transaction's first group has not told how it ended";
        let mut reply = Refusal::new(Reason::OutcomeUnknown, why).into();
        self.phase = match (answer, &self.phase) {
            (Some(Answer::Committed(votes)), _) => {
                reply = Reply::done(OpResult::default(), votes.iter().copied().max().unwrap_or(0));
                Phase::Decided(Some(votes))
            }
            (Some(Answer::Ended), Phase::Deciding(planned)) => {
                reply = planned.clone();
                Phase::Decided(None)
            }
            _ => Phase::InDoubt,
        };
        self.answer(reply, turn);
    }

    /// A group is told only once it has answered, or a Prepare that was overtaken would leave an intent.
    fn resolve(&mut self, owner: u64, turn: &mut Turn<'_, T>) {
        for place in 1..self.participants.len() {
            let (Phase::Decided(votes), it) = (&self.phase, &mut self.participants[place]) else {
                return;
            };
            if it.awaited.is_none() && std::mem::take(&mut it.must_be_told) {
                let counted = votes.as_ref().map(|votes| {
                    Counted::among(votes, place).expect("a commit has the vote of every group")
                });
                let step = Step::Resolve(self.attempt, counted);
                self.ask(place, &step, Awaited::Resolution, owner, turn);
            }
        }
    }

    fn ask(
        &mut self,
        place: usize,
        step: &Step,
        awaited: Awaited,
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) {
        self.participants[place].awaited = Some(awaited);
        self.participants[place].asked_at = turn.outside.now;
        turn.call(self.participants[place].part.group, step, Token { owner, part: place as u8 });
    }
}

impl Participant {
    fn new(part: Part) -> Participant {
        let (vote, awaited, asked_at, must_be_told, has_followed) = Default::default();
        Participant { part, vote, awaited, asked_at, must_be_told, has_followed }
    }
}

/// What the group at `place` among all `parts` is asked, given the home's `work`.
fn prepare_for(place: usize, parts: &[Part], work: &Work) -> Prepare {
    let home = work.transact.legs[parts[HOME].legs[0]].account.clone();
    let role = Role::Away { home, place: place as u8 };
    Prepare { work: parts[place].share_of(work, parts), role }
}

fn is_unknown(reply: &Reply) -> bool {
    reply.refusal().is_some_and(|it| it.reason() == Reason::OutcomeUnknown)
}

fn busy() -> Reply {
    let message =
        "it gave way to another request, or a leg's group was busy or out of reach".into();
    Refusal { message, ..Refusal::busy(10_000) }.into()
}
