//! Which member sends a lagging follower its snapshot.
//!
//! The receiver verifies what it takes, so any voter's copy will do. The leader picks the one whose
//! node is least stressed, and goes on to the next if that fails. It asks a follower now and then
//! whether it is still sending, since the order or the word of its end may be lost.

use crate::{SnapshotOrder, Task, Turn, consensus::Consensus};
use quillmark_model::{
    Body, Ending, LeaderEligibility, METADATA_GROUP, Moment, ReplicaId, Replicas, Urgency,
};
use std::time::Duration;

/// Most snapshots are installed before their sender is first asked. Then the wait doubles.
const FIRST_INQUIRY: Duration = Duration::from_secs(2);
const DOUBLINGS: u8 = 3;
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_UNANSWERED: u8 = 3;
/// Another sender would begin again. So one earns this many tries each time that it gets further, and
/// one for each inquiry that found it at work. Using up the most that it can have takes about 20 s.
const TRIES_TO_RESUME: u8 = 3;
const MAX_TRIES: u8 = 8;
/// A leader that need not be spared fails this often before it asks a follower. Most failures are the receiver's.
const OWN_TRIES: u8 = 2;
/// A saturated group has a slot every few milliseconds. A burst that is over leaves nothing to spare.
const BUSY_FOR: Duration = Duration::from_millis(50);

/// The attempts to bring one lagging follower a snapshot.
#[derive(Default, Hash)]
pub(crate) struct SnapshotSenders {
    /// The one that has the order, or that is to resume it.
    chosen: Option<ReplicaId>,
    tries_left: u8,
    /// They are passed over until every other has failed too.
    failed: Replicas,
    ask_at: Moment,
    answered: u8,
    unanswered: u8,
}

/// A follower that had the order is away, or does not answer.
pub(crate) struct Lost;

impl SnapshotSenders {
    pub(crate) fn is_chosen(&self, member: ReplicaId) -> bool {
        self.chosen == Some(member)
    }

    /// Orders a snapshot for `to`, or repeats the order because it has become urgent.
    pub(crate) fn order<T>(
        &mut self,
        (to, is_urgent): (ReplicaId, bool),
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) {
        let sender = self.chosen.unwrap_or_else(|| self.choose(to, consensus, turn));
        self.chosen = Some(sender);
        (self.ask_at, self.answered, self.unanswered) = (turn.now + FIRST_INQUIRY, 0, 0);
        if sender == consensus.id() {
            let order = SnapshotOrder::new(consensus, sender, to, is_urgent);
            turn.hand_to_applier(Task::SendSnapshot(order));
        } else {
            ask(sender, (to, is_urgent), consensus, turn);
        }
    }

    /// Asks a follower that has the order about it when that is due, and returns when to look again.
    pub(crate) fn watch<T>(
        &mut self,
        (to, is_urgent): (ReplicaId, bool),
        consensus: &Consensus,
        turn: &mut Turn<'_, T>,
    ) -> Result<Option<Moment>, Lost> {
        let Some(sender) = self.chosen.filter(|&it| it != consensus.id()) else { return Ok(None) };
        let is_due = self.ask_at <= turn.now;
        let is_member = consensus.membership().votes(sender);
        if !is_member || !turn.is_present(sender) || is_due && self.unanswered == MAX_UNANSWERED {
            // It may only be cut off from this leader for a moment, with much of a large copy sent.
            let earned = self.tries_left.max(self.answered.min(MAX_TRIES));
            self.tries_left = if is_urgent || !is_member { 0 } else { earned };
            return Err(Lost);
        }
        if is_due {
            let notice = consensus.notice(sender, 0);
            turn.send(consensus.id(), sender, consensus.term(), notice, Urgency::Lazy);
            ask(sender, (to, is_urgent), consensus, turn);
            (self.ask_at, self.unanswered) = (turn.now + ANSWER_TIMEOUT, self.unanswered + 1);
        }
        Ok(Some(self.ask_at))
    }

    /// The chosen follower has said that it is still sending.
    pub(crate) fn reassure(&mut self, now: Moment) {
        (self.answered, self.unanswered) = (self.answered.saturating_add(1), 0);
        self.ask_at = now + FIRST_INQUIRY * (1 << self.answered.min(DOUBLINGS));
    }

    /// The order is over, and the lagging follower has not answered. Returns whether a follower is
    /// passed over for that.
    pub(crate) fn end(&mut self, ending: Ending, leader: ReplicaId) -> bool {
        self.tries_left = match ending {
            Ending::Resumable => {
                MAX_TRIES.min(self.answered.saturating_add(self.tries_left + TRIES_TO_RESUME))
            }
            Ending::Final => self.tries_left.saturating_sub(1),
        };
        let failed = self.chosen.take_if(|_| self.tries_left == 0);
        self.failed.extend(failed);
        failed.is_some_and(|it| it != leader)
    }

    fn choose<T>(&mut self, to: ReplicaId, consensus: &Consensus, turn: &Turn<'_, T>) -> ReplicaId {
        let (leader, membership) = (consensus.id(), consensus.membership());
        // The receiver acknowledges the copy as part of this leader's log. Until the leader has committed
        // an entry of its own, a later one could commit others of an earlier term in their place.
        let is_safe = consensus.has_committed_in_term();
        // The map is small, and a full disk would refuse one sender after the other.
        let is_worthwhile = turn.group != METADATA_GROUP
            && turn.world.presence(to).is_some_and(|it| !it.is_disk_full);
        let is_fit =
            |id| id != to && membership.votes(id) && turn.is_present(id) && consensus.is_nearby(id);
        let may_send = |&id: &ReplicaId| id == leader || is_safe && is_worthwhile && is_fit(id);
        let mut able: Replicas = membership.members().filter(may_send).collect();
        if able.iter().all(|id| self.failed.contains(id)) {
            self.failed.clear();
        }
        able.retain(|id| !self.failed.contains(id));
        // Of equals, the leader needs no order, and the followers share a wave.
        let lot = |id: ReplicaId| (turn.group ^ id.0).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let rank = |&id: &ReplicaId| (stress(id, leader, turn), id != leader, lot(id));
        let best = able.into_iter().min_by_key(rank).expect("some member has not failed");
        self.tries_left = if best == leader && self.failed.is_empty() { OWN_TRIES } else { 0 };
        best
    }
}

/// How much a member's node should be spared, as far as the leader can tell.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Stress {
    None,
    /// It leads hot groups, or it has just come back.
    Busy,
    /// The group is leaving it, as thousands may be at once. Or it is slow, drained or stopping.
    Shedding,
}

fn stress<T>(member: ReplicaId, leader: ReplicaId, turn: &Turn<'_, T>) -> Stress {
    let stays = turn.world.assignment(turn.group).is_some_and(|it| it.wanted.contains(&member));
    match turn.world.presence(member).filter(|_| stays).map(|it| it.leader_eligibility) {
        None | Some(LeaderEligibility::Unwilling) => Stress::Shedding,
        Some(LeaderEligibility::Settling) if member != leader => Stress::Busy,
        _ if member == leader && turn.budget.has_hot_work_within(BUSY_FOR, turn.now) => {
            Stress::Busy
        }
        _ => Stress::None,
    }
}

fn ask<T>(
    sender: ReplicaId,
    (to, is_urgent): (ReplicaId, bool),
    consensus: &Consensus,
    turn: &mut Turn<'_, T>,
) {
    let body = Body::SendSnapshot { to, least: consensus.handed(), is_urgent };
    turn.send(consensus.id(), sender, consensus.term(), body, Urgency::Lazy);
}
