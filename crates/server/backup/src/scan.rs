//! Reading a copy a block at a time, and adding it up.

use crate::block::{self, BLOCK_BYTES, BlockBuilder};
use quillmark_ledger::{Cursor, Scanner, weight_of};
use quillmark_proto::{Block, account_hash};

/// What a seek in the store counts as, in pacing.
pub(crate) const SEEK_BYTES: usize = 1 << 10;
/// A seek reads about this much from the disk, so it pays only for a larger account.
const LARGE_ACCOUNT_BYTES: usize = 64 << 10;

/// What is to be sent, and how many bytes reading it counts as.
pub(crate) type Read = (Option<Block>, usize);

/// How far a reading has got.
#[derive(Clone)]
pub(crate) struct Scan {
    pub(crate) cursor: Cursor,
    /// Of all records so far, unless some may be skipped.
    pub(crate) sum: Option<u64>,
    /// Where only names are sent: the last account that was seen, and how much of it.
    account: (Vec<u8>, usize),
}

impl Scan {
    /// Reads every record.
    pub(crate) fn proving() -> Scan {
        Scan { sum: Some(0), ..Scan::skimming(0) }
    }

    /// Begins at `first_hash`, and skips most of each large account.
    pub(crate) fn skimming(first_hash: u64) -> Scan {
        Scan { cursor: Cursor::at(first_hash), sum: None, account: <_>::default() }
    }

    pub(crate) fn records(&mut self, scan: Scanner<'_>) -> Read {
        let mut block = BlockBuilder::default();
        self.cursor.visit(scan, |account, key, value| block.add(account, key, value));
        let (bytes, block) = (block.bytes(), block.finish());
        // One that does not decode adds nothing, and so fails the proof.
        let records = block.as_ref().and_then(|it| block::decode(&it.data).ok());
        self.sum = self.sum.map(|sum| sum.wrapping_add(block::sum(&records.unwrap_or_default())));
        (block, bytes)
    }

    /// Sends only the accounts' names, from `first_hash` on.
    pub(crate) fn names(&mut self, scan: Scanner<'_>, first_hash: u64) -> Read {
        let Scan { cursor, sum, account: (name, seen) } = self;
        let (mut block, mut bytes, may_skip) = (BlockBuilder::default(), 0, sum.is_none());
        let skips = may_skip && *seen > LARGE_ACCOUNT_BYTES;
        // Returns how much of the account has been seen.
        let mut note = |account: &[u8], more| {
            if name != account {
                (*name, *seen) = (account.into(), 0);
                if account_hash(account) >= first_hash {
                    block.add(account, &[], &[]);
                }
            }
            *seen += more;
            *seen
        };
        if skips {
            // That is the next one, if the large one had just ended.
            cursor.skip_account(scan).map(|account| note(&account, 0));
            bytes += SEEK_BYTES;
        }
        cursor.visit(scan, |account, key, value| {
            *sum = sum.map(|sum| sum.wrapping_add(weight_of(account, key, value)));
            let size = account.len() + key.len() + value.len();
            bytes += size;
            let is_large = note(account, size) > LARGE_ACCOUNT_BYTES;
            bytes < BLOCK_BYTES && !(may_skip && is_large)
        });
        (block.finish(), bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_ledger::entry_key;
    use std::{cell::Cell, collections::BTreeMap};

    #[test]
    fn skimming_finds_every_account_and_reads_little_of_a_huge_one() {
        // Some end just where they are found to be large.
        let sizes = (1..100).chain([20_000]).map(|keys: u32| (format!("of-{keys}"), keys));
        let mut sizes = Vec::from_iter(sizes);
        sizes.sort_by_key(|(name, _)| account_hash(name.as_bytes()));
        let mut copy = BTreeMap::new();
        for (name, keys) in &sizes {
            copy.extend(
                (0..*keys).map(|it| (entry_key(name.as_bytes(), &it.to_be_bytes()), [0; 1000])),
            );
        }
        let visits = Cell::new(0);
        let scanner: Scanner<'_> = &|start, end, visit| {
            _ = copy.range(start.to_vec()..end.to_vec()).all(|(key, value)| {
                visits.set(visits.get() + 1);
                visit(key, value)
            });
        };
        let (mut scan, mut names) = (Scan::skimming(0), Vec::new());
        while !scan.cursor.is_at_end() {
            let block = scan.names(scanner, 0).0;
            names.extend(
                block.iter().flat_map(|it| block::decode(&it.data).unwrap()).map(|it| it.account),
            );
        }
        assert_eq!(names, Vec::from_iter(sizes.into_iter().map(|(name, _)| name)));
        assert!(visits.get() < 5_000, "{visits:?}");
    }
}
