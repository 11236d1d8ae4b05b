//! From the fingerprint of an id to the records that may hold its outcome.
//!
//! A hot group has over a million. One table of that size would stop it for 30 ms whenever it grew,
//! so a large directory is split into many.

use crate::keys::Record;
use hashbrown::HashTable;
use smallvec::{SmallVec, smallvec};

const MAX_UNSPLIT: usize = 14 << 10;
const PARTS: usize = 128;

/// A fingerprint, and the serial and the deadline of its record.
type Item = (u32, u32, u64);

pub(super) struct Directory {
    /// There is one, or else there are [`PARTS`].
    parts: SmallVec<[HashTable<Item>; 1]>,
    count: usize,
}

impl Default for Directory {
    fn default() -> Directory {
        Directory { parts: smallvec![HashTable::new()], count: 0 }
    }
}

impl Directory {
    pub(super) fn insert(&mut self, print: u32, (latest, serial): Record) {
        self.count += 1;
        self.place((print, serial, latest));
        if self.count > MAX_UNSPLIT && self.parts.len() == 1 {
            self.divide_into(PARTS);
        }
    }

    pub(super) fn remove(&mut self, print: u32, (latest, serial): Record) {
        let part = self.part_of(print);
        let table = &mut self.parts[part];
        let item = table.find_entry(spread(print), |&it| it == (print, serial, latest));
        item.expect("a record's outcomes are indexed").remove();
        if table.len() < table.capacity() / 8 {
            table.shrink_to_fit(|it| spread(it.0));
        }
        self.count -= 1;
        if self.count < MAX_UNSPLIT / 2 && self.parts.len() > 1 {
            self.divide_into(1);
        }
    }

    pub(super) fn candidates(&self, print: u32) -> impl Iterator<Item = Record> {
        let alike = self.parts[self.part_of(print)].iter_hash(spread(print));
        alike.filter(move |it| it.0 == print).map(|&(_, serial, latest)| (latest, serial))
    }

    pub(super) fn len(&self) -> usize {
        self.count
    }

    pub(super) fn bytes(&self) -> usize {
        self.parts.iter().map(HashTable::allocation_size).sum()
    }

    fn divide_into(&mut self, parts: usize) {
        let old = std::mem::replace(&mut self.parts, smallvec![HashTable::new(); parts]);
        old.into_iter().flatten().for_each(|item| self.place(item));
    }

    fn place(&mut self, item: Item) {
        let part = self.part_of(item.0);
        self.parts[part].insert_unique(spread(item.0), item, |it| spread(it.0));
    }

    /// It goes by the middle bits, since a table uses the others.
    fn part_of(&self, print: u32) -> usize {
        (print >> 18) as usize & (self.parts.len() - 1)
    }
}

/// A hash table looks at both the highest bits and the lowest.
fn spread(fingerprint: u32) -> u64 {
    u64::from(fingerprint) * ((1 << 32) + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_just_what_it_holds_as_it_is_split_and_joined() {
        let mut directory = Directory::default();
        let items =
            || (0..2 * MAX_UNSPLIT as u32).map(|it| (it.wrapping_mul(0x9e37_79b9), (7, it)));
        items().for_each(|(print, record)| directory.insert(print, record));
        assert_eq!(directory.parts.len(), PARTS);
        for (print, record) in items() {
            assert!(directory.candidates(print).eq([record]));
            directory.remove(print, record);
            assert_eq!(directory.candidates(print).next(), None);
        }
        assert_eq!((directory.len(), directory.parts.len()), (0, 1));
    }
}
