//! How much a snapshot reads of the files, where they hold much that it must pass over.

use crate::fixture::*;
use bytes::Bytes;
use quillmark_model::{Applied, Data};
use quillmark_store::{Options, SnapshotReader, decode_chunk};
use rand::Rng;
use std::{collections::BTreeMap, sync::mpsc};
use tempfile::{TempDir, tempdir};

const VALUES: u32 = 512;
const VALUE_BYTES: usize = 64 << 10;
/// About ten times what a snapshot reads at once.
const COPY_BYTES: u64 = VALUES as u64 * VALUE_BYTES as u64;
/// The files may hold the copy and as much that is dead, since the store can flush at any time.
/// To pass over the rest of them for each window would take more than five copies.
const MAX_READ_BYTES: u64 = 3 * COPY_BYTES;

type Contents = BTreeMap<Vec<u8>, Bytes>;

fn open(directory: &TempDir) -> Node {
    Node::open_with(directory, Options::new(1)).unwrap()
}

/// Sets `keys` to values that do not compress, all in one write.
fn write(node: &Node, keys: impl Iterator<Item = u32>) -> Contents {
    let value = || {
        let mut value = vec![0; VALUE_BYTES];
        rand::rng().fill(&mut value[..]);
        Bytes::from(value)
    };
    let contents: Contents = keys.map(|key| (key.to_be_bytes().to_vec(), value())).collect();
    let changes = contents.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
    node.state.write(1, &applied(2), &Vec::from_iter(changes));
    contents
}

/// From the disk or from the page cache.
fn bytes_read_by_thread() -> u64 {
    thread_io("rchar")
}

/// Checks all that `reader` shows, key by key and in chunks, and returns the most bytes that either read.
fn read_all(mut reader: SnapshotReader, expected: &Contents) -> u64 {
    let in_chunks = read_chunks(&mut reader, expected);
    reader.seek(&[]);
    let (before, mut expected) = (bytes_read_by_thread(), expected.iter());
    let is_all = reader.read_on(&mut |key, value| {
        assert!(expected.next().is_some_and(|it| it.0 == key && it.1 == value), "at {key:?}");
        true
    });
    assert!(is_all.unwrap() && expected.next().is_none());
    in_chunks.max(bytes_read_by_thread() - before)
}

fn read_chunks(reader: &mut SnapshotReader, expected: &Contents) -> u64 {
    let (before, mut expected) = (bytes_read_by_thread(), expected.iter());
    while let Some(chunk) = reader.next_chunk(256 << 10).unwrap() {
        for (key, value) in decode_chunk(&chunk).unwrap() {
            assert!(expected.next().is_some_and(|it| it.0 == key && it.1 == value), "at {key:?}");
        }
    }
    assert!(expected.next().is_none());
    bytes_read_by_thread() - before
}

#[test]
fn a_move_reads_and_stores_hardly_more_than_its_group() {
    let (source, target) = (tempdir().unwrap(), tempdir().unwrap());
    let (sender, receiver) = (open(&source), open(&target));
    let posting = |number: u32| {
        let key = format!("account {:04}, entry {number:08}", number / 45).into_bytes();
        (key, Bytes::from_iter(rand::random_iter().take(200)))
    };
    let contents: Contents = (0..9_200).map(posting).collect();
    let most =
        contents.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() as u64 * 11 / 10;
    let changes = contents.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
    sender.state.write(1, &applied(2), &Vec::from_iter(changes));
    sender.flush();
    let mut reader = sender.state.snapshot(1).unwrap();
    let read = read_chunks(&mut reader, &contents);
    assert!((most / 2..most).contains(&read), "it read {read} bytes, and may read {most}");

    let (mut staging, (done, is_done)) = (receiver.state.stage(1), mpsc::channel());
    reader.seek(&[]);
    while let Some(chunk) = reader.next_chunk(256 << 10).unwrap() {
        staging.write_chunk(&chunk).unwrap();
    }
    let copy = staging.copy();
    staging.finish(move || done.send(()).unwrap());
    is_done.recv().unwrap();
    receiver.state.install(1, &Applied { copy, ..applied(2) });
    let stored = receiver.state.snapshot(1).unwrap().stored_bytes();
    assert!((most / 2..most).contains(&stored), "it stored {stored} bytes, and may store {most}");
}

#[test]
fn a_reader_that_has_handed_on_its_copy_lets_another_read_ahead() {
    let directory = tempdir().unwrap();
    let node = open(&directory);
    let value = Bytes::from(vec![7; 1_000]);
    let changes = (0..1_000_u32).map(|key| (format!("{key:04}").into_bytes(), Some(value.clone())));
    node.state.write(1, &applied(2), &Vec::from_iter(changes));
    let begin = |_| {
        let mut reader = node.state.snapshot(1).unwrap();
        reader.read_ahead(256 << 10).unwrap();
        reader
    };
    let mut readers = Vec::from_iter((0..node.state.engine().max_readers_ahead()).map(begin));
    assert!(readers.iter().all(SnapshotReader::has_read_ahead) && !begin(0).has_read_ahead());
    while readers[0].next_chunk(256 << 10).unwrap().is_some() {}
    assert!(begin(0).has_read_ahead());
}

#[test]
fn a_snapshot_passes_only_once_over_what_was_flushed_after_it_began() {
    let directory = tempdir().unwrap();
    let node = open(&directory);
    let expected = write(&node, 0..VALUES);
    let reader = node.state.snapshot(1).unwrap();
    node.flush();
    let bytes = read_all(reader, &expected);
    assert!(bytes < MAX_READ_BYTES, "it read {bytes} bytes of a copy of {COPY_BYTES}");
}

#[test]
fn a_snapshot_passes_only_once_over_deleted_values_between_its_unflushed_ones() {
    let directory = tempdir().unwrap();
    let node = open(&directory);
    let deleted = write(&node, (0..VALUES).map(|key| 2 * key));
    node.flush();
    // It keeps merges from dropping the values.
    let _earlier = node.state.snapshot(1).unwrap();
    node.state.write(1, &applied(2), &Vec::from_iter(deleted.into_keys().map(|key| (key, None))));
    node.flush();
    let expected = write(&node, (0..VALUES).map(|key| 2 * key + 1));
    let bytes = read_all(node.state.snapshot(1).unwrap(), &expected);
    assert!(bytes < MAX_READ_BYTES, "it read {bytes} bytes of a copy of {COPY_BYTES}");
}

#[test]
fn a_snapshot_goes_on_past_more_unflushed_deletions_than_it_reads_at_once() {
    let directory = tempdir().unwrap();
    let node = open(&directory);
    let mut expected = write(&node, [0, 1, 2].into_iter());
    node.flush();
    let key = |number: u32| [&1_u32.to_be_bytes()[..], &number.to_be_bytes(), &[0; 1000]].concat();
    let deletions = (0..10_000).map(key).chain(expected.pop_first().map(|it| it.0));
    node.state.write(1, &applied(2), &Vec::from_iter(deletions.map(|key| (key, None))));
    expected.extend(write(&node, [3].into_iter()));
    let reader = node.state.snapshot(1).unwrap();
    let mut scanned = Vec::new();
    let mut note = |key: &[u8], _: &[u8]| {
        scanned.push(key.to_vec());
        true
    };
    reader.scan(&[0], &[0, 1], &mut note).unwrap();
    assert!(scanned.iter().eq(expected.keys()));
    read_all(reader, &expected);
}
