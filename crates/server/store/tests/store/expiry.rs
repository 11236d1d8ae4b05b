//! History below a cutoff is hidden from frozen copies, and dropped by merges.

use crate::fixture::*;
use bytes::Bytes;
use quillmark_model::{CopyId, Data, GroupId, section::HISTORY};
use quillmark_store::SnapshotReader;
use tempfile::tempdir;

const PAGES: u64 = 4_000;

fn key(account: u8, rest: &[u8]) -> Vec<u8> {
    [&[HISTORY][..], &[account; 8], &[0, 1, account, 0], rest].concat()
}

fn fill(node: &Node, group: GroupId, account: u8) {
    let value = || Some((0..1_000).map(|_| rand::random::<u8>()).collect());
    let pages = (1..=PAGES).map(|time| (key(account, &time.to_be_bytes()), value()));
    node.state.write(group, &applied(2), &Vec::from_iter(pages));
}

fn cut_off(node: &Node, group: GroupId, account: u8, time: u64) {
    let value = Bytes::copy_from_slice(&time.to_be_bytes());
    node.state.write(group, &applied(3), &[(key(account, &[]), Some(value))]);
}

fn count_from(copy: &mut SnapshotReader, start: &[u8]) -> u64 {
    let mut count = 0;
    copy.seek(start);
    let is_all = copy.read_on(&mut |_, _| {
        count += 1;
        true
    });
    assert!(is_all.unwrap());
    count
}

#[test]
fn a_frozen_copy_shows_nothing_that_has_expired_wherever_it_is_read_from() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    [1, 2].into_iter().for_each(|account| fill(&node, 1, account));
    node.flush();
    cut_off(&node, 1, 1, PAGES - 10);
    let copy = &mut node.state.snapshot(1).unwrap();
    assert_eq!(count_from(copy, &[]), 1 + 10 + PAGES);
    assert_eq!(count_from(copy, &key(1, &77_u64.to_be_bytes())), 10 + PAGES);
}

#[test]
fn expired_history_leaves_the_disk_unasked_but_stays_for_a_copy_that_was_frozen_earlier() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    (1..=4).for_each(|group| fill(&node, group, 1));
    node.flush();
    let mut frozen = node.state.snapshot(1).unwrap();
    (1..=3).for_each(|group| cut_off(&node, group, 1, PAGES));
    node.flush();
    let stored = |group| node.contents(group, CopyId::BOOTSTRAP).len() as u64;
    eventually(|| [2, 3].map(stored) == [1, 1]);
    eventually(|| node.state.tables().usage().bytes < 9_000_000);
    assert_eq!((count_from(&mut frozen, &[]), stored(4)), (PAGES, PAGES));
}
