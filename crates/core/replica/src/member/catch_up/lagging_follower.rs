//! How a leader brings one follower up to date: from memory if it can, else from the spool, and
//! else with a snapshot.

mod snapshots;

use super::{
    lag::Lag,
    snapshot_readiness::SnapshotReadiness,
    snapshot_senders::{Lost, SnapshotSenders},
    throttle::{CatchUpProgress, CatchUpThrottle},
};
use crate::{
    Budget, Delivery, EntriesOrder, Permit, SpoolTask, Turn, budget::permits::Purpose,
    consensus::Consensus,
};
use quillmark_model::{Ending, METADATA_GROUP, Moment, ReplicaId, Urgency};
use std::{mem, time::Duration};

const FIRST_RETRY: Duration = Duration::from_millis(250);
const DOUBLINGS: u8 = 4;
/// On a busy node an answer takes up to so many of a heartbeat's round trips, since it also waits for two turns and a sync.
const DELAYS_PER_ANSWER: u32 = 4;
/// However late its node is, a follower is sent its entries again within two seconds.
const MAX_SPARED_RETRIES: u8 = 3;
/// A follower that needs more retries than this has not answered for a second, if its link is fast.
const MAX_RESPONSIVE_RETRIES: u8 = 2;
/// Nor has one whose retry is this late, because the leader gets no turn.
const MAX_OVERDUE: Duration = Duration::from_secs(1);
/// After this many retries it has not for about four, which no working disk explains.
const MUTE_RETRIES: u8 = 5;
const STALLS_PER_SNAPSHOT: u8 = 3;
/// Ample time to sync spooled entries that have arrived.
const STATE_HASH_TIMEOUT: Duration = Duration::from_secs(2);
/// A follower keeps up if entries reach it within this time and these many of its syncs.
const TRAVEL_TIME: Duration = Duration::from_secs(1);
const TRAVEL_SYNCS: u32 = 4;

/// A follower that lacks something.
#[derive(Hash)]
pub(crate) struct LaggingFollower {
    pub(crate) id: ReplicaId,
    pub(crate) matched: u64,
    lag: Lag,
    /// Since it last made progress.
    retries: u8,
    /// How many more of those the round trip to its node explains.
    excused_retries: u8,
    /// How often it has failed to answer while its disk was full.
    stalls: u8,
    wait: Wait,
    /// Whether it has yet to be tended.
    is_new: bool,
    snapshot_readiness: SnapshotReadiness,
    /// From when it has been sent all that the spool held until it has nearly caught up. Later
    /// entries are kept in memory, or it would for ever be one step behind.
    progress: Option<Box<CatchUpProgress>>,
    /// From its first snapshot until it has nearly caught up.
    throttle: Option<Box<CatchUpThrottle>>,
    /// From the order of a snapshot until it has made progress.
    senders: Option<Box<SnapshotSenders>>,
    /// From when its turn to be caught up has come, until it has been or has failed to answer.
    permit: Option<Permit>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Wait {
    /// For an answer, until then.
    Answer(Moment),
    /// For its node to come back, which brings a review.
    Return,
    /// For its turn to be caught up, since its node is just back or limps.
    Permit,
    /// For the spool to send entries.
    Entries { is_urgent: bool, is_probe: bool },
    /// For it to acknowledge those.
    StateHash { through: u64, is_probe: bool, until: Moment },
    /// For a snapshot to be sent.
    Snapshot { is_urgent: bool },
}

/// How the group stands, as far as that bears on one lagging follower.
#[derive(Clone, Copy)]
pub(crate) struct Situation {
    pub(crate) is_reviewing: bool,
    /// Whether catching up can wait its turn.
    pub(crate) is_at_leisure: bool,
    /// Whether the spool was given any of the group's entries.
    pub(crate) has_spool: bool,
    /// Whether a client waits, or soon will. A second failure stops thousands of groups at once, and
    /// those with clients must not wait for all the others' entries.
    pub(crate) has_clients: bool,
}

impl LaggingFollower {
    #[inline]
    pub(crate) fn new(id: ReplicaId, consensus: &Consensus, now: Moment) -> LaggingFollower {
        LaggingFollower {
            id,
            matched: consensus.matched(id),
            lag: Lag::new(consensus, id, now),
            retries: 0,
            excused_retries: 0,
            stalls: 0,
            wait: Wait::Answer(now + FIRST_RETRY),
            is_new: true,
            snapshot_readiness: SnapshotReadiness::Unheard,
            progress: None,
            throttle: None,
            senders: None,
            permit: None,
        }
    }

    /// Whether appends go to it from memory.
    #[inline]
    pub(crate) fn takes_appends(&self) -> bool {
        matches!(self.wait, Wait::Answer(_))
    }

    /// Whether it matters to it if catching up can wait its turn.
    #[inline]
    pub(crate) fn may_await_permit<T>(&self, turn: &Turn<'_, T>) -> bool {
        match self.wait {
            Wait::Return | Wait::Permit => true,
            // Resending to all the groups of a node that is behind would put it further behind.
            Wait::Answer(until) if until <= turn.now || self.is_unasked() => turn.limps(self.id),
            _ => false,
        }
    }

    pub(crate) fn awaits_permit(&self) -> bool {
        self.wait == Wait::Permit
    }

    /// Whether a new leader has yet to send it anything.
    #[inline]
    fn is_unasked(&self) -> bool {
        self.is_new && self.matched == 0
    }

    /// Whether an acknowledgement is likely to arrive at any moment.
    #[inline]
    pub(crate) fn is_about_to_answer(&self) -> bool {
        self.takes_appends() && self.retries == 0
    }

    /// Whether it holds every entry but those that are in flight.
    pub(crate) fn is_caught_up(&self, now: Moment) -> bool {
        self.is_about_to_answer() && !self.lag.is_late(now)
    }

    /// Whether, if it is present, it can be expected to store a new entry soon.
    pub(crate) fn is_responsive(&self, now: Moment) -> bool {
        let is_overdue = matches!(self.wait, Wait::Answer(until) if now - until > MAX_OVERDUE);
        !self.awaits_transfer()
            && !is_overdue
            && self.retries <= MAX_RESPONSIVE_RETRIES + self.excused_retries
    }

    /// How long it would need to catch up if writes paused, provided that it keeps up with them. The number
    /// of entries that it lacks cannot tell, since that grows with the group's rate.
    pub(crate) fn time_to_catch_up<T>(
        &self,
        consensus: &Consensus,
        turn: &Turn<'_, T>,
    ) -> Option<Duration> {
        let most = TRAVEL_TIME + turn.budget.stalls.sync_of(self.id.node()) * TRAVEL_SYNCS;
        let is_fed = self.takes_appends() && consensus.is_within_reach(self.id);
        Some(self.lag.delay(turn.now)).filter(|&delay| is_fed && delay <= most)
    }

    pub(crate) fn is_mute(&self) -> bool {
        !self.awaits_transfer() && self.retries >= MUTE_RETRIES
    }

    /// Whether spooled entries or a snapshot are on their way to it.
    pub(crate) fn awaits_transfer(&self) -> bool {
        matches!(self.wait, Wait::Entries { .. } | Wait::StateHash { .. } | Wait::Snapshot { .. })
    }

    pub(crate) fn has_begun_snapshot(&self) -> bool {
        self.senders.is_some()
    }

    pub(crate) fn awaits_snapshot(&self) -> bool {
        matches!(self.wait, Wait::Snapshot { .. })
    }

    /// How many bytes a second the group may write, if this follower needs it to go slowly.
    fn ceiling(&self) -> Option<u64> {
        let for_snapshots = self.throttle.as_ref().and_then(|throttle| throttle.ceiling);
        for_snapshots.or_else(|| self.progress.as_ref()?.ceiling)
    }

    /// When the group may next write, as far as this follower is concerned.
    #[inline]
    pub(crate) fn slowed_until(&self) -> Option<Moment> {
        self.throttle.as_ref().map(|it| it.debt.0).max(self.progress.as_ref().map(|it| it.debt.0))
    }

    pub(crate) fn charge(&mut self, bytes: usize, now: Moment) {
        let ceiling = self.ceiling();
        self.throttle.iter_mut().for_each(|it| it.debt.charge(ceiling, bytes, now));
        self.progress.iter_mut().for_each(|it| it.debt.charge(ceiling, bytes, now));
    }

    /// Whether to keep in memory the entries that it lacks. As memory runs short, those that do not
    /// answer are given up first, so that they cannot drive the others to the spool.
    pub(crate) fn is_worth_retaining_for(
        &self,
        consensus: &Consensus,
        has_spool: bool,
        budget: &Budget,
    ) -> bool {
        // A snapshot ends with one retry's wait for its acknowledgement.
        let is_silent = self.retries > 1;
        let needs_spool = has_spool && consensus.is_beyond_reach(self.id);
        match self.wait {
            Wait::Return => false,
            _ if needs_spool && self.progress.is_none() && self.ceiling().is_none() => false,
            _ if is_silent => budget.may_retain(),
            // The slower of two healthy followers. It lacks a few entries, for a moment.
            Wait::Answer(_) if self.retries == 0 && consensus.is_nearby(self.id) => true,
            _ => budget.may_retain_for_catch_up(),
        }
    }

    /// Notes any message from it. A snapshot that waited for one is then due.
    #[inline]
    pub(crate) fn hear(&mut self, now: Moment) {
        if mem::replace(&mut self.snapshot_readiness, SnapshotReadiness::Heard)
            == SnapshotReadiness::Probed
            && self.takes_appends()
        {
            (self.wait, self.retries) = (Wait::Answer(now), 0);
        }
    }

    fn probe<T>(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) -> Moment {
        let probe = consensus.probe_of_reach();
        turn.send(consensus.id(), self.id, consensus.term(), probe, Urgency::Quiet);
        let until = self.back_off(turn.now);
        self.wait = Wait::Answer(until);
        until
    }

    pub(crate) fn entries_ended<T>(
        &mut self,
        delivery: Delivery,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) {
        let Wait::Entries { is_probe, .. } = self.wait else { return };
        match delivery {
            Delivery::Through(through) => {
                let until =
                    if is_probe { self.back_off(turn.now) } else { turn.now + STATE_HASH_TIMEOUT };
                self.wait = Wait::StateHash { through, is_probe, until };
                if !is_probe {
                    let gap = consensus.last_index().saturating_sub(through);
                    self.progress.get_or_insert_default().note(gap);
                }
            }
            Delivery::Missing if consensus.is_beyond_reach(self.id) => {
                self.resort_to_snapshot(consensus, turn);
            }
            Delivery::Missing | Delivery::Failed => {
                self.wait = Wait::Answer(self.back_off(turn.now));
            }
        }
    }

    /// Resends and orders as needed, and returns when to look again.
    pub(crate) fn tend<T>(
        &mut self,
        consensus: &mut Consensus,
        situation: Situation,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let Situation { is_reviewing, is_at_leisure, has_clients, .. } = situation;
        self.note_progress(consensus, turn.now);
        if (self.progress.is_some() || self.throttle.is_some())
            && (consensus.is_nearby(self.id)
                || !turn.is_present(self.id)
                || self.ceiling().is_some() && self.time_to_catch_up(consensus, turn).is_some())
        {
            (self.progress, self.throttle) = (None, None);
        }
        let is_paced = is_at_leisure && turn.is_present(self.id) && self.may_await_permit(turn);
        self.is_new = false;
        if is_paced {
            self.permit = None;
            self.permit = turn.take_permit(Purpose::CatchUp(self.id.node()));
            if self.permit.is_none() {
                consensus.withhold_from(self.id);
                self.wait = Wait::Permit;
                return None;
            }
        }
        let is_due = match self.wait {
            Wait::Snapshot { is_urgent } => {
                if !is_urgent && self.blocks_group(consensus, turn) {
                    self.order_snapshot(consensus, turn);
                }
                return self.next_look(consensus, turn);
            }
            Wait::Entries { is_urgent: false, .. }
                if has_clients && self.blocks_group(consensus, turn) =>
            {
                self.order_entries(consensus, has_clients, turn);
                return None;
            }
            Wait::Entries { .. } => return None,
            _ if !turn.is_present(self.id) => {
                consensus.suspend(self.id);
                (self.wait, self.retries, self.snapshot_readiness) =
                    (Wait::Return, 0, SnapshotReadiness::Unheard);
                self.permit = None;
                return None;
            }
            Wait::Return | Wait::Permit => true,
            Wait::Answer(until) | Wait::StateHash { until, .. } => {
                until <= turn.now || (is_reviewing && self.retries > 0)
            }
        };
        if is_due && !is_paced {
            self.permit = None;
        }
        if is_due && self.retries >= MAX_RESPONSIVE_RETRIES {
            self.excused_retries =
                excused_retries(turn.budget.stalls.round_trip_to(self.id.node()));
        }
        if is_due && self.retries == MUTE_RETRIES - 1 {
            turn.budget.stalls.doubt_links_to(self.id.node(), turn.now);
        }
        if is_due && self.has_no_room(turn) {
            self.order_snapshot(consensus, turn);
        } else if !consensus.is_beyond_reach(self.id) {
            if is_due && !is_reviewing && self.may_be_under_way(turn) {
                self.wait = Wait::Answer(self.back_off(turn.now));
            } else if is_due {
                self.resend(consensus, turn.now);
            }
        } else if is_due || self.is_about_to_answer() {
            self.begin_transfer(consensus, is_due, situation, turn);
        }
        self.next_look(consensus, turn)
    }

    /// When the present wait ends, or the snapshot's sender is next to be asked. One that is lost is given up.
    fn next_look<T>(&mut self, consensus: &Consensus, turn: &mut Turn<'_, T>) -> Option<Moment> {
        match self.wait {
            Wait::Answer(until) | Wait::StateHash { until, .. } => Some(until),
            Wait::Snapshot { is_urgent } => {
                self.permit = None;
                let watched = self.senders.as_mut()?.watch((self.id, is_urgent), consensus, turn);
                watched
                    .unwrap_or_else(|Lost| Some(self.end_snapshot(Ending::Final, consensus, turn)))
            }
            _ => None,
        }
    }

    /// Whether to try a snapshot, because its disk cannot take the entries that it lacks. The deletes
    /// that would free it may lie behind those, and a snapshot holds only what they have left.
    #[cold]
    fn has_no_room<T>(&mut self, turn: &Turn<'_, T>) -> bool {
        let is_full = turn.world.presence(self.id).is_some_and(|it| it.is_disk_full);
        self.stalls = if is_full { self.stalls % STALLS_PER_SNAPSHOT + 1 } else { 0 };
        self.stalls == STALLS_PER_SNAPSHOT
    }

    /// Ends the present wait if the follower has given the answer that it was for.
    #[inline]
    fn note_progress(&mut self, consensus: &Consensus, now: Moment) {
        let matched = consensus.matched(self.id);
        self.lag.update(matched, consensus.last_index(), now);
        let has_moved = matched != self.matched;
        let has_answered = match self.wait {
            _ if has_moved && !consensus.is_beyond_reach(self.id) => true,
            Wait::Entries { .. } => false,
            Wait::StateHash { through, is_probe, .. } => {
                matched >= through || is_probe && consensus.presumed_matched(self.id) < through
            }
            Wait::Snapshot { .. } => matched > self.matched,
            Wait::Answer(_) | Wait::Return | Wait::Permit => has_moved,
        };
        self.matched = matched;
        if has_answered {
            self.senders.take_if(|_| matched > 0 && has_moved);
            self.permit.take_if(|_| consensus.is_within_reach(self.id));
            self.begin_afresh(now);
        }
    }

    /// Whether its node's delay explains the wait so far. As in TCP, the timeout must follow the round trip.
    /// A resend costs both nodes several times what the write did, so needless ones keep an overload going.
    #[cold]
    fn may_be_under_way<T>(&self, turn: &Turn<'_, T>) -> bool {
        let usual = turn.budget.stalls.link_delay_to(self.id.node()) * DELAYS_PER_ANSWER;
        self.takes_appends()
            && self.retries < MAX_SPARED_RETRIES
            && FIRST_RETRY * (1 << self.retries) < usual
    }

    #[cold]
    fn resend(&mut self, consensus: &mut Consensus, now: Moment) {
        consensus.resend(self.id);
        match self.wait {
            Wait::Return | Wait::Permit if self.retries == 0 => self.begin_afresh(now),
            _ => self.wait = Wait::Answer(self.back_off(now)),
        }
    }

    #[cold]
    fn begin_transfer<T>(
        &mut self,
        consensus: &mut Consensus,
        was_silent: bool,
        situation: Situation,
        turn: &mut Turn<'_, T>,
    ) {
        if !situation.has_spool {
            return self.resort_to_snapshot(consensus, turn);
        }
        // It may be ignoring appends, or have forgotten some. So a probe goes first.
        if was_silent {
            consensus.forget_matched(self.id);
            self.matched = 0;
        }
        self.order_entries(consensus, situation.has_clients, turn);
    }

    #[cold]
    fn order_entries<T>(
        &mut self,
        consensus: &Consensus,
        has_clients: bool,
        turn: &mut Turn<'_, T>,
    ) {
        let after = consensus.presumed_matched(self.id);
        let is_probe = after != consensus.matched(self.id);
        let is_urgent =
            turn.group == METADATA_GROUP || has_clients && self.blocks_group(consensus, turn);
        let lags =
            |&id: &ReplicaId| ![self.id, consensus.id()].contains(&id) && !consensus.is_nearby(id);
        let others = consensus.membership().members().filter(lags);
        turn.hand_to_spool(SpoolTask::Send(EntriesOrder {
            from: consensus.id(),
            to: self.id,
            term: consensus.term(),
            is_urgent,
            after,
            is_probe,
            committed: consensus.committed(),
            settled: others.map(|id| consensus.matched(id)).min().unwrap_or(u64::MAX),
        }));
        self.wait = Wait::Entries { is_urgent, is_probe };
    }

    /// Whether the group has no majority that takes entries, and this is one of its voters.
    #[cold]
    fn blocks_group<T>(&self, consensus: &Consensus, turn: &Turn<'_, T>) -> bool {
        let takes_entries =
            |id| id == consensus.id() || turn.is_present(id) && !consensus.is_beyond_reach(id);
        let members = consensus.membership();
        turn.is_present(self.id) && !members.has_quorum(takes_entries) && members.votes(self.id)
    }

    fn begin_afresh(&mut self, now: Moment) {
        (self.wait, self.retries) = (Wait::Answer(now + FIRST_RETRY), 0);
    }

    /// Counts an attempt, and says when to give up on it.
    fn back_off(&mut self, now: Moment) -> Moment {
        let until = now + FIRST_RETRY * (1 << self.retries.min(DOUBLINGS));
        self.retries = self.retries.saturating_add(1);
        until
    }
}

/// How many retries beyond the usual a follower is allowed, so that it has half a second more than
/// `round_trip` to answer. Each doubles its time.
fn excused_retries(round_trip: Duration) -> u8 {
    let is_too_few = |&retries: &u8| FIRST_RETRY * (1 << retries) < round_trip + 2 * FIRST_RETRY;
    (MAX_RESPONSIVE_RETRIES..MUTE_RETRIES).take_while(is_too_few).count() as u8
}
