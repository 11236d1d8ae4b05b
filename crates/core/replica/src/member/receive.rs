//! What a member does with messages and snapshots from the others.

use super::{
    Member,
    write::{cross_check::Source, disk_space},
};
use crate::{
    Reading, Snapshot, SnapshotOrder, Task, Turn, apply::Question, consensus::Consensus,
    writes::Writes,
};
use quillmark_ledger::Command;
use quillmark_model::{
    Body, Envelope, LogRecord, METADATA_GROUP, Position, ReplicaId, Tail, Urgency,
};

impl<T> Member<T> {
    /// A replica that may not speak yet still notes who leads its term, if it has all that this leader counts
    /// on: an idle leader seldom says so. That is a belief about whom to wait for, and promises nothing.
    pub(crate) fn overhear(&mut self, envelope: &Envelope, turn: &Turn<'_, T>) {
        if matches!(envelope.body, Body::Notice { held, .. } if held == self.consensus.last())
            && (envelope.to, envelope.term) == (self.id(), self.status().term)
            && !turn.world.shuts_out(turn.group, envelope.from)
        {
            self.kept.election.follow(envelope.from, turn.world);
        }
    }

    pub(crate) fn receive(&mut self, envelope: &mut Envelope, turn: &mut Turn<'_, T>) {
        // A leader that was removed must still be able to say that it leads no more.
        let is_disclaimer = matches!(envelope.body, Body::NotLeading);
        let is_heard = is_disclaimer || !turn.shuts_out(envelope.from);
        if !is_heard || !self.consensus.is_plausible(envelope) {
            return;
        }
        if self.kept.is_quarantined {
            self.hold_back(envelope, turn);
        }
        let Envelope { from, term, .. } = *envelope;
        // Even a silent replica answers a doubt.
        if !is_disclaimer && let Some(lagging) = self.kept.followers.lagging_follower_mut(from) {
            lagging.hear(turn.now);
        }
        if let Some(reported_hash) = envelope.reported_hash {
            self.note_reported_hash(Source::Member(from), reported_hash);
        }
        match &mut envelope.body {
            Body::Append { entries, previous, commit, .. } => {
                let are_uncommitted = previous.index >= *commit;
                let retention = &mut self.kept.retention;
                let Some(count) = disk_space::entries_taken(
                    entries,
                    are_uncommitted,
                    &self.consensus,
                    retention,
                    turn,
                ) else {
                    return;
                };
                entries.truncate(count);
                self.kept.rate_limit.note(envelope.cost(), turn.now);
            }
            // The entries that this disk has in their place may never have been committed.
            Body::Notice { held, .. } if !self.consensus.reaches(*held) => {
                let behind = Body::Behind { last: self.consensus.last_index() };
                turn.send(self.id(), from, term, behind, Urgency::Quiet);
                envelope.body = Body::Notice { held: Position::default(), commit: 0, settled: 0 };
            }
            Body::Notice { .. } | Body::AppendAccepted { .. } => {}
            _ => return self.receive_other(envelope, turn),
        }
        self.step(envelope, turn);
    }

    /// The same for the messages that a write does not need.
    #[inline(never)]
    fn receive_other(&mut self, envelope: &Envelope, turn: &mut Turn<'_, T>) {
        let Envelope { from, term, .. } = *envelope;
        match &envelope.body {
            Body::AskIfLeading => return self.answer_if_leading(from, term, turn),
            Body::AskStateHash => {
                self.kept.salvaged.iter_mut().for_each(|guesses| guesses.reverse());
                return turn.send(self.id(), from, term, Body::StateHash, Urgency::Quiet);
            }
            Body::StateHash if envelope.reported_hash.is_some_and(|it| !it.is_agreed) => {
                return self.kept.followers.announce_again();
            }
            &Body::Read { number, position, is_careful, ref requests } => {
                let (question, requests) =
                    (Question { leader: from, term, number }, requests.clone());
                self.kept.rate_limit.note(envelope.cost(), turn.now);
                return self
                    .work
                    .readings
                    .admit(Reading { question, position, is_careful, requests }, turn);
            }
            &Body::ReadChecksums { number, ref checksums } => {
                let question = Question { leader: self.id(), term, number };
                if let Some(stall) = &mut self.kept.stall {
                    stall.has_other_result |= !checksums.is_empty();
                }
                return self.work.requests.rounds.note_other(question, from, checksums.clone());
            }
            &Body::SendSnapshot { to, least, is_urgent } if term == self.consensus.term() => {
                let order = SnapshotOrder::new(&self.consensus, from, to, is_urgent);
                return self.take_order(order, least, turn);
            }
            &Body::SnapshotStatus { to, ending } if term == self.consensus.term() => {
                return self.note_snapshot_status(from, to, ending, turn);
            }
            Body::NotLeading if term >= self.consensus.term() => {
                // One that repeats this cannot win. A voter that has missed its promotion would not show that by standing.
                if self.kept.election.live_leader(turn.world).is_none()
                    && !self.consensus.membership().votes(self.id())
                {
                    self.ask_for_notice(turn);
                }
                return self.kept.election.disown(from);
            }
            Body::NotLeading => return,
            Body::RequestVote { leader_transfer: false, .. } if self.is_loyal(from, turn) => return,
            Body::RequestVote { pre_vote: true, last, .. } if self.consensus.is_ahead_of(*last) => {
                self.kept.election.outrank(from, &self.consensus, turn);
            }
            // A member below its peer log position still asks for votes, since that is what prompts
            // a better log to.
            Body::RequestVote { last, .. } if is_below_floor(*last, turn) => return,
            Body::Vote { granted: true, .. } | Body::TimeoutNow
                if is_below_floor(self.consensus.last(), turn) =>
            {
                return;
            }
            Body::Behind { last } if self.matched(from) > 0 => {
                turn.effects.rewinds += 1;
                self.kept.leader_transfer.call_off(from);
                return self.consensus.rewind(from, *last);
            }
            Body::Behind { last: 0 } if self.seeks_vote_of(from, turn) => {
                let order = SnapshotOrder::new(&self.consensus, self.id(), from, true);
                let order = SnapshotOrder { term: SnapshotOrder::NO_TERM, ..order };
                return turn.hand_to_applier(Task::SendSnapshot(order));
            }
            // A voter that has forgotten its promotion cannot ask for votes, and only seeks a leader.
            Body::AppendRejected { index: 0, .. } if !self.consensus.is_leader() => {
                self.kept.election.contest();
            }
            // Either it was overtaken on its way, or the follower has forgotten. A notice finds out.
            Body::AppendRejected { index, hint }
                if (hint.index + 1).min(*index).max(1) <= self.matched(from) =>
            {
                self.assert_leadership(from, turn);
                // If that append overtook the one before it, the library would not repeat it.
                if (1..*index).contains(&hint.index) && self.awaits_append(from, *index, term) {
                    return self.consensus.resend(from);
                }
            }
            Body::TimeoutNow if self.kept.is_quarantined => return,
            Body::TimeoutNow if self.declines_lead_from(from, turn) => return,
            // The library will not campaign while a committed membership is unapplied.
            Body::TimeoutNow => self.hand_committed(false, turn),
            _ => {}
        }
        self.step(envelope, turn);
    }

    /// Passes a message to Raft, and keeps the belief about the leader in step with it.
    fn step(&mut self, envelope: &Envelope, turn: &mut Turn<'_, T>) {
        let Envelope { from, term, .. } = *envelope;
        let (from_leader, settled) = match envelope.body {
            Body::Append { settled, .. } | Body::Notice { settled, .. } => (true, settled),
            Body::ReadIndex { .. } => (true, 0),
            _ => (false, 0),
        };
        let campaigning = matches!(envelope.body, Body::RequestVote { pre_vote: false, .. });
        let leader_transfer = matches!(envelope.body, Body::TimeoutNow);
        let term_before = self.consensus.term();
        self.consensus.step(envelope);

        let election = &mut self.kept.election;
        if self.consensus.term() != term_before {
            election.new_term(self.consensus.is_candidate(), turn.now);
            turn.effects.elections += u64::from(self.consensus.is_candidate());
            if self.consensus.is_candidate() && leader_transfer {
                election.take_offer();
                turn.effects.handovers += 1;
            }
        }
        let voted_for_sender = campaigning && self.consensus.hard_state().vote == Some(from);
        if term == self.consensus.term() && (from_leader || voted_for_sender) {
            election.follow(from, turn.world);
            self.kept.retention.settled = self.kept.retention.settled.max(settled);
        }
    }

    /// A leader whose store has stalled tries every voter, and cannot see whose has stalled too. And a new
    /// leader hands back to the preferred node at once.
    fn declines_lead_from(&self, leader: ReplicaId, turn: &Turn<'_, T>) -> bool {
        turn.world.presence(self.id()).is_some_and(|it| it.is_store_stalled)
            && turn.world.assignment(turn.group).is_some_and(|it| it.wanted.contains(&leader))
            || self.kept.stall.as_ref().is_some_and(|it| it.has_just_stepped_down(turn.now))
    }

    /// How far `replica` has acknowledged, if it is a follower of this one.
    fn matched(&self, replica: ReplicaId) -> u64 {
        if self.leads(replica) { self.consensus.matched(replica) } else { 0 }
    }

    /// Whether `follower` has acknowledged just as far as `index` in `term`, and lacks entries that are at hand.
    fn awaits_append(&self, follower: ReplicaId, index: u64, term: u64) -> bool {
        (self.matched(follower), self.consensus.term()) == (index, term)
            && index < self.consensus.last_index()
            && !self.consensus.is_beyond_reach(follower)
    }

    /// Whether this is a candidate that should give a copy to `replica`, which has none. A data
    /// group's copy may be large, so it is sent only once elections keep failing.
    fn seeks_vote_of(&self, replica: ReplicaId, turn: &Turn<'_, T>) -> bool {
        self.consensus.is_campaigning()
            && self.consensus.membership().votes(replica)
            && (turn.group == METADATA_GROUP || self.kept.election.keeps_failing())
    }

    pub(super) fn leads(&self, replica: ReplicaId) -> bool {
        self.consensus.is_leader() && self.consensus.membership().members().any(|id| id == replica)
    }

    /// Whether there is a live leader, so that `candidate` gets no hearing. Nothing else would ever
    /// correct whichever of the two is mistaken, so this starts to.
    fn is_loyal(&mut self, candidate: ReplicaId, turn: &mut Turn<'_, T>) -> bool {
        if self.consensus.is_leader() {
            self.assert_leadership(candidate, turn);
            return true;
        }
        self.kept.election.disown(candidate);
        let Some(leader) = self.kept.election.live_leader(turn.world) else { return false };
        turn.send(self.id(), leader, self.consensus.term(), Body::AskIfLeading, Urgency::Quiet);
        true
    }

    fn answer_if_leading(&self, from: ReplicaId, term: u64, turn: &mut Turn<'_, T>) {
        if self.consensus.is_leader() {
            if term != self.consensus.term() {
                self.assert_leadership(from, turn);
            }
        } else if !self.consensus.is_candidate() {
            turn.send(self.id(), from, term, Body::NotLeading, Urgency::Quiet);
        }
    }

    /// A replica in a later term answers this in a way that deposes the sender. It need not be a
    /// member as far as is known here: a stale leader has missed the newest members' arrival.
    fn assert_leadership(&self, to: ReplicaId, turn: &mut Turn<'_, T>) {
        let notice = if self.consensus.membership().members().any(|member| member == to) {
            self.consensus.notice(to, self.kept.retention.settled)
        } else {
            Body::Notice { held: Position::default(), commit: 0, settled: 0 }
        };
        turn.send(self.id(), to, self.consensus.term(), notice, Urgency::Quiet);
    }

    /// Takes up a snapshot, unless the log already reaches as far and the copy is sound. A damaged
    /// copy's member keeps the entries that follow it.
    pub(crate) fn restore(
        &mut self,
        snapshot: Snapshot,
        writes: &mut Writes,
        turn: &mut Turn<'_, T>,
    ) {
        let position = snapshot.applied.position;
        let body = Body::Append {
            previous: position,
            entries: <_>::default(),
            commit: position.index,
            settled: 0,
        };
        let append = Envelope::new(turn.group, snapshot.leader, self.id(), snapshot.term, body);
        let current =
            snapshot.term >= self.consensus.term() + u64::from(self.consensus.is_leader());
        if !(current
            && snapshot.is_from_leader()
            && snapshot.applied.replica == self.id()
            && snapshot.is_sound()
            && !snapshot.is_shut_out(turn)
            && self.consensus.is_plausible(&append))
        {
            return turn.discard(&snapshot);
        }
        // As an empty append it settles the term, and is acknowledged if the log has its last entry.
        self.step(&append, turn);
        let reaches = self.consensus.reaches(position);
        if reaches && !self.is_repaired_by(position) {
            return turn.discard(&snapshot);
        }
        let later = (position.index + 1..).map_while(|index| self.consensus.entry(index));
        let kept = if reaches { later.collect() } else { Vec::new() };
        // No snapshot would ever get past it. A restart reads it from the log again.
        assert!(kept.iter().all(Command::is_intact), "an entry has been damaged in memory");
        if !writes.is_restoring() {
            self.store_for_shelving(turn);
        }
        (self.kept.is_quarantined, self.kept.salvaged) = (false, None);
        self.kept.forget_drafts();
        // As after a restart, the next transaction says what the new copy needs.
        self.kept.retention.reserve(0, false, turn);
        self.work.requests.abandon(snapshot.leader.node(), turn);
        self.consensus =
            Consensus::new(snapshot.applied.clone(), self.consensus.hard_state(), kept);
        self.adopt(snapshot, writes, turn);
    }

    /// Records that this member's log now starts at `snapshot`, and then tells a leader that ordered it.
    pub(crate) fn adopt(
        &mut self,
        snapshot: Snapshot,
        writes: &mut Writes,
        turn: &mut Turn<'_, T>,
    ) {
        let is_from_leader = snapshot.is_from_leader();
        let Snapshot { leader, term, applied, .. } = snapshot;
        let mut held = Vec::new();
        if is_from_leader {
            self.kept.election.follow(leader, turn.world);
            let body = Body::AppendAccepted { index: applied.position.index };
            let envelope = Envelope::new(turn.group, self.id(), leader, term, body);
            held.push(Envelope { reported_hash: self.reported_hash(), ..envelope });
        }
        let first_index = applied.position.index + 1;
        let entries = (first_index..).map_while(|index| self.consensus.entry(index)).collect();
        let restore = Some(Box::new(applied));
        let tail = Tail { restore, first_index, entries, ..self.consensus.take_unwritten() };
        writes.start(LogRecord::Tail(tail), held, Urgency::Hot, turn);
    }
}

/// Whether a log that ends at `last` may lack a write that this replica once held and has
/// forgotten. If so it gets no help in an election, and the obstruction is reported.
fn is_below_floor<T>(last: Position, turn: &mut Turn<'_, T>) -> bool {
    let is_below = last.is_behind(turn.world.peer_position(turn.group).last);
    turn.effects.obstructed.extend(is_below.then_some(turn.group));
    is_below
}
