//! Reading a copy a block at a time, and adding it up.

use crate::block::{self, BLOCK_BYTES, BlockBuilder};
use quillmark_ledger::{Cursor, CutReader, Head, Scanner, weight_of};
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
    place: Place,
    /// Of all records so far, unless some may be skipped.
    pub(crate) sum: Option<u64>,
    /// Where only names are sent: the last account that was seen, and how much of it.
    account: (Vec<u8>, usize),
}

#[derive(Clone)]
enum Place {
    Present(Cursor),
    Cut(Box<CutReader>),
}

impl Scan {
    /// Reads every record.
    pub(crate) fn proving() -> Scan {
        Scan { sum: Some(0), ..Scan::skimming(0) }
    }

    /// The same, and undoes the changes after a time.
    pub(crate) fn cutting(cut: CutReader) -> Scan {
        Scan { place: Place::Cut(cut.into()), ..Scan::proving() }
    }

    /// Begins at `first_hash`, and skips most of each large account.
    pub(crate) fn skimming(first_hash: u64) -> Scan {
        Scan { place: Place::Present(Cursor::at(first_hash)), sum: None, account: <_>::default() }
    }

    pub(crate) fn is_at_end(&self) -> bool {
        match &self.place {
            Place::Present(cursor) => cursor.is_at_end(),
            Place::Cut(cut) => cut.is_at_end(),
        }
    }

    /// See [`CutReader::lost_balance`].
    pub(crate) fn lost_balance(&self) -> Option<(&[u8], u64)> {
        if let Place::Cut(cut) = &self.place { cut.lost_balance() } else { None }
    }

    /// In the end, by how much the copy exceeds its head's sums, if all was read. `None` if anything else is wrong.
    pub(crate) fn surplus(&self, head: &Head) -> Option<u64> {
        let sum = self.sum.unwrap_or(0);
        match &self.place {
            Place::Present(cursor) if cursor.has_met_damage() => None,
            Place::Present(_) => Some(sum.wrapping_sub(head.sums.contents())),
            Place::Cut(cut) => cut.surplus(sum),
        }
    }

    pub(crate) fn records(&mut self, scan: Scanner<'_>) -> Read {
        let (mut block, mut keys) = (BlockBuilder::default(), 0);
        let mut add = |account: &[u8], key: &[u8], value: &[u8]| {
            keys += u32::from(!key.is_empty());
            block.add(account, key, value)
        };
        let bytes = match &mut self.place {
            Place::Cut(cut) => {
                cut.read(scan, BLOCK_BYTES, &mut |account, key, value| _ = add(account, key, value))
            }
            Place::Present(cursor) => {
                cursor.visit(scan, add);
                block.bytes()
            }
        };
        let block = block.finish().map(|block| Block { records: keys, ..block });
        // One that does not decode adds nothing, and so fails the proof.
        let records = block.as_ref().and_then(|it| block::decode(&it.data).ok());
        self.sum = self.sum.map(|sum| sum.wrapping_add(block::sum(&records.unwrap_or_default())));
        (block, bytes)
    }

    /// Sends only the accounts' names, from `first_hash` on. Of a cut it sends nothing.
    pub(crate) fn names(&mut self, scan: Scanner<'_>, first_hash: u64) -> Read {
        let Scan { place: Place::Present(cursor), sum, account: (name, seen) } = self else {
            return (None, self.records(scan).1);
        };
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
        while !scan.is_at_end() {
            let block = scan.names(scanner, 0).0;
            names.extend(
                block.iter().flat_map(|it| block::decode(&it.data).unwrap()).map(|it| it.account),
            );
        }
        assert_eq!(names, Vec::from_iter(sizes.into_iter().map(|(name, _)| name)));
        assert!(visits.get() < 5_000, "{visits:?}");
    }
}
