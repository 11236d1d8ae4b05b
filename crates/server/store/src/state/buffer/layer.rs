//! One stripe's writes between two freezes.
//!
//! Nearly every access is to a single key, and goes through a hash table. Order is needed only by
//! scans and by the flush. So new keys are only listed, and sorted once they make up a run.

use super::{
    Value,
    arena::{Address, Arena},
    order::{Head, head, sort},
};
use hashbrown::HashTable;
use itertools::{Either, Itertools};
use std::{iter, mem, ops::Range, sync::LazyLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A scan must search every run, and sort what it wants of the keys that are not yet in one.
const RUN_KEYS: usize = if cfg!(test) { 64 } else { 2048 };
/// A slot and a place in the index, both with room to grow, and a slot in the flush.
const KEY_OVERHEAD_BYTES: usize = 80;

/// A key and its value. `None` is a deletion.
pub(in crate::state) type Change<'a> = (&'a [u8], Option<&'a [u8]>);
type Slot = (Head, Address);

#[derive(Default)]
pub(in crate::state) struct Layer {
    arena: Arena,
    /// Each key's hash is kept, so that the table grows without reading the keys.
    index: HashTable<(u32, Address)>,
    unsorted: Vec<Slot>,
    runs: Vec<Vec<Slot>>,
}

impl Layer {
    pub(super) fn bytes(&self) -> usize {
        self.arena.bytes() + self.slots() * KEY_OVERHEAD_BYTES
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.find(hash(key), key).map(|address| self.arena.value(address))
    }

    pub(super) fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        let hash = hash(key);
        if let Some(address) = self.find(hash, key) {
            return self.arena.replace(address, value);
        }
        let address = self.arena.add(key, value);
        self.index.insert_unique(spread(hash), (hash, address), |&(hash, _)| spread(hash));
        self.unsorted.push((head(key), address));
        if self.unsorted.len() == RUN_KEYS {
            sort(&mut self.unsorted, &|address| self.arena.key(address));
            self.runs.push(mem::take(&mut self.unsorted));
        }
    }

    /// Deletes a key that is only ever set once. If that was in this layer, neither is flushed.
    pub(super) fn delete_unique(&mut self, key: &[u8]) {
        let hash = hash(key);
        match self.find(hash, key) {
            Some(address) if self.arena.value(address).is_some() => {
                self.arena.withdraw(address);
                let entry = self.index.find_entry(spread(hash), |&it| it == (hash, address));
                entry.expect("it has just been found").remove();
            }
            _ => self.set(key, None),
        }
    }

    /// How many keys a walk through `range` would have to look at.
    pub(in crate::state) fn count(&self, range: Range<&[u8]>) -> usize {
        self.unsorted_within(range.clone()).count()
            + self.runs_within(range).map(<[Slot]>::len).sum::<usize>()
    }

    /// Each key, with a value that outlasts the layer.
    pub(in crate::state) fn ascending(
        &self,
        range: Range<&[u8]>,
    ) -> impl Iterator<Item = (&[u8], Value)> {
        self.walk(range, false)
    }

    pub(super) fn descending(&self, range: Range<&[u8]>) -> impl Iterator<Item = (&[u8], Value)> {
        self.walk(range, true)
    }

    fn walk(&self, range: Range<&[u8]>, reverse: bool) -> impl Iterator<Item = (&[u8], Value)> {
        let mut newest: Vec<_> = self.unsorted_within(range.clone()).collect();
        sort(&mut newest, &|address| self.arena.key(address));
        let keyed = |(_, address): Slot| (self.arena.key(address), address);
        let runs = self.runs_within(range).map(|run| Either::Left(run.iter().copied()));
        runs.chain([Either::Right(newest.into_iter())])
            .map(|mut run| {
                iter::from_fn(move || if reverse { run.next_back() } else { run.next() }).map(keyed)
            })
            .kmerge_by(move |a: &(&[u8], _), b: &(&[u8], _)| (a.0 < b.0) != reverse)
            .filter(|&(_, address)| !self.arena.is_withdrawn(address))
            .map(|(key, address)| (key, self.arena.share(address)))
    }

    fn unsorted_within(&self, range: Range<&[u8]>) -> impl Iterator<Item = Slot> {
        let (start, end) = (self.is_before(range.start), self.is_before(range.end));
        self.unsorted.iter().copied().filter(move |slot| !start(slot) && end(slot))
    }

    fn runs_within<'a>(&'a self, range: Range<&[u8]>) -> impl Iterator<Item = &'a [Slot]> {
        let (start, end) = (self.is_before(range.start), self.is_before(range.end));
        self.runs.iter().map(move |run| {
            let rest = &run[run.partition_point(&start)..];
            &rest[..rest.partition_point(&end)]
        })
    }

    fn is_before(&self, bound: &[u8]) -> impl Fn(&Slot) -> bool {
        let limit = head(bound);
        move |&(head, address)| head < limit || head == limit && self.arena.key(address) < bound
    }

    fn change(&self, address: Address) -> Option<Change<'_>> {
        let arena = &self.arena;
        (!arena.is_withdrawn(address)).then(|| (arena.key(address), arena.value(address)))
    }

    fn slots(&self) -> usize {
        self.runs.len() * RUN_KEYS + self.unsorted.len()
    }

    fn find(&self, hash: u32, key: &[u8]) -> Option<Address> {
        let is_it = |&(other, address): &_| other == hash && self.arena.key(address) == key;
        self.index.find(spread(hash), is_it).map(|&(_, address)| address)
    }
}

/// All the changes of layers that have no key in common, in order.
pub(in crate::state) fn in_order<'a>(layers: &[&'a Layer]) -> impl Iterator<Item = Change<'a>> {
    let mut all = Vec::with_capacity(layers.iter().map(|layer| layer.slots()).sum());
    for (number, layer) in (0_u32..).zip(layers) {
        let slots = layer.runs.iter().flatten().chain(&layer.unsorted);
        all.extend(slots.map(|&(head, address)| (head, (number, address))));
    }
    sort(&mut all, &|(number, address)| layers[number as usize].arena.key(address));
    all.into_iter().filter_map(|(_, (number, address))| layers[number as usize].change(address))
}

/// Seeded, since clients choose the keys.
fn hash(key: &[u8]) -> u32 {
    static SEED: LazyLock<u64> = LazyLock::new(rand::random);
    xxh3_64_with_seed(key, *SEED) as u32
}

/// A hash table looks at both the highest bits and the lowest.
fn spread(hash: u32) -> u64 {
    u64::from(hash) * ((1 << 32) + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::collections::BTreeMap;

    /// Keys share long prefixes, and some differ only in trailing zeros.
    fn random_key(random: &mut StdRng) -> Vec<u8> {
        let mut key = vec![random.random_range(0..2); [0, 14, 30, 100][random.random_range(0..4)]];
        key.extend((0..random.random_range(0..6)).map(|_| random.random_range(0..3_u8)));
        key
    }

    #[test]
    fn a_layer_behaves_as_an_ordered_map() {
        let random = &mut StdRng::seed_from_u64(1);
        let (mut layer, mut model) = (Layer::default(), BTreeMap::<_, Option<Vec<u8>>>::new());
        for step in 0..20_000 {
            let key = random_key(random);
            assert_eq!(layer.get(&key), model.get(&key).map(Option::as_deref));
            if step % 5 == 0 {
                layer.delete_unique(&key);
                if model.insert(key.clone(), None).flatten().is_some() {
                    model.remove(&key);
                }
            } else {
                let length = random.random_range(0..=[0, 8, 600, 9_000][step % 4]);
                let value =
                    (step % 7 > 0).then(|| (step..step + length).map(|it| it as u8).collect());
                layer.set(&key, value.as_deref());
                model.insert(key, value);
            }
            if step % 50 == 0 {
                let all = || model.iter().map(|(key, value)| (&key[..], value.as_deref()));
                let (start, end) = (random_key(random), random_key(random));
                let range = &start[..]..&end[..];
                let within = || {
                    all()
                        .filter(|(key, _)| range.contains(key))
                        .map(|(key, value)| (key, value.map(Into::into)))
                };
                assert!(layer.ascending(range.clone()).eq(within()));
                assert!(layer.descending(range.clone()).eq(within().rev()));
                assert!(layer.count(range.clone()) >= within().count());
                assert!(in_order(&[&layer]).eq(all()));
            }
        }
    }

    #[test]
    fn a_key_that_is_overwritten_again_and_again_takes_little_memory() {
        let mut layer = Layer::default();
        (0..10_000).for_each(|step| layer.set(b"key", Some(&vec![0; step % 400])));
        assert!(layer.bytes() < 4 << 10, "{}", layer.bytes());
    }
}
