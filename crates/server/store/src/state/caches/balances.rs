//! The flushed values of as many numbers as fit. Every flush passes through it, and `warming` loads the rest.
//!
//! Each posting reads a number. The block cache serves that badly: every flush and merge puts the
//! busiest numbers into new blocks, which must all be read from the disk again.
//!
//! It lies beneath the buffer, so a write never touches it. A number may be in either of two sets,
//! so hardly any is forgotten until nearly all the memory holds numbers.

use crate::state::spin::lock_soon;
use parking_lot::Mutex;
use quillmark_scheduler::prefetch;
use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    mem,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

/// So many that growing one holds its lock only for a moment.
const SHARDS: usize = 4096;
const WAYS: usize = 16;
const UPDATES_AHEAD: usize = 8;
/// The bits of a tag which say that its slot is taken, and that it has been used lately.
const TAKEN: u32 = 2;
const USED: u32 = 1;

/// A key's hash. With the shard's number it is 106 bits long, and secretly keyed, so no two keys share one.
#[derive(Clone, Copy)]
struct Name {
    tag: u32,
    rest: u64,
}

/// A search reads the tags, which fill one cache line, and then only the slot that matches.
#[derive(Default, Clone)]
#[repr(C, align(64))]
struct Set {
    tags: [u32; WAYS],
    slots: [(u64, i64); WAYS],
}

pub(crate) struct Balances {
    hashers: [RandomState; 2],
    shards: Box<[Mutex<Shard>]>,
    /// Of one shard.
    max_sets: usize,
    /// Of all shards.
    sets: AtomicUsize,
    /// How many numbers have been forgotten for lack of room.
    evictions: AtomicUsize,
}

/// It grows whenever a number finds no room, so a small store takes little memory.
#[derive(Default)]
struct Shard(Vec<Set>);

/// Sets many numbers, whose waits for memory overlap. The last are set when it is dropped.
pub(crate) struct Updates<'a> {
    balances: &'a Balances,
    begun: VecDeque<(&'a Mutex<Shard>, Name, Option<i64>)>,
}

impl Balances {
    pub(super) fn within(max_bytes: usize) -> Balances {
        let max_sets = max_bytes / SHARDS / size_of::<Set>();
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        Balances {
            hashers: Default::default(),
            shards,
            max_sets,
            sets: 0.into(),
            evictions: 0.into(),
        }
    }

    /// The memory that it has taken. That never falls.
    pub(super) fn bytes(&self) -> usize {
        self.sets.load(Relaxed) * size_of::<Set>()
    }

    /// The most numbers that it can hold.
    pub(crate) fn capacity(&self) -> usize {
        SHARDS * self.max_sets * WAYS
    }

    /// Whether it has had to forget more than the few that bad luck explains.
    pub(crate) fn has_overflowed(&self) -> bool {
        self.evictions.load(Relaxed) > self.capacity() / 100
    }

    /// It finds nothing rather than wait for a lock.
    pub(crate) fn get(&self, key: &[u8]) -> Option<i64> {
        let (name, shard) = self.find(key);
        let mut shard = lock_soon(shard)?;
        shard.prefetch(name);
        let (set, way) = shard.find(name)?;
        set.tags[way] |= USED;
        Some(set.slots[way].1)
    }

    /// Notes what the files hold for `key`.
    pub(crate) fn set(&self, key: &[u8], value: Option<&[u8]>) {
        let (name, shard) = self.find(key);
        self.set_in(&mut shard.lock(), name, value.and_then(parse));
    }

    pub(crate) fn updates(&self) -> Updates<'_> {
        Updates { balances: self, begun: VecDeque::new() }
    }

    /// Like [`Balances::set`], for a number that is not in use. One that it holds already is left as it is.
    pub(crate) fn offer(&self, key: &[u8], value: &[u8]) {
        let Some(number) = parse(value) else { return };
        let (name, shard) = self.find(key);
        let mut shard = shard.lock();
        if shard.find(name).is_none() {
            self.set_in(&mut shard, Name { tag: name.tag & !USED, ..name }, Some(number));
        }
    }

    fn set_in(&self, shard: &mut Shard, name: Name, number: Option<i64>) {
        let before = shard.0.len();
        if shard.set(name, number, self.max_sets) {
            self.evictions.fetch_add(1, Relaxed);
        }
        if shard.0.len() > before {
            self.sets.fetch_add(shard.0.len() - before, Relaxed);
        }
    }

    fn find(&self, key: &[u8]) -> (Name, &Mutex<Shard>) {
        let [first, rest] = self.hashers.each_ref().map(|hasher| hasher.hash_one(key));
        let tag = (first >> 32) as u32 | TAKEN | USED;
        (Name { tag, rest }, &self.shards[first as usize % SHARDS])
    }
}

impl Updates<'_> {
    pub(crate) fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (name, shard) = self.balances.find(key);
        shard.lock().prefetch(name);
        self.begun.push_back((shard, name, value.and_then(parse)));
        self.finish_all_but(UPDATES_AHEAD);
    }

    fn finish_all_but(&mut self, count: usize) {
        for (shard, name, number) in self.begun.drain(..self.begun.len().saturating_sub(count)) {
            self.balances.set_in(&mut shard.lock(), name, number);
        }
    }
}

impl Drop for Updates<'_> {
    fn drop(&mut self) {
        self.finish_all_but(0);
    }
}

impl Shard {
    /// Asks for both sets whole, so that a search waits for memory only once.
    fn prefetch(&self, name: Name) {
        self.places(name).into_iter().flatten().for_each(|place| prefetch(&self.0[place]));
    }

    /// Returns whether another number was forgotten for it.
    fn set(&mut self, name: Name, number: Option<i64>, max_sets: usize) -> bool {
        match (self.find(name), number) {
            (Some((set, way)), Some(number)) => set.slots[way].1 = number,
            (Some((set, way)), None) => set.tags[way] = 0,
            (None, Some(number)) => return self.insert(name, number, max_sets),
            (None, None) => {}
        }
        false
    }

    /// `None` while it has no sets.
    fn places(&self, name: Name) -> Option<[usize; 2]> {
        let place = |bits: u32| ((u64::from(bits) * self.0.len() as u64) >> 32) as usize;
        (!self.0.is_empty()).then(|| [name.rest as u32, (name.rest >> 32) as u32].map(place))
    }

    fn find(&mut self, name: Name) -> Option<(&mut Set, usize)> {
        let (place, way) = self.places(name)?.into_iter().find_map(|place| {
            let Set { tags, slots } = &self.0[place];
            let is_it = |&way: &usize| tags[way] | USED == name.tag && slots[way].0 == name.rest;
            Some((place, (0..WAYS).find(is_it)?))
        })?;
        Some((&mut self.0[place], way))
    }

    /// The emptier of its two sets, and how many slots are vacant there.
    fn roomier(&self, name: Name) -> Option<(usize, usize)> {
        let vacant =
            |place: usize| (place, self.0[place].tags.iter().filter(|&&it| it == 0).count());
        self.places(name)?.map(vacant).into_iter().max_by_key(|it| it.1)
    }

    /// It must not hold `name` already.
    fn insert(&mut self, name: Name, number: i64, max_sets: usize) -> bool {
        if self.0.len() < max_sets && self.roomier(name).is_none_or(|(_, vacant)| vacant == 0) {
            let larger = vec![Set::default(); (self.0.len() * 4 / 3 + 1).min(max_sets)];
            let smaller = mem::replace(&mut self.0, larger);
            // Taken set by set, they would crowd the last of the new sets.
            for way in 0..WAYS {
                for Set { tags, slots } in smaller.iter().filter(|set| set.tags[way] != 0) {
                    self.insert(
                        Name { tag: tags[way], rest: slots[way].0 },
                        slots[way].1,
                        max_sets,
                    );
                }
            }
        }
        self.push(name, number)
    }

    fn push(&mut self, name: Name, number: i64) -> bool {
        let Some((place, vacant)) = self.roomier(name) else { return true };
        let set = &mut self.0[place];
        let way = set.way_for(name);
        (set.tags[way], set.slots[way]) = (name.tag, (name.rest, number));
        vacant == 0
    }
}

impl Set {
    /// A vacant slot, or else one that has not been used since all of them last had been.
    fn way_for(&mut self, name: Name) -> usize {
        if self.tags.iter().all(|tag| tag & USED != 0) {
            self.tags.iter_mut().for_each(|tag| *tag &= !USED);
        }
        let first = (name.tag >> 2) as usize;
        let ways = (first..first + WAYS).map(|way| way % WAYS);
        ways.min_by_key(|&way| self.tags[way] & (TAKEN | USED)).expect("a set has ways")
    }
}

/// `None` unless the number would be written just so again.
fn parse(text: &[u8]) -> Option<i64> {
    let is_padded = matches!(text, [b'+', ..] | [b'0', _, ..] | [b'-', b'0', ..]);
    str::from_utf8(text).ok()?.parse().ok().filter(|_| !is_padded)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_latest_value_or_none() {
        let balances = Balances::within(SHARDS * size_of::<Set>());
        let texts = ["0", "-7", "07", "12", "+1", "-0", "x", "", "9223372036854775808"];
        let mut latest = std::collections::HashMap::new();
        for _ in 0..300_000 {
            let key = rand::random_range(0..100_000_u32).to_be_bytes();
            if let Some(number) = balances.get(&key) {
                assert_eq!(latest[&key], Some(number.to_string().as_bytes()));
            }
            let value = texts.get(rand::random_range(0..=texts.len())).map(|it| it.as_bytes());
            balances.set(&key, value);
            latest.insert(key, value);
        }
        balances.set(b"key", Some(b"-7"));
        assert_eq!(balances.get(b"key"), Some(-7));
    }

    #[test]
    fn numbers_that_fill_nine_tenths_of_it_stay_however_often_they_are_written() {
        let balances = Balances::within(64 << 20);
        let keys = || (0..balances.capacity() / 10 * 9).map(usize::to_be_bytes);
        keys().chain(keys()).for_each(|key| balances.set(&key, Some(b"1")));
        assert!(keys().filter(|key| balances.get(key).is_none()).count() < keys().count() / 1000);
        assert!(!balances.has_overflowed());
        let sets: usize = balances.shards.iter().map(|it| it.lock().0.capacity()).sum();
        assert!(sets * size_of::<Set>() == balances.bytes() && balances.bytes() <= 64 << 20);
    }

    #[test]
    fn numbers_in_use_outlast_those_that_are_only_loaded() {
        let balances = Balances::within(SHARDS * size_of::<Set>());
        let used = || (0..balances.capacity() / 8).map(usize::to_be_bytes);
        used().for_each(|key| balances.set(&key, Some(b"1")));
        let others = (balances.capacity()..5 * balances.capacity()).map(usize::to_be_bytes);
        others.for_each(|key| balances.offer(&key, b"2"));
        assert!(used().all(|key| balances.get(&key) == Some(1)) && balances.has_overflowed());
    }
}
