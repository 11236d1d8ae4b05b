use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::Options;
use std::{ops::Range, time::Duration};
use tempfile::{TempDir, tempdir};

fn open(directory: &TempDir) -> Node {
    let options = Options { deletion_timeout: Duration::from_millis(100), ..small() };
    Node::open_with(directory, options).unwrap()
}

fn table_bytes(directory: &TempDir) -> u64 {
    size(directory.path().join("state"), ".sst")
}

/// Puts random values of so many bytes, or deletes.
fn write(node: &Node, keys: Range<u32>, bytes: Option<usize>) {
    let value = || bytes.map(|bytes| (0..bytes).map(|_| rand::random::<u8>()).collect());
    let changes = Vec::from_iter(keys.map(|key| (key.to_be_bytes().to_vec(), value())));
    node.state.write(1, &applied(2), &changes);
}

#[test]
fn large_values_that_are_deleted_give_their_space_back_though_nothing_else_is_written() {
    let directory = tempdir().unwrap();
    let node = open(&directory);
    write(&node, 0..100, Some(60_000));
    node.flush();
    assert!(table_bytes(&directory) > 6_000_000);
    write(&node, 1..100, None);
    eventually(|| table_bytes(&directory) < 200_000);
    assert_eq!(node.contents(1, CopyId::BOOTSTRAP).len(), 1);
}

#[test]
fn a_queue_that_has_been_emptied_leaves_no_deletions_for_scans_to_pass() {
    let directory = tempdir().unwrap();
    let node = open(&directory);
    // A batch's put and deletion are flushed as a deletion with nothing beneath it.
    for batch in 0..3 {
        write(&node, batch * 50_000..(batch + 1) * 50_000, None);
        node.flush();
    }
    write(&node, 150_000..150_001, Some(1));
    node.flush();
    eventually(|| table_bytes(&directory) < 50_000);
    assert_eq!(node.contents(1, CopyId::BOOTSTRAP).len(), 1);
}
