//! A replica that has a log and data. Each concern owns its state, and this file sets the order in
//! which they run.

mod catch_up;
mod condition;
mod due;
mod election;
mod followers;
mod membership;
mod memory_release;
mod read;
mod receive;
mod roles;
mod work;
mod write;

pub(crate) use roles::next_reminder;
pub use work::Spares;

use crate::{
    Delivery, ForcedRecovery, Status, Turn, Visit, apply::PREPAID_REPLY_BYTES,
    consensus::Consensus, writes::Writes,
};
use catch_up::follower_snapshots::FollowerSnapshots;
use catch_up::retention::Retention;
use election::Election;
use election::crash_vector::CrashVector;
use election::leader_transfer::LeaderTransfer;
use election::step_down::Stall;
use followers::Followers;
use quillmark_ledger::{Adoption, Pooled, RoomToFinalize};
use quillmark_model::{
    Body, Ending, Envelope, IncarnationId, LogRecord, LogSummary, Moment, Position, ReadRound,
    ReplicaId, StateHash, Urgency,
};
use read::batches::{Asking, Outvoted};
use roles::Standing;
use std::mem;
use work::{PooledWork, Work};
use write::cross_check::CrossCheck;
use write::rate_limit::RateLimit;

/// Between writes it is *quiesced*: it stays where it is, without its [`work`]. Only a member that
/// is awake takes inputs.
pub(crate) struct Member<T> {
    pub(crate) consensus: Consensus,
    kept: QuiescedState,
    work: PooledWork<T>,
}

/// The parts that survive quiescing.
#[derive(Default, Hash)]
struct QuiescedState {
    election: Election,
    followers: Followers,
    follower_snapshots: Option<Box<FollowerSnapshots>>,
    leader_transfer: LeaderTransfer,
    promises: Option<Box<CrashVector>>,
    rate_limit: RateLimit,
    stall: Option<Box<Stall>>,
    /// When the move that the map wants may begin.
    move_at: Option<Moment>,
    /// When a leader is to have its group forget outcomes.
    prune_at: Option<Moment>,
    /// Whether a draft has said when that is, since the last prune.
    is_prune_planned: bool,
    /// What the last entry that was stored has found.
    owed_finalizing: Option<RoomToFinalize>,
    /// The latest that it wakes for a prune.
    prune_window_end: Moment,
    /// When a follower that is below its peer log position is to say so.
    seek_at: Option<Moment>,
    /// The last round of reads, or try at one.
    round: u64,
    retention: Retention,
    cross_check: Option<Pooled<CrossCheck>>,
    /// Rises whenever drafts are discarded.
    generation: u32,
    /// Two guesses at the state hash of a head that was bad at the start. They are offered in turn.
    salvaged: Option<Box<[StateHash; 2]>>,
    /// Whether its copy is damaged, and waits to be replaced.
    is_quarantined: bool,
    pool_use: write::pool_use::PoolUse,
}

impl<T> Member<T> {
    /// One that is quiesced.
    pub(crate) fn new(
        consensus: Consensus,
        leader: Option<(ReplicaId, IncarnationId)>,
    ) -> Member<T> {
        let kept = QuiescedState { election: Election::new(leader), ..QuiescedState::default() };
        Member { consensus, kept, work: PooledWork::NONE }
    }

    /// Has one that is quiesced move on to `term` if it is behind, and cast no vote in that term.
    pub(crate) fn abstain_through(&mut self, term: u64) {
        if self.consensus.term() < term {
            self.kept.election = Election::default();
        }
        self.consensus.abstain_through(term);
    }

    pub(crate) fn is_awake(&self) -> bool {
        self.work.get().is_some()
    }

    /// It takes no messages.
    #[inline]
    pub(crate) fn wake(&mut self, spares: &mut Spares<T>) {
        if !self.is_awake() {
            self.work = spares.lend();
            self.consensus.wake(&mut self.work.buffers);
            self.kept.followers.borrow_buffer(&mut self.work.spare_followers);
        }
    }

    #[inline(never)]
    pub(crate) fn quiesce(&mut self, spares: &mut Spares<T>) {
        self.consensus.quiesce(&mut self.work.buffers);
        self.kept.followers.return_buffer(&mut self.work.spare_followers);
        spares.take_back(&mut self.work);
    }

    pub(crate) fn id(&self) -> ReplicaId {
        self.consensus.id()
    }

    pub(crate) fn status(&self) -> Status {
        self.consensus.status()
    }

    pub(crate) fn established_leader(&self) -> Option<ReplicaId> {
        let leader = self.kept.election.known_leader(self.status());
        leader.filter(|_| self.consensus.has_committed_in_term())
    }

    pub(crate) fn summary(&self) -> LogSummary {
        self.consensus.summary()
    }

    /// Whether no input is expected soon.
    pub(crate) fn is_idle(&self) -> bool {
        let expects_commit = self.consensus.handed() < self.consensus.last_index()
            && self.kept.election.has_leader();
        // A quiesced leader is known by its followers, so one that has none stays awake.
        let is_alone =
            || self.consensus.is_leader() && self.consensus.membership().members().nth(1).is_none();
        !expects_commit
            && self.work.requests.is_empty()
            && !self.work.readings.is_running()
            && self.kept.cross_check.as_ref().is_none_or(|it| it.outstanding() == 0)
            && !is_alone()
            && !self.consensus.is_campaigning()
            && !self.kept.followers.expects_answers()
            && !self.kept.leader_transfer.is_under_way()
    }

    /// See [`Replica::visit_memory`](crate::Replica::visit_memory).
    pub(crate) fn visit_memory(&self, pointers: usize, visit: &impl Visit) {
        let Some(work) = self.work.get() else { return };
        self.kept.cross_check.iter().for_each(|it| it.visit_memory(pointers, visit));
        self.consensus.visit_memory(pointers, visit);
        match pointers {
            1 => {
                visit.visit(work);
                self.kept.followers.visit_memory(visit);
            }
            2 if self.consensus.is_leader() => work.requests.visit_memory(visit),
            _ => {}
        }
    }

    pub(crate) fn retire(mut self, writes: &Writes, turn: &mut Turn<'_, T>) {
        if !writes.is_restoring() {
            self.store_for_shelving(turn);
        }
        if self.is_awake() {
            self.work.requests.abandon(0, turn);
        }
        self.kept.retention.retire(turn);
    }

    pub(crate) fn take_adoption(&mut self, adoption: Box<Adoption>) {
        self.work.adoption = Some(adoption);
    }

    pub(crate) fn persisted(&mut self, last: Position) {
        self.consensus.persisted(last);
    }

    #[cold]
    pub(crate) fn revive(&mut self, forced_recovery: ForcedRecovery, turn: &mut Turn<'_, T>) {
        let times = (write::prune::entry_time(&self.kept.rate_limit, turn), turn.header(1));
        if self.consensus.revive(forced_recovery, times) {
            // What it proposed as leader is now committed, but on this disk alone.
            self.work.requests.abandon_in_flight(0, turn);
            self.kept.election = Election::default();
            // The lost members may have used its new term, and so that entry's position.
            let cross_check = self.kept.cross_check.iter_mut();
            cross_check.for_each(|it| it.forget_reported_hashes_after(forced_recovery.last.index));
        }
    }

    pub(crate) fn vouched(&mut self, round: ReadRound) {
        self.work.requests.rounds.vouched(round);
    }

    pub(crate) fn review(&mut self) {
        self.work.reviewing = true;
    }

    pub(crate) fn snapshot_ended(&mut self, to: ReplicaId, how: Ending, turn: &mut Turn<'_, T>) {
        self.end_follower_snapshot(to, how, turn);
        self.note_snapshot_status(self.id(), to, Some(how), turn);
    }

    fn note_snapshot_status(
        &mut self,
        sender: ReplicaId,
        to: ReplicaId,
        ending: Option<Ending>,
        turn: &mut Turn<'_, T>,
    ) {
        if self.leads(to)
            && let Some(lagging) = self.kept.followers.lagging_follower_mut(to)
        {
            lagging.note_snapshot_status(sender, ending, &self.consensus, turn);
        }
    }

    pub(crate) fn entries_ended(&mut self, to: ReplicaId, how: Delivery, turn: &mut Turn<'_, T>) {
        // The leader may have been deposed, or the follower dropped, earlier in this turn.
        if self.leads(to)
            && let Some(lagging) = self.kept.followers.lagging_follower_mut(to)
        {
            lagging.entries_ended(how, &self.consensus, turn);
        }
    }

    /// Does all that the turn's inputs have made possible, and returns the next timer.
    pub(crate) fn advance(
        &mut self,
        writes: &mut Writes,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        self.work.spent = 0;
        let is_restoring = writes.is_restoring();
        if !is_restoring {
            let has_committed = self.consensus.handed() < self.consensus.committed();
            self.if_due(has_committed, turn, |it, turn| it.hand_committed(writes.is_idle(), turn));
            self.work_out(turn);
        }
        self.if_due(self.kept.follower_snapshots.is_some(), turn, |it, turn| {
            it.tend_follower_snapshots(is_restoring, turn)
        });
        if self.work.requests.expire(&mut self.consensus, turn) {
            self.suspect_stall(turn.now);
            self.drop_unwanted_replies();
        }
        if self.consensus.is_leader() {
            let has_reads =
                !self.work.requests.rounds.is_empty() || self.consensus.may_have_confirmed();
            self.if_due(has_reads, turn, Self::tend_rounds);
        }
        let reviewing = mem::take(&mut self.work.reviewing);
        if self.consensus.is_leader() || self.consensus.is_candidate() {
            self.kept.election.stand();
        }
        let look_at = if self.kept.stall.is_some() { self.tend_stall(turn) } else { None };
        let is_stable = self.is_stable(turn);
        let is_shaken = self.consensus.is_leader() && {
            let is_due = !is_stable || self.kept.is_quarantined || self.consensus.is_losing_vote();
            self.if_due(is_due, turn, Self::resign_if_unfit)
        };
        let timer = if self.consensus.is_leader() {
            self.lead(Standing { reviewing, is_stable, is_shaken }, turn)
        } else {
            self.follow(reviewing, is_stable, writes, turn)
        };
        let (was_quarantined, agreed) = (self.kept.is_quarantined, self.consensus.agreed());
        if self.consensus.is_leader() && !is_restoring {
            self.work_out(turn);
        }
        let must_finalize =
            self.kept.owed_finalizing.is_some() && self.consensus.agreed() != agreed;
        let at_once =
            (self.kept.is_quarantined != was_quarantined || must_finalize).then_some(turn.now);
        let ask_at = self.if_due(self.may_lack_state_hashes(), turn, Self::ask_for_state_hashes);
        let has_output = self.consensus.has_unwritten()
            || self.consensus.may_have_messages()
            || self.work.owes_state_hash;
        self.if_due(has_output, turn, |it, turn| it.flush(writes, turn));
        self.trim(turn);
        let snapshot_at = self
            .if_due(self.kept.is_quarantined, turn, |it, turn| it.ask_for_snapshot(writes, turn));
        earliest([timer, at_once, ask_at, look_at, self.work.requests.timer(), snapshot_at])
    }

    fn tend_rounds(&mut self, turn: &mut Turn<'_, T>) {
        let (consensus, Work { requests, readings, .. }) = (&mut self.consensus, &mut *self.work);
        let asking = &mut Asking { consensus, readings, number: &mut self.kept.round };
        match requests.rounds.tend(asking, turn) {
            Ok(..=PREPAID_REPLY_BYTES) => {}
            Ok(reply_bytes) => self.kept.rate_limit.spend(reply_bytes, turn),
            Err(Outvoted) => self.quarantine(turn),
        }
    }

    /// Once a member has lost its vote, its peer log position is its commit index. So that goes to
    /// the disk first.
    fn hand_committed(&mut self, disk_idle: bool, turn: &mut Turn<'_, T>) {
        let may_hand = |it: &Consensus| {
            !it.is_losing_vote() || disk_idle && !it.is_leader() && !it.has_unwritten()
        };
        while may_hand(&self.consensus)
            && let Some((index, entry)) = self.consensus.hand_next()
        {
            self.work.requests.note_committed(Position { index, term: entry.term }, turn.now);
            turn.effects.committed.iter_mut().for_each(|it| it.push((index, entry.clone())));
        }
    }

    /// Starts the turn's log write, and sends its messages before or after it as safety requires.
    fn flush(&mut self, writes: &mut Writes, turn: &mut Turn<'_, T>) {
        let urgency = self.kept.rate_limit.urgency(turn.now);
        let unwritten = self.consensus.has_unwritten();
        // A leader's appends promise nothing about its own disk, so they race its sync. Whatever
        // else a replica says rests on everything it has written so far. So do appends in joint
        // consensus: if this leader lost them, the other side could elect without its peer log
        // position.
        let may_race = self.consensus.is_leader() && !self.consensus.is_joint();
        // A sole voter leads before its term is durable, and could lead in it again after a crash.
        let may_race = may_race && !self.consensus.membership().has_sole_voter();
        let wait = !may_race && (unwritten || !writes.is_idle());
        let (mut held, reported_hash) =
            (Vec::new(), if wait { self.reported_hash() } else { None });
        let spared = self.kept.election.spared_voters(&self.consensus, turn);
        for mut envelope in self.consensus.messages().drain(..) {
            envelope.group = turn.group;
            if let Body::Append { settled, .. } = &mut envelope.body {
                *settled = self.kept.retention.settled;
            }
            self.work.owes_state_hash &= !matches!(envelope.body, Body::AppendAccepted { .. });
            match envelope.body {
                Body::Append { .. } if !turn.is_present(envelope.to) => {}
                Body::RequestVote { leader_transfer: false, .. }
                    if spared.contains(&envelope.to) => {}
                _ if wait => held.push(Envelope { reported_hash, ..envelope }),
                _ => turn.effects.messages.push((envelope, urgency)),
            }
        }
        if mem::take(&mut self.work.owes_state_hash)
            && let Some(leader) = self.kept.election.live_leader(turn.world)
        {
            turn.send(self.id(), leader, self.consensus.term(), Body::StateHash, urgency);
        }
        if unwritten || !held.is_empty() {
            writes.start(LogRecord::Tail(self.consensus.take_unwritten()), held, urgency, turn);
            if !unwritten {
                writes.mark_as_barrier();
            }
        }
    }

    #[inline(never)]
    fn trim(&mut self, turn: &mut Turn<'_, T>) {
        let drafted = self.drafted();
        let QuiescedState { election, followers, retention, cross_check, is_quarantined, .. } =
            &mut self.kept;
        let is_stranded = stranding(election, cross_check.as_deref(), *is_quarantined);
        if *is_quarantined {
            return retention.hold(&mut self.consensus, is_stranded, turn);
        }
        // It is what the spool held before this turn that counts.
        let has_spool = retention.has_spool();
        let cut = |retention: &Retention, consensus: &Consensus, turn: &Turn<'_, T>| match consensus
            .is_leader()
        {
            true => followers.cut(consensus, has_spool, turn.budget),
            false => retention.follower_cut(consensus, turn),
        };
        retention.trim(&mut self.consensus, cut, drafted, is_stranded, turn);
        if retention.budgeted_bytes.retained > 0 && !turn.budget.may_retain_asleep() {
            self.trim_before_sleep(turn);
        }
    }

    #[cold]
    fn trim_before_sleep(&mut self, turn: &mut Turn<'_, T>) {
        // A hot group's leader needs its entries, for a lagging follower that could not otherwise
        // catch up.
        let is_hot = self.kept.rate_limit.urgency(turn.now) == Urgency::Hot;
        if self.is_idle() && !(self.consensus.is_leader() && is_hot) {
            let drafted = self.drafted();
            let QuiescedState { election, retention, cross_check, .. } = &mut self.kept;
            let is_stranded = stranding(election, cross_check.as_deref(), false);
            retention.trim(&mut self.consensus, |_, _, _| u64::MAX, drafted, is_stranded, turn);
        }
    }
}

/// Tells whether a member's entries may have to wait for any time.
fn stranding<T>(
    election: &Election,
    cross_check: Option<&CrossCheck>,
    is_quarantined: bool,
) -> impl Fn(&Consensus, &Turn<'_, T>) -> bool {
    move |consensus, turn| match consensus.is_leader() {
        _ if is_quarantined || cross_check.is_some_and(CrossCheck::is_in_doubt) => true,
        true => !consensus.membership().has_quorum(|id| turn.is_present(id)),
        false => !election.has_live_leader(turn),
    }
}

#[inline(always)]
fn earliest<const N: usize>(timers: [Option<Moment>; N]) -> Option<Moment> {
    const NEVER: Moment = Moment(u64::MAX);
    let first = timers.iter().fold(NEVER, |first, it| first.min(it.unwrap_or(NEVER)));
    (first != NEVER).then_some(first)
}
