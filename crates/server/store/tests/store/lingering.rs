use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::Options;
use std::{collections::BTreeSet, path::PathBuf, time::Duration};
use tempfile::{TempDir, tempdir};

const GROUPS: GroupId = 200;
const KEYS: u32 = 2_000;

fn removed() -> impl Iterator<Item = GroupId> {
    (5..GROUPS).step_by(10)
}

/// Those that hold entries.
fn large_files(directory: &TempDir) -> BTreeSet<PathBuf> {
    let all = files(directory.path().join("state"), ".sst").into_iter();
    all.filter(|it| it.metadata().is_ok_and(|it| it.len() > 1 << 20)).collect()
}

fn on_disk(node: &Node, group: GroupId) -> usize {
    node.contents(group, CopyId::BOOTSTRAP).len()
}

/// Removes a tenth of a store's groups, and sees that it rewrites nothing for that.
fn after_a_sparse_wave() -> (TempDir, Node) {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    (0..GROUPS).for_each(|group| node.fill(group, KEYS));
    node.flush();
    let before = large_files(&directory);
    removed().for_each(|group| node.state.destroy(group));
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    assert_eq!(large_files(&directory), before);
    assert_eq!(node.state.cleanup().lingering_copies(), removed().count());
    let bytes = removed().count() as u64 * u64::from(KEYS) * 100;
    assert!((bytes / 2..2 * bytes).contains(&node.state.cleanup().unpurged_bytes()));
    (directory, node)
}

fn await_purge(node: &Node, gone: impl Fn(GroupId) -> bool) {
    eventually(|| {
        node.state.cleanup().lingering_copies() == 0 && node.state.cleanup().cleanups_pending() == 0
    });
    assert_eq!(node.state.cleanup().unpurged_bytes(), 0);
    for group in 0..GROUPS {
        assert_eq!(on_disk(node, group), if gone(group) { 0 } else { KEYS as usize });
        assert!(!node.state.cleanup().is_listed(group, CopyId::BOOTSTRAP));
    }
}

#[test]
fn a_sparse_wave_rewrites_nothing_until_its_time_is_up_however_often_the_store_restarts() {
    let (directory, node) = after_a_sparse_wave();
    drop(node);
    let node = Node::open(&directory);
    assert_eq!(
        (node.state.cleanup().lingering_copies(), node.state.cleanup().cleanups_pending()),
        (20, 0)
    );
    drop(node);

    let options = Options { max_lingering: Duration::from_secs(1), ..small() };
    await_purge(&Node::open_with(&directory, options).unwrap(), |group| group % 10 == 5);
}

#[test]
fn nothing_lingers_on_a_disk_that_is_short_of_room() {
    let (directory, node) = after_a_sparse_wave();
    let options = Options { reserve_bytes: node.state.disk_space().total_bytes, ..small() };
    drop(node);
    await_purge(&Node::open_with(&directory, options).unwrap(), |group| group % 10 == 5);
}

#[test]
fn lingering_copies_are_purged_once_enough_have_joined_them() {
    let (_directory, node) = after_a_sparse_wave();
    (0..GROUPS).step_by(2).for_each(|group| node.state.destroy(group));
    await_purge(&node, |group| group % 10 == 5 || group % 2 == 0);
}

#[test]
fn merges_drop_lingering_copies_after_a_restart_too() {
    let (directory, node) = after_a_sparse_wave();
    drop(node);
    let node = Node::open(&directory);
    let deletions = Vec::from_iter((0..KEYS).map(|key| (key.to_be_bytes().to_vec(), None)));
    for group in (0..GROUPS).filter(|group| group % 10 != 5) {
        node.state.write(group, &applied(3), &deletions);
    }
    node.flush();
    eventually(|| removed().all(|group| on_disk(&node, group) == 0));
    eventually(|| node.state.cleanup().lingering_copies() == 0);
}
