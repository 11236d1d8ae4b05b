use crate::fixture::*;
use quillmark_store::{OpenError, Options, set_aside};
use std::fs;
use tempfile::tempdir;

#[test]
fn refuses_a_directory_that_is_not_its_to_use() {
    let directory = tempdir().unwrap();
    let error = |options| Node::open_with(&directory, options).err().unwrap();
    fs::write(directory.path().join("thesis.txt"), "").unwrap();
    assert!(matches!(error(small()), OpenError::Foreign { .. }));
    fs::remove_file(directory.path().join("thesis.txt")).unwrap();

    let node = Node::open(&directory);
    assert!(matches!(error(small()), OpenError::InUse));
    drop(node);
    assert!(matches!(error(Options { node: 2, ..small() }), OpenError::OtherNode { owner: 1 }));

    fs::write(directory.path().join("identity"), "quillmark 9\n").unwrap();
    assert!(matches!(error(small()), OpenError::UnknownFormat { found: 9 }));
}

#[test]
fn a_flipped_bit_in_the_identity_is_damage_and_not_another_node_or_format() {
    let directory = tempdir().unwrap();
    drop(Node::open(&directory));
    let path = directory.path().join("identity");
    let sound = fs::read(&path).unwrap();
    for offset in 0..memchr::memmem::find(&sound, b"checksum").unwrap() {
        let mut damaged = sound.clone();
        damaged[offset] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert_damaged(&directory);
    }
}

#[test]
fn a_first_start_that_was_cut_short_begins_again() {
    let directory = tempdir().unwrap();
    drop(Node::open(&directory));
    fs::rename(directory.path().join("identity"), directory.path().join("identity.new")).unwrap();
    fs::remove_file(directory.path().join("state/CURRENT")).unwrap();
    Node::open(&directory).append(1, 2, 10);
}

#[test]
fn what_is_set_aside_is_kept_until_dropped() {
    let directory = tempdir().unwrap();
    Node::open(&directory).append(1, 2, 10);
    set_aside(&directory).unwrap();
    assert!(directory.path().join("set-aside-1/log").exists());

    let node = Node::open(&directory);
    assert!(node.recovered.groups.is_empty());
    node.append(1, 2, 10);
    set_aside(&directory).unwrap();
    drop(node);
    // As if the process had died half way through the moves.
    fs::rename(directory.path().join("log"), directory.path().join("setting-aside/log")).unwrap();

    let node = Node::open(&directory);
    assert_eq!((node.recovered.groups.len(), node.recovered.syncs), (0, 0));
    assert!(directory.path().join("set-aside-2/state").exists());
    node.store.drop_set_aside();
    eventually(|| files(&directory, "").len() == 3);
}
