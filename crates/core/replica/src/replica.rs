//! A group's slot on a node, and the life of the replica in it: arrival, quiescence and removal.

use crate::{
    Input, Role, Snapshot, Status, Turn, Visit,
    consensus::Consensus,
    member::{Member, next_reminder},
    recovery::{Recovered, recover},
    redirect,
    writes::Writes,
};
use quillmark_ledger::{Answer, Step};
use quillmark_model::{
    Assignment, Body, Condition, Entry, Envelope, GroupId, HardState, LogRecord, LogSummary,
    Moment, NodeId, Position, ReplicaId, Stored, Urgency, World,
};
use std::mem;

/// One group on one node.
pub struct Replica<T> {
    occupant: ReplicaState<T>,
    /// Outlives the occupant, whose removal is itself a write.
    writes: Writes,
    /// The last replica removed from here. No replica up to it may ever occupy this place again.
    tombstone: Option<ReplicaId>,
    /// Once the occupant is known to have forgotten nothing, that holds for the rest of the
    /// incarnation.
    vouched: bool,
}

#[expect(clippy::large_enum_variant, reason = "nearly every occupant is a member")]
enum ReplicaState<T> {
    /// The disk has not been looked at yet.
    Unread(Box<Stored>),
    /// With when to report again that the replica which belongs here is lost.
    Vacant(Option<Moment>),
    Member(Member<T>),
}

impl<T> ReplicaState<T> {
    fn member(&self) -> Option<&Member<T>> {
        match self {
            ReplicaState::Member(member) => Some(member),
            _ => None,
        }
    }

    fn awake(&mut self) -> Option<&mut Member<T>> {
        match self {
            ReplicaState::Member(member) if member.is_awake() => Some(member),
            _ => None,
        }
    }
}

impl<T> Replica<T> {
    /// The group as this node's disk has it. Must be called at most once per group and incarnation.
    pub fn new(stored: Stored) -> Replica<T> {
        let occupant = ReplicaState::Unread(Box::new(stored));
        Replica { occupant, writes: Writes::default(), tombstone: None, vouched: false }
    }

    /// Handles `inputs`, and returns when it wants a turn even if nothing more arrives.
    /// A first turn without inputs only loads the replica, and starts no election.
    pub fn turn(
        &mut self,
        inputs: impl ExactSizeIterator<Item = Input<T>>,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let only_loading = matches!(self.occupant, ReplicaState::Unread(_)) && inputs.len() == 0;
        self.read_disk(turn);
        self.obey_map(turn);
        if only_loading {
            return None;
        }
        self.wake(turn);
        let mut was_on_fast_path = true;
        if let Some(member) = self.occupant.awake() {
            was_on_fast_path = member.consensus.is_on_fast_path();
            member.consensus.take_path(turn.path);
        }
        let earlier_messages = turn.effects.messages.len();
        for input in inputs {
            self.handle(input, turn);
        }
        let Some(member) = self.occupant.awake() else {
            turn.effects.granted.clear();
            return self.remind(turn);
        };
        let timer = member.advance(&mut self.writes, turn);
        turn.effects.granted.clear();
        turn.effects.rebuilds += u64::from(was_on_fast_path && !member.consensus.is_on_fast_path());
        if turn.effects.messages.len() > earlier_messages {
            let (sent, reported_hash) =
                (&mut turn.effects.messages[earlier_messages..], member.reported_hash());
            sent.iter_mut().for_each(|it| it.0.reported_hash = reported_hash);
        }
        if self.writes.is_idle() && member.is_idle() {
            member.quiesce(&mut turn.effects.spares);
        }
        timer
    }

    /// How many acknowledgements, its own disk's among them, must come before a turn could answer a
    /// client. It is 0 if no client waits, and 1 whenever there is any doubt.
    pub fn answers_needed(&self) -> u8 {
        self.occupant.member().map_or(1, Member::answers_needed)
    }

    /// Shows `visit` the memory that its next turn will read behind so many `pointers`, up to three.
    pub fn visit_memory(&self, pointers: usize, visit: &impl Visit) {
        self.occupant.member().inspect(|member| member.visit_memory(pointers, visit));
    }

    /// Whether it has given back what it borrows while it is awake.
    pub fn is_quiesced(&self) -> bool {
        self.occupant.member().is_some_and(|it| !it.is_awake())
    }

    /// Whether its next turn is likely to write to the store.
    pub fn may_store(&self) -> bool {
        self.occupant.member().is_some_and(|it| it.consensus.agreed() < it.consensus.last_index())
    }

    /// Looks without waking. Callers outside the node are told only what is [`shown`](Self::shown).
    #[inline]
    pub fn status(&self) -> Status {
        let empty = |role| Status { id: None, role, term: 0, applied: 0 };
        match &self.occupant {
            ReplicaState::Member(member) => member.status(),
            _ if self.tombstone.is_some() => empty(Role::Removed),
            _ => empty(Role::Absent),
        }
    }

    /// What a caller may be told. A disk that went back in time may hold a replica that was removed
    /// long ago, so an occupant shows only once it has woken, or would if it had a turn in `world`.
    pub fn shown(&self, group: GroupId, world: &dyn World) -> Option<Status> {
        let status = self.status();
        // A world also vouches for every group in which it places nothing here.
        let would_wake = || status.id == world.own_replica(group) && world.vouched(group);
        (status.id.is_none() || self.vouched || would_wake()).then_some(status)
    }

    /// How the replica that `world` places here is doing. Looks without waking. A leader counts on
    /// no voter whose node is among those `stopping`.
    pub fn condition(
        &self,
        group: GroupId,
        world: &dyn World,
        stopping: &[NodeId],
        now: Moment,
    ) -> Condition {
        match &self.occupant {
            ReplicaState::Unread(_) => Condition::Recovering,
            ReplicaState::Vacant(_) => Condition::Joining,
            _ if self.status().id != world.own_replica(group) => Condition::Joining,
            _ if !self.vouched && !world.vouched(group) => Condition::Recovering,
            ReplicaState::Member(member) => member.condition(group, world, stopping, now),
        }
    }

    /// What the occupant has to tell a member that has restarted. Looks without waking, and
    /// only after the first turn.
    pub fn summary(&self) -> Option<LogSummary> {
        match &self.occupant {
            ReplicaState::Member(member) => Some(member.summary()),
            ReplicaState::Vacant(_) => None,
            ReplicaState::Unread(_) => panic!("a replica was measured before it was loaded"),
        }
    }

    /// The leader of the occupant's term, if an entry of that term is known to be committed. No earlier leader
    /// can then commit anything new. Looks without waking.
    pub fn established_leader(&self) -> Option<ReplicaId> {
        match &self.occupant {
            ReplicaState::Member(member) => member.established_leader(),
            _ => None,
        }
    }

    /// The rest of its log from `index` on, committed or not, unless that entry is no longer in memory.
    pub fn entries_from(&self, index: u64) -> Vec<Entry> {
        Vec::from_iter((index..).map_while(|index| self.occupant.member()?.consensus.entry(index)))
    }

    /// Whether an earlier turn found that the occupant has forgotten nothing.
    pub fn is_vouched(&self) -> bool {
        self.vouched
    }

    fn read_disk(&mut self, turn: &mut Turn<'_, T>) {
        if let ReplicaState::Unread(stored) = &mut self.occupant {
            let stored = mem::take(&mut **stored);
            self.load(stored, turn);
        }
    }

    #[cold]
    fn load(&mut self, stored: Stored, turn: &mut Turn<'_, T>) {
        self.occupant = match recover(stored, turn) {
            Recovered::Nothing => ReplicaState::Vacant(None),
            Recovered::Member(quiesced) => ReplicaState::Member(quiesced),
            Recovered::Tombstone(replica) => {
                self.tombstone = Some(replica);
                ReplicaState::Vacant(None)
            }
        };
    }

    /// Removes the occupant if the map no longer has it. This comes before every input, so a
    /// removed replica handles none.
    fn obey_map(&mut self, turn: &mut Turn<'_, T>) {
        let Some(id) = self.occupant.member().map(Member::id) else { return };
        if turn.placement.own != Some(id) && turn.world.proves_dropped(turn.group, id) {
            self.remove(id, turn);
        }
    }

    #[cold]
    fn remove(&mut self, id: ReplicaId, turn: &mut Turn<'_, T>) {
        if let ReplicaState::Member(member) =
            mem::replace(&mut self.occupant, ReplicaState::Vacant(None))
        {
            member.retire(&self.writes, turn);
        }
        (self.tombstone, self.vouched) = (Some(id), false);
        self.writes.start(LogRecord::Tombstone(id), Vec::new(), Urgency::Hot, turn);
    }

    fn wake(&mut self, turn: &mut Turn<'_, T>) {
        let ReplicaState::Member(quiesced) = &mut self.occupant else { return };
        if !self.vouched && turn.world.vouched(turn.group) {
            quiesced.abstain_through(turn.world.peer_position(turn.group).term);
            self.vouched = true;
        }
        if self.vouched {
            quiesced.wake(&mut turn.effects.spares);
        }
    }

    /// Takes the inputs of every write, and keeps the code for all others out of their way.
    #[inline]
    fn handle(&mut self, mut input: Input<T>, turn: &mut Turn<'_, T>) {
        match (&mut input, self.occupant.awake()) {
            (Input::Persisted, member) => {
                if let Some((replica, last)) = self.writes.finish(turn)
                    && let Some(member) = member.filter(|it| it.id() == replica)
                {
                    member.persisted(last);
                }
            }
            (Input::Message(envelope), Some(member)) if envelope.to == member.id() => {
                // A candidate asks for votes only once its own is durable, and must not win sooner.
                let is_vote =
                    matches!(envelope.body, Body::Vote { pre_vote: false, granted: true, .. });
                if !is_vote || self.writes.are_only_barriers() {
                    member.receive(envelope, turn);
                }
            }
            (_, member) => match (input, member) {
                (Input::Request(request, ticket), Some(member)) => {
                    member.enqueue(*request, None, ticket, turn)
                }
                (input, _) => self.handle_other(input, turn),
            },
        }
    }

    #[inline(never)]
    fn handle_other(&mut self, input: Input<T>, turn: &mut Turn<'_, T>) {
        let id = self.status().id;
        match (input, self.occupant.awake()) {
            // It was spared by a damaged map. The barrier comes again once that has been replaced.
            (Input::Enforce(_), _) if id.is_some() && turn.placement.own != id => {}
            (Input::Permit(permit), _) => turn.effects.granted.push(permit),
            (Input::Enforce(version), _) => self.writes.enforce(version, turn),
            (Input::Spooled(envelope, bytes), _) => {
                turn.budget.finish_arriving(bytes as usize);
                self.handle(Input::Message(envelope), turn);
            }
            (Input::Promise(envelope, incarnation), member) => {
                let member = member.filter(|it| it.id() == envelope.to);
                if member.is_none_or(|it| it.admit_promise(&envelope, incarnation, turn.world)) {
                    self.handle(Input::Message(envelope), turn);
                }
            }
            // It is about the copy that is being replaced, since nobody has seen the new one.
            (Input::Quarantine(_), _) if self.writes.is_restoring() => {}
            (Input::Quarantine(condemned), _) => match &mut self.occupant {
                ReplicaState::Member(member) if member.id() == condemned => member.quarantine(turn),
                _ => {}
            },

            (Input::Drafted(drafted), Some(member)) => member.take_draft(drafted, turn),
            (Input::ReadResult(read_result), Some(member)) => {
                member.take_read_result(*read_result, turn)
            }
            (Input::Adopt(adoption), Some(member)) => member.take_adoption(adoption),
            (Input::Snapshot(snapshot), Some(member)) => {
                member.restore(*snapshot, &mut self.writes, turn)
            }
            (Input::Review, Some(member)) => member.review(),
            (Input::SnapshotEnded(to, how), Some(member)) => member.snapshot_ended(to, how, turn),
            (Input::EntriesEnded(to, how), Some(member)) => member.entries_ended(to, how, turn),
            (Input::Vouched(round), Some(member)) => member.vouched(round),
            (Input::Revive(forced_recovery), Some(member)) => member.revive(forced_recovery, turn),
            (Input::Resume(id), Some(member)) if id == member.id() => member.resume(turn),

            (Input::Request(request, ticket), _)
                if id.is_none()
                    && turn.placement.own.is_some()
                    && matches!(Step::of(&request), Some(Step::CheckVacancy(_))) =>
            {
                turn.effects.replies.push((ticket, Answer::Ended.at(0)));
            }
            (Input::Request(_, ticket), _) => {
                turn.refuse(ticket, redirect(turn.world, turn.group, 0))
            }
            (Input::Message(envelope), _) => {
                if let ReplicaState::Member(silent) = &mut self.occupant
                    && !silent.is_awake()
                {
                    silent.overhear(&envelope, turn);
                }
                self.answer_for_nobody(&envelope, turn)
            }
            (Input::Snapshot(snapshot), _) => self.admit(*snapshot, turn),
            (Input::Review, _) => self.report_empty(turn),
            (Input::Drafted(_) | Input::ReadResult(_) | Input::Adopt(_) | Input::Resume(_), _) => {}
            (Input::SnapshotEnded(..) | Input::EntriesEnded(..), _) => {}
            (Input::Vouched(_) | Input::Revive(_) | Input::Persisted, _) => {}
        }
    }

    /// Whether `replica` is one that the map has put here, and that has yet to get its snapshot.
    fn awaits(&self, replica: ReplicaId, turn: &Turn<'_, T>) -> bool {
        matches!(self.occupant, ReplicaState::Vacant(_))
            && turn.placement.own == Some(replica)
            && self.tombstone < Some(replica)
            && turn.world.vouched(turn.group)
    }

    fn answer_for_nobody(&self, envelope: &Envelope, turn: &mut Turn<'_, T>) {
        let answer = match &envelope.body {
            Body::AskIfLeading => Body::NotLeading,
            Body::Append { previous, .. } if self.awaits(envelope.to, turn) => {
                Body::AppendRejected { index: previous.index, hint: Position::default() }
            }
            Body::Notice { held, .. } if held.index > 0 && self.awaits(envelope.to, turn) => {
                Body::Behind { last: 0 }
            }
            // There may be no leader left to give this voter a copy.
            Body::RequestVote { .. } if self.awaits(envelope.to, turn) => Body::Behind { last: 0 },
            _ => return,
        };
        turn.send(envelope.to, envelope.from, envelope.term, answer, Urgency::Hot);
    }

    /// A disk that went back in time may have lost a whole replica.
    fn lost_replica(&self, turn: &Turn<'_, T>) -> Option<ReplicaId> {
        if !matches!(self.occupant, ReplicaState::Vacant(_)) {
            return None;
        }
        let own = turn.placement.own?;
        (self.awaits(own, turn) && turn.world.peer_position(turn.group).term > 0).then_some(own)
    }

    /// In an idle group nothing else would tell the leader of that. It is repeated until a copy comes.
    fn report_empty(&self, turn: &mut Turn<'_, T>) {
        let Some(own) = self.lost_replica(turn) else { return };
        let (world, term) = (turn.world, turn.world.peer_position(turn.group).term);
        let members = world.assignment(turn.group).into_iter().flat_map(Assignment::replicas);
        for other in members.filter(|other| other.node() != own.node()) {
            turn.send(own, other, term, Body::Behind { last: 0 }, Urgency::Hot);
        }
    }

    /// Repeats that report when it is due, however many turns come between, and returns when it next is.
    #[cold]
    fn remind(&mut self, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let ReplicaState::Vacant(planned) = self.occupant else { return None };
        if planned.is_some_and(|at| at <= turn.now) {
            self.report_empty(turn);
        }
        let planned = planned.filter(|&at| turn.now < at);
        let next = self.lost_replica(turn).map(|_| planned.unwrap_or_else(|| next_reminder(turn)));
        self.occupant = ReplicaState::Vacant(next);
        next
    }

    /// Every replica but an initial one begins here.
    fn admit(&mut self, snapshot: Snapshot, turn: &mut Turn<'_, T>) {
        if !self.awaits(snapshot.applied.replica, turn)
            || !snapshot.is_sound()
            || snapshot.is_shut_out(turn)
        {
            return turn.discard(&snapshot);
        }
        let hard_state = HardState { term: snapshot.least_term(), ..HardState::default() };
        let consensus = Consensus::new(snapshot.applied.clone(), hard_state, []);
        let mut member = Member::new(consensus, None);
        // The disk may have forgotten that it had this replica before.
        member.abstain_through(turn.world.peer_position(turn.group).term);
        member.wake(&mut turn.effects.spares);
        member.adopt(snapshot, &mut self.writes, turn);
        (self.occupant, self.vouched) = (ReplicaState::Member(member), true);
    }
}
