//! Strict reads of a busy account, for which its standing prepares are paused and not ended.
//!
//! Payments under different holders are dated by different clocks, so no time divides them as real time does. A pause
//! makes one: for an instant none is under way. The reads that wait share a *round*, which goes like this.
//!
//! 1. Keep later transactions from the account, and survey it once the group has no ordinary intent.
//! 2. Ask each holder to pause. It answers with its time, once its payments have ended.
//! 3. Resume them all with a later time, which is the mark.
//! 4. Once their deposits have passed that, read as of it.
//!
//! The ledger checks that the answer is right. A read that is disturbed twice, or waits too long, has the prepares ended.

use super::{Process, address_of};
use crate::{
    Caller,
    interface::{Action, LATE_AFTER, Token, Turn},
    timers::Timers,
};
use bytes::Bytes;
use quillmark_ledger::{Answer, Mark, PrepareId, Step, Survey, Unfinished};
use quillmark_model::{GroupId, Moment};
use quillmark_proto::{Reply, Request};
use rustc_hash::FxBuildHasher;
use std::{collections::BTreeMap, hash::BuildHasher, mem, time::Duration};

/// How long a round waits for intents to end, and how long it may take in all.
const INTENTS_PATIENCE: Duration = Duration::from_millis(150);
const PATIENCE: Duration = Duration::from_millis(400);
const MOST_ROUNDS: u8 = 2;

/// A client's plain read.
pub(crate) struct Read<T> {
    pub(crate) group: GroupId,
    pub(crate) request: Request,
    pub(crate) ticket: T,
    /// How many it has had.
    pub(crate) rounds: u8,
}

pub(crate) struct Readers<T> {
    name: u64,
    rounds: BTreeMap<GroupId, Round<T>>,
    /// What is unanswered, by its token's owner.
    questions: BTreeMap<u64, Question<T>>,
    pub(crate) timers: Timers,
    /// For the coordinator to take: the reads that must wait at the latch,
    pub(crate) given_up: Vec<Read<T>>,
    /// and each group's account that later transactions are to be kept from, if any.
    pub(crate) account_latches: Vec<(GroupId, Option<Bytes>)>,
}

struct Round<T> {
    /// It also names its pause.
    name: u64,
    account: Bytes,
    began: Moment,
    phase: Phase,
    reads: Vec<Read<T>>,
    /// Those that have come too late for it, or are for other accounts.
    later: Vec<Read<T>>,
}

enum Phase {
    Surveying,
    AwaitingIntents,
    /// With the stamp, and the time that each holder has told.
    Pausing(u64, Vec<(PrepareId, Process, Option<u64>)>),
    AwaitingDeposits(u64, Mark),
    /// So many are unanswered.
    MultiRead(usize),
}

/// Each has the name of its round.
enum Question<T> {
    Survey(GroupId, u64),
    Pause(GroupId, u64, usize),
    Read(Read<T>, u64),
}

impl<T> Readers<T> {
    /// `name` is the coordinator's.
    pub(crate) fn new(name: u64) -> Readers<T> {
        let (rounds, questions, timers, given_up, account_latches) = Default::default();
        Readers { name, rounds, questions, timers, given_up, account_latches }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.rounds.is_empty() && self.questions.is_empty()
    }

    pub(crate) fn take(&mut self, read: Read<T>, turn: &mut Turn<'_, T>) {
        match self.rounds.get_mut(&read.group) {
            None => self.begin(vec![read], turn),
            // It sees all that has ended by the pause.
            Some(round @ Round { phase: Phase::Surveying | Phase::AwaitingIntents, .. })
                if round.account == read.request.account =>
            {
                round.reads.push(read)
            }
            Some(round) => round.later.push(read),
        }
    }

    pub(crate) fn note_progress(
        &mut self,
        group: GroupId,
        left: Unfinished,
        turn: &mut Turn<'_, T>,
    ) {
        let Some(round) = self.rounds.get_mut(&group) else { return };
        match round.phase {
            Phase::AwaitingIntents if left.intents == 0 => self.survey(group, turn),
            Phase::AwaitingDeposits(stamp, mark)
                if !(1..=mark.time).contains(&left.standing_from) =>
            {
                round.phase = Phase::MultiRead(round.reads.len());
                let name = round.name;
                for read in mem::take(&mut round.reads) {
                    let step = Step::ReadAtMark { request: read.request.clone(), mark, stamp };
                    let deadline_unix_micros = read.request.deadline_unix_micros;
                    let request = Request {
                        deadline_unix_micros,
                        ..step.to_request(read.request.account.clone())
                    };
                    self.submit(group, request, Question::Read(read, name), turn);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn awaits(&self, token: Token) -> bool {
        self.questions.contains_key(&token.owner)
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) {
        let question = self.questions.remove(&token.owner).expect("it is awaited");
        let (Question::Survey(group, name)
        | Question::Pause(group, name, _)
        | Question::Read(Read { group, .. }, name)) = question;
        let round = self.rounds.get_mut(&group).filter(|it| it.name == name);
        match (question, round, Answer::of(&reply)) {
            (Question::Read(mut read, _), round, _) => {
                read.rounds += 1;
                let is_over = round.is_some_and(|it| it.count_answer());
                match reply.is_held() {
                    false => turn.reply(Some(read.ticket), reply),
                    true if read.rounds < MOST_ROUNDS => self.take(read, turn),
                    true => self.given_up.push(read),
                }
                if is_over {
                    self.end(group, turn);
                }
            }
            (_, None, _) => {}
            (Question::Survey(..), Some(round), Some(Answer::Survey(survey)))
                if !survey.holders.is_empty() =>
            {
                match survey.has_intents {
                    true => round.phase = Phase::AwaitingIntents,
                    false => self.pause(group, survey, turn),
                }
            }
            (Question::Pause(.., place), Some(round), Some(Answer::Ended)) => {
                round.note_paused(place, reply.time, turn);
            }
            _ => self.give_up(group, turn),
        }
    }

    /// Gives up the rounds that take too long.
    pub(crate) fn ring(&mut self, turn: &mut Turn<'_, T>) {
        while let Some(group) = self.timers.take_due(turn.outside.now) {
            let Some(round) = self.rounds.get(&group) else { continue };
            let is_early = matches!(round.phase, Phase::Surveying | Phase::AwaitingIntents);
            let patience = if is_early { INTENTS_PATIENCE } else { PATIENCE };
            match round.began + patience {
                at if at <= turn.outside.now => self.give_up(group, turn),
                at => self.timers.set(group, at),
            }
        }
    }

    /// For the first of some `reads` in one group, and the others of its account.
    fn begin(&mut self, reads: Vec<Read<T>>, turn: &mut Turn<'_, T>) {
        let (group, account) = (reads[0].group, reads[0].request.account.clone());
        let (reads, later) = reads.into_iter().partition(|it| it.request.account == account);
        let name = FxBuildHasher.hash_one(self.name).wrapping_add(turn.new_owner()).max(1);
        let (began, phase) = (turn.outside.now, Phase::Surveying);
        self.account_latches.push((group, Some(account.clone())));
        self.timers.set(group, began + INTENTS_PATIENCE);
        self.rounds.insert(group, Round { name, account, began, phase, reads, later });
        self.survey(group, turn);
    }

    fn survey(&mut self, group: GroupId, turn: &mut Turn<'_, T>) {
        let round = self.rounds.get_mut(&group).expect("it is under way");
        round.phase = Phase::Surveying;
        let (step, name) = (Step::Survey(round.account.clone()), round.name);
        self.submit(group, turn.own_request_for(&step), Question::Survey(group, name), turn);
    }

    fn pause(&mut self, group: GroupId, survey: Survey, turn: &mut Turn<'_, T>) {
        let round = self.rounds.get_mut(&group).expect("it is under way");
        for (place, &(id, (node, holder))) in survey.holders.iter().enumerate() {
            let token = Token { owner: turn.new_owner(), part: 0 };
            let step = Step::AskHolder { holder, id, pause: Some(round.name) };
            self.questions.insert(token.owner, Question::Pause(group, round.name, place));
            turn.call_for(LATE_AFTER, address_of(node), &step, token);
        }
        let holders = survey.holders.into_iter().map(|(id, holder)| (id, holder, None));
        round.phase = Phase::Pausing(survey.stamp, holders.collect());
    }

    fn submit(
        &mut self,
        group: GroupId,
        request: Request,
        question: Question<T>,
        turn: &mut Turn<'_, T>,
    ) {
        let token = Token { owner: turn.new_owner(), part: 0 };
        self.questions.insert(token.owner, question);
        turn.actions.push(Action::Submit { group, request, token, caller: Caller::NOBODY });
    }

    fn give_up(&mut self, group: GroupId, turn: &mut Turn<'_, T>) {
        let round = self.rounds.get_mut(&group).expect("it is under way");
        round.resume(None, turn);
        self.given_up.extend(round.reads.drain(..).chain(round.later.drain(..)));
        self.end(group, turn);
    }

    fn end(&mut self, group: GroupId, turn: &mut Turn<'_, T>) {
        let later = self.rounds.remove(&group).expect("it is under way").later;
        self.account_latches.push((group, None));
        if !later.is_empty() {
            self.begin(later, turn);
        }
    }
}

impl<T> Round<T> {
    fn note_paused(&mut self, place: usize, time: u64, turn: &mut Turn<'_, T>) {
        let Phase::Pausing(stamp, holders) = &mut self.phase else { return };
        holders[place].2 = Some(time);
        if holders.iter().all(|it| it.2.is_some()) {
            // This node has heard their times, and the group's.
            let (stamp, mark) = (*stamp, Mark { pause: self.name, time: turn.ledger_time() });
            self.resume(Some(mark), turn);
            self.phase = Phase::AwaitingDeposits(stamp, mark);
        }
    }

    /// No reply is awaited.
    fn resume(&self, mark: Option<Mark>, turn: &mut Turn<'_, T>) {
        let Phase::Pausing(_, holders) = &self.phase else { return };
        for &(id, (node, _), reported) in holders {
            let step = Step::Resume { id, pause: self.name, mark: reported.zip(mark) };
            let token = Token { owner: turn.new_owner(), part: 0 };
            turn.call_for(LATE_AFTER, address_of(node), &step, token);
        }
    }

    /// Returns whether that was the last.
    fn count_answer(&mut self) -> bool {
        let Phase::MultiRead(left) = &mut self.phase else { return false };
        *left -= 1;
        *left == 0
    }
}
