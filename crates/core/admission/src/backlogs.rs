//! Whether the apply pools of a group's members have room for work that cannot be done in memory.

use crate::standing::{LIFETIME, StandingDelay, TARGET};
use quillmark_model::{Moment, NodeId};
use std::{
    collections::BTreeMap,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// The delay that may stand in a follower's pool. Word of it comes later, and no client need wait for that follower.
const FOLLOWER_TARGET: Duration = Duration::from_millis(100);

/// What one node knows of the delay in its own apply pool, and in those of its neighbours.
#[derive(Debug, Default)]
pub struct Backlogs {
    /// From then on no delay is over its target, so that a calm node's requests take no lock.
    calm_from: AtomicU64,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    own: StandingDelay,
    neighbours: BTreeMap<NodeId, Duration>,
    /// Steps round the unit interval by the golden ratio, which spreads refusals evenly.
    draw: f64,
}

impl Backlogs {
    /// Notes that a group has had its turn in this node's pool, and that so many others are `waiting`.
    pub fn observe(&self, waiting: usize, now: Moment) {
        let own = &mut self.lock().own;
        own.observe(waiting, now);
        if own.at(now) > TARGET {
            self.calm_from.fetch_max((now + LIFETIME).0, Relaxed);
        }
    }

    /// The delay that stands in this node's pool, for its neighbours.
    pub fn own(&self, now: Moment) -> Duration {
        self.lock().own.at(now)
    }

    /// Says what the neighbours have told. One that is unwell must be left out, or it would set the pace for all.
    pub fn set_neighbours(&self, delays: BTreeMap<NodeId, Duration>, now: Moment) {
        if delays.values().any(|&delay| delay > FOLLOWER_TARGET) {
            self.calm_from.fetch_max((now + LIFETIME).0, Relaxed);
        }
        self.lock().neighbours = delays;
    }

    /// Whether to take on one request that will need the pools of this node and of `members`.
    ///
    /// The share that is taken falls with the square of the worst delay. So the queue settles at a little
    /// over three times its target under ten times too much work, and never runs dry.
    #[inline]
    pub fn admit(&self, members: impl Iterator<Item = NodeId>, now: Moment) -> bool {
        now.0 >= self.calm_from.load(Relaxed) || self.lock().admit(members, now)
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("a panic ends the process")
    }
}

impl Known {
    #[cold]
    fn admit(&mut self, members: impl Iterator<Item = NodeId>, now: Moment) -> bool {
        let delays = members.filter_map(|node| self.neighbours.get(&node));
        let excess = delays
            .map(|delay| delay.div_duration_f64(FOLLOWER_TARGET))
            .fold(self.own.at(now).div_duration_f64(TARGET), f64::max);
        self.draw = (self.draw + 0.618_033_988_749_895).fract();
        self.draw * excess * excess < 1.0
    }
}

#[cfg(test)]
mod tests;
