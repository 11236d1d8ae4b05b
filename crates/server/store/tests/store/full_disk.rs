//! Deleting data gives its space back, on a disk that has no other way to get any.

use crate::fixture::*;
use bytes::Bytes;
use quillmark_model::*;
use quillmark_store::Options;
use tempfile::{TempDir, tempdir};

const LARGE_BYTES: usize = 200_000;
const LARGE_VALUES: u8 = 20;

/// No disk has this reserve.
fn open_full(directory: &TempDir) -> Node {
    Node::open_with(directory, Options { reserve_bytes: 1 << 50, ..small() }).unwrap()
}

fn set_large_keys(node: &Node, value: impl Fn() -> Option<Bytes>) {
    let changes: Vec<_> = (0..LARGE_VALUES).map(|key| (vec![0, 0xff, key], value())).collect();
    node.state.write(1, &applied(2), &changes);
    node.flush();
}

fn large_value() -> Option<Bytes> {
    Some((0..LARGE_BYTES).map(|_| rand::random::<u8>()).collect())
}

fn table_bytes(directory: &TempDir) -> u64 {
    size(directory.path().join("state"), ".sst")
}

#[test]
fn a_few_large_values_among_many_small_ones_are_freed() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.fill(1, 10_000);
    set_large_keys(&node, large_value);
    drop(node);
    let node = open_full(&directory);
    set_large_keys(&node, || None);
    eventually(|| table_bytes(&directory) < 2_000_000);
    assert_eq!(node.contents(1, CopyId::BOOTSTRAP).len(), 10_000);
}

#[test]
fn what_a_snapshot_kept_is_freed_once_it_ends_though_a_newer_one_is_open() {
    for (replacement, kept_bytes) in [(|| None, 0), (large_value, 4_000_000)] as [(fn() -> _, _); 2]
    {
        let directory = tempdir().unwrap();
        let node = open_full(&directory);
        set_large_keys(&node, large_value);
        node.fill(2, 0);
        let tables = files(directory.path().join("state"), ".sst").into_iter();
        let old = tables.max_by_key(|it| it.metadata().map_or(0, |it| it.len())).unwrap();
        let snapshot = node.state.snapshot(2);
        set_large_keys(&node, replacement);
        eventually(|| !old.exists());
        assert!(table_bytes(&directory) > kept_bytes + 4_000_000);

        let _newer = node.state.snapshot(2);
        drop(snapshot);
        eventually(|| table_bytes(&directory) < kept_bytes + 1_000_000);
    }
}
