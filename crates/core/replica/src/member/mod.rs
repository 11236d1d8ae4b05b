//! A replica that is awake. Each concern owns its own state; this file sets the order they run in.

mod answers;
mod condition;
mod election;
mod followers;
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

use crate::{
    Delivery, Revival, Status, Task, Turn,
    budget::BackgroundTask,
    consensus::{Consensus, Dormant, memory_of},
    writes::Writes,
};
use election::{Demand, Election};
use followers::Followers;
use leader_transfer::LeaderTransfer;
use pace::Pace;
use quillmark_model::{
    Body, BootId, Envelope, LogRecord, LogSummary, METADATA_GROUP, MapVersion, Moment, NodeId,
    Position, ReplicaId, Urgency,
};
use quillmark_proto::{Refusal, Request};
use reconfigure::Readiness;
use requests::Requests;
use retention::Retention;
use std::mem;

pub(crate) struct Member<T> {
    consensus: Consensus,
    lasting: Lasting,
    requests: Requests<T>,
    /// Whether the world has changed since the last turn.
    reviewing: bool,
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
            reviewing: false,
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

    pub(crate) fn enqueue(&mut self, request: Request, ticket: T, turn: &mut Turn<'_, T>) {
        // The metadata group must go on, since it may take a repair to free the memory.
        if turn.budget.is_exhausted()
            && turn.group != METADATA_GROUP
            && !self.is_modest(&request, turn)
        {
            return turn.refuse(ticket, Refusal::busy(100_000));
        }
        if let Some(node) = self.lacks_room_for(&request, turn) {
            return turn.refuse(ticket, Refusal::disk_full(node));
        }
        if self.consensus.membership().has_sole_voter()
            && request.writes()
            && turn.group != METADATA_GROUP
        {
            let message =
                "this group was revived, and takes writes once it has other copies".into();
            return turn.refuse(ticket, Refusal { message, ..Refusal::busy(100_000) });
        }
        self.requests.enqueue(request, ticket);
    }

    /// Whether `request` is small, and all that this group asks of the node's memory. The entries that
    /// fill it may belong to groups without a majority, which must not stop those that have one.
    fn is_modest(&self, request: &Request, turn: &Turn<'_, T>) -> bool {
        self.requests.is_empty()
            && self.lasting.retention.budgeted_bytes.pending == 0
            && requests::is_small(request)
            && !turn.budget.is_behind_with_applying()
    }

    /// A node whose disk is too full for `request`. Only the leader can ask this, before it
    /// proposes: every replica must apply what is committed, whatever room it has.
    fn lacks_room_for(&self, request: &Request, turn: &Turn<'_, T>) -> Option<NodeId> {
        if turn.group == METADATA_GROUP || !self.consensus.is_leader() {
            return None;
        }
        if turn.budget.is_disk_exhausted() && request.writes() {
            return Some(self.id().node());
        }
        let membership = self.consensus.membership();
        let is_full = |id| turn.world.presence(id).is_some_and(|it| it.is_disk_full);
        let full = membership.members().find(|&id| membership.votes(id) && is_full(id))?;
        request.adds_data().then_some(full.node())
    }

    pub(crate) fn persisted(&mut self, last: Position) {
        self.consensus.persisted(last);
    }

    pub(crate) fn revive(&mut self, revival: Revival) {
        self.consensus.revive(revival);
        self.lasting.election = Election::default();
    }

    pub(crate) fn review(&mut self) {
        self.reviewing = true;
    }

    pub(crate) fn snapshot_ended(&mut self, to: ReplicaId, now: Moment) {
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
        self.requests.expire(&mut self.consensus, turn);
        let reviewing = mem::take(&mut self.reviewing);
        if self.consensus.is_leader() && self.must_resign(turn) {
            self.resign(turn);
        }
        let timer = if self.consensus.is_leader() {
            self.lead(reviewing, turn)
        } else {
            self.follow(writes, turn)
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
            let tickets = self.requests.take_proposal(Position { index, term: entry.term });
            turn.hand_to_applier(Task::Apply { index, entry, tickets });
        }
    }

    fn lead(&mut self, reviewing: bool, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let is_condemned = self.lasting.is_condemned;
        let fit = turn.is_present(self.id())
            && !is_condemned
            && self.consensus.membership().has_quorum(|id| turn.is_present(id));
        let (mut resume, mut move_at) = (None, None);
        if !fit {
            let successor =
                election::first_candidate(&self.consensus, turn).filter(|&id| id != self.id());
            self.requests.abandon(successor.map_or(0, ReplicaId::node), turn);
        } else if !self.lasting.leader_transfer.is_under_way() {
            move_at = self.reconfigure(reviewing, turn);
            let Lasting { pace, round, followers, .. } = &mut self.lasting;
            resume =
                self.requests.serve(&mut self.consensus, pace, followers.ceiling(), round, turn);
        }
        self.requests.release_reads(&mut self.consensus, turn);

        let urgency = self.lasting.pace.urgency(turn.now);
        let Lasting { followers, leader_transfer, retention, .. } = &mut self.lasting;
        let has_spool = retention.has_spool();
        let retry = followers.tend(&mut self.consensus, reviewing, has_spool, urgency, turn);
        retention.settled = followers.settled(&self.consensus);
        followers.announce(&self.consensus, retention.settled, reviewing, turn);
        let in_flight = self.requests.is_in_flight();
        let leader_transfer = leader_transfer.tend(
            &self.consensus,
            followers,
            is_condemned,
            in_flight,
            urgency,
            turn,
        );
        earliest([resume, move_at, retry, leader_transfer])
    }

    fn follow(&mut self, writes: &Writes, turn: &mut Turn<'_, T>) -> Option<Moment> {
        self.lasting.followers = Followers::default();
        self.lasting.leader_transfer = LeaderTransfer::default();
        self.lasting.move_at = None;
        let election = &mut self.lasting.election;
        let demand = if self.requests.is_empty() { Demand::None } else { Demand::Waiting };
        let timer = election.tend(&mut self.consensus, demand, writes.is_idle(), turn);
        if demand == Demand::Waiting {
            match election.redirect(&self.consensus, turn) {
                Some(leader) => self.requests.abandon(leader, turn),
                None => self.requests.abandon_in_flight(0, turn),
            }
        }
        timer
    }

    /// A leader that is alive but useless would keep those who see it from voting for another.
    fn must_resign(&self, turn: &Turn<'_, T>) -> bool {
        let membership = self.consensus.membership();
        let live = |id| id == self.id() || turn.is_present(id);
        self.consensus.is_losing_vote()
            || (!membership.has_quorum(live)
                && membership
                    .members()
                    .any(|id| id != self.id() && membership.votes(id) && live(id)))
    }

    fn resign(&mut self, turn: &mut Turn<'_, T>) {
        let (id, term) = (self.id(), self.consensus.term());
        for other in self.consensus.membership().members().filter(|&other| other != id) {
            turn.send(id, other, term, Body::NotLeading, Urgency::Quiet);
        }
        self.consensus.stand_down();
    }

    /// Takes the next step towards the replicas that the map wants, or says when it will begin to.
    fn reconfigure(&mut self, reviewing: bool, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let booked = self.lasting.move_at.take();
        let assignment = turn.world.assignment(turn.group)?;
        let epoch = assignment.moving?;
        let current = self.consensus.membership();
        if current.sealed && current.epoch < epoch && turn.group != METADATA_GROUP {
            let at = booked.unwrap_or_else(|| {
                turn.budget.book_background_task(BackgroundTask::Move, turn.now)
            });
            self.lasting.move_at = Some(at);
            if turn.now < at {
                return Some(at);
            }
        }
        if current.sealed && current.epoch == epoch {
            if self.reported.replace(epoch) != Some(epoch) || reviewing {
                turn.effects.sealed.push((turn.group, epoch));
            }
        } else if self.consensus.may_reconfigure() {
            let ready =
                |id| id == self.id() || (turn.is_present(id) && self.consensus.is_nearby(id));
            let progress = |id| match ready(id) {
                true => Readiness::CaughtUp,
                false if turn.is_present(id) => Readiness::Present,
                false => Readiness::Absent,
            };
            if let Some(next) =
                reconfigure::next_step(current, &assignment.wanted, epoch, self.id(), progress)
            {
                self.consensus.propose_membership(&next);
            }
        }
        None
    }

    /// Starts the turn's log write, and sends its messages before or after it as safety requires.
    fn flush(&mut self, writes: &mut Writes, turn: &mut Turn<'_, T>) {
        let urgency = self.lasting.pace.urgency(turn.now);
        let unwritten = self.consensus.has_unwritten();
        // A leader's appends promise nothing about its own disk, so they race its sync. Whatever
        // else a replica says rests on everything it has written so far. So do appends in joint
        // consensus: if this leader lost them, the other side could elect without its floor.
        let may_race = self.consensus.is_leader() && !self.consensus.is_joint();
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
        }
    }

    fn trim(&mut self, turn: &mut Turn<'_, T>) {
        let Lasting { followers, retention, .. } = &mut self.lasting;
        let cut = if self.consensus.is_leader() {
            followers.cut(&self.consensus, retention.has_spool(), turn.budget)
        } else {
            retention.follower_cut(&self.consensus, turn)
        };
        retention.trim(&mut self.consensus, cut, turn);
    }
}

fn earliest(timers: impl IntoIterator<Item = Option<Moment>>) -> Option<Moment> {
    timers.into_iter().flatten().min()
}
