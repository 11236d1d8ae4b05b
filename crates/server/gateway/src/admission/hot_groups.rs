//! How hot groups share their credits, and how connections share a group's.
//!
//! A connection may always have an even share of a group, and more while the others leave room.
//! It is told how much as a window, so that it need not send what would be refused.

use super::holdings::Holdings;
use rustc_hash::FxHashMap;

/// For each hot group that has credits out, the bytes that each connection holds.
#[derive(Default)]
pub(super) struct HotGroups(FxHashMap<u64, Holdings>);

/// One connection's standing in one hot group, in bytes.
pub(super) struct Share {
    limit: u64,
    group_holds: u64,
    connection_holds: u64,
    even: u64,
}

impl HotGroups {
    /// `pool` divided evenly between the groups, with `group` among them.
    pub(super) fn group_share(&self, pool: u64, group: u64) -> u64 {
        pool / (self.0.len() as u64 + u64::from(!self.0.contains_key(&group)))
    }

    /// The standing of `connection` in a group that holds `group_holds` of its `limit`.
    pub(super) fn share(&self, group: u64, connection: u64, group_holds: u64, limit: u64) -> Share {
        let held = self.0.get(&group);
        let connection_holds = held.map_or(0, |held| held.of(connection));
        let even = held.map_or(limit, |held| held.even_share(limit, connection));
        Share { limit, group_holds, connection_holds, even }
    }

    pub(super) fn add(&mut self, group: u64, connection: u64, bytes: u64) {
        self.0.entry(group).or_default().add(connection, bytes);
    }

    pub(super) fn remove(&mut self, group: u64, connection: u64, bytes: u64) {
        let held = self.0.get_mut(&group).expect("credits are returned once");
        held.remove(connection, bytes);
        if held.is_empty() {
            self.0.remove(&group);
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
