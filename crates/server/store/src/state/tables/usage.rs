//! What the copies take of the disk, and which accounts take most. The list of files tells both, so
//! nothing is read, and no write pays for it.

use super::Tables;
use crate::state::{
    file::File,
    keys::{COPY_PREFIX_BYTES, Table, number_in, number_of},
};
use quillmark_model::{CopyId, GroupId};
use std::{
    cmp::{Reverse, max_by_key},
    collections::BTreeMap,
    sync::Arc,
};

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
    /// The accounts that have most in files of their own, history included.
    pub accounts: Vec<AccountUsage>,
}

/// The files that hold only one account.
#[derive(Debug)]
pub struct AccountUsage {
    /// One of its keys, within its copy.
    pub key: Vec<u8>,
    /// That falls short by the files that it shares, which are two for each section of a run at most.
    pub bytes: u64,
    /// The number of the copy that the largest file belongs to.
    copy: Option<u64>,
}

impl AccountUsage {
    /// Whether the largest of its files belongs to this copy.
    pub fn is_in(&self, group: GroupId, copy: CopyId) -> bool {
        self.copy == Some(number_of(group, copy))
    }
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
                let (largest, bytes) =
                    by_hash.entry(&own[COPY_PREFIX_BYTES + 1..]).or_insert((file, 0));
                *largest = max_by_key(file, *largest, |it| it.bytes);
                *bytes += file.bytes;
            }
        }
        let mut largest: Vec<_> = by_hash.into_values().collect();
        largest.sort_by_key(|&(_, bytes)| Reverse(bytes));
        let named = |(file, bytes): (&File, u64)| AccountUsage {
            key: file.first[COPY_PREFIX_BYTES..].to_vec(),
            bytes,
            copy: number_in(&file.first),
        };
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::keys::{Key, TABLES};
    use quillmark_model::METADATA_GROUP;

    #[test]
    fn an_account_is_in_the_copy_that_has_its_largest_file() {
        let file = |group, copy, bytes| {
            let key = Key::Data(group, copy, &[1; 20]).encode();
            let (name, first, last) = (String::new(), key.clone(), key);
            File { name, level: 0, first, last, bytes, entries: 1, deletions: 0 }
        };
        let (first, later) = (CopyId::BOOTSTRAP, CopyId(1 << 40));
        for (copy, other_bytes) in [(first, 1), (later, 1), (first, 9), (later, 9)] {
            let mut tables = <[Vec<File>; TABLES]>::default();
            tables[Table::Entries as usize] =
                vec![file(METADATA_GROUP, copy, 5), file(3, first, other_bytes)];
            let [account] = &Usage::of(&tables).accounts[..] else { panic!("they have one name") };
            assert_eq!(account.is_in(3, first), other_bytes > 5);
            assert_eq!(account.is_in(METADATA_GROUP, copy), other_bytes < 5);
        }
    }
}
