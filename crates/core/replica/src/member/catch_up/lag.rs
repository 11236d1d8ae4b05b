//! Tells a follower that is behind from one that merely has entries in flight.
//!
//! Under steady writes a follower always lacks something, and how many entries says little. So this
//! marks the end of the leader's log, and times how long the follower takes to get there.

use crate::consensus::Consensus;
use quillmark_model::{Moment, ReplicaId};
use std::time::Duration;

const MAX_FLIGHT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Hash)]
pub(crate) struct Lag {
    mark: u64,
    marked_at: Moment,
    /// Whether it was slow to reach the last mark, or is already slow to reach this one.
    is_late: bool,
    /// How long it took to reach the last mark, or the most that this holds if it has reached none.
    lap_millis: u16,
}

impl Lag {
    /// For a follower that has just been found to lack something.
    #[inline]
    pub(crate) fn new(consensus: &Consensus, follower: ReplicaId, now: Moment) -> Lag {
        let is_late = consensus.matched(follower) < consensus.committed();
        Lag { mark: consensus.last_index(), marked_at: now, is_late, lap_millis: u16::MAX }
    }

    #[inline]
    pub(crate) fn update(&mut self, matched: u64, last_index: u64, now: Moment) {
        let is_slow = now - self.marked_at > MAX_FLIGHT;
        if matched >= self.mark {
            let lap_millis = (now - self.marked_at).as_millis().try_into().unwrap_or(u16::MAX);
            *self = Lag { mark: last_index, marked_at: now, is_late: is_slow, lap_millis };
        } else {
            self.is_late |= is_slow;
        }
    }

    /// How long an entry takes to reach it, as far as is known.
    pub(crate) fn delay(self, now: Moment) -> Duration {
        Duration::from_millis(self.lap_millis.into()).max(now - self.marked_at)
    }

    /// This goes by the time, since the leader may have had no turn in which to `update`.
    pub(crate) fn is_late(self, now: Moment) -> bool {
        self.is_late || now - self.marked_at > MAX_FLIGHT
    }
}
