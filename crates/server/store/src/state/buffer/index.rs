//! Finds the keys of a group that has too many in a layer to go through them all.
//!
//! Nearly every access is to a single key, and goes through a hash table. Only scans need order. So
//! new keys are only listed, and sorted once they make up a run.

use super::{
    arena::{Arena, Place},
    order::{Numbered, sort},
    write::{Span, prefix_of},
};
use hashbrown::{HashTable, hash_table::Entry};
use itertools::Either;
use std::ops::Range;

/// A scan must search every run, and sort what it wants of the keys that are not yet in one.
const RUN_KEYS: usize = if cfg!(test) { 64 } else { 2048 };
/// What each key takes, with room to grow.
pub(super) const KEY_BYTES: usize = 32;

/// Keys are numbered as they first appear.
#[derive(Default)]
pub(super) struct Index {
    /// Each key's hash is kept, so that the table grows without reading the keys.
    numbers: HashTable<(u32, u32)>,
    latest: Vec<Place>,
    /// The numbers of the first keys, in sorted runs.
    runs: Vec<u32>,
    /// The first bytes of each further key. A scan passes over most by these, without a miss of the cache for each.
    unsorted_prefixes: Vec<u64>,
}

impl Index {
    pub(super) fn get(&self, hash: u64, key: &[u8], arena: &Arena) -> Option<Place> {
        let place = |&(_, number): &(u32, u32)| self.latest[number as usize];
        let is_it = |it: &(u32, u32)| it.0 == hash as u32 && arena.change(place(it)).0 == key;
        self.numbers.find(spread(hash as u32), is_it).map(place)
    }

    pub(super) fn set(&mut self, hash: u64, key: &[u8], place: Place, arena: &Arena) {
        let (Index { numbers, latest, .. }, hash) = (&mut *self, hash as u32);
        let is_it = |it: &(u32, u32)| it.0 == hash && arena.change(latest[it.1 as usize]).0 == key;
        match numbers.entry(spread(hash), is_it, |it| spread(it.0)) {
            Entry::Occupied(known) => return latest[known.get().1 as usize] = place,
            Entry::Vacant(new) => _ = new.insert((hash, latest.len() as u32)),
        }
        latest.push(place);
        self.unsorted_prefixes.push(prefix_of(key));
        if self.unsorted().len() == RUN_KEYS {
            let run = self.sorted(self.unsorted(), arena);
            self.runs.extend(run);
            self.unsorted_prefixes.clear();
        }
    }

    /// The latest changes within `span`, in several ascending runs.
    pub(super) fn runs(
        &self,
        span: Span<'_>,
        arena: &Arena,
    ) -> impl Iterator<Item = impl DoubleEndedIterator<Item = Place> + ExactSizeIterator> {
        let key = move |number: &u32| arena.change(self.latest[*number as usize]).0;
        let older = self.runs.chunks(RUN_KEYS).map(move |run| {
            let rest = &run[run.partition_point(|it| span.begins_after(key(it)))..];
            let is_within = |it: &u32| span.ends_after(key(it));
            // Keys that are ordered by time leave most runs with none in a span.
            let count = rest
                .first()
                .filter(|it| is_within(it))
                .map_or(0, |_| rest.partition_point(is_within));
            Either::Left(rest[..count].iter().copied())
        });
        let (prefixes, unsorted) = (span.prefixes(), self.unsorted().zip(&self.unsorted_prefixes));
        let near = unsorted.filter(|(_, prefix)| prefixes.contains(prefix)).map(|(it, _)| it);
        let newest = self.sorted(near.filter(|it| span.contains(key(it))), arena);
        let all = older.chain([Either::Right(newest.into_iter())]);
        all.map(|run| run.map(|number| self.latest[number as usize]))
    }

    fn unsorted(&self) -> Range<u32> {
        self.runs.len() as u32..self.latest.len() as u32
    }

    fn sorted(&self, numbers: impl Iterator<Item = u32>, arena: &Arena) -> Vec<u32> {
        let numbered = |number| Numbered::new(number, arena.change(self.latest[number as usize]));
        let mut changes = Vec::from_iter(numbers.map(numbered));
        sort(&mut changes);
        changes.iter().map(|it| it.number).collect()
    }
}

/// A hash table looks at both the highest bits and the lowest.
fn spread(hash: u32) -> u64 {
    u64::from(hash) * ((1 << 32) + 1)
}
