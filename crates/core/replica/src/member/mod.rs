//! A replica that is awake. Each concern owns its own state; this file sets the order they run in.

mod answers;
mod condition;
mod corroboration;
mod election;
mod followers;
mod intake;
mod lag;
mod laggard;
mod leader_transfer;
mod pace;
mod receive;
mod reconfigure;
mod refill;
mod repair;
mod requests;
mod retention;
mod roles;
mod sweep;
mod voice;
mod waiting;

use crate::{
    Audience, Delivery, Question, Revival, Status, Task, Turn,
    consensus::{Consensus, Dormant, memory_of},
    writes::Writes,
};
use election::Election;
use followers::Followers;
use leader_transfer::LeaderTransfer;
use pace::Pace;
use quillmark_model::{
    Body, BootId, Envelope, LogRecord, LogSummary, MapVersion, Moment, Position, ReadRound,
    ReplicaId, Urgency,
};
use requests::Requests;
use retention::Retention;
use std::mem;

pub(crate) struct Member<T> {
    consensus: Consensus,
    lasting: Lasting,
    requests: Requests<T>,
    /// What a leader has asked about entries that have yet to go to the applier.
    questions: Vec<Question>,
    /// Whether the world has changed since the last turn.
    reviewing: bool,
    /// Whether a client has been refused for lack of memory since this member last acted as a follower.
    has_turned_away: bool,
    /// The time for a sweep that the applier has asked for. If this is lost, the next write asks again.
    pub(crate) backdate: Option<u64>,
    /// The move that has been reported as done since waking.
    reported: Option<MapVersion>,
}

/// The parts that survive parking.
#[derive(Default)]
struct Lasting {
    election: Election,
    followers: Followers,
    leader_transfer: LeaderTransfer,
    pace: Pace,
    /// When the move that the map wants may begin.
    move_at: Option<Moment>,
    /// When a leader is to have its group forget outcomes.
    sweep_at: Option<Moment>,
    /// The latest that it wakes for that.
    vigil_until: Moment,
    /// When a follower that is below its floor is to say so.
    seek_at: Option<Moment>,
    /// The last round of reads.
    round: u64,
    retention: Retention,
    /// Whether its copy is damaged, and waits to be replaced.
    is_condemned: bool,
}

/// A replica that is asleep. Waking takes microseconds and no messages.
pub(crate) struct Parked {
    consensus: Dormant,
    lasting: Lasting,
}

impl Parked {
    pub(crate) fn new(consensus: Dormant, leader: Option<(ReplicaId, BootId)>) -> Parked {
        Parked {
            consensus,
            lasting: Lasting { election: Election::new(leader), ..Lasting::default() },
        }
    }

    pub(crate) fn id(&self) -> ReplicaId {
        self.consensus.id()
    }

    pub(crate) fn status(&self) -> Status {
        self.consensus.status()
    }

    pub(crate) fn summary(&self) -> LogSummary {
        self.consensus.summary()
    }

    /// Moves on to `term` if it is behind, and casts no vote in that term.
    pub(crate) fn abstain_through(&mut self, term: u64) {
        if self.consensus.status().term < term {
            self.lasting.election = Election::default();
        }
        self.consensus.abstain_through(term);
    }

    pub(crate) fn wake<T>(self) -> Member<T> {
        let Parked { consensus, lasting } = self;
        Member {
            consensus: consensus.wake(),
            lasting,
            requests: Requests::default(),
            questions: Vec::new(),
            reviewing: false,
            has_turned_away: false,
            backdate: None,
            reported: None,
        }
    }
}

impl<T> Member<T> {
    pub(crate) fn id(&self) -> ReplicaId {
        self.consensus.id()
    }

    pub(crate) fn status(&self) -> Status {
        self.consensus.status()
    }

    pub(crate) fn summary(&self) -> LogSummary {
        self.consensus.summary()
    }

    pub(crate) fn secured(&self) -> u64 {
        self.consensus.secured()
    }

    /// Whether no input is expected soon.
    pub(crate) fn is_idle(&self) -> bool {
        let expects_commit = self.consensus.handed() < self.consensus.last_index()
            && self.lasting.election.has_leader();
        // A parked leader is known by its followers, so one that has none stays awake.
        let is_alone =
            self.consensus.is_leader() && self.consensus.membership().members().count() == 1;
        self.requests.is_empty()
            && !is_alone
            && !self.consensus.is_campaigning()
            && !self.lasting.followers.expects_answers()
            && !self.lasting.leader_transfer.is_under_way()
            && !expects_commit
    }

    pub(crate) fn park(self) -> Parked {
        Parked { consensus: self.consensus.park(), lasting: self.lasting }
    }

    pub(crate) fn retire(mut self: Box<Self>, turn: &mut Turn<'_, T>) {
        self.requests.abandon(0, turn);
        self.lasting.retention.retire(turn);
    }

    pub(crate) fn persisted(&mut self, last: Position) {
        self.consensus.persisted(last);
    }

    pub(crate) fn revive(&mut self, revival: Revival, turn: &mut Turn<'_, T>) {
        if self.consensus.revive(revival) {
            // What it proposed as leader is now committed, but on this disk alone.
            self.requests.abandon_in_flight(0, turn);
            self.lasting.election = Election::default();
        }
    }

    pub(crate) fn witnessed(&mut self, round: ReadRound) {
        self.requests.witnessed(round);
    }

    pub(crate) fn review(&mut self) {
        self.reviewing = true;
    }

    pub(crate) fn snapshot_ended(&mut self, to: ReplicaId, now: Moment) {
        self.lasting.followers.dissenter.take_if(|&mut id| id == to);
        if let Some(laggard) = self.lasting.followers.laggard_mut(to) {
            laggard.snapshot_ended(now);
        }
    }

    pub(crate) fn entries_ended(&mut self, to: ReplicaId, how: Delivery, turn: &mut Turn<'_, T>) {
        // The leader may have been deposed, or the follower dropped, earlier in this turn.
        if self.leads(to)
            && let Some(laggard) = self.lasting.followers.laggard_mut(to)
        {
            laggard.entries_ended(how, &self.consensus, turn);
        }
    }

    pub(crate) fn charge(&mut self, bytes: usize, turn: &Turn<'_, T>) {
        self.lasting.pace.spend(bytes, turn);
    }

    /// Does all that the turn's inputs have made possible, and returns the next timer.
    pub(crate) fn advance(
        &mut self,
        writes: &mut Writes,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        self.hand_committed(writes.is_idle(), turn);
        self.hand_questions(turn);
        self.requests.expire(&mut self.consensus, turn);
        if self.consensus.is_leader() {
            self.corroborate(turn);
        }
        let reviewing = mem::take(&mut self.reviewing);
        if self.consensus.is_leader() || self.consensus.is_candidate() {
            self.lasting.election.stand();
        }
        if self.consensus.is_leader() && self.must_resign(turn) {
            self.resign(turn);
        }
        let timer = if self.consensus.is_leader() {
            self.lead(reviewing, turn)
        } else {
            self.follow(reviewing, writes, turn)
        };
        self.flush(writes, turn);
        self.trim(turn);
        earliest([timer, self.requests.timer(), self.ask_for_snapshot(writes, turn)])
    }

    /// Once a member has lost its vote, its floor is its commit index. So that goes to the disk first.
    fn hand_committed(&mut self, disk_idle: bool, turn: &mut Turn<'_, T>) {
        let may_hand = |it: &Consensus| {
            !it.is_losing_vote() || disk_idle && !it.is_leader() && !it.has_unwritten()
        };
        while may_hand(&self.consensus)
            && let Some((index, entry)) = self.consensus.hand_next()
        {
            turn.budget.begin_applying(memory_of(&entry));
            let is_asked_for = self.questions.iter().any(|question| question.index >= index);
            let audience = self.requests.commit(Position { index, term: entry.term }, turn);
            let audience =
                audience.unwrap_or(if is_asked_for { Audience::Leader } else { Audience::Nobody });
            turn.hand_to_applier(Task::Apply { index, entry, audience });
        }
    }

    /// Starts the turn's log write, and sends its messages before or after it as safety requires.
    fn flush(&mut self, writes: &mut Writes, turn: &mut Turn<'_, T>) {
        let urgency = self.lasting.pace.urgency(turn.now);
        let unwritten = self.consensus.has_unwritten();
        // A leader's appends promise nothing about its own disk, so they race its sync. Whatever
        // else a replica says rests on everything it has written so far. So do appends in joint
        // consensus: if this leader lost them, the other side could elect without its floor.
        let may_race = self.consensus.is_leader() && !self.consensus.is_joint();
        // A sole voter leads before its term is durable, and could lead in it again after a crash.
        let may_race = may_race && !self.consensus.membership().has_sole_voter();
        let wait = !may_race && (unwritten || !writes.is_idle());
        let mut held: Vec<Envelope> = Vec::new();
        for envelope in self.consensus.take_messages(turn.group, self.lasting.retention.settled) {
            match envelope.body {
                Body::Append { .. } if !turn.is_present(envelope.to) => {}
                _ if wait => held.push(envelope),
                _ => turn.effects.messages.push((envelope, urgency)),
            }
        }
        if unwritten || !held.is_empty() {
            writes.start(LogRecord::Tail(self.consensus.take_unwritten()), held, urgency, turn);
            if !unwritten {
                writes.mark_as_barrier();
            }
        }
    }

    fn trim(&mut self, turn: &mut Turn<'_, T>) {
        // A hot group's leader needs its entries, for a laggard that could not otherwise catch up.
        let is_hot = || self.lasting.pace.urgency(turn.now) == Urgency::Hot;
        let may_sleep = self.is_idle() && !(self.consensus.is_leader() && is_hot());
        let Lasting { election, followers, retention, is_condemned, .. } = &mut self.lasting;
        let cut = if self.consensus.is_leader() {
            followers.cut(&self.consensus, retention.has_spool(), turn.budget)
        } else {
            retention.follower_cut(&self.consensus, turn)
        };
        let is_stranded = |consensus: &Consensus, turn: &Turn<'_, T>| match consensus.is_leader() {
            true => !consensus.membership().has_quorum(|id| turn.is_present(id)),
            false => election.live_leader(turn.world).is_none(),
        };
        if *is_condemned {
            return retention.hold(&mut self.consensus, is_stranded, turn);
        }
        retention.trim(&mut self.consensus, cut, is_stranded, turn);
        if may_sleep && retention.budgeted_bytes.retained > 0 && !turn.budget.may_retain_asleep() {
            retention.trim(&mut self.consensus, u64::MAX, is_stranded, turn);
        }
    }
}

fn earliest(timers: impl IntoIterator<Item = Option<Moment>>) -> Option<Moment> {
    timers.into_iter().flatten().min()
}
