//! Wherever a bad block falls, a copy is either read rightly or known to be unreadable.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::Options;
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, time::Instant};
use tempfile::tempdir;

const GROUPS: u64 = 6;
const KEYS: u32 = 1_500;
type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

#[test]
fn no_key_returns_or_goes_missing_as_a_damaged_file_is_rewritten() {
    (0..4).for_each(trial);
}

#[test]
fn a_file_goes_with_the_copies_that_cannot_be_read_wherever_it_is_damaged() {
    (0..6).for_each(salvage);
}

fn salvage(seed: u64) {
    let (directory, random) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
    let mut expected = BTreeMap::from_iter((0..2 * GROUPS).map(|group| (group, Contents::new())));
    let options = || Options { reserve_bytes: [16 << 20, 1 << 30][seed as usize % 2], ..small() };
    let node = Node::open_with(&directory, options()).unwrap();
    (0..4).for_each(|_| write_run(&node, &mut expected, random));
    drop(node);
    let mut tables = files(directory.path().join("state"), ".sst");
    tables.retain(|table| table.metadata().unwrap().len() > 30_000);
    let table = &tables[random.random_range(0..tables.len())];
    let bytes = table.metadata().unwrap().len() as usize;
    let places = [0..1_000, 0..bytes, bytes - 2_500..bytes];
    flip_byte(table, random.random_range(places[seed as usize % 3].clone()));

    let node = Node::open_with(&directory, options()).unwrap();
    let mut is_spared = true;
    for group in 0..2 * GROUPS {
        if !is_read_rightly(&node, group, &expected[&group], random, seed) {
            node.state.destroy(group);
            expected.remove(&group);
            is_spared = false;
        }
    }
    // A merge may have left the table behind, and not every byte matters.
    eventually(|| node.state.cleanup().cleanups_pending() == 0 && (is_spared || !table.exists()));
    drop(node);
    let node = Node::open_with(&directory, options()).unwrap();
    for (&group, contents) in &expected {
        assert!(is_read_rightly(&node, group, contents, random, seed), "seed {seed}: {group}");
    }
}

fn trial(seed: u64) {
    let (directory, random) = (tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
    let mut expected = BTreeMap::from_iter((0..GROUPS).map(|group| (group, Contents::new())));
    // With the smaller reserve, a run has several files.
    let options = || Options { reserve_bytes: [16 << 20, 1 << 30][seed as usize % 2], ..small() };
    let node = Node::open_with(&directory, options()).unwrap();
    (0..4).for_each(|_| write_run(&node, &mut expected, random));
    drop(node);
    // Data blocks come first, and take up most of a file.
    let mut tables = files(directory.path().join("state"), ".sst");
    tables.retain(|table| table.metadata().unwrap().len() > 30_000);
    let table = &tables[random.random_range(0..tables.len())];
    flip_byte(table, random.random_range(0..table.metadata().unwrap().len() as usize * 8 / 10));

    for _ in 0..2 {
        let node = Node::open_with(&directory, options()).unwrap();
        for _ in 0..2 {
            for group in Vec::from_iter(expected.keys().copied()) {
                let is_read = is_read_rightly(&node, group, &expected[&group], random, seed);
                if !is_read || random.random_ratio(1, 10) {
                    node.state.destroy(group);
                    expected.remove(&group);
                }
            }
            write_run(&node, &mut expected, random);
            // Some files can never be rewritten.
            let began = Instant::now();
            eventually(|| {
                node.state.cleanup().cleanups_pending() == 0 || began.elapsed().as_secs() > 2
            });
        }
        for (&group, contents) in &expected {
            is_read_rightly(&node, group, contents, random, seed);
        }
    }
}

/// Overwrites and deletes some keys of most groups, and flushes them.
fn write_run(node: &Node, expected: &mut BTreeMap<GroupId, Contents>, random: &mut StdRng) {
    for (&group, contents) in expected {
        let mut changes = BTreeMap::new();
        for _ in 0..[0, 3, 400, 900][random.random_range(0..4)] {
            let mut value = vec![0; 100];
            random.fill_bytes(&mut value);
            let key = random.random_range(0..KEYS).to_be_bytes().to_vec();
            changes.insert(key, random.random_ratio(2, 3).then_some(value));
        }
        for (key, value) in changes.clone() {
            _ = match value {
                Some(value) => contents.insert(key, value),
                None => contents.remove(&key),
            };
        }
        let changes = changes.into_iter().map(|(key, value)| (key, value.map(Into::into)));
        node.state.write(group, &applied(2), &Vec::from_iter(changes));
    }
    node.flush();
}

/// False if the copy is unreadable. Panics at a wrong answer.
fn is_read_rightly(
    node: &Node,
    group: GroupId,
    expected: &Contents,
    random: &mut StdRng,
    seed: u64,
) -> bool {
    let (state, copy) = (&node.state, CopyId::BOOTSTRAP);
    let mut frozen = Contents::new();
    let mut reader = state.snapshot(group).unwrap();
    let read = reader.read_on(&mut |key, value| frozen.insert(key.into(), value.into()).is_none());
    assert!(read.is_err() || frozen == *expected, "seed {seed}: snapshot of {group}");
    for round in 0..12 {
        let low = if round == 0 { 0 } else { random.random_range(0..KEYS) };
        let high = if round == 0 { KEYS } else { random.random_range(low..KEYS) + 1 };
        let [start, end] = [low, high].map(|it| it.to_be_bytes().to_vec());
        let mut found = [Vec::new(), Vec::new()];
        let [forwards, backwards] = &mut found;
        state.scan(group, copy, &start, &end, &mut |key, value| {
            forwards.push((key.to_vec(), value.to_vec()));
            true
        });
        state.scan_reverse(group, copy, &start, &end, &mut |key, value| {
            backwards.push((key.to_vec(), value.to_vec()));
            true
        });
        backwards.reverse();
        let value = state.get(group, copy, &start);
        if state.is_unreadable(group) {
            return false;
        }
        assert_eq!(value.as_deref(), expected.get(&start).map(|it| &it[..]), "seed {seed}");
        let wanted = Vec::from_iter(
            expected.range(start..end).map(|(key, value)| (key.clone(), value.clone())),
        );
        assert!(found.iter().all(|it| *it == wanted), "seed {seed}: scan of {group}");
    }
    read.is_ok()
}
