//! What the copies take of the disk, and which accounts take most. The list of files tells both, so
//! nothing is read, and no write pays for it.

use super::Tables;
use crate::state::{
    file::File,
    keys::{COPY_PREFIX_BYTES, Table},
};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

/// Where the hash of its account ends in a key of data, which begins with its copy and its section.
const ACCOUNT_END: usize = COPY_PREFIX_BYTES + 1 + size_of::<u64>();
const MAX_ACCOUNTS: usize = 32;

/// The state store's files, as last listed.
#[derive(Debug, Default)]
pub struct Usage {
    /// Of them all.
    pub bytes: u64,
    /// How many balances and other numbers they hold, with those that newer files have overwritten.
    pub numbers: u64,
    /// The accounts that have most in files of their own, history included: a key of each within its copy, and the
    /// size of those files. That falls short by the files that it shares, which are two for each section of a run at most.
    pub accounts: Vec<(Vec<u8>, u64)>,
}

impl Usage {
    pub(super) fn of(tables: &[Vec<File>]) -> Usage {
        fn account(key: &[u8]) -> Option<&[u8]> {
            key.get(..ACCOUNT_END)
        }
        let mut by_hash: BTreeMap<&[u8], (&File, u64)> = BTreeMap::new();
        let by_account = [Table::Entries, Table::Numbers, Table::History];
        for file in by_account.iter().flat_map(|&it| &tables[it as usize]) {
            if let Some(own) = account(&file.first).filter(|&it| Some(it) == account(&file.last)) {
                by_hash.entry(&own[COPY_PREFIX_BYTES + 1..]).or_insert((file, 0)).1 += file.bytes;
            }
        }
        let mut largest: Vec<_> = by_hash.into_values().collect();
        largest.sort_by_key(|&(_, bytes)| Reverse(bytes));
        let named = |(file, bytes): (&File, u64)| (file.first[COPY_PREFIX_BYTES..].to_vec(), bytes);
        Usage {
            bytes: tables.iter().flatten().map(|file| file.bytes).sum(),
            numbers: tables[Table::Numbers as usize].iter().map(|file| file.entries).sum(),
            accounts: largest.into_iter().take(MAX_ACCOUNTS).map(named).collect(),
        }
    }
}

impl Tables {
    /// How many balances and other numbers fit in memory.
    pub fn room_for_numbers(&self) -> u64 {
        self.caches.balances.capacity() as u64 / 10 * 9
    }

    /// Whether there are more, so that some postings must read the disk. It never waits.
    pub fn has_too_many_numbers(&self) -> bool {
        self.caches.balances.has_overflowed() && self.usage().numbers > self.room_for_numbers()
    }

    /// What the files take. It never waits for the disk.
    pub fn usage(&self) -> Arc<Usage> {
        self.compaction.usage.lock().clone()
    }
}
