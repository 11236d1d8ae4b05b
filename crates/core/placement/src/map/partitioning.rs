//! Which group holds which hashes of accounts.

use crate::{Map, map::bootstrap_record::Partitioning};
use quillmark_model::GroupId;
use std::ops::RangeInclusive;

impl Map {
    /// The data group that holds the accounts with this hash.
    pub fn group_of(&self, hash: u64) -> GroupId {
        let Partitioning::Even = self.bootstrap.partitioning;
        ((u128::from(hash) * u128::from(self.groups())) >> 64) as GroupId
    }

    /// The hashes that a data group holds.
    pub fn hashes_of(&self, group: GroupId) -> RangeInclusive<u64> {
        let Partitioning::Even = self.bootstrap.partitioning;
        let first = |group| (u128::from(group) << 64).div_ceil(u128::from(self.groups()));
        first(group) as u64..=(first(group + 1) - 1) as u64
    }
}
