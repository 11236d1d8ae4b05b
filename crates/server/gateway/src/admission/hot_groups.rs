//! How hot groups share their credits, and how connections share a group's.
//!
//! A connection may always have an even share of a group, and more while the others leave room.
//! It is told how much as a window, so that it need not send what would be refused.

use super::holdings::Holdings;
use rustc_hash::FxHashMap;
use std::time::{Duration, Instant};

/// Hot groups may hold what they get done in this long.
const INTERVAL: Duration = Duration::from_millis(16);
/// That is at most so many times their usual credits, so that they leave most of the node to others.
const MAX_STRETCH: u64 = 2;
/// How much of it is forgotten in each interval. A stall must not shrink the windows.
const FADING: u64 = 32;

pub(super) struct HotGroups {
    /// For each hot group that has credits out, the bytes that each connection holds.
    held: FxHashMap<u64, Holdings>,
    since: Instant,
    /// The credits of the requests that have run since then.
    done: u64,
    /// About the most in a recent interval.
    most_done: u64,
}

/// One connection's standing in one hot group, in bytes.
pub(super) struct Share {
    limit: u64,
    group_holds: u64,
    connection_holds: u64,
    even: u64,
}

impl HotGroups {
    pub(super) fn new(since: Instant) -> HotGroups {
        HotGroups { held: FxHashMap::default(), since, done: 0, most_done: 0 }
    }

    pub(super) fn advance(&mut self, now: Instant) {
        if now - self.since >= INTERVAL {
            let intervals = (now - self.since).div_duration_f64(INTERVAL);
            let faded = self.most_done / FADING * FADING.saturating_sub(intervals as u64);
            self.most_done = faded.max((self.done as f64 / intervals) as u64);
            (self.since, self.done) = (now, 0);
        }
    }

    pub(super) fn note_done(&mut self, bytes: u64) {
        self.done += bytes;
    }

    /// What they may hold together. More would only wait, unless they are so fast that `usual` holds them back.
    pub(super) fn pool(&self, usual: u64) -> u64 {
        self.most_done.clamp(usual, MAX_STRETCH * usual)
    }

    /// `pool` divided evenly between the groups, with `group` among them.
    pub(super) fn group_share(&self, pool: u64, group: u64) -> u64 {
        pool / (self.held.len() as u64 + u64::from(!self.held.contains_key(&group)))
    }

    /// The standing of `connection` in a group that holds `group_holds` of its `limit`.
    pub(super) fn share(&self, group: u64, connection: u64, group_holds: u64, limit: u64) -> Share {
        let held = self.held.get(&group);
        let connection_holds = held.map_or(0, |held| held.of(connection));
        let even = held.map_or(limit, |held| held.even_share(limit, connection));
        Share { limit, group_holds, connection_holds, even }
    }

    pub(super) fn add(&mut self, group: u64, connection: u64, bytes: u64) {
        self.held.entry(group).or_default().add(connection, bytes);
    }

    pub(super) fn remove(&mut self, group: u64, connection: u64, bytes: u64) {
        let held = self.held.get_mut(&group).expect("credits are returned once");
        held.remove(connection, bytes);
        if held.is_empty() {
            self.held.remove(&group);
        }
    }
}

impl Share {
    /// A connection under its share overdraws a full group, which shrinks the others' windows.
    pub(super) fn has_room_for(&self, charge: u64) -> bool {
        let is_owed = self.even < self.limit && self.connection_holds + charge <= self.even;
        let limit = if is_owed { 2 * self.limit } else { self.limit };
        self.group_holds == 0 || self.group_holds + charge <= limit
    }

    /// How many requests of this charge the connection may have unanswered.
    pub(super) fn window(&self, charge: u64) -> u32 {
        let left_by_others = (self.limit + self.connection_holds).saturating_sub(self.group_holds);
        // Kept a little short, since requests differ in size and the share changes.
        (left_by_others.max(self.even) * 7 / 8 / charge).max(1) as u32
    }
}
