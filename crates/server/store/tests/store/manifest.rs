//! The state store may lose the end of its history only if the log has recorded none of that.

use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{Mark, OpenError, Write};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::mpsc,
};
use tempfile::{TempDir, tempdir};

const KEYS: u32 = 100;

fn manifest(directory: impl AsRef<Path>) -> PathBuf {
    let state = directory.as_ref().join("state");
    state.join(fs::read_to_string(state.join("CURRENT")).unwrap().trim_end())
}

fn length(file: &Path) -> usize {
    file.metadata().unwrap().len() as usize
}

fn copy_of(directory: &TempDir) -> TempDir {
    let copy = tempdir().unwrap();
    copy_tree(directory, &copy);
    copy
}

fn copy_running_state(directory: &TempDir, to: &TempDir) {
    fs::create_dir(to.path().join("state")).unwrap();
    for file in files(directory.path().join("state"), "") {
        // A merge may be deleting it.
        _ = fs::copy(&file, to.path().join("state").join(file.file_name().unwrap()));
    }
}

/// A store whose log names a copy of group 2 that no flush has followed, the store as it was before
/// that copy arrived, and the copy.
fn store_with_staged_copy() -> (TempDir, TempDir, CopyId) {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    node.fill(1, KEYS);
    node.flush();
    let before = tempdir().unwrap();
    copy_running_state(&directory, &before);
    let staged = node.stage(1, 2);
    let copy = staged.copy;
    let tail = Tail { restore: Some(Box::new(staged)), entries: <_>::default(), ..tail(3, 0) };
    node.sync(Write::Record(2, LogRecord::Tail(tail)));
    drop(node);
    (directory, before, copy)
}

#[test]
fn a_state_store_from_before_a_copy_that_the_log_names_is_reported() {
    let (directory, before, copy) = store_with_staged_copy();
    assert_eq!(Node::open(copy_of(&directory).path()).contents(2, copy).len(), KEYS as usize);
    copy_tree(before.path().join("state"), directory.path().join("state"));
    assert_damaged(&directory);
}

#[test]
fn no_damage_to_the_manifest_empties_a_copy_that_the_log_names() {
    let (directory, before, copy) = store_with_staged_copy();
    let (contents, start) = (fs::read(manifest(&directory)).unwrap(), length(&manifest(&before)));
    let flipped = (start..contents.len()).step_by(7).map(|offset| {
        let mut contents = contents.clone();
        contents[offset] ^= 0x20;
        contents
    });
    let shortened = (start..contents.len()).step_by(50).map(|end| contents[..end].to_vec());
    for damaged in flipped.chain(shortened) {
        let directory = copy_of(&directory);
        fs::write(manifest(&directory), damaged).unwrap();
        match Node::open_with(&directory, small()) {
            Ok(node) => assert_eq!(node.contents(2, copy).len(), KEYS as usize),
            Err(error) => assert!(matches!(error, OpenError::Damaged(_)), "{error:?}"),
        }
    }

    // This lengthens a record, which RocksDB takes for the end. It would delete the later tables.
    let tables = files(directory.path().join("state"), ".sst");
    flip_byte(&manifest(&directory), start + 5);
    assert_damaged(&directory);
    assert_eq!(files(directory.path().join("state"), ".sst"), tables);
}

#[test]
fn a_torn_write_to_the_manifest_costs_nothing() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    // The first and last key of each file make a sound record that spans two blocks.
    let key = |(section, byte)| [vec![section], vec![byte; 8_000]].concat();
    let sections = [section::ENTRIES, section::NUMBERS, section::OUTCOMES];
    let keys = sections.into_iter().flat_map(|section| [(section, 1), (section, 2)]).map(key);
    let changes: Vec<_> = keys.map(|key| (key, Some(vec![1].into()))).collect();
    node.state.write(1, &applied(2), &changes);
    node.flush();
    node.append(1, 3, 10);
    drop(node);

    // The manifest's own beginning stands for records that were being added. Some of their sectors
    // hold zeros, or whatever was on the disk before, and those that follow may be whole.
    let sound = fs::read(manifest(&directory)).unwrap();
    let holes = [0..40, 10..40, 10..50_000].into_iter();
    for (hole, filling) in holes.flat_map(|hole| [(hole.clone(), 0), (hole, 0x55)]) {
        let (torn, mut added) = (copy_of(&directory), sound.repeat(2));
        added[hole].fill(filling);
        fs::write(manifest(&torn), [&sound[..], &added].concat()).unwrap();
        for _ in 0..2 {
            let node = Node::open(&torn);
            assert_eq!(node.contents(1, CopyId::BOOTSTRAP).len(), changes.len());
            assert_eq!(node.recovered_tail(1).entries.len(), 1);
        }
    }
}

/// A destruction deletes the group's record, so only the flush itself can vouch for the tombstone.
#[test]
fn a_log_from_before_a_tombstone_that_was_carried_out_is_reported() {
    let (directory, before) = (tempdir().unwrap(), tempdir().unwrap());
    let node = Node::open(&directory);
    node.append(1, 2, 10);
    node.fill(1, KEYS);
    node.append(1, 3, 10);
    drop(node);
    copy_tree(directory.path().join("log"), &before);
    let node = Node::open(&directory);
    node.fill(1, KEYS);
    node.sync(Write::Record(1, LogRecord::Tombstone(REPLICA)));
    node.state.destroy(1);
    node.flush();
    drop(node);
    copy_tree(&before, directory.path().join("log"));
    let error = Node::open_with(&directory, small()).err();
    assert!(matches!(error, Some(OpenError::Damaged(_))), "{error:?}");
}

/// A quiet node may commit nothing for hours after the flush that holds a verdict.
#[test]
fn a_state_store_from_before_a_verdict_is_reported() {
    let (directory, before) = (tempdir().unwrap(), tempdir().unwrap());
    let node = Node::open(&directory);
    node.fill(1, KEYS);
    node.flush();
    node.append(1, 3, 10);
    copy_running_state(&directory, &before);
    let (sender, stored) = mpsc::channel();
    node.state.marks().amend_mark(1, CopyId::BOOTSTRAP, |_| Some(Mark::Stopped));
    node.state.engine().after_logged_flush(move || sender.send(()).unwrap());
    stored.recv_timeout(TIMEOUT).unwrap();
    drop(node);
    assert!(Node::open(copy_of(&directory).path()).recovered.groups[&1].is_quarantined);
    copy_tree(before.path().join("state"), directory.path().join("state"));
    assert_damaged(&directory);
}
