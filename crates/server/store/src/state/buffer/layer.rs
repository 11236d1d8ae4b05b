//! One stripe's writes between two freezes.
//!
//! A write is copied whole, and linked to its group's last. Most groups have one or two, and a small
//! filter tells which keys they cannot hold. Only a group with many gets an index.

use super::{
    arena::{Address, Arena, Place},
    index::{self, Index},
    order::Numbered,
    pool::Pool,
    write::{Space, Span, Write, hash},
};
use crate::state::{
    changes::{SortKey, Value},
    keys::Table,
    merge::Direction,
};
use itertools::{Either, Itertools};
use quillmark_model::GroupId;
use rustc_hash::FxHashMap;
use std::iter;

/// The changes of sixteen postings. With more, a search would go through too many.
const MAX_CHAINED_CHANGES: u32 = 48;
const FILTER_WORDS: usize = 5;
/// What a flush takes to sort each.
const CHANGE_OVERHEAD_BYTES: usize = size_of::<Numbered>();

#[derive(Default)]
#[repr(C)]
pub(in crate::state) struct Layer {
    overhead_bytes: usize,
    arena: Arena,
    indexes: FxHashMap<(GroupId, Space), Index>,
}

/// One group's writes in a layer.
#[derive(Default, Clone, Copy)]
pub(super) struct Chain {
    /// A Bloom filter of their keys.
    filter: [u64; FILTER_WORDS],
    last: Address,
    changes: u32,
}

/// A way to read those.
#[derive(Clone, Copy)]
pub(in crate::state) struct View<'a> {
    layer: &'a Layer,
    group: GroupId,
    chain: Chain,
}

impl Chain {
    pub(super) fn is_empty(self) -> bool {
        self.changes == 0
    }

    fn is_indexed(self) -> bool {
        self.changes > MAX_CHAINED_CHANGES
    }
}

impl Layer {
    pub(super) fn bytes(&self) -> usize {
        self.arena.bytes() + self.overhead_bytes
    }

    pub(super) fn view(&self, group: GroupId, chain: Chain) -> View<'_> {
        View { layer: self, group, chain }
    }

    pub(super) fn add(&mut self, group: GroupId, chain: &mut Chain, write: Write<'_>, pool: &Pool) {
        let before = *chain;
        chain.last = self.arena.add(write, chain.last, pool);
        for (key, _) in write.parts().into_iter().flat_map(|(_, changes)| changes) {
            chain.changes += 1;
            if !chain.is_indexed() {
                let (word, bits) = filter_bits(hash(key));
                chain.filter[word] |= bits;
            }
        }
        self.overhead_bytes += (chain.changes - before.changes) as usize * CHANGE_OVERHEAD_BYTES;
        if chain.is_indexed() {
            self.index(group, chain.last, if before.is_indexed() { before.last } else { 0 });
        }
    }

    /// Indexes the write at `address`, after those between `indexed` and it.
    fn index(&mut self, group: GroupId, address: Address, indexed: Address) {
        let previous = self.arena.get(address).expect("it is in a chain").previous;
        if previous != indexed {
            self.index(group, previous, indexed);
        }
        let stored = self.arena.get(address).expect("it is in a chain");
        for (space, _) in stored.write.parts().into_iter().filter(|it| it.1 != <_>::default()) {
            let index = self.indexes.entry((group, space)).or_default();
            for (key, place) in stored.keys(space) {
                index.set(hash(key), key, place, &self.arena);
                self.overhead_bytes += index::KEY_BYTES;
            }
        }
    }

    /// In the order in which they were made.
    pub(super) fn writes(&self) -> impl Iterator<Item = Write<'_>> {
        self.arena.writes()
    }

    pub(super) fn end(&self) -> *const i8 {
        self.arena.end()
    }

    pub(super) fn give_back(self, pool: &Pool) {
        self.arena.give_back(pool);
    }
}

impl<'a> View<'a> {
    /// `None` if the key has not been changed.
    pub(super) fn get(self, space: Space, hash: u64, key: &[u8]) -> Option<Option<&'a [u8]>> {
        let (arena, (word, bits)) = (&self.layer.arena, filter_bits(hash));
        let place = match self.chain.is_indexed() {
            true => self.index(space)?.get(hash, key, arena)?,
            false if self.chain.filter[word] & bits != bits => return None,
            false => {
                let mut writes = arena.chain(self.chain.last);
                writes.find_map(|it| it.keys(space).filter(|it| it.0 == key).last())?.1
            }
        };
        Some(arena.change(place).1)
    }

    /// How many keys have been changed within `span`.
    pub(in crate::state) fn count(self, span: Span<'a>) -> usize {
        self.runs(span).map(|run| run.len()).sum()
    }

    /// Each such key, encoded, with a value that outlasts the layer. It asks no filter.
    pub(in crate::state) fn walk(
        self,
        span: Span<'a>,
        direction: Direction,
    ) -> impl Iterator<Item = (SortKey, Value)> {
        let (arena, reverse) = (&self.layer.arena, matches!(direction, Direction::Descending));
        self.runs(span)
            .map(move |mut run| {
                iter::from_fn(move || if reverse { run.next_back() } else { run.next() })
                    .map(|place| (arena.change(place), place))
            })
            .kmerge_by(move |a: &((&[u8], _), _), b: &((&[u8], _), _)| (a.0.0 < b.0.0) != reverse)
            .map(move |((key, value), place)| {
                let value = value.map(|value| arena.share(place, value));
                (Table::of(key).key(span.copy, key).into(), value)
            })
    }

    /// The latest changes within `span`, in ascending runs that have no key in common.
    fn runs(
        self,
        span: Span<'a>,
    ) -> impl Iterator<Item = impl DoubleEndedIterator<Item = Place> + ExactSizeIterator> {
        let (arena, space) = (&self.layer.arena, Space::Copy(span.copy));
        let chained = arena.chain(if self.chain.is_indexed() { 0 } else { self.chain.last });
        let mut few = Vec::new();
        for stored in chained {
            let newer = few.len();
            few.extend(stored.keys(space).filter(|it| span.contains(it.0)));
            few[newer..].reverse();
        }
        few.sort_by_key(|it| it.0);
        few.dedup_by_key(|it| it.0);
        let many = self.index(space).into_iter().flat_map(move |index| index.runs(span, arena));
        many.map(Either::Left).chain([Either::Right(few.into_iter().map(|it| it.1))])
    }

    fn index(self, space: Space) -> Option<&'a Index> {
        self.layer.indexes.get(&(self.group, space))
    }
}

/// A key has four bits of one word.
fn filter_bits(hash: u64) -> (usize, u64) {
    let [a, b, c, d, ..] = hash.to_le_bytes().map(|byte| 1 << (byte % 64));
    ((hash >> 32) as usize % FILTER_WORDS, a | b | c | d)
}
