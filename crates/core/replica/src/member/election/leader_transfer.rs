//! How a leader passes the lead to a member that should have it.
//!
//! It first lets everything in flight finish, so that no client is left with an unknown outcome.

use crate::{
    Permit, Turn,
    budget::{BackgroundTask, permits::Purpose},
    consensus::Consensus,
    member::{followers::Followers, membership::learners},
};
use quillmark_model::{Body, LeaderEligibility, METADATA_GROUP, Moment, ReplicaId, Urgency};
use std::{mem, time::Duration};

/// Requests wait this long at most for a successor that does not take over.
const TIMEOUT: Duration = Duration::from_millis(400);
/// But on slow disks what is in flight needs longer. So the wait doubles, up to this often, each time
/// that it has not sufficed for that, or for a transfer that a move or a repair cannot do without.
const MAX_DOUBLINGS: u8 = 5;
/// A successor asks for votes only after the sync under way and that of its own vote, and would lose if
/// anything were proposed meanwhile. So it is given this many, at the pace of its disk or the leader's.
const SUCCESSOR_SYNCS: u32 = 3;
const BACKOFF: Duration = Duration::from_secs(2);

#[derive(Default, Clone, Copy, Hash)]
pub(crate) enum LeaderTransfer {
    #[default]
    None,
    /// Another voter reaches a learner that this leader does not, which may soon pass.
    Hesitating {
        until: Moment,
    },
    Booked {
        task: BackgroundTask,
        at: Moment,
        doublings: u8,
    },
    Draining {
        to: ReplicaId,
        doublings: u8,
        until: Moment,
    },
    Asked {
        to: ReplicaId,
        doublings: u8,
        until: Moment,
    },
    Failed {
        to: ReplicaId,
        doublings: u8,
        until: Moment,
    },
}

impl LeaderTransfer {
    /// While it is, nothing new may be proposed.
    #[inline]
    pub(crate) fn is_under_way(&self) -> bool {
        matches!(self, LeaderTransfer::Draining { .. } | LeaderTransfer::Asked { .. })
    }

    /// Gives up on `member` as the successor, since it turns out to need catching up.
    pub(crate) fn call_off(&mut self, member: ReplicaId) {
        if let LeaderTransfer::Draining { to, .. } | LeaderTransfer::Asked { to, .. } = *self
            && to == member
        {
            *self = LeaderTransfer::None;
        }
    }

    /// Until when to wait, if `to` is to lead only because it reaches more learners.
    fn hesitates_until<T>(
        self,
        to: ReplicaId,
        consensus: &Consensus,
        followers: &Followers,
        turn: &Turn<'_, T>,
    ) -> Option<Moment> {
        let (id, unreached) = (consensus.id(), |it| learners::unreached(it, consensus, turn));
        let may_stay = consensus.membership().voters.contains(&id)
            && turn.world.presence(id)?.leader_eligibility != LeaderEligibility::Unwilling;
        let until = match self {
            LeaderTransfer::None => turn.now + learners::time_limit(consensus, followers),
            LeaderTransfer::Hesitating { until } => until,
            _ => return None,
        };
        (may_stay && unreached(to) < unreached(id) && turn.now < until).then_some(until)
    }

    /// Starts, continues or gives up a leader transfer, and returns when to look again.
    pub(crate) fn tend<T>(
        &mut self,
        consensus: &Consensus,
        followers: &Followers,
        (is_quarantined, requests_in_flight): (bool, bool),
        urgency: Urgency,
        permit: &mut Option<Permit>,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        match *self {
            LeaderTransfer::Failed { until, .. } if turn.now < until => Some(until),
            LeaderTransfer::Asked { to, until, .. } if turn.now < until && turn.is_present(to) => {
                Some(until)
            }
            LeaderTransfer::None
            | LeaderTransfer::Failed { .. }
            | LeaderTransfer::Hesitating { .. }
            | LeaderTransfer::Booked { .. } => {
                let before = mem::take(self);
                let (booked, tried, doublings) = match before {
                    LeaderTransfer::Booked { task, at, doublings } => {
                        (Some((task, at)), None, doublings)
                    }
                    LeaderTransfer::Failed { to, doublings, .. } => (None, Some(to), doublings),
                    _ => (None, None, 0),
                };
                let to = successor(consensus, followers, is_quarantined, tried, turn);
                if let Some(to) = to.filter(|_| !is_quarantined)
                    && let Some(until) = before.hesitates_until(to, consensus, followers, turn)
                {
                    *self = LeaderTransfer::Hesitating { until };
                    return Some(until);
                }
                let task = to
                    .filter(|_| !is_quarantined)
                    .and_then(|_| background_task(consensus, requests_in_flight, urgency, turn));
                let slot = match task {
                    // A node that is to stop cannot wait for a slot in a slower queue.
                    Some(task) => Some(booked.filter(|it| it.0 == task).unwrap_or_else(|| {
                        (task, turn.budget.book_background_task(task, turn.now))
                    })),
                    None if to.is_some() => None,
                    None => Some(booked?),
                };
                if let Some((task, at)) = slot.filter(|it| turn.now < it.1) {
                    *self = LeaderTransfer::Booked { task, at, doublings };
                    return Some(at);
                }
                if let Some((task, at)) = slot.filter(|_| task.is_some()) {
                    let is_relief = task == BackgroundTask::Relieve;
                    *permit = turn.take_permit(if is_relief {
                        Purpose::Relieve
                    } else {
                        Purpose::HandBack
                    });
                    if permit.is_none() {
                        *self = LeaderTransfer::Booked { task, at, doublings };
                        return None;
                    }
                }
                let behind = followers.time_to_catch_up(to?, consensus, turn).unwrap_or_default();
                let until = turn.now + behind + TIMEOUT * (1 << doublings);
                *self = LeaderTransfer::Draining { to: to?, doublings, until };
                self.tend(
                    consensus,
                    followers,
                    (is_quarantined, requests_in_flight),
                    urgency,
                    permit,
                    turn,
                )
            }
            LeaderTransfer::Draining { to, doublings, until }
                if turn.now < until
                    && turn.is_present(to)
                    && may_succeed(to, consensus, is_quarantined) =>
            {
                let last = consensus.last_index();
                if !requests_in_flight
                    && (consensus.handed() == last || is_quarantined)
                    && consensus.matched(to) == last
                {
                    // The successor must know of any committed membership before it campaigns.
                    for body in [consensus.notice(to, 0), Body::TimeoutNow] {
                        turn.send(consensus.id(), to, consensus.term(), body, Urgency::Quiet);
                    }
                    let sync = turn.budget.recent_sync().max(turn.budget.stalls.sync_of(to.node()));
                    let syncs = sync * SUCCESSOR_SYNCS;
                    let until = until.max(turn.now + syncs.min(TIMEOUT * (1 << MAX_DOUBLINGS)));
                    *self = LeaderTransfer::Asked { to, doublings, until };
                    return Some(until);
                }
                Some(until)
            }
            LeaderTransfer::Draining { to, doublings, .. }
            | LeaderTransfer::Asked { to, doublings, .. } => {
                let must_go =
                    is_quarantined || !consensus.membership().voters.contains(&consensus.id());
                let doublings =
                    MAX_DOUBLINGS.min(doublings + u8::from(requests_in_flight || must_go));
                *self = LeaderTransfer::Failed { to, doublings, until: turn.now + BACKOFF };
                // Another turn at once, for the requests that were held.
                Some(turn.now)
            }
        }
    }
}

/// Which queue a leader transfer waits in, unless a move or a client is the better for it at once.
fn background_task<T>(
    consensus: &Consensus,
    requests_in_flight: bool,
    urgency: Urgency,
    turn: &Turn<'_, T>,
) -> Option<BackgroundTask> {
    let id = consensus.id();
    if urgency == Urgency::Hot
        || turn.group == METADATA_GROUP
        || !consensus.membership().voters.contains(&id)
    {
        return None;
    }
    match turn.world.presence(id)?.leader_eligibility {
        LeaderEligibility::Unwilling => (!requests_in_flight).then_some(BackgroundTask::Relieve),
        LeaderEligibility::Eligible | LeaderEligibility::Settling => Some(BackgroundTask::HandBack),
    }
}

/// A quarantined leader can bring nobody up to date by a snapshot. So in joint consensus it may
/// commit nothing more, and an outgoing voter may be the only one that can take over.
fn may_succeed(member: ReplicaId, consensus: &Consensus, is_quarantined: bool) -> bool {
    let membership = consensus.membership();
    membership.voters.contains(&member) || is_quarantined && membership.votes(member)
}

/// The member that should lead instead of this one, if it is ready to. The last that was `tried` did not.
fn successor<T>(
    consensus: &Consensus,
    followers: &Followers,
    is_quarantined: bool,
    tried: Option<ReplicaId>,
    turn: &Turn<'_, T>,
) -> Option<ReplicaId> {
    let id = consensus.id();
    let wanted = &turn.world.assignment(turn.group)?.wanted;
    let voters = &consensus.membership().voters;
    let leader_eligibility =
        |id| turn.world.presence(id).map(|presence| presence.leader_eligibility);
    let ready = |other: &ReplicaId| {
        *other != id
            && may_succeed(*other, consensus, is_quarantined)
            && followers.time_to_catch_up(*other, consensus, turn).is_some()
    };
    // One that is cut off from most voters would depose this leader, and then lose its election.
    let could_win = |other: ReplicaId| {
        let sees = |voter: ReplicaId| {
            let presence = turn.world.presence(voter);
            presence.is_some_and(|it| turn.world.sees(other.node(), voter.node(), it.incarnation))
        };
        consensus.membership().has_quorum(|voter| voter == id || voter == other || sees(voter))
    };
    let willing = |other: &ReplicaId| {
        ready(other)
            && leader_eligibility(*other) == Some(LeaderEligibility::Eligible)
            && could_win(*other)
    };
    let live = |other: &ReplicaId| ready(other) && leader_eligibility(*other).is_some();
    let in_turn = |other: &ReplicaId| (Some(*other) <= tried, *other);

    if !voters.contains(&id) || is_quarantined {
        // Neither a move nor a repair can finish under the leader that it replaces, so anyone will do.
        if is_quarantined && tried.is_some() {
            // The group serves nothing meanwhile, and a member that has restarted may stay silent.
            return consensus.membership().members().filter(live).min_by_key(in_turn);
        }
        return wanted
            .iter()
            .copied()
            .find(willing)
            .or_else(|| wanted.iter().copied().chain(consensus.membership().members()).find(live));
    }
    let own = turn.world.presence(id)?;
    if own.leader_eligibility == LeaderEligibility::Unwilling {
        let better_reached = |other: &ReplicaId| {
            let presence = turn.world.presence(*other);
            ready(other) && presence.is_some_and(|it| it.is_better_reached) && could_win(*other)
        };
        // Under a leader that nobody reaches the group serves nothing, so a voter that is to leave will do.
        let others = || wanted.iter().chain(voters.iter().filter(|_| own.is_unreachable)).copied();
        // Nor does it under one that can store nothing, so a voter that would rather not lead will do.
        let is_better_off = |other: &ReplicaId| {
            let has_room = || turn.world.presence(*other).is_some_and(|it| !it.is_disk_full);
            (own.is_store_stalled || own.is_disk_full && turn.budget.disk.is_gone() && has_room())
                && live(other)
                && could_win(*other)
        };
        return (others().find(willing).or_else(|| others().find(better_reached)))
            .or_else(|| voters.iter().copied().filter(is_better_off).min_by_key(in_turn));
    }
    let unreached = |voter| learners::unreached(voter, consensus, turn);
    let better_placed = |other: &ReplicaId| unreached(*other) < unreached(id) && willing(other);
    if unreached(id) > 0
        && let Some(other) = wanted.iter().chain(voters).copied().find(better_placed)
    {
        return Some(other);
    }
    // Another leader would have to begin the transfer again, and its spool may lack the entries.
    if followers.is_transferring() {
        return None;
    }
    // A leader that is being moved away waits for its replacement, to hand over only once.
    let rank = wanted.iter().position(|&other| other == id)?;
    wanted[..rank]
        .iter()
        .copied()
        .find(|other| willing(other) && unreached(*other) <= unreached(id))
}
