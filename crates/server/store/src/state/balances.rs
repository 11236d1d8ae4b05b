//! The latest values of as many numbers as fit. Every write passes through it, and `warming` loads the rest.
//!
//! Each posting reads a number. The block cache serves that badly: every flush and merge puts the
//! busiest numbers into new blocks, which must all be read from the disk again.
//!
//! It is set-associative, so a number is forgotten only to make room for one other, and all the memory holds numbers.

use parking_lot::Mutex;
use std::{
    hash::{BuildHasher, RandomState},
    mem,
};

/// So many that growing one holds its lock only for a moment.
const SHARDS: usize = 4096;
/// With half of the slots in use, one number in a thousand finds its set full.
const WAYS: usize = 16;

/// A key's hash. It is 128 bits long and secretly keyed, so no two keys share one.
type Name = [u64; 2];
const VACANT: Name = [0; 2];

/// The most lately used comes first, and vacant slots last.
type Set = [(Name, i64); WAYS];

pub(super) struct Balances {
    hashers: [RandomState; 2],
    shards: Box<[Mutex<Shard>]>,
    /// Of one shard.
    max_sets: usize,
}

/// It grows whenever a set is full, so a small store takes little memory.
#[derive(Default)]
struct Shard(Vec<Set>);

impl Balances {
    /// Returns it, and the part of `max_bytes` that it may come to use.
    pub(super) fn within(max_bytes: usize) -> (Balances, usize) {
        let max_sets = max_bytes / SHARDS / size_of::<Set>();
        let shards = (0..SHARDS).map(|_| Mutex::default()).collect();
        let balances = Balances { hashers: Default::default(), shards, max_sets };
        (balances, max_sets * SHARDS * size_of::<Set>())
    }

    /// The most numbers that it can hold.
    pub(super) fn capacity(&self) -> usize {
        SHARDS * self.max_sets * WAYS
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (name, shard) = self.find(key);
        let number = shard.lock().touch(name)?[0].1;
        Some(number.to_string().into_bytes())
    }

    /// Notes what `key` now holds. Calls for one key must not overlap a change to it.
    pub(super) fn set(&self, key: &[u8], value: Option<&[u8]>) {
        let (number, (name, shard)) = (value.and_then(parse), self.find(key));
        let mut shard = shard.lock();
        match (shard.touch(name), number) {
            (Some(set), Some(number)) => set[0].1 = number,
            (Some(set), None) => {
                set[0].0 = VACANT;
                set.rotate_left(1);
            }
            (None, Some(number)) => shard.insert(name, number, self.max_sets),
            (None, None) => {}
        }
    }

    /// The same, for a value from the disk. One that it holds already is left as it is.
    pub(super) fn offer(&self, key: &[u8], value: &[u8]) {
        let Some(number) = parse(value) else { return };
        let (name, shard) = self.find(key);
        let mut shard = shard.lock();
        if shard.touch(name).is_none() {
            shard.insert(name, number, self.max_sets);
        }
    }

    fn find(&self, key: &[u8]) -> (Name, &Mutex<Shard>) {
        let [first, second] = self.hashers.each_ref().map(|hasher| hasher.hash_one(key));
        ([first, second | 1], &self.shards[first as usize % SHARDS])
    }
}

impl Shard {
    fn set_of(&mut self, name: Name) -> Option<&mut Set> {
        let place = (u128::from(name[1]) * self.0.len() as u128) >> 64;
        self.0.get_mut(place as usize)
    }

    /// If it holds `name`, moves that to the front of its set, and returns the set.
    fn touch(&mut self, name: Name) -> Option<&mut Set> {
        let set = self.set_of(name)?;
        let way = set.iter().position(|slot| slot.0 == name)?;
        set[..=way].rotate_right(1);
        Some(set)
    }

    /// It must not hold `name` already.
    fn insert(&mut self, name: Name, number: i64, max_sets: usize) {
        while self.0.len() < max_sets
            && self.set_of(name).is_none_or(|set| set[WAYS - 1].0 != VACANT)
        {
            let larger = vec![Set::default(); (2 * self.0.len()).clamp(1, max_sets)];
            let smaller = mem::replace(&mut self.0, larger);
            for &(name, number) in smaller.iter().flatten().rev().filter(|it| it.0 != VACANT) {
                self.push(name, number);
            }
        }
        self.push(name, number);
    }

    /// In place of the least lately used of its set.
    fn push(&mut self, name: Name, number: i64) {
        let Some(set) = self.set_of(name) else { return };
        set.rotate_right(1);
        set[0] = (name, number);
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
        let (balances, _) = Balances::within(SHARDS * size_of::<Set>());
        let texts = ["0", "-7", "07", "12", "+1", "-0", "x", "", "9223372036854775808"];
        let mut latest = std::collections::HashMap::new();
        for _ in 0..300_000 {
            let key = rand::random_range(0..100_000_u32).to_be_bytes();
            if let Some(value) = balances.get(&key) {
                assert_eq!(latest[&key], Some(&value[..]));
            }
            let value = texts.get(rand::random_range(0..=texts.len())).map(|it| it.as_bytes());
            balances.set(&key, value);
            latest.insert(key, value);
        }
        balances.set(b"key", Some(b"-7"));
        assert_eq!(balances.get(b"key").as_deref(), Some(&b"-7"[..]));
    }

    #[test]
    fn numbers_that_fill_half_of_it_stay_however_often_they_are_written() {
        let (balances, bytes) = Balances::within(16 << 20);
        let keys = || (0..balances.capacity() / 2).map(usize::to_be_bytes);
        keys().chain(keys()).for_each(|key| balances.set(&key, Some(b"1")));
        assert!(keys().filter(|key| balances.get(key).is_none()).count() < keys().count() / 300);
        let sets: usize = balances.shards.iter().map(|it| it.lock().0.capacity()).sum();
        assert!(sets * size_of::<Set>() <= bytes && bytes <= 16 << 20);
    }
}
