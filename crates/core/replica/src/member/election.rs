//! Who leads, as far as this member knows, and when to campaign if nobody does.
//!
//! With one exception in `could_win`, none of this bears on safety. It only decides when to try.

pub(super) mod crash_vector;
pub(super) mod leader_transfer;
pub(super) mod step_down;

use super::earliest;
use crate::{
    Permit, Placement, Role, Status, Turn, budget::permits::Purpose, consensus::Consensus,
};
use quillmark_model::{
    Body, IncarnationId, LeaderEligibility, METADATA_GROUP, Moment, NodeId, Presence, ReplicaId,
    Replicas, Urgency, World,
};
use std::{mem, time::Duration};

/// How long each candidate lets the one before it try, with a client waiting and without. The
/// second outlasts a round of reviews, since the first candidate's node may reach this group last.
const URGENT_STAGGER: Duration = Duration::from_millis(250);
const IDLE_STAGGER: Duration = Duration::from_secs(20);
/// The same while the members change, when the first in line may not know that it has a vote.
const UNSEALED_STAGGER: Duration = Duration::from_secs(2);
const FIRST_BACKOFF: Duration = Duration::from_millis(150);
/// A successor has no rival to hurry for, so it waits for its votes as long as a node may be silent
/// without being suspected.
const SUCCESSOR_BACKOFF: Duration = Duration::from_millis(500);
/// A real vote takes two syncs or more, and starting again discards it. So each candidate that
/// gets no result waits twice as long as the last time, up to this often, even with a client waiting.
const CANDIDATE_DOUBLINGS: u8 = 7;
/// The same for one that is offered the lead again and again, and loses it to another each time.
const HANDOVER_DOUBLINGS: u8 = 5;
/// A candidate whose disk took longer than this was stalled, which says nothing of the voters'.
const LONGEST_VOTE_SYNC: Duration = Duration::from_secs(5);
/// How often a waiting client makes a member look again for a majority that has lost the leader.
const URGENT_POLL: Duration = Duration::from_millis(10);
/// How long requests wait here for an election.
const HOLD: Duration = Duration::from_millis(500);
/// How long a leader that is being moved away may be silent before it is asked if it still leads, and
/// how often one that has stood down says so.
const DEPARTURE_POLL: Duration = Duration::from_secs(2);
/// How long a leader that has made way lets the others try.
const MAKING_WAY: Duration = Duration::from_secs(2);

/// Whether a client is waiting for a leader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    None,
    Waiting,
}

/// How a member has come to lead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Win {
    Offered,
    Unaided,
}

#[derive(Default, Hash)]
pub(super) struct Election {
    /// The leader of this term, or the candidate that got this member's vote, and the incarnation
    /// it was heard in. It is believed for as long as that incarnation is present.
    leader: Option<(ReplicaId, IncarnationId)>,
    campaign_at: Option<Moment>,
    /// Whether that leader, or this member as a candidate, was limping already. One that begins to limp has abdicated.
    is_despite_limp: bool,
    attempted_at: Moment,
    attempts: u8,
    /// How many of them got past the pre-vote.
    candidacies: u8,
    /// How often it has been offered the lead since it last led. Unlike the rest, this outlives the
    /// next leader, who may have won only because this member gave up too soon.
    offers: u8,
    /// Whether it began this term at its leader's request.
    is_successor: bool,
    /// Whether it began this term as a candidate, and has yet to lead.
    is_standing: bool,
    /// How long its vote for itself in this term took to become durable, once it has.
    vote_sync_millis: Option<u16>,
    holding_since: Option<Moment>,
    /// When to repeat a doubt, or the word that this member does not lead.
    repeat_at: Option<Moment>,
    /// Whether another member has asked for votes, or sought a leader. Those who see the old leader may then have left it too.
    is_contested: bool,
    /// Whether it has led or stood since it last followed anyone. Others may still believe in it.
    has_stood: bool,
    /// Whether it has resigned though it could win again, and has not campaigned since.
    is_making_way: bool,
}

impl Election {
    pub(super) fn new(leader: Option<(ReplicaId, IncarnationId)>) -> Election {
        Election { leader, ..Election::default() }
    }

    /// Whether a leader was live when last tended.
    #[inline]
    pub(super) fn has_leader(&self) -> bool {
        self.leader.is_some() && self.campaign_at.is_none()
    }

    /// Whether it follows a member of a stable group, and has no plans of its own.
    #[inline]
    pub(super) fn is_content(&self, placement: &Placement) -> bool {
        self.is_led_within(placement) && self.campaign_at.is_none()
    }

    /// Whether this member has campaigned several times since it last knew of a leader.
    pub(super) fn keeps_failing(&self) -> bool {
        self.attempts > 3
    }

    pub(super) fn is_first_attempt(&self) -> bool {
        self.attempts <= 1
    }

    pub(super) fn is_despite_limp(&self) -> bool {
        self.is_despite_limp
    }

    /// Whether it has no leader, and no election of its own could give it one.
    pub(super) fn is_hopeless<T>(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> bool {
        !self.has_leader() && !self.could_win(consensus, turn)
    }

    /// The leader of this term as the member with this `status` knows it, whether or not that is present.
    pub(super) fn known_leader(&self, status: Status) -> Option<ReplicaId> {
        match status.role {
            Role::Leader => status.id,
            _ => self.leader.map(|it| it.0),
        }
    }

    pub(super) fn live_leader(&self, world: &dyn World) -> Option<ReplicaId> {
        let (leader, incarnation) = self.leader?;
        let presence = world.presence(leader)?;
        (presence.incarnation == incarnation && !self.has_abdicated(presence)).then_some(leader)
    }

    /// Whether a leader with this `presence` has begun to limp since it was last heard to lead.
    fn has_abdicated(&self, presence: Presence) -> bool {
        presence.is_limping && !self.is_despite_limp
    }

    pub(super) fn has_live_leader<T>(&self, turn: &Turn<'_, T>) -> bool {
        self.is_led_within(&turn.placement) || self.live_leader(turn.world).is_some()
    }

    #[inline]
    fn is_led_within(&self, placement: &Placement) -> bool {
        self.leader.is_some_and(|(leader, incarnation)| {
            placement.incarnation_of(leader) == Some(incarnation)
        })
    }

    pub(super) fn follow(&mut self, leader: ReplicaId, world: &dyn World) {
        if let Some(presence) = world.presence(leader) {
            let (offers, is_despite_limp) = (self.offers, presence.is_limping);
            *self = Election {
                offers,
                is_despite_limp,
                ..Election::new(Some((leader, presence.incarnation)))
            };
        }
    }

    /// `replica` has shown that it does not lead.
    pub(super) fn disown(&mut self, replica: ReplicaId) {
        self.leader.take_if(|&mut (leader, _)| leader == replica);
    }

    /// Another member has shown that no leader serves it, whichever nodes it sees.
    pub(super) fn contest(&mut self) {
        self.is_contested = true;
    }

    /// This member leads, or asks for real votes.
    #[inline]
    pub(super) fn stand(&mut self) {
        self.has_stood = true;
    }

    /// This member resigns, and its log would win the next election too.
    pub(super) fn make_way(&mut self, now: Moment) {
        (self.is_making_way, self.attempted_at, self.campaign_at) = (true, now, None);
    }

    /// This member resigns, and is to campaign only if those before it in line do not.
    pub(super) fn go_last(&mut self) {
        (self.campaign_at, self.attempts) = (None, 0);
    }

    /// This member has become a candidate at its leader's request.
    pub(super) fn take_offer(&mut self) {
        self.offers = (self.offers + 1).min(HANDOVER_DOUBLINGS + 1);
        self.candidacies = self.candidacies.max(self.offers);
        self.is_successor = true;
    }

    /// Returns how it has won, if that was in this turn.
    #[inline]
    pub(super) fn lead(&mut self) -> Option<Win> {
        self.offers = 0;
        let win = if self.is_successor { Win::Offered } else { Win::Unaided };
        mem::take(&mut self.is_standing).then_some(win)
    }

    pub(super) fn new_term(&mut self, as_candidate: bool, now: Moment) {
        (self.leader, self.campaign_at, self.is_contested) = (None, None, false);
        self.candidacies = self.candidacies.saturating_add(u8::from(as_candidate));
        (self.vote_sync_millis, self.is_successor, self.is_standing) = (None, false, as_candidate);
        // Give the election that raised the term time to finish.
        (self.attempted_at, self.attempts) =
            (now, if as_candidate { self.attempts.max(1) } else { 1 });
    }

    /// `lagging` cannot win with its log, so this member need not wait for it. The others learn
    /// that at the same moment, and would split the vote if they did not still take turns.
    pub(super) fn outrank<T>(
        &mut self,
        lagging: ReplicaId,
        consensus: &Consensus,
        turn: &Turn<'_, T>,
    ) {
        self.is_contested = true;
        if self.attempts == 0 || turn.now - self.attempted_at > FIRST_BACKOFF {
            let others = candidates(consensus, turn).into_iter().filter(|&id| id != lagging);
            let rank = others.take_while(|&id| id != consensus.id()).count();
            let at = turn.now + URGENT_STAGGER * rank as u32;
            self.campaign_at = Some(self.campaign_at.map_or(at, |planned| planned.min(at)));
        }
    }

    /// Campaigns if it is time to, and returns when to look again.
    pub(super) fn tend<T>(
        &mut self,
        consensus: &mut Consensus,
        demand: Demand,
        disk_idle: bool,
        permit: &mut Option<Permit>,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        if self.live_leader(turn.world).is_some() || !consensus.membership().votes(consensus.id()) {
            if consensus.is_campaigning() {
                consensus.stand_down();
            }
            self.campaign_at = None;
            return self.watch_departure(consensus, turn);
        }
        if consensus.is_candidate() {
            self.is_despite_limp = turn.limps(consensus.id());
        }
        self.is_making_way &= turn.now - self.attempted_at < MAKING_WAY;
        if self.is_making_way {
            return Some(self.attempted_at + MAKING_WAY);
        }
        let is_vote_synced = consensus.is_candidate() && disk_idle && !consensus.has_unwritten();
        if is_vote_synced && self.vote_sync_millis.is_none() {
            let waited = (turn.now - self.attempted_at).min(LONGEST_VOTE_SYNC);
            (self.vote_sync_millis, self.campaign_at) = (Some(waited.as_millis() as u16), None);
        }
        let planned = self.plan(consensus, demand, turn);
        let mut at = self.campaign_at.map_or(planned, |at| at.min(planned));
        if at <= turn.now {
            at = if !disk_idle {
                // A vote that is still being synced has not been asked for yet.
                turn.now + FIRST_BACKOFF
            } else if self.could_win(consensus, turn) {
                if self.is_background(consensus, demand, turn) {
                    *permit = turn.take_permit(Purpose::Elect);
                    if permit.is_none() {
                        // Each turn plans anew, so it campaigns only if it is still the first in line.
                        self.campaign_at = Some(Moment(u64::MAX));
                        return self.disclaim(consensus, turn);
                    }
                }
                consensus.campaign();
                (self.attempted_at, self.attempts) = (turn.now, self.attempts.saturating_add(1));
                self.plan(consensus, demand, turn)
            } else {
                consensus.stand_down();
                turn.now
                    + if demand == Demand::Waiting {
                        URGENT_POLL
                    } else {
                        jittered(IDLE_STAGGER, consensus, turn)
                    }
            };
        }
        self.campaign_at = Some(at);
        earliest([self.campaign_at, self.disclaim(consensus, turn)])
    }

    /// Whether its next campaign is one that a failure may ask of all groups at once, and that nobody waits for.
    fn is_background<T>(&self, consensus: &Consensus, demand: Demand, turn: &Turn<'_, T>) -> bool {
        demand == Demand::None
            && self.attempts == 0
            && !self.is_contested
            && turn.group != METADATA_GROUP
            && first_candidate(consensus, turn) == Some(consensus.id())
    }

    /// The limping voters that a first campaign does without. It costs them nothing, and does not wait for them.
    #[inline]
    pub(super) fn spared_voters<T>(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> Replicas {
        if !consensus.is_campaigning() || !self.is_first_attempt() {
            return Replicas::new();
        }
        let (id, membership) = (consensus.id(), consensus.membership());
        let may_spare =
            membership.has_quorum(|it| it == id || turn.is_present(it) && !turn.limps(it));
        membership.members().filter(|&it| may_spare && turn.limps(it)).collect()
    }

    /// Where to send waiting clients (0 if unknown), or `None` to hold them for this member's own campaign.
    pub(super) fn redirect<T>(
        &mut self,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Option<NodeId> {
        let id = consensus.id();
        let held = self.holding_since.take().filter(|&since| turn.now - since < 2 * HOLD);
        let held_since = held.unwrap_or(turn.now);
        if let Some(leader) = self.live_leader(turn.world) {
            turn.send(id, leader, consensus.term(), Body::AskIfLeading, Urgency::Lazy);
            // The last notice may have been lost, and this group may take no write for days. A doubt
            // that names another term changes nobody's, and is answered with a notice.
            if turn.group == METADATA_GROUP && consensus.committed() < consensus.last_index() {
                turn.send(id, leader, consensus.term() + 1, Body::AskIfLeading, Urgency::Lazy);
            }
            return Some(leader.node());
        }
        let last_leader = self.leader.map_or(0, |(leader, _)| leader.node());
        if !consensus.membership().has_quorum(|id| turn.is_present(id))
            || turn.now - held_since >= HOLD
        {
            return Some(last_leader);
        }
        match first_candidate(consensus, turn) {
            Some(first) if first != id && !consensus.is_campaigning() => Some(first.node()),
            _ => {
                self.holding_since = Some(held_since);
                self.likely_stand_in(consensus, turn).filter(|_| held.is_none())
            }
        }
    }

    /// A node that has just returned has probably been replaced as leader. Its campaign would find
    /// that out, but only after a sync or two, so the first client is sent to ask the next in line.
    fn likely_stand_in<T>(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> Option<NodeId> {
        let id = consensus.id();
        let has_returned = turn.world.presence(id)?.leader_eligibility
            == LeaderEligibility::Settling
            && self.leader.is_none_or(|(leader, _)| leader == id);
        let next = candidates(consensus, turn).into_iter().find(|&other| other != id)?;
        has_returned.then_some(next.node())
    }

    /// A voter that stops leading campaigns again, which tells the others. One that has lost its
    /// vote says so only once, and that word may be lost or overtaken.
    fn watch_departure<T>(
        &mut self,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let leader = self.live_leader(turn.world)?;
        // The map may have called it back too late, when the group was already voting it out.
        let is_wanted = turn.world.assignment(turn.group)?.wanted.contains(&leader);
        if is_wanted && consensus.membership().voters.contains(&leader) {
            return None;
        }
        Some(self.repeat(Body::AskIfLeading, &[leader], consensus, turn))
    }

    /// Nor does a voter tell the others if it cannot win. They may go by another membership, under
    /// which they could, and would wait for it for ever.
    fn disclaim<T>(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) -> Option<Moment> {
        let id = consensus.id();
        if !self.has_stood || !turn.is_present(id) || self.could_win(consensus, turn) {
            self.repeat_at = None;
            return None;
        }
        let members = consensus.membership().members();
        let others: Replicas = members.filter(|&it| it != id && turn.is_present(it)).collect();
        (!others.is_empty()).then(|| self.repeat(Body::NotLeading, &others, consensus, turn))
    }

    /// Sends `body` if it is time to, and returns when it next is.
    fn repeat<T>(
        &mut self,
        body: Body,
        receivers: &[ReplicaId],
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Moment {
        if self.repeat_at.take_if(|at| *at <= turn.now).is_some() {
            for &to in receivers {
                turn.send(consensus.id(), to, consensus.term(), body.clone(), Urgency::Lazy);
            }
        }
        *self.repeat_at.get_or_insert(turn.now + DEPARTURE_POLL)
    }

    fn plan<T>(&self, consensus: &Consensus, demand: Demand, turn: &Turn<'_, T>) -> Moment {
        let (stagger, doublings) = match demand {
            Demand::Waiting => (URGENT_STAGGER, 2),
            Demand::None if consensus.membership().sealed => (IDLE_STAGGER, 5),
            Demand::None => (UNSEALED_STAGGER, 5),
        };
        // Those who voted for a candidate wait for it, so it must not in turn wait for them.
        let goes_first = |id: &ReplicaId| *id != consensus.id() && !consensus.is_candidate();
        let rank = candidates(consensus, turn).into_iter().take_while(goes_first).count();
        let own_turn = turn.now + jittered(stagger * rank as u32, consensus, turn);
        let Some(earlier_attempts) = self.attempts.checked_sub(1) else { return own_turn };
        let mut backoff = FIRST_BACKOFF * (1 << earlier_attempts.min(doublings));
        if consensus.is_candidate() {
            let doublings = self.candidacies.saturating_sub(1).min(CANDIDATE_DOUBLINGS);
            // Its own sync, and for each voter the one under way and the next, if their disks are alike.
            let syncs = Duration::from_millis(self.vote_sync_millis.unwrap_or(0).into()) * 3;
            backoff = backoff.max(syncs).max(FIRST_BACKOFF * (1 << doublings));
            if self.is_successor {
                backoff = backoff.max(SUCCESSOR_BACKOFF);
            }
        }
        own_turn.max(self.attempted_at + jittered(backoff, consensus, turn))
    }

    /// Those who still see the old leader would refuse, so there is no point in asking yet.
    fn could_win<T>(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> bool {
        let leader = self.leader.filter(|&(leader, _)| !turn.world.shuts_out(turn.group, leader));
        let has_abdicated = |id| turn.world.presence(id).is_some_and(|it| self.has_abdicated(it));
        let leader = leader.filter(|&(leader, _)| !self.is_contested && !has_abdicated(leader));
        let loyal = |voter: ReplicaId| {
            leader.is_some_and(|(leader, incarnation)| {
                turn.world.sees(voter.node(), leader.node(), incarnation)
            })
        };
        let id = consensus.id();
        // A sole voter asks nobody, so its peer log position could not stop it later. This does
        // bear on safety.
        let has_forgotten = consensus.membership().has_sole_voter()
            && consensus.last().is_behind(turn.world.peer_position(turn.group).last);
        turn.is_present(id)
            && !has_forgotten
            && consensus
                .membership()
                .has_quorum(|voter| voter == id || (turn.is_present(voter) && !loyal(voter)))
    }
}

pub(super) fn first_candidate<T>(consensus: &Consensus, turn: &Turn<'_, T>) -> Option<ReplicaId> {
    candidates(consensus, turn).first().copied()
}

/// The live voters in the order they should campaign: the map's, with the unwilling last.
fn candidates<T>(consensus: &Consensus, turn: &Turn<'_, T>) -> Replicas {
    let assigned =
        turn.world.assignment(turn.group).into_iter().flat_map(|assignment| assignment.replicas());
    let mut live: Replicas =
        assigned.filter(|&id| consensus.membership().votes(id) && turn.is_present(id)).collect();
    live.sort_by_key(|&id| {
        matches!(
            turn.world.presence(id),
            Some(Presence { leader_eligibility: LeaderEligibility::Unwilling, .. })
        )
    });
    live
}

/// Up to half as long again, differently for each member and term, so that votes do not stay split.
fn jittered<T>(duration: Duration, consensus: &Consensus, turn: &Turn<'_, T>) -> Duration {
    let mix =
        |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let hash = [turn.group, consensus.id().0, consensus.term()].into_iter().fold(0, mix);
    duration + duration * (hash >> 56) as u32 / 512
}
