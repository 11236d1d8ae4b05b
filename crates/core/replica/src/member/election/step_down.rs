//! CheckQuorum, by progress in place of heartbeats: a leader whose work is stuck steps down.
//!
//! Heartbeats show only that a node runs, and that its main link carries small messages. So a
//! leader that keeps a client waiting times its own progress, whatever the cause. None of this
//! bears on safety: it only starts an election.

use crate::{Turn, member::Member};
use quillmark_model::{Backpressure, Body, Moment, ReadRound, ReplicaId, Replicas, Urgency};
use std::{mem, time::Duration};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// No more than this counts between two looks. A leader that gets no turns cannot tell who is slow.
const LONGEST_STEP: Duration = Duration::from_secs(1);
/// A busy group always has work under way. Only a longer wait than this is told to the node.
const NOTABLE_WAIT: Duration = Duration::from_millis(100);
/// Reads that have expired leave nothing to wait for. They still count as stalled for this long.
const AFTERMATH: Duration = Duration::from_secs(5);
/// After so long without a wait, the earlier ones are forgotten.
const MEMORY: Duration = Duration::from_secs(60);
/// Work that is merely slow under every leader must end, so the timeout doubles each time that it
/// runs out.
const MAX_DOUBLINGS: u8 = 10;

/// The waits of one leader. A group that answers promptly has none.
#[derive(Default, Hash)]
pub(crate) struct Stall {
    term: u64,
    doublings: u8,
    gave_way_at: Option<Moment>,
    /// The last look that found work waiting.
    waited_at: Moment,
    /// Whether that was the last look of all.
    is_waiting: bool,
    is_overdue: bool,
    /// The last agreed entry, and how far the followers together have come towards the next.
    reached: (u64, u64),
    entries_waited: Duration,
    reads_waited: Duration,
    /// Whether this copy and another have worked out a read since, even too late for its client.
    pub(crate) has_own_result: bool,
    pub(crate) has_other_result: bool,
    unconfirmed: Option<ReadRound>,
}

impl Stall {
    /// Whether the group counts as unable to serve.
    pub(crate) fn is_overdue(&self, now: Moment) -> bool {
        self.is_overdue && now - self.waited_at < AFTERMATH
    }

    /// Whether the others may not have heard yet that this node should be handed nothing.
    pub(crate) fn has_just_stepped_down(&self, now: Moment) -> bool {
        self.gave_way_at.is_some_and(|at| now - at < LONGEST_STEP)
    }

    fn waited(&self) -> Duration {
        self.entries_waited.max(self.reads_waited)
    }
}

impl<T> Member<T> {
    /// A client has been kept waiting, or turned away.
    pub(crate) fn suspect_stall(&mut self, now: Moment) {
        if self.consensus.is_leader() && !self.consensus.membership().has_sole_voter() {
            let new = || Box::new(Stall { waited_at: now, ..Stall::default() });
            self.kept.stall.get_or_insert_with(new);
        }
    }

    /// Steps down if it is time to, and returns when to look again.
    #[cold]
    pub(crate) fn tend_stall(&mut self, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let mut stall = self.kept.stall.take()?;
        let Stall { doublings, gave_way_at, waited_at, .. } = *stall;
        let term = self.consensus.term();
        let is_timed = self.should_progress(turn);
        if !is_timed || stall.term != term {
            *stall = Stall { term, doublings, gave_way_at, waited_at, ..Stall::default() };
        }
        if is_timed {
            self.time_waits(&mut stall, turn);
            self.judge_waits(&mut stall, turn);
        }
        let timer = stall.is_waiting.then(|| turn.now + LOOK_INTERVAL);
        let is_recent = turn.now - stall.waited_at < MEMORY * (1 << stall.doublings);
        let matters = stall.is_waiting || stall.doublings > 0 || !stall.waited().is_zero();
        self.kept.stall = (is_recent && matters).then_some(stall);
        timer
    }

    /// A lost majority, a quarantined copy and copies that differ have their own rules, and are
    /// reported by those.
    fn should_progress(&self, turn: &Turn<'_, T>) -> bool {
        self.consensus.is_leader()
            && turn.is_present(self.id())
            && self.consensus.membership().has_quorum(|id| turn.is_present(id))
            && !self.kept.is_quarantined
            && self.kept.cross_check.as_ref().is_none_or(|it| it.redraft.is_none())
    }

    fn time_waits(&self, stall: &mut Stall, turn: &Turn<'_, T>) {
        let (agreed, voters) = (self.consensus.agreed(), self.voters_at_hand(turn));
        let towards_next = voters.iter().map(|&id| self.consensus.matched(id).min(agreed + 1));
        let reached = (agreed, towards_next.sum());
        let gets_copy = |&id: &ReplicaId| {
            self.kept.followers.awaits_snapshot(id)
                && (turn.budget.stalls.copy_sent_at(id.node()))
                    .is_some_and(|at| at >= stall.waited_at)
        };
        let mut ended = Duration::ZERO;
        if reached > stall.reached || voters.iter().any(gets_copy) {
            stall.reached = reached.max(stall.reached);
            ended = mem::take(&mut stall.entries_waited);
        } else if stall.is_waiting && agreed < self.consensus.last_index() {
            stall.entries_waited += (turn.now - stall.waited_at).min(LONGEST_STEP);
        }

        let has_reads = !self.work.requests.rounds.is_empty() || self.work.readings.is_running();
        let unconfirmed = self.work.requests.rounds.first_unconfirmed();
        let earlier = mem::replace(&mut stall.unconfirmed, unconfirmed);
        let is_heard = unconfirmed.is_none() || unconfirmed != earlier;
        if is_heard && stall.has_own_result && stall.has_other_result {
            (stall.has_own_result, stall.has_other_result) = (false, false);
            ended = ended.max(mem::take(&mut stall.reads_waited));
        } else if stall.is_waiting && has_reads {
            stall.reads_waited += (turn.now - stall.waited_at).min(LONGEST_STEP);
        }

        if ended >= NOTABLE_WAIT {
            turn.budget.stalls.note_wait(ended, turn.now);
        }
        stall.is_waiting = has_reads || agreed < self.consensus.last_index();
        if stall.is_waiting {
            stall.waited_at = turn.now;
        }
    }

    /// Halfway through its timeout a leader reports the stall, and tries new connections.
    fn judge_waits(&mut self, stall: &mut Stall, turn: &mut Turn<'_, T>) {
        let stalls = &turn.budget.stalls;
        let time_limit = || {
            let nodes = self.consensus.membership().members().map(ReplicaId::node);
            stalls.time_limit(nodes, turn.now)
        };
        let is_overdue = stall.waited() > LONGEST_STEP && stall.waited() >= time_limit() / 2;
        let was_overdue = mem::replace(&mut stall.is_overdue, is_overdue);
        if !is_overdue || !stall.is_waiting {
            return;
        }
        stalls.note_stall(turn.group, self.obstacle(), turn.now);
        let voters = self.voters_at_hand(turn);
        if !was_overdue {
            voters.iter().for_each(|id| stalls.doubt_links_to(id.node(), turn.now));
        }
        if stall.waited() >= time_limit() * (1 << stall.doublings)
            && self.could_do_without(&voters, turn)
            && !self.is_left_to_handover(turn)
        {
            *stall = Stall {
                doublings: MAX_DOUBLINGS.min(stall.doublings + 1),
                gave_way_at: Some(turn.now),
                waited_at: turn.now,
                ..Stall::default()
            };
            self.give_way(&voters, turn);
        }
    }

    fn voters_at_hand(&self, turn: &Turn<'_, T>) -> Replicas {
        let membership = self.consensus.membership();
        let others = membership.members().filter(|&id| id != self.id());
        others.filter(|&id| membership.votes(id) && turn.is_present(id)).collect()
    }

    /// Whether the other voters are a majority. One that only they reach counts too.
    fn could_do_without(&self, at_hand: &[ReplicaId], turn: &Turn<'_, T>) -> bool {
        let is_seen = |id: ReplicaId| {
            id != self.id()
                && !turn.world.shuts_out(turn.group, id)
                && at_hand.iter().any(|it| turn.world.sees_any_incarnation(it.node(), id.node()))
        };
        self.consensus.membership().has_quorum(|id| at_hand.contains(&id) || is_seen(id))
    }

    /// A node whose store is strained hands over what is committed by itself, if another is any better off.
    fn is_left_to_handover(&self, turn: &Turn<'_, T>) -> bool {
        turn.budget.backpressure() != Backpressure::None
            && self.consensus.handed() == self.consensus.last_index()
            && self.work.requests.rounds.first_unconfirmed().is_none()
    }

    fn obstacle(&self) -> &'static str {
        if self.drafted() < self.ordered() || self.work.readings.is_running() {
            "its state store gave no result"
        } else if self.consensus.committed() < self.consensus.last_index() {
            "no follower acknowledged its entries, so check the network and its MTU"
        } else {
            "no follower confirmed its results"
        }
    }

    /// The best follower is asked to stand at once, which also frees the voters that this leader cannot reach.
    fn give_way(&mut self, voters: &[ReplicaId], turn: &mut Turn<'_, T>) {
        let consensus = &self.consensus;
        if let Some(&to) = voters.iter().max_by_key(|&&id| consensus.matched(id)) {
            for body in [consensus.notice(to, 0), Body::TimeoutNow] {
                turn.send(consensus.id(), to, consensus.term(), body, Urgency::Quiet);
            }
        }
        // If every follower needs a snapshot, none could have led in this one's place. The obstacle may
        // then be this copy alone, so the node goes on leading its other groups.
        if !voters.iter().all(|&id| self.kept.followers.has_begun_snapshot(id)) {
            turn.budget.stalls.note_stepping_down();
        }
        self.resign(turn);
        self.kept.election.make_way(turn.now);
    }
}
