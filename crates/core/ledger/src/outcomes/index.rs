//! Finds the stored record that may hold an outcome.

use super::{Kept, NEAR_MICROS, RequestId, deadlines};
use crate::{
    distant::{Distant, Outline},
    keys::Record,
};
use hashbrown::HashTable;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// Follows from the stored records, and is rebuilt from them when first needed.
#[derive(Default)]
pub(crate) struct Index {
    pub(super) records: BTreeMap<Record, Contents>,
    /// The fingerprint of an id, and the serial and deadline of the record to look in.
    pub(super) outcomes: HashTable<(u32, u32, u64)>,
    /// The other records. Where one is held has no bearing on any answer.
    pub(super) distant: Distant,
}

/// What it takes to forget a record without reading it.
pub(super) struct Contents {
    earliest_deadline: u64,
    weight: u64,
    fingerprints: SmallVec<[u32; 4]>,
}

impl Index {
    pub(super) fn add(
        &mut self,
        record @ (latest, serial): Record,
        outcomes: &[Kept],
        weight: u64,
    ) {
        let contents = Contents {
            weight,
            earliest_deadline: deadlines(outcomes).fold(latest, u64::min),
            fingerprints: outcomes.iter().map(|kept| fingerprint(&kept.write.id)).collect(),
        };
        for &print in &contents.fingerprints {
            self.outcomes.insert_unique(spread(print), (print, serial, latest), |it| spread(it.0));
        }
        self.records.insert(record, contents);
    }

    /// Removes a record whose deadlines have all passed, if there is one.
    pub(super) fn pop_before(&mut self, unix_micros: u64) -> Option<Outline> {
        let first = self.first().filter(|first| first.0 < unix_micros)?;
        match self.records.remove(&first) {
            Some(contents) => Some(self.unhash(first, &contents)),
            None => self.distant.pop_first(),
        }
    }

    /// Shrinks what a jump of the clocks has left, or is leaving, given an entry's time.
    pub(crate) fn pack_distant(&mut self, unix_micros: u64) {
        let is_distant = |record: &Record| record.0.saturating_sub(unix_micros) > NEAR_MICROS;
        while let Some(last) = self.records.last_entry().filter(|it| is_distant(it.key())) {
            let (record, contents) = last.remove_entry();
            let outline = self.unhash(record, &contents);
            self.distant.add(outline, &contents.fingerprints);
        }
    }

    fn unhash(&mut self, record @ (latest, serial): Record, contents: &Contents) -> Outline {
        for &print in &contents.fingerprints {
            let outcome =
                self.outcomes.find_entry(spread(print), |&it| it == (print, serial, latest));
            outcome.expect("a record's outcomes are indexed").remove();
        }
        if self.outcomes.len() < self.outcomes.capacity() / 8 {
            self.outcomes.shrink_to_fit(|it| spread(it.0));
        }
        Outline::new(
            record,
            contents.earliest_deadline,
            contents.fingerprints.len(),
            contents.weight,
        )
    }

    /// The records that may hold the outcome for `id`.
    pub(super) fn candidates(&self, id: &RequestId) -> impl Iterator<Item = Record> {
        let print = fingerprint(id);
        let alike = self.outcomes.iter_hash(spread(print)).filter(move |it| it.0 == print);
        alike.map(|&(_, serial, latest)| (latest, serial)).chain(self.distant.candidates(print))
    }

    fn first(&self) -> Option<Record> {
        let near = self.records.keys().next().copied();
        near.into_iter().chain(self.distant.first().map(Outline::record)).min()
    }

    /// The time after which the first record can be forgotten.
    pub(crate) fn first_deadline(&self) -> Option<u64> {
        self.first().map(|(latest, _)| latest)
    }

    /// Roughly the memory that it holds. The nodes of a tree are about half full.
    pub(crate) fn bytes(&self) -> usize {
        let records = (self.records.len() + 8) * 2 * size_of::<(Record, Contents)>();
        let outcomes = self.outcomes.allocation_size() + self.outcomes.len() * size_of::<u32>();
        records + outcomes + self.distant.bytes()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.first().is_none()
    }
}

fn fingerprint(id: &RequestId) -> u32 {
    xxh3_64(id) as u32
}

/// A hash table looks at both the highest bits and the lowest.
fn spread(fingerprint: u32) -> u64 {
    u64::from(fingerprint) * ((1 << 32) + 1)
}
