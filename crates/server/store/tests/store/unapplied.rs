//! Entries that wait long to be applied, as those of a condemned copy do, and so are in checkpoints.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{Options, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, fs, path::Path};
use tempfile::tempdir;

const MIB: usize = 1 << 20;

/// Entry `index`, which does not compress.
fn noise(index: u64, bytes: usize) -> Tail {
    let (mut record, mut data) = (tail(index, 0), vec![0; bytes]);
    rand::fill(&mut data[..]);
    record.entries[0].data = data.into();
    record
}

/// Gives group 1 a copy, and 8 MiB of entries in a checkpoint.
fn save_entries(node: &Node, state: &Path) {
    node.fill(1, 100);
    (3..11).for_each(|index| node.sync(Write::Record(1, LogRecord::Tail(noise(index, MIB)))));
    eventually(|| size(state, ".sst") > 8 << 20);
}

#[test]
fn a_full_disk_gets_back_the_room_of_entries_that_a_snapshot_has_replaced() {
    for is_restarted in [false, true] {
        let directory = tempdir().unwrap();
        let open = || Node::open_with(&directory, Options { reserve_bytes: 1 << 60, ..small() });
        let (mut node, state) = (open().unwrap(), directory.path().join("state"));
        save_entries(&node, &state);
        if is_restarted {
            drop(node);
            node = open().unwrap();
        }
        let snapshot = Applied { position: applied(20).position, ..node.stage(1, 1) };
        let restore = Some(Box::new(snapshot.clone()));
        let record = Tail { restore, entries: <_>::default(), ..tail(21, 0) };
        node.sync(Write::Record(1, LogRecord::Tail(record)));
        node.state.install(1, &snapshot);
        eventually(|| size(&state, ".sst") < 1 << 20);
    }
}

/// Or a checkpoint could be larger than what is free, and its file too large for any merge.
#[test]
fn checkpoints_write_each_entry_once_and_in_files_of_the_usual_size() {
    let directory = tempdir().unwrap();
    let options = Options { reserve_bytes: 64 << 20, ..small() };
    let (node, state) =
        (Node::open_with(&directory, options).unwrap(), directory.path().join("state"));
    let mut sizes = BTreeMap::new();
    node.fill(1, 100);
    for index in 3..19 {
        node.sync(Write::Record(1, LogRecord::Tail(noise(index, MIB))));
        eventually(|| {
            node.flush();
            let tables = files(&state, ".sst").into_iter();
            sizes.extend(tables.filter_map(|it| Some((it.clone(), fs::metadata(it).ok()?.len()))));
            size(&state, ".sst") > (index - 2) << 20
        });
    }
    let largest = sizes.into_values().max().unwrap();
    assert!(largest < 4 << 20, "a file had {largest} bytes");
}

#[test]
fn a_restart_finds_the_entries_that_were_last_written_whatever_checkpoints_held() {
    for seed in 0..4 {
        let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(seed));
        // A disk that is short of room also saves records between checkpoints.
        let reserve_bytes = if seed % 2 == 0 { 1 << 60 } else { 64 << 20 };
        let options = Options { reserve_bytes, checkpoint_bytes: 256 << 10, ..small() };
        let open = || Node::open_with(&directory, options.clone()).unwrap();
        let (mut node, mut log, mut done) = (open(), BTreeMap::new(), 2);
        node.fill(1, 1);
        for _ in 0..12 {
            for _ in 0..random.random_range(1..20) {
                let next = log.last_key_value().map_or(done, |(&index, _)| index) + 1;
                let index = match random.random_range(0..8) {
                    0 if next > done + 1 => {
                        done = random.random_range(done + 1..next);
                        node.state.write(1, &applied(done), &[]);
                        log = log.split_off(&(done + 1));
                        continue;
                    }
                    1 => random.random_range(done + 1..=next),
                    _ => next,
                };
                let record = noise(index, random.random_range(0..100_000));
                log.split_off(&index);
                log.insert(index, record.entries[0].clone());
                node.sync(Write::Record(1, LogRecord::Tail(record)));
            }
            node.flush();
            drop(node);
            node = open();
            let Tail { first_index, entries, .. } = node.recovered_tail(1);
            let found = BTreeMap::from_iter((*first_index..).zip(entries.iter().cloned()));
            assert!(found == log, "seed {seed}: {:?} for {:?}", found.keys(), log.keys());
        }
    }
}
