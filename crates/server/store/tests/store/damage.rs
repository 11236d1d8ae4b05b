//! Torn writes are dropped. Anything worse is reported, and reported again at the next start.
//!
//! These logs sync one commit at a time. What can happen when syncs overlap is in `gaps.rs`.

use crate::fixture::*;
use quillmark_model::{Data, LogRecord, Tail};
use quillmark_store::{Options, Write, set_aside};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, fs, ops::Range, path::PathBuf};
use tempfile::{TempDir, tempdir};

/// A closed store whose group 1 has entries `2..=last`. A power cut has taken its state hash, so
/// damage has to show in some other way.
fn store_with(last: u64, bytes: usize) -> TempDir {
    let directory = killed_store_with(last, bytes);
    fs::remove_file(state_hash(&directory)).unwrap();
    directory
}

fn killed_store_with(last: u64, bytes: usize) -> TempDir {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    (2..=last).for_each(|index| node.append(1, index, bytes));
    directory
}

fn state_hash(directory: &TempDir) -> PathBuf {
    directory.path().join("log/0/receipt")
}

fn log_files(directory: &TempDir) -> Vec<PathBuf> {
    files(directory.path().join("log/0"), ".commits")
}

/// Where the commit of an entry lies.
fn commit_of(directory: &TempDir, index: u64, bytes: usize) -> (PathBuf, Range<usize>) {
    let find = |file| {
        commit_around(&fs::read(&file).ok()?, &payload(index, bytes)).map(|bytes| (file, bytes))
    };
    log_files(directory).into_iter().find_map(find).unwrap()
}

/// The disk keeps any subset of the sectors of the write under way, over zeros or old entries.
#[test]
fn a_power_cut_loses_only_the_write_that_it_tears() {
    let (directory, mut random) = (store_with(1, 0), StdRng::seed_from_u64(1));
    let (mut last, mut torn) = (1, 0);
    for round in 0..60 {
        let node = Node::open(&directory);
        if round > 0 {
            let tail = node.recovered_tail(1);
            assert_eq!(tail.first_index + tail.entries.len() as u64 - 1, last);
        }
        for _ in 0..random.random_range(1..20) {
            last += 1;
            node.append(1, last, random.random_range(0..20_000));
            node.state.write(1, &applied(last - 1), &[]);
        }
        if round % 10 == 5 {
            node.flush();
            continue;
        }
        drop(node);
        // A start moves no file, so what a commit overwrites can be noted beforehand.
        let read = |file: PathBuf| (file.clone(), fs::read(file).unwrap());
        let mut before = BTreeMap::from_iter(log_files(&directory).into_iter().map(read));
        let noted = fs::read(state_hash(&directory)).unwrap();
        // Its contents are like no other entry's, not even one that was torn.
        let (name, bytes) = (1_000_000 + round, random.random_range(0..8000).max(15));
        let record = Tail { entries: tail(name, bytes).entries, ..tail(last + 1, 0) };
        let node = Node::open_with(&directory, Options { checkpoint_bytes: u64::MAX, ..small() });
        node.unwrap().sync(Write::Record(1, LogRecord::Tail(record)));
        // The sync never returned.
        fs::write(state_hash(&directory), noted).unwrap();
        let (file, _) = commit_of(&directory, name, bytes);
        if tear(&file, before.remove(&file).unwrap_or_default(), &mut random) {
            torn += 1;
        } else {
            last += 1;
        }
    }
    assert!(torn >= 30, "only {torn} writes were torn");
}

#[test]
fn a_crash_while_changing_files_loses_nothing() {
    let directory = store_with(30, 10_000);
    let oldest = fs::read(&log_files(&directory)[0]).unwrap();
    let mut last = 30;
    for spare in [vec![0; 256 << 10], oldest, vec![]] {
        let node = Node::open(&directory);
        let (full, mut noted) = (commit_of(&directory, last, 10_000).0, Vec::new());
        while commit_of(&directory, last, 10_000).0 == full {
            noted = fs::read(state_hash(&directory)).unwrap();
            last += 1;
            node.append(1, last, 10_000);
        }
        drop(node);
        // The spare got its name, but none of what was written to it.
        fs::write(commit_of(&directory, last, 10_000).0, spare).unwrap();
        fs::write(state_hash(&directory), noted).unwrap();
        last -= 1;
        assert_eq!(Node::open(&directory).recovered_tail(1).entries.len() as u64, last - 1);
    }
}

#[test]
fn any_damaged_byte_of_an_earlier_entry_is_reported() {
    let directory = store_with(6, 15);
    let (file, bytes) = commit_of(&directory, 3, 15);
    for offset in bytes {
        flip_byte(&file, offset);
        assert_damaged(&directory);
        flip_byte(&file, offset);
    }
    assert_eq!(Node::open(&directory).recovered_tail(1).entries.len(), 5);
}

#[test]
fn damage_to_an_older_file_is_reported() {
    let directory = store_with(60, 10_000);
    let (file, bytes) = &commit_of(&directory, 30, 10_000);
    let (contents, kept) = (fs::read(file).unwrap(), directory.path().join(".kept"));
    let last =
        (30..60).rev().find_map(|it| commit_around(&contents, &payload(it, 10_000))).unwrap();
    for offset in [0, 30, bytes.start + 5000, last.end - 1000, last.end - 1] {
        flip_byte(file, offset);
        assert_damaged(&directory);
        flip_byte(file, offset);
    }
    // Cut at the boundary between two entries, so that every checksum is right.
    fs::write(file, &contents[..last.start]).unwrap();
    assert_damaged(&directory);
    fs::rename(file, kept).unwrap();
    assert_damaged(&directory);
}

#[test]
fn a_damaged_header_of_the_newest_file_is_reported() {
    let directory = store_with(6, 15);
    flip_byte(&log_files(&directory)[0], 0);
    assert_damaged(&directory);
}

#[test]
fn any_damage_to_the_last_entry_is_reported_unless_the_power_failed_too() {
    let directory = killed_store_with(6, 15);
    let (file, bytes) = commit_of(&directory, 6, 15);
    let contents = fs::read(&file).unwrap();
    for offset in bytes {
        flip_byte(&file, offset);
        assert_damaged(&directory);
        fs::write(&file, &contents[..offset]).unwrap();
        assert_damaged(&directory);
        fs::write(&file, &contents).unwrap();
    }
    assert_eq!(Node::open(&directory).recovered_tail(1).entries.len(), 5);
}

#[test]
fn a_damaged_receipt_condemns_nothing() {
    let directory = killed_store_with(6, 15);
    let noted = fs::read(state_hash(&directory)).unwrap();
    for offset in 0..noted.len() {
        fs::write(state_hash(&directory), &noted).unwrap();
        flip_byte(&state_hash(&directory), offset);
        assert_eq!(Node::open(&directory).recovered_tail(1).entries.len(), 5);
    }
}

#[test]
fn a_damaged_last_entry_is_reported_if_it_was_applied() {
    let directory = store_with(6, 15);
    let node = Node::open(&directory);
    node.state.write(1, &applied(6), &[]);
    node.flush();
    drop(node);
    fs::remove_file(state_hash(&directory)).unwrap();
    let (file, bytes) = commit_of(&directory, 6, 15);
    flip_byte(&file, bytes.end - 15);
    assert_damaged(&directory);
}

#[test]
fn a_log_and_a_state_store_that_do_not_belong_together_are_reported() {
    let (stranger, old, new) = (store_with(9, 15), store_with(3, 15), tempdir().unwrap());
    copy_tree(&old, &new);
    let node = Node::open(&new);
    node.append(1, 4, 15);
    node.state.write(1, &applied(4), &[]);
    node.flush();
    node.append(1, 5, 15);
    drop(node);

    for part in ["log", "state"] {
        for source in [Some(&stranger), Some(&old), None] {
            let mixed = tempdir().unwrap();
            copy_tree(&new, &mixed);
            match source {
                Some(source) => copy_tree(source.path().join(part), mixed.path().join(part)),
                None => fs::remove_dir_all(mixed.path().join(part)).unwrap(),
            }
            match source {
                Some(source) if source.path() == old.path() => assert_damaged(&mixed),
                _ => assert_incomplete(&mixed),
            }
            set_aside(&mixed).unwrap();
            assert!(Node::open(&mixed).recovered.groups.is_empty());
        }
    }
}

#[test]
fn damage_to_the_state_stores_files_is_reported() {
    let directory = store_with(3, 15);
    let table = files(directory.path().join("state"), ".sst").remove(0);
    flip_byte(&table, 5);
    assert_damaged(&directory);
    fs::remove_file(table).unwrap();
    assert_damaged(&directory);
}
