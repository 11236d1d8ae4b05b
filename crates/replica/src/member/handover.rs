//! How a leader passes the lead to a member that should have it.
//!
//! It first lets everything in flight finish, so that no client is left with an unknown outcome.

use crate::{Turn, consensus::Consensus};
use quillmark_model::{Body, Moment, ReplicaId, Urgency, Willingness};
use std::time::Duration;

/// Requests wait this long at most for a successor that does not take over.
const PATIENCE: Duration = Duration::from_millis(400);
const BACKOFF: Duration = Duration::from_secs(2);

#[derive(Default, Clone, Copy)]
pub(super) enum Handover {
    #[default]
    None,
    Draining {
        to: ReplicaId,
        until: Moment,
    },
    Asked {
        until: Moment,
    },
    Failed {
        until: Moment,
    },
}

impl Handover {
    /// While it is, nothing new may be proposed.
    pub(super) fn is_under_way(&self) -> bool {
        matches!(self, Handover::Draining { .. } | Handover::Asked { .. })
    }

    /// Starts, continues or gives up a hand-over, and returns when to look again.
    pub(super) fn tend<T>(
        &mut self,
        consensus: &Consensus,
        requests_in_flight: bool,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        match *self {
            Handover::Failed { until } | Handover::Asked { until } if turn.now < until => {
                Some(until)
            }
            Handover::None | Handover::Failed { .. } => {
                *self = Handover::None;
                *self = Handover::Draining {
                    to: successor(consensus, turn)?,
                    until: turn.now + PATIENCE,
                };
                self.tend(consensus, requests_in_flight, turn)
            }
            Handover::Draining { to, until }
                if turn.now < until && consensus.membership().voters.contains(&to) =>
            {
                let last = consensus.last_index();
                if !requests_in_flight
                    && consensus.handed() == last
                    && consensus.matched(to) == last
                {
                    // The successor must know of any committed membership before it campaigns.
                    for body in [consensus.notice(to, 0), Body::TakeOver] {
                        turn.send(consensus.id(), to, consensus.term(), body, Urgency::Quiet);
                    }
                    *self = Handover::Asked { until };
                }
                Some(until)
            }
            Handover::Draining { .. } | Handover::Asked { .. } => {
                *self = Handover::Failed { until: turn.now + BACKOFF };
                // Another turn at once, for the requests that were held.
                Some(turn.now)
            }
        }
    }
}

/// The member that should lead instead of this one, if it is ready to.
fn successor<T>(consensus: &Consensus, turn: &Turn<'_, T>) -> Option<ReplicaId> {
    let id = consensus.id();
    let wanted = &turn.world.assignment(turn.group)?.wanted;
    let voters = &consensus.membership().voters;
    let willingness = |id| turn.world.presence(id).map(|presence| presence.willingness);
    let ready =
        |other: &ReplicaId| *other != id && voters.contains(other) && consensus.is_nearby(*other);
    let willing =
        |other: &ReplicaId| ready(other) && willingness(*other) == Some(Willingness::Willing);

    if !voters.contains(&id) {
        // The move cannot finish under a leader that it removes, so anyone will do.
        let live = |other: &ReplicaId| ready(other) && willingness(*other).is_some();
        return wanted
            .iter()
            .copied()
            .find(willing)
            .or_else(|| wanted.iter().chain(voters).copied().find(live));
    }
    if willingness(id)? == Willingness::Unwilling {
        return wanted.iter().copied().find(willing);
    }
    // A leader that is being moved away waits for its replacement, to hand over only once.
    let rank = wanted.iter().position(|&other| other == id)?;
    wanted[..rank].iter().copied().find(willing)
}
