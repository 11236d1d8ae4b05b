//! A node's report of its disk's usage, and the thresholds that apply to it.
//!
//! A disk's *capacity* is what its data could grow to before the reserve. So another program's files
//! make a disk smaller, and not fuller.

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// A node names the accounts that take over one part in so many of its capacity, up to a limit.
const NAMED_PARTS: u64 = 100;
const MAX_NAMED: usize = 32;
/// One of those is *large* if it is over so many times the size of an average replica.
pub(crate) const LARGE_FACTOR: u64 = 4;
/// In percent of the capacity: replicas move to emptier disks from the first mark on, down to the second.
pub(crate) const FILLING: u64 = 60;
pub(crate) const RELIEVED: u64 = 50;
/// Below this, a disk takes its share of the replicas however empty the others are.
pub(crate) const ROOMY: u64 = 40;
/// Below this, it takes them from a disk that is fuller.
pub(crate) const EVEN: u64 = 55;
/// No disk is given replicas beyond this.
const LIMIT: u64 = 80;

/// One node's disk, at one moment.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What its copies take.
    pub data_bytes: u64,
    /// What is free, the reserve included.
    pub free_bytes: u64,
    /// What it keeps for its log and for compaction.
    pub reserve_bytes: u64,
    /// Whether its groups refuse new data.
    pub is_full: bool,
    /// How many replicas have their data there: see [`Map::settled_replicas`](crate::Map::settled_replicas).
    pub replicas: u64,
    /// How many other copies are still in `data_bytes`, as they wait to be deleted.
    pub removed: u64,
    /// The accounts that take a notable part of it, largest first.
    pub accounts: Vec<AccountSize>,
}

/// What one account takes of a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct AccountSize {
    pub hash: u64,
    pub bytes: u64,
}

impl Space {
    /// The same, with those of `accounts` that are worth naming.
    pub fn with_accounts(self, accounts: impl IntoIterator<Item = AccountSize>) -> Space {
        let least = self.capacity() / NAMED_PARTS;
        let mut accounts: Vec<_> = accounts.into_iter().filter(|it| it.bytes > least).collect();
        accounts.sort_unstable_by_key(|it| (Reverse(it.bytes), it.hash));
        accounts.truncate(MAX_NAMED);
        Space { accounts, ..self }
    }

    /// The most that an account can take there without being named.
    pub(crate) fn most_unnamed(&self) -> u64 {
        self.accounts.get(MAX_NAMED - 1).map_or(self.capacity() / NAMED_PARTS, |it| it.bytes)
    }

    /// Those that are large beside the other replicas here, and so can be refused for their sake.
    fn large(&self) -> impl Iterator<Item = &AccountSize> {
        let least = (self.data_bytes / self.copies()).saturating_mul(LARGE_FACTOR);
        self.accounts.iter().take_while(move |it| it.bytes > least)
    }

    /// The hashes of the accounts that must add no data, so that the rest of the disk is left to the
    /// others. The largest goes first. Those that are `refused` already stay so for a little longer.
    pub fn accounts_to_refuse(&self, refused: &[u64]) -> Vec<u64> {
        let (spare, margin) = (self.capacity().saturating_sub(self.data_bytes), self.margin());
        let is_refused = |&(rank, account): &(usize, &AccountSize)| {
            let mark = if rank == 0 { margin } else { margin / 4 * 3 };
            spare < mark + if refused.contains(&account.hash) { margin / 4 } else { 0 }
        };
        self.large().enumerate().filter(is_refused).map(|(_, account)| account.hash).collect()
    }

    /// Whether replicas should move off it, if another disk is much emptier.
    pub fn is_filling(&self) -> bool {
        self.is_full || self.data_bytes > self.percent(FILLING)
    }

    /// Whether it has less room than an average replica takes, short of the limit for new ones.
    pub fn is_at_limit(&self) -> bool {
        self.data_bytes.saturating_add(self.data_bytes / self.copies()) > self.limit()
    }

    pub(crate) fn capacity(&self) -> u64 {
        let whole = self.data_bytes.saturating_add(self.free_bytes);
        // It also counts as full if it has too many files.
        let most = if self.is_full { self.data_bytes } else { u64::MAX };
        whole.saturating_sub(self.reserve_bytes).min(most)
    }

    /// What counts as the whole when disks are compared. It is the capacity, less what a small disk
    /// needs for its wider margin.
    pub(crate) fn scale(&self) -> u64 {
        self.capacity() - (self.margin() - self.capacity() / 20)
    }

    pub(crate) fn percent(&self, percent: u64) -> u64 {
        self.scale() / 100 * percent
    }

    pub(crate) fn copies(&self) -> u64 {
        self.replicas.saturating_add(self.removed).max(1)
    }

    /// The last stretch before the reserve. Flushes and compactions come and go by up to the size of the
    /// reserve, so on a small disk it is that wide.
    fn margin(&self) -> u64 {
        self.reserve_bytes.clamp(self.capacity() / 20, self.capacity() / 4)
    }

    /// How far new replicas may fill it.
    pub(crate) fn limit(&self) -> u64 {
        (self.capacity() / 100 * LIMIT).min(self.capacity() - self.margin() / 2 * 3)
    }

    /// Beyond this, nothing but moving replicas off keeps it from filling up. If it has large accounts,
    /// refusing those comes first.
    pub(crate) fn last_mark(&self) -> u64 {
        self.capacity()
            - if self.large().next().is_none() { self.margin() } else { self.margin() / 2 }
    }
}
