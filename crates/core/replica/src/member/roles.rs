//! What a leader and a follower each do in a turn.

use super::{
    Member, QuiescedState, earliest,
    election::{self, Demand, Win, leader_transfer::LeaderTransfer},
    membership::reconfigure::{self, Readiness},
    read::batches::Asking,
    work::Work,
};
use crate::{
    Turn,
    budget::{BackgroundTask, permits::Purpose},
    writes::Writes,
};
use quillmark_ledger::Command;
use quillmark_model::{
    Body, LeaderEligibility, METADATA_GROUP, Moment, Position, ReplicaId, Urgency,
};
use std::{mem, time::Duration};

/// How long the metadata group waits for a newcomer to catch up before it replaces an absent voter all
/// the same. That voter cannot be fenced until then.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Ample for a newcomer to that group to catch up.
const CATCH_UP_SYNCS: u32 = 20;
/// A copy that still differs after so many more drafts, and nearly two seconds, will go on differing.
const VAIN_REDRAFTS: u8 = 3;

/// Whether a newcomer that has not caught up within [`TIMEOUT`] has a reason that may last: it
/// waits for another disk, or its node is in trouble and slow syncs do not explain the delay.
fn is_held_up<T>(id: ReplicaId, turn: &Turn<'_, T>) -> bool {
    turn.world.is_waiting(id.node())
        || turn
            .world
            .presence(id)
            .is_some_and(|it| it.leader_eligibility == LeaderEligibility::Unwilling)
            && turn.budget.stalls.sync_of(id.node()) * CATCH_UP_SYNCS < TIMEOUT
}

/// How a leader stands in this turn.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    /// Whether the world has changed since the last turn.
    pub(super) reviewing: bool,
    /// See [`Member::is_stable`].
    pub(super) is_stable: bool,
    /// Whether it is not [well followed](Member::is_well_followed).
    pub(super) is_shaken: bool,
}

/// When a replica that still lacks what it may have forgotten is to remind its leader. Most are
/// only waiting their turn to catch up, so that is seldom, and spread over the groups.
pub(crate) fn next_reminder<T>(turn: &Turn<'_, T>) -> Moment {
    turn.now + Duration::from_millis(20_000 + turn.group % 10_000)
}

impl<T> Member<T> {
    /// Has a leader stand down if another would serve better. Returns whether it is not well followed.
    pub(super) fn resign_if_unfit(&mut self, turn: &mut Turn<'_, T>) -> bool {
        let is_shaken = !self.is_well_followed(turn);
        if is_shaken && self.must_resign(turn) {
            self.resign(turn);
        } else if self.must_abdicate(turn) {
            self.resign(turn);
            self.kept.election.go_last();
        } else if is_shaken && (self.must_make_way(turn) || self.is_in_way_of_third_copy(turn))
            || self.is_in_way_of_other_logs(turn)
        {
            self.resign(turn);
            self.kept.election.make_way(turn.now);
        }
        is_shaken
    }

    pub(super) fn lead(
        &mut self,
        Standing { reviewing, is_stable, is_shaken }: Standing,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let win = self.kept.election.lead();
        if is_shaken {
            self.kept.followers.suspend_absent(&mut self.consensus, turn);
        }
        let is_quarantined = self.kept.is_quarantined;
        let has_quorum = || self.consensus.membership().has_quorum(|id| turn.is_present(id));
        let fit = !is_quarantined && (!is_shaken || turn.is_present(self.id()) && has_quorum());
        let (mut resume, mut move_at, mut prune_at) = (None, None, None);
        if !fit {
            self.turn_clients_away(turn);
        } else if !self.kept.leader_transfer.is_under_way() {
            if win == Some(Win::Unaided) {
                self.prune_after_restart(turn);
            }
            let may_move = !is_stable || self.kept.move_at.is_some();
            move_at = self.if_due(may_move, turn, |it, turn| it.reconfigure(reviewing, turn));
            prune_at = self.if_due(self.may_prune(), turn, |it, turn| it.prune(turn));
            if let Some(adoption) = self.work.adoption.take() {
                self.consensus.propose(&Command::Adopt(*adoption));
            }
            resume = self.if_due(self.work.requests.has_queue(), turn, Self::serve);
        }
        if win.is_some() {
            self.consensus.rebuild_first_appends();
        }
        self.extend_prune_window(turn);

        let urgency = self.kept.rate_limit.urgency(turn.now);
        let QuiescedState { followers, retention, .. } = &mut self.kept;
        let has = (retention.has_spool(), !self.work.requests.is_empty());
        let retry = followers.tend(&mut self.consensus, reviewing, has, urgency, turn);
        let probe =
            is_quarantined.then(|| followers.probe_in_place_of_snapshots(&self.consensus, turn));
        retention.settled = followers.settled(&self.consensus);
        followers.announce(&self.consensus, retention.settled, (reviewing, is_quarantined), turn);
        let may_stay = is_stable && !is_quarantined && turn.placement.prefers(self.id());
        let is_transferring = !matches!(self.kept.leader_transfer, LeaderTransfer::None);
        let transfer_at = self
            .if_due(is_transferring || !may_stay, turn, |it, turn| it.tend_transfer(urgency, turn));
        if self.work.permit.is_some() && !self.kept.leader_transfer.is_under_way() {
            // An election is over once its entry has committed. One that a client waits for needs no permit.
            let is_over = self.consensus.has_committed_in_term() || !self.work.requests.is_empty();
            self.work.permit.take_if(|it| is_over || it.purpose() != Purpose::Elect);
        }
        earliest([resume, move_at, prune_at, retry, probe.flatten(), transfer_at])
    }

    fn serve(&mut self, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let QuiescedState { rate_limit, round: number, followers, retention, .. } = &mut self.kept;
        let (consensus, Work { requests, readings, .. }) = (&mut self.consensus, &mut *self.work);
        let asking = &mut Asking { consensus, readings, number };
        requests.serve(asking, rate_limit, followers, retention, turn)
    }

    #[cold]
    fn turn_clients_away(&mut self, turn: &mut Turn<'_, T>) {
        let successor =
            election::first_candidate(&self.consensus, turn).filter(|&id| id != self.id());
        self.work.requests.abandon(successor.map_or(0, ReplicaId::node), turn);
        self.drop_unwanted_replies();
        self.drop_index_if_scarce(turn);
    }

    fn tend_transfer(&mut self, urgency: Urgency, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let in_flight = self.work.requests.is_in_flight(turn.now);
        let QuiescedState { followers, leader_transfer, is_quarantined, .. } = &mut self.kept;
        let permit = &mut self.work.permit;
        leader_transfer.tend(
            &self.consensus,
            followers,
            (*is_quarantined, in_flight),
            urgency,
            permit,
            turn,
        )
    }

    pub(super) fn follow(
        &mut self,
        reviewing: bool,
        is_stable: bool,
        writes: &Writes,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        // Finding a peer log position takes a long search, and a leader that is in touch needs no
        // seeking.
        let must_seek =
            self.kept.seek_at.is_some() || reviewing || !self.consensus.follows_steadily();
        let seek_at = if must_seek { self.seek_leader(reviewing, turn) } else { None };
        self.kept.followers.clear();
        self.kept.leader_transfer = LeaderTransfer::default();
        self.kept.move_at = None;
        self.kept.prune_at = None;
        let is_asked = mem::take(&mut self.work.has_turned_away) || !self.work.requests.is_empty();
        let is_content = is_stable
            && self.kept.election.is_content(&turn.placement)
            && !self.consensus.is_campaigning();
        let timer = self.if_due(is_asked || !is_content, turn, |it, turn| {
            let demand = if is_asked { Demand::Waiting } else { Demand::None };
            it.tend_election(demand, writes, turn)
        });
        self.work.permit.take_if(|it| {
            let is_trying =
                self.consensus.is_campaigning() && self.kept.election.is_first_attempt();
            !is_trying || it.purpose() != Purpose::Elect
        });
        earliest([timer, seek_at])
    }

    fn tend_election(
        &mut self,
        demand: Demand,
        writes: &Writes,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let election = &mut self.kept.election;
        let timer = election.tend(
            &mut self.consensus,
            demand,
            writes.are_only_barriers(),
            &mut self.work.permit,
            turn,
        );
        if demand == Demand::Waiting {
            match election.redirect(&self.consensus, turn) {
                Some(leader) => self.work.requests.abandon(leader, turn),
                None => self.work.requests.abandon_in_flight(0, turn),
            }
            self.drop_unwanted_replies();
        }
        if timer.is_some() && self.kept.election.is_hopeless(&self.consensus, turn) {
            self.drop_index_if_scarce(turn);
        }
        timer
    }

    /// A leader learns what a restarted member has forgotten when that node becomes willing to lead,
    /// which brings a review. One that stays unwilling must speak up, and so must any that is still
    /// behind a while later, since that one notice may be lost. It speaks to the members in the map,
    /// since its own log may know none of them. A rejection of no entry brings a notice, and no more.
    #[inline(never)]
    fn seek_leader(&mut self, reviewing: bool, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let (id, world) = (self.id(), turn.world);
        let seek_at = self.kept.seek_at.take();
        let presence = world.presence(id)?;
        if !self.consensus.last().is_behind(world.peer_position(turn.group).last) {
            return None;
        }
        let seek_at = seek_at.unwrap_or_else(|| next_reminder(turn));
        let is_due = seek_at <= turn.now;
        if is_due || reviewing && presence.leader_eligibility == LeaderEligibility::Unwilling {
            self.ask_for_notice(turn)?;
        }
        self.kept.seek_at = Some(if is_due { next_reminder(turn) } else { seek_at });
        self.kept.seek_at
    }

    /// Tells the members that are present that it has no leader. `None` if it may not speak, or knows of none.
    pub(super) fn ask_for_notice(&self, turn: &mut Turn<'_, T>) -> Option<()> {
        let (id, world) = (self.id(), turn.world);
        world.presence(id)?;
        let members = world.assignment(turn.group)?.replicas();
        for other in members.filter(|&it| it != id && world.presence(it).is_some()) {
            let body = Body::AppendRejected { index: 0, hint: Position::default() };
            turn.send(id, other, self.consensus.term(), body, Urgency::Lazy);
        }
        Some(())
    }

    /// Whether every member is present and has been for a while, and this leader keeps its vote. That is
    /// the usual case, and answers several questions at once.
    fn is_well_followed(&self, turn: &Turn<'_, T>) -> bool {
        let is_settled = |id| {
            turn.world
                .presence(id)
                .is_some_and(|it| it.leader_eligibility != LeaderEligibility::Settling)
        };
        self.consensus.membership().members().all(is_settled) && !self.consensus.is_losing_vote()
    }

    /// A node that has begun to limp gives up all its leaderships at once, and its followers know that from its
    /// heartbeat. This only bears that out, so no leadership transfer waits for the node that is
    /// slow.
    fn must_abdicate(&self, turn: &Turn<'_, T>) -> bool {
        turn.limps(self.id())
            && !self.kept.election.is_despite_limp()
            && !self.consensus.membership().has_sole_voter()
            && !self.work.requests.is_in_flight(turn.now)
    }

    /// A leader that is alive but useless would keep those who see it from voting for another.
    fn must_resign(&self, turn: &Turn<'_, T>) -> bool {
        let membership = self.consensus.membership();
        // A member that has restarted is present, but says nothing while it waits for one that it misses.
        let is_silent = |id| {
            (self.work.requests.rounds.is_unheard(turn.now) || self.kept.followers.is_mute(id))
                && turn
                    .world
                    .presence(id)
                    .is_some_and(|it| it.leader_eligibility == LeaderEligibility::Settling)
        };
        let live = |id| id == self.id() || turn.is_present(id) && !is_silent(id);
        self.consensus.is_losing_vote()
            || (!membership.has_quorum(live)
                && membership
                    .members()
                    .any(|id| id != self.id() && membership.votes(id) && live(id)))
    }

    /// Whether a voter is missing, and those at hand need snapshots that keep failing. This copy may be
    /// damaged, and they may reach the missing voter, whose copy is not.
    fn must_make_way(&self, turn: &Turn<'_, T>) -> bool {
        let (id, membership) = (self.id(), self.consensus.membership());
        let is_present = |other| other == id || turn.is_present(other);
        !membership.has_quorum(|it| is_present(it) && !self.is_unsupplied(it))
            && membership.has_quorum(is_present)
            && membership.members().any(|it| membership.votes(it) && !is_present(it))
    }

    /// Whether a client waits, and no copy is in service but a lagging follower's, which this
    /// leader cannot supply. Another member may still have the entries that it lacks.
    fn is_in_way_of_other_logs(&self, turn: &Turn<'_, T>) -> bool {
        let (id, membership) = (self.id(), self.consensus.membership());
        let is_at_hand = |&it: &ReplicaId| it != id && membership.votes(it) && turn.is_present(it);
        let others = || membership.members().filter(is_at_hand);
        let has_nothing = |other| self.consensus.presumed_matched(other) == 0;
        self.kept.is_quarantined
            && !self.work.requests.is_empty()
            && others().any(has_nothing)
            && others().any(|it| self.is_unsupplied(it))
            && others().all(|it| has_nothing(it) || self.is_unsupplied(it))
    }

    /// One that says it has nothing is damaged itself, and may resume with all its log.
    fn is_unsupplied(&self, member: ReplicaId) -> bool {
        self.kept.followers.is_mute(member)
            && self.consensus.is_beyond_reach(member)
            && self.consensus.presumed_matched(member) > 0
    }

    /// Whether this copy and another keep differing, and only that one's node reaches the voter that
    /// could tell which is right. A new leader first commits an entry, or only its own log could win.
    fn is_in_way_of_third_copy(&self, turn: &Turn<'_, T>) -> bool {
        let (id, membership) = (self.id(), self.consensus.membership());
        let others = || membership.members().filter(|&it| it != id && membership.votes(it));
        let is_only_cut_off = |third| {
            !turn.is_present(third)
                && !turn.world.shuts_out(turn.group, third)
                && others().any(|it| {
                    turn.is_present(it) && turn.world.sees_any_incarnation(it.node(), third.node())
                })
        };
        let redraft = self.kept.cross_check.as_ref().and_then(|it| it.redraft);
        redraft.is_some_and(|it| it.count >= VAIN_REDRAFTS)
            && self.consensus.has_committed_in_term()
            && others().any(is_only_cut_off)
    }

    pub(super) fn resign(&mut self, turn: &mut Turn<'_, T>) {
        let (id, term) = (self.id(), self.consensus.term());
        for other in self.consensus.membership().members().filter(|&other| other != id) {
            turn.send(id, other, term, Body::NotLeading, Urgency::Quiet);
        }
        self.consensus.stand_down();
    }

    /// Takes the next step towards the replicas that the map wants, or says when it will begin to.
    fn reconfigure(&mut self, reviewing: bool, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let booked = self.kept.move_at.take();
        let assignment = turn.world.assignment(turn.group)?;
        let epoch = assignment.moving?;
        let current = self.consensus.membership();
        if current.sealed && current.epoch < epoch && turn.group != METADATA_GROUP {
            let at = booked.unwrap_or_else(|| {
                turn.budget.book_background_task(BackgroundTask::Move, turn.now)
            });
            self.kept.move_at = Some(at);
            if turn.now < at {
                return Some(at);
            }
        }
        if current.sealed && current.epoch == epoch {
            if self.work.reported.replace(epoch) != Some(epoch) || reviewing {
                turn.effects.sealed.push((turn.group, epoch));
            }
        } else if self.consensus.may_reconfigure() {
            let keeps_up =
                |id| self.kept.followers.time_to_catch_up(id, &self.consensus, turn).is_some();
            let ready = |id| id == self.id() || (turn.is_present(id) && keeps_up(id));
            let step = |is_stuck: &dyn Fn(ReplicaId) -> bool| {
                let progress = |id| match ready(id) {
                    true => Readiness::CaughtUp,
                    false if !turn.is_present(id) => Readiness::Absent,
                    false if is_stuck(id) => Readiness::Stuck,
                    false => Readiness::Present,
                };
                reconfigure::next_step(current, &assignment.wanted, epoch, self.id(), progress)
            };
            // The metadata group is kept from provisional disks by its placement alone.
            let is_provisional = |id| turn.group != METADATA_GROUP && turn.world.is_provisional(id);
            let is_prudent = |next: &_| {
                let is_present = |id| id == self.id() || turn.is_present(id);
                !reconfigure::stakes_majority(current, next, is_provisional, is_present)
            };
            if let Some(next) = step(&|_| false).filter(is_prudent) {
                self.consensus.propose_membership(&next, turn.upkeep_heading(1));
            } else if turn.group == METADATA_GROUP && step(&|_| true).is_some() {
                // One that is merely slow will catch up, and until then the absent voter counts for more.
                let at = booked.unwrap_or(turn.now + TIMEOUT);
                let due = step(&|id| is_held_up(id, turn)).filter(|_| turn.now >= at);
                let Some(next) = due else {
                    self.kept.move_at = Some(if turn.now < at { at } else { turn.now + TIMEOUT });
                    return self.kept.move_at;
                };
                self.consensus.propose_membership(&next, turn.upkeep_heading(1));
            }
        }
        None
    }
}
