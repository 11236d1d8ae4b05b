//! How a leader keeps its followers supplied, without heartbeats.

use super::{
    catch_up::lagging_follower::{LaggingFollower, Situation},
    earliest,
};
use crate::{Budget, Turn, Visit, consensus::Consensus};
use quillmark_model::{METADATA_GROUP, Moment, ReplicaId, Urgency};
use std::{mem, time::Duration};

#[derive(Default, Hash)]
pub(super) struct Followers {
    /// Only those who lack something.
    lagging_followers: Vec<LaggingFollower>,
    /// The commit and settled indexes that everyone was last told, while the group was quiet.
    announced: (u64, u64),
}

impl Followers {
    /// For a member that does not lead.
    #[inline]
    pub(super) fn clear(&mut self) {
        if !self.lagging_followers.is_empty() {
            self.lagging_followers.clear();
        }
        self.announced = (0, 0);
    }

    /// Takes the memory of `spare`, which has no lagging followers, unless it has some already.
    #[inline]
    pub(super) fn borrow_buffer(&mut self, spare: &mut Followers) {
        if self.lagging_followers.capacity() == 0 {
            mem::swap(&mut self.lagging_followers, &mut spare.lagging_followers);
        }
    }

    /// Gives up its memory, unless it has lagging followers.
    #[inline]
    pub(super) fn return_buffer(&mut self, spare: &mut Followers) {
        if self.lagging_followers.is_empty() && self.lagging_followers.capacity() > 0 {
            spare.lagging_followers = mem::take(&mut self.lagging_followers);
        }
    }

    /// Whether an acknowledgement is likely to arrive at any moment.
    #[inline]
    pub(super) fn expects_answers(&self) -> bool {
        self.lagging_followers.iter().any(LaggingFollower::is_about_to_answer)
    }

    /// Whether `member` holds every entry but those that are in flight.
    pub(super) fn is_caught_up(&self, member: ReplicaId, now: Moment) -> bool {
        self.lagging(member).is_none_or(|it| it.is_caught_up(now))
    }

    /// How long `member` would need to catch up if writes paused, provided that it keeps up with them.
    pub(super) fn time_to_catch_up<T>(
        &self,
        member: ReplicaId,
        consensus: &Consensus,
        turn: &Turn<'_, T>,
    ) -> Option<Duration> {
        match consensus.is_nearby(member) {
            true => Some(Duration::ZERO),
            false => self.lagging(member)?.time_to_catch_up(consensus, turn),
        }
    }

    /// Whether `member`, if it is present, can be expected to store a new entry soon.
    pub(super) fn is_responsive(&self, member: ReplicaId, now: Moment) -> bool {
        self.lagging(member).is_none_or(|it| it.is_responsive(now))
    }

    /// Whether `member` lacks something, and has long made no progress.
    pub(super) fn is_mute(&self, member: ReplicaId) -> bool {
        self.lagging(member).is_some_and(LaggingFollower::is_mute)
    }

    /// Whether spooled entries or a snapshot are on their way to some follower.
    pub(super) fn is_transferring(&self) -> bool {
        self.lagging_followers.iter().any(LaggingFollower::awaits_transfer)
    }

    /// Whether a snapshot has been ordered for `member`.
    pub(super) fn awaits_snapshot(&self, member: ReplicaId) -> bool {
        self.lagging(member).is_some_and(LaggingFollower::awaits_snapshot)
    }

    /// The same, or one has broken off.
    pub(super) fn has_begun_snapshot(&self, member: ReplicaId) -> bool {
        self.lagging(member).is_some_and(LaggingFollower::has_begun_snapshot)
    }

    /// When the group may next write, if a follower needs it to wait.
    #[inline]
    pub(super) fn slowed_until(&self, now: Moment) -> Option<Moment> {
        self.lagging_followers
            .iter()
            .filter_map(LaggingFollower::slowed_until)
            .max()
            .filter(|&until| until > now)
    }

    /// Counts a new entry's weight for the followers that need the group to go slowly.
    #[inline]
    pub(super) fn charge(&mut self, bytes: usize, now: Moment) {
        self.lagging_followers.iter_mut().for_each(|it| it.charge(bytes, now));
    }

    pub(super) fn visit_memory(&self, visit: &impl Visit) {
        visit.visit(&self.lagging_followers[..]);
    }

    #[inline]
    fn lagging(&self, member: ReplicaId) -> Option<&LaggingFollower> {
        self.lagging_followers.iter().find(|lagging| lagging.id == member)
    }

    #[inline]
    pub(super) fn lagging_follower_mut(
        &mut self,
        member: ReplicaId,
    ) -> Option<&mut LaggingFollower> {
        self.lagging_followers.iter_mut().find(|lagging| lagging.id == member)
    }

    /// Spares a leader that has just woken the appends for those who are away.
    pub(super) fn suspend_absent<T>(&self, consensus: &mut Consensus, turn: &Turn<'_, T>) {
        for &LaggingFollower { id, .. } in
            self.lagging_followers.iter().filter(|it| !turn.is_present(it.id))
        {
            if consensus.membership().votes(id) && consensus.matched(id) < consensus.last_index() {
                consensus.suspend(id);
            }
        }
    }

    /// Resends and orders transfers as needed, and returns when to look again.
    pub(super) fn tend<T>(
        &mut self,
        consensus: &mut Consensus,
        is_reviewing: bool,
        (has_spool, has_requests): (bool, bool),
        urgency: Urgency,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let is_behind = |id| consensus.matched(id) < consensus.last_index();
        self.lagging_followers
            .retain(|it| others(consensus).any(|id| id == it.id) && is_behind(it.id));
        for id in others(consensus) {
            if self.lagging(id).is_none() && is_behind(id) {
                self.lagging_followers.push(LaggingFollower::new(id, consensus, turn.now));
            }
        }
        if self.lagging_followers.is_empty() {
            return None;
        }
        // Catching up can wait while the group commits without it, and its log grows slowly.
        let is_supplied = |id| {
            let keeps_up = |it: &LaggingFollower| it.takes_appends() && !it.may_await_permit(turn);
            turn.is_present(id) && self.lagging(id).is_none_or(keeps_up)
        };
        let is_at_leisure = self.lagging_followers.iter().any(|it| it.may_await_permit(turn))
            && urgency == Urgency::Quiet
            && turn.group != METADATA_GROUP
            && consensus.membership().has_quorum(is_supplied);
        let has_clients = has_requests || urgency == Urgency::Hot;
        let situation = Situation { is_reviewing, is_at_leisure, has_spool, has_clients };
        let mut timer = None;
        for lagging in &mut self.lagging_followers {
            timer = earliest([timer, lagging.tend(consensus, situation, turn)]);
        }
        timer
    }

    /// What a quarantined leader does besides. Returns when to look again.
    pub(super) fn probe_in_place_of_snapshots<T>(
        &mut self,
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let lagging_followers = self.lagging_followers.iter_mut();
        lagging_followers.filter_map(|it| it.probe_in_place_of_snapshot(consensus, turn)).min()
    }

    /// The index up to which no member needs entries.
    #[inline]
    pub(super) fn settled(&self, consensus: &Consensus) -> u64 {
        self.lagging_followers
            .iter()
            .map(|lagging| lagging.matched)
            .fold(consensus.secured(), u64::min)
    }

    /// The index up to which no entries are to be kept in memory.
    pub(super) fn cut(&self, consensus: &Consensus, has_spool: bool, budget: &Budget) -> u64 {
        self.lagging_followers
            .iter()
            .filter(|lagging| lagging.is_worth_retaining_for(consensus, has_spool, budget))
            .map(|lagging| lagging.matched)
            .fold(consensus.secured(), u64::min)
    }

    /// Has the last announcement repeated, for a follower that still lacks this copy's state hash.
    pub(super) fn announce_again(&mut self) {
        self.announced = (0, 0);
    }

    /// Once the group falls quiet, tells the followers what they may store and drop. While it is
    /// busy its appends do that. A review repeats it, for followers that have restarted.
    pub(super) fn announce<T>(
        &mut self,
        consensus: &Consensus,
        settled: u64,
        (reviewing, is_quarantined): (bool, bool),
        turn: &mut Turn<'_, T>,
    ) {
        let news = (consensus.committed(), settled);
        // The notice carries the state hash by which they store, if this copy is going to have one.
        let has_state_hash = is_quarantined || consensus.agreed() == consensus.last_index();
        let quiet = !self.expects_answers() && consensus.is_all_handed() && has_state_hash;
        let is_news = quiet && news != self.announced;
        if !(reviewing || is_news) {
            return;
        }
        // A follower is told no more than it has acknowledged, so one that is yet to answer is told again.
        self.announced = if quiet { news } else { (0, 0) };
        for id in others(consensus) {
            // A limping node is spared repeats. If it has restarted, it asks.
            let is_spared = turn.limps(id)
                && (!is_news || self.lagging(id).is_some_and(LaggingFollower::awaits_permit));
            if turn.is_present(id) && !is_spared {
                turn.send(
                    consensus.id(),
                    id,
                    consensus.term(),
                    consensus.notice(id, settled),
                    Urgency::Lazy,
                );
            }
        }
    }
}

#[inline]
fn others(consensus: &Consensus) -> impl Iterator<Item = ReplicaId> {
    consensus.membership().members().filter(|&id| id != consensus.id())
}
