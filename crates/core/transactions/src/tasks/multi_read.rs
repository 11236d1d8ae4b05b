//! A read of several accounts at one instant.
//!
//! This is the double collect of atomic snapshots: it reads all their groups, again and again,
//! until none of the accounts has changed between two passes. It writes nothing, and leaves no
//! lock. Once two passes have differed, it has the groups' leaders hold writes back. Of the earlier
//! pass it keeps only a digest.

use super::TaskState;
use crate::{
    interface::{LATE_AFTER, Token, Turn},
    latches::LONGEST_NOTICE,
    parts::Part,
    read_memory::Charge,
};
use prost::Message;
use quillmark_ledger::{Attempt, Seen, Step};
use quillmark_model::Moment;
use quillmark_proto::{
    LegResult, OpResult, Refusal, Reply, Transact, limits::RESULT_BYTES, refusal::Reason,
    reply::Outcome,
};
use rustc_hash::FxBuildHasher;
use std::{hash::BuildHasher, mem, time::Duration};

/// Latches keep back what is born at least this long after it asks them to, or as long as its last
/// pass took. All have heard by then, so no transaction gets an intent in one group and is kept out
/// of another.
const NOTICE: Duration = Duration::from_millis(5);
/// A pass that is not one instant can count a value twice, as it moves. So it is too large by itself only beyond this.
const HOPELESS_BYTES: usize = 2 * RESULT_BYTES;
/// With writes held back, a few passes are enough. So it gives up once it has made this many, for this long: some
/// leader holds nothing back, and the others must not go on doing so in vain.
const MOST_PASSES: u32 = 8;
const LONGEST_TRY: Duration = Duration::from_secs(1);

pub(crate) struct MultiRead<T> {
    name: Attempt,
    transact: Transact,
    parts: Vec<Part>,
    deadline: u64,
    ticket: Option<T>,
    /// For each part, what the last whole pass has seen, with a digest of its results. And the same for the present one.
    earlier: Vec<(Seen, u64)>,
    present: Vec<(Seen, u64)>,
    /// What the present pass has found, and when it began.
    legs: Vec<LegResult>,
    began: Moment,
    /// How long the earlier passes have taken.
    spent: Duration,
    passes: u32,
    /// A bit for each part that has yet to answer.
    pub(super) awaited: u16,
    pub(super) is_late: bool,
    holds_writes: bool,
}

impl<T> MultiRead<T> {
    pub(crate) fn new(
        (name, transact, deadline, ticket): (Attempt, Transact, u64, T),
        parts: Vec<Part>,
    ) -> MultiRead<T> {
        MultiRead {
            name,
            parts,
            transact,
            deadline,
            ticket: Some(ticket),
            earlier: Vec::new(),
            present: Vec::new(),
            legs: Vec::new(),
            began: Moment::default(),
            spent: Duration::ZERO,
            passes: 0,
            awaited: 0,
            is_late: false,
            holds_writes: false,
        }
    }

    /// Where it stands before each pass.
    pub(crate) fn wanting_room(&self) -> TaskState {
        let bytes = self.parts.iter().map(|it| it.most_result_bytes(&self.transact)).sum();
        TaskState::Queued { bytes, has_begun: !self.present.is_empty() }
    }

    /// What it has found, and the most that it may yet find. That is found even if the client has had its answer.
    pub(crate) fn charge(&self) -> Charge {
        let of = |(place, part): (usize, &Part)| {
            let found =
                part.legs.iter().filter_map(|&leg| self.legs.get(leg)).map(Message::encoded_len);
            let most = part.most_result_bytes(&self.transact);
            if self.awaits(place) { most } else { most.min(found.sum()) }
        };
        // What comes for nobody is dropped at once, so it takes no room from late reads that are still wanted.
        let is_abandoned = self.is_late && self.ticket.is_none();
        let bytes = if is_abandoned { 0 } else { self.parts.iter().enumerate().map(of).sum() };
        Charge { bytes, is_late: self.is_late }
    }

    pub(crate) fn begin_pass(&mut self, owner: u64, turn: &mut Turn<'_, T>) -> TaskState {
        if self.ticket.is_none() {
            return self.state(owner, turn);
        }
        self.earlier = mem::replace(&mut self.present, vec![<_>::default(); self.parts.len()]);
        self.legs = vec![LegResult::default(); self.transact.legs.len()];
        (self.began, self.is_late) = (turn.outside.now, false);
        let reader = self.holds_writes.then_some(self.name);
        for (place, part) in (0..).zip(&self.parts) {
            let legs = part.cut_from(&self.transact);
            let step = match self.earlier.get(usize::from(place)) {
                Some(&(seen, _)) => Step::ReadAgain { legs, reader, seen },
                None => Step::Read { legs, reader },
            };
            let token = Token { owner, part: place };
            turn.call_for(turn.timeout_by(self.deadline), part.group, &step, token);
            self.awaited |= 1 << place;
        }
        TaskState::Waiting
    }

    pub(crate) fn hear(&mut self, token: Token, reply: Reply, turn: &mut Turn<'_, T>) -> TaskState {
        self.awaited &= !(1 << token.part);
        match reply.outcome {
            _ if self.ticket.is_none() => {}
            Some(Outcome::Done(done)) => {
                let (place, mut digest) = (usize::from(token.part), 0);
                let found = done.results.into_iter().flat_map(|result| result.legs);
                for (&leg, found) in self.parts[place].legs.iter().zip(found) {
                    let results = found.results.iter().map(Message::encode_to_vec);
                    digest = results.fold(digest, |all, it| FxBuildHasher.hash_one((all, it)));
                    self.legs[leg] = found;
                }
                self.present[place] = (Seen { version: reply.version, time: reply.time }, digest);
                if self.awaited == 0 {
                    self.conclude(turn);
                } else if self.value_bytes() > HOPELESS_BYTES
                    && let Err(refusal) = LegResult::fit(&mut self.legs)
                {
                    self.end(refusal, turn);
                }
            }
            Some(Outcome::Refusal(it)) if it.reason() == Reason::Invalid => self.end(it, turn),
            _ => self.give_up(turn),
        }
        self.state(token.owner, turn)
    }

    pub(crate) fn inspect(&mut self, turn: &mut Turn<'_, T>) {
        self.is_late = self.awaited != 0 && turn.outside.now - self.began >= LATE_AFTER;
        let is_hopeless = |(place, part): (usize, &Part)| {
            self.awaits(place) && turn.is_hopeless(part.group, self.deadline)
        };
        if self.deadline <= turn.outside.unix_micros
            || self.is_late && self.parts.iter().enumerate().any(is_hopeless)
        {
            self.give_up(turn);
        }
        if self.holds_writes
            && self.ticket.is_some()
            && turn.outside.now - self.began < LATE_AFTER + 2 * self.spent
        {
            self.renew_leases(turn);
        }
    }

    /// Keeps the latches of the groups that have answered shut, while it waits for the others. No
    /// reply is awaited.
    fn renew_leases(&self, turn: &mut Turn<'_, T>) {
        let step = Step::Read { legs: Transact::default(), reader: Some(self.name) };
        for (_, part) in self.parts.iter().enumerate().filter(|it| !self.awaits(it.0)) {
            let token = Token { owner: turn.new_owner(), part: 0 };
            turn.call(part.group, &step, token);
        }
    }

    /// If some group does not answer, any latches that it has shut open by themselves.
    pub(crate) fn give_up(&mut self, turn: &mut Turn<'_, T>) {
        if self.deadline <= turn.outside.unix_micros {
            return self.end(Refusal::new(Reason::Expired, ""), turn);
        }
        let message = "a leg's group kept changing, or was busy or out of reach".into();
        self.end(Refusal { message, ..Refusal::busy(10_000) }, turn);
    }

    /// What the present pass has found that, unlike a scan, cannot be cut short.
    fn value_bytes(&self) -> usize {
        let results = self.legs.iter().flat_map(|leg| &leg.results);
        results.filter_map(|it| it.value.as_ref()).map(|value| value.len()).sum()
    }

    fn awaits(&self, place: usize) -> bool {
        self.awaited >> place & 1 == 1
    }

    fn end(&mut self, reply: impl Into<Reply>, turn: &mut Turn<'_, T>) {
        self.legs = Vec::new();
        turn.reply(self.ticket.take(), reply);
    }

    fn state(&mut self, owner: u64, turn: &mut Turn<'_, T>) -> TaskState {
        if self.awaited == 0 && self.ticket.is_some() {
            return self.wanting_room();
        }
        if self.awaited == 0 && mem::take(&mut self.holds_writes) {
            for (place, part) in (0..).zip(&self.parts) {
                turn.call(part.group, &Step::Release(self.name), Token { owner, part: place });
                self.awaited |= 1 << place;
            }
        }
        if self.awaited == 0 { TaskState::Over } else { TaskState::Waiting }
    }

    /// Answers the client after a pass, unless it takes another.
    fn conclude(&mut self, turn: &mut Turn<'_, T>) {
        let states =
            |pass: &[(Seen, u64)]| Vec::from_iter(pass.iter().map(|it| (it.0.version, it.1)));
        let is_one_instant =
            self.parts.len() == 1 || states(&self.earlier) == states(&self.present);
        let mut legs = mem::take(&mut self.legs);
        self.spent += turn.outside.now - self.began;
        self.passes += 1;
        let time = legs.iter().map(|leg| leg.time).max().unwrap_or(0);
        let fit = LegResult::fit(&mut legs);
        let bytes: usize = legs.iter().map(Message::encoded_len).sum();
        match fit {
            Ok(()) if is_one_instant => {
                self.end(Reply::done(OpResult { legs, ..OpResult::default() }, time), turn)
            }
            Err(refusal) if is_one_instant || bytes > HOPELESS_BYTES => self.end(refusal, turn),
            _ if self.passes >= MOST_PASSES && self.spent >= LONGEST_TRY => self.give_up(turn),
            _ if self.earlier.is_empty() || self.holds_writes => {}
            _ => {
                let notice = (turn.outside.now - self.began).clamp(NOTICE, LONGEST_NOTICE);
                self.name.born = turn.ledger_time().saturating_add(notice.as_nanos() as u64);
                self.holds_writes = true;
            }
        }
    }
}
