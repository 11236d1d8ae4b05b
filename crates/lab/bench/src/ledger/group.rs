//! What is known of one group and its accounts.

use super::{
    contents::{KEY_BYTES, Key, Name},
    overwrites::Overwrites,
    tally::GroupTally,
};
use crate::{plan::Seat, scenario::VALUE_BYTES};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize},
    },
};

/// The size of an ordinary posting's entry, key and value.
pub(super) const ENTRY_BYTES: usize = KEY_BYTES + VALUE_BYTES;
/// The account at rank `n * u^ACCOUNT_SKEW` is picked, for a uniform `u`. Of 200, the first gets
/// 7% of the postings, and the first quarter get half.
pub(super) const ACCOUNT_SKEW: f64 = 2.0;

pub(crate) struct Group {
    pub seat: Seat,
    pub(super) names: Vec<Name>,
    pub(super) tally: Mutex<GroupTally>,
    pub(super) overwrites: Mutex<Overwrites>,
    /// How many bytes of old entries it has been filled with.
    pub(super) filled_bytes: AtomicUsize,
    /// The keys of the old entries, ascending, for each account that has been scanned.
    pub(super) old_keys: Mutex<BTreeMap<usize, Arc<[Key]>>>,
    pub(super) entry_bytes: AtomicU64,
    pub(super) request_bytes: AtomicU64,
}

impl Group {
    pub(super) fn new(seat: Seat, names: Vec<Name>) -> Group {
        Group {
            seat,
            names,
            tally: Mutex::new(GroupTally::new(seat.accounts)),
            overwrites: Mutex::default(),
            filled_bytes: AtomicUsize::new(0),
            old_keys: Mutex::default(),
            entry_bytes: AtomicU64::new(0),
            request_bytes: AtomicU64::new(0),
        }
    }

    /// An account's part of `bytes` of old entries, which is its part of the postings.
    pub(super) fn old_entries(&self, account: usize, bytes: usize) -> u32 {
        let (entries, accounts) = (bytes.div_ceil(ENTRY_BYTES) as f64, self.names.len() as f64);
        let before = |rank| (entries * (rank as f64 / accounts).powf(1.0 / ACCOUNT_SKEW)) as u32;
        before(account + 1) - before(account)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Layout;

    #[test]
    fn a_full_group_has_2_mib_of_230_byte_entries_spread_unevenly() {
        let (seat, fill_bytes) = (Seat::alone(200, Layout::Real), 2 << 20);
        let group = Group::new(seat, Name::find(&[(0, seat.accounts)], 1).remove(0));
        let entries: Vec<u32> = (0..200).map(|it| group.old_entries(it, fill_bytes)).collect();
        assert_eq!(entries.iter().sum::<u32>() as usize, fill_bytes.div_ceil(230));
        assert!(entries[199] > 0 && entries[0] > 20 * entries[199]);
    }
}
