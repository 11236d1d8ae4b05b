//! Finds the stored record that may hold an outcome.

use super::{
    NEAR_MICROS,
    directory::Directory,
    far_future::{FarFuture, Outline},
    list::{List, fingerprint},
};
use crate::{entry::Writes, keys::Record};
use smallvec::SmallVec;
use std::{collections::BTreeMap, hint::black_box};

/// A table of this many grows in about 50 µs.
const MAX_LIGHT_OUTCOMES: usize = 4 << 10;

/// Follows from the stored records, and is rebuilt from them when first needed.
#[derive(Default)]
pub(crate) struct Index {
    pub(super) records: BTreeMap<Record, Contents>,
    pub(super) outcomes: Directory,
    /// The other records. Where one is held has no bearing on any answer.
    pub(super) far_future: FarFuture,
}

/// What it takes to forget a record without reading it.
pub(super) struct Contents {
    earliest_deadline: u64,
    weight: u64,
    fingerprints: SmallVec<[u32; 4]>,
}

impl Index {
    pub(super) fn add(&mut self, record: Record, outcomes: &List, weight: u64) {
        let contents = Contents {
            weight,
            earliest_deadline: outcomes.deadlines().fold(record.0, u64::min),
            fingerprints: SmallVec::from_slice(outcomes.fingerprints()),
        };
        self.insert(record, contents);
    }

    pub(super) fn insert(&mut self, record: Record, contents: Contents) {
        for &print in &contents.fingerprints {
            self.outcomes.insert(print, record);
        }
        self.records.insert(record, contents);
    }

    /// Removes a record whose deadlines have all passed, if there is one. Unless it was distant,
    /// `removed` gets what it takes to insert it again.
    pub(super) fn pop_before(
        &mut self,
        unix_micros: u64,
        removed: &mut Vec<(Record, Contents)>,
    ) -> Option<Outline> {
        let first = self.first().filter(|first| first.0 < unix_micros)?;
        let Some(contents) = self.records.remove(&first) else {
            return self.far_future.pop_first();
        };
        let outline = self.unhash(first, &contents);
        removed.push((first, contents));
        Some(outline)
    }

    /// Whether no change to it takes long, and each can be undone.
    pub(super) fn is_light(&self) -> bool {
        self.outcomes.len() <= MAX_LIGHT_OUTCOMES && self.far_future.len() == 0
    }

    /// Looks up all of an entry's ids in one short loop, so that their misses of the processor's cache overlap.
    pub(crate) fn warm(&self, writes: Writes<'_>) {
        if !self.is_light() {
            let prints: SmallVec<[u32; 256]> =
                writes.filter_map(|it| it?.id.map(fingerprint)).collect();
            black_box(prints.iter().flat_map(|&print| self.outcomes.candidates(print)).count());
        }
    }

    /// Shrinks what a jump of the clocks has left, or is leaving, given an entry's time.
    pub(crate) fn pack_distant(&mut self, unix_micros: u64) {
        let is_distant = |record: &Record| record.0.saturating_sub(unix_micros) > NEAR_MICROS;
        while let Some(last) = self.records.last_entry().filter(|it| is_distant(it.key())) {
            let (record, contents) = last.remove_entry();
            let outline = self.unhash(record, &contents);
            self.far_future.add(outline, &contents.fingerprints);
        }
    }

    fn unhash(&mut self, record: Record, contents: &Contents) -> Outline {
        for &print in &contents.fingerprints {
            self.outcomes.remove(print, record);
        }
        Outline::new(
            record,
            contents.earliest_deadline,
            contents.fingerprints.len(),
            contents.weight,
        )
    }

    /// The records that may hold the outcome with this fingerprint.
    pub(super) fn candidates(&self, print: u32) -> impl Iterator<Item = Record> {
        self.outcomes.candidates(print).chain(self.far_future.candidates(print))
    }

    fn first(&self) -> Option<Record> {
        let near = self.records.keys().next().copied();
        near.into_iter().chain(self.far_future.first().map(Outline::record)).min()
    }

    /// The time after which the first record can be forgotten.
    pub(crate) fn first_deadline(&self) -> Option<u64> {
        self.first().map(|(latest, _)| latest)
    }

    /// Roughly the memory that it holds. The nodes of a tree are about half full.
    pub(crate) fn bytes(&self) -> usize {
        let records = (self.records.len() + 8) * 2 * size_of::<(Record, Contents)>();
        let outcomes = self.outcomes.bytes() + self.outcomes.len() * size_of::<u32>();
        records + outcomes + self.far_future.bytes()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.first().is_none()
    }
}
