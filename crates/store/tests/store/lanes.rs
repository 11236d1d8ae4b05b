//! Syncs overlap, so a crash can keep a later commit and lose an earlier one.

use crate::fixture::*;
use quillmark_model::{Data, Entry, LogRecord, Urgency};
use quillmark_store::{Job, Options, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    fs,
    path::{Path, PathBuf},
};
use tempfile::tempdir;

const LANES: u64 = 4;

/// Files are changed often, and the log is never cut.
fn open(directory: &Path) -> Node {
    let (log_file_bytes, checkpoint_bytes) = (8 << 10, u64::MAX);
    let options = Options { log_lanes: LANES, log_file_bytes, checkpoint_bytes, ..small() };
    Node::open_with(directory, options).unwrap()
}

/// Submits entry `index` of group 1, and waits until it is in some lane's file.
fn begin(node: &Node, directory: &Path, index: u64, random: &mut StdRng) -> (Entry, PathBuf) {
    let mut tail = tail(index, 0);
    tail.entries[0].data = (0..random.random_range(16..6000)).map(|_| random.random()).collect();
    let entry = tail.entries[0].clone();
    let write = Write::Record(1, LogRecord::Tail(tail));
    node.log.submit(vec![Job { write, urgency: Urgency::Quiet, then: 0 }]);
    let holds_entry = |lane: &PathBuf| {
        let newest = fs::read(files(lane, ".raftlog").pop().unwrap()).unwrap();
        memchr::memmem::find(&newest, &entry.data).is_some()
    };
    let mut lane = None;
    eventually(|| {
        lane = files(directory.join("log"), "").into_iter().find(holds_entry);
        lane.is_some()
    });
    (entry, lane.unwrap())
}

/// Puts a lane back as it is in `old`, a copy of the whole log.
fn restore(lane: &Path, old: &Path) {
    copy_tree(old.join(lane.file_name().unwrap()), lane);
}

#[test]
fn a_commit_that_overtook_a_lost_one_never_counts() {
    let (directory, old) = (tempdir().unwrap(), tempdir().unwrap());
    let (directory, old) = (directory.path(), old.path());
    let (mut random, mut kept, mut overtakers) = (StdRng::seed_from_u64(1), Vec::new(), 0);
    for round in 0..40 {
        let node = open(directory);
        let finishing = node.finishing.clone();
        let held = finishing.lock();
        let first = kept.len() as u64 + 2;
        kept.push(begin(&node, directory, first, &mut random).0);
        copy_tree(directory.join("log"), old);
        let in_flight: Vec<_> = (first + 1..first + LANES)
            .map(|index| begin(&node, directory, index, &mut random))
            .collect();
        drop(held);
        drop(node);

        let mut gap = None;
        for (entry, lane) in in_flight {
            if random.random_bool(0.4) {
                restore(&lane, old);
                gap = gap.or(Some(lane));
            } else if gap.is_some() {
                overtakers += 1;
            } else {
                kept.push(entry);
            }
        }
        // The first start mends the log, and the second reads what that left. Now and then a crash
        // undoes the mending's last step, which is to fill the gap.
        if let Some(lane) = gap.filter(|_| round % 2 == 0) {
            drop(open(directory));
            restore(&lane, old);
        }
        for _ in 0..2 {
            assert_eq!(open(directory).recovered_tail(1).entries, kept);
        }
    }
    assert!(overtakers >= 15, "only {overtakers} commits overtook a lost one");
}

#[test]
fn a_lane_that_lacks_an_acknowledged_commit_is_reported() {
    for (later_commits, is_applied) in [(1, false), (3, false), (9, false), (0, true)] {
        let (directory, old) = (tempdir().unwrap(), tempdir().unwrap());
        let node = open(directory.path());
        copy_tree(directory.path().join("log"), &old);
        let (_, lane) = begin(&node, directory.path(), 2, &mut StdRng::seed_from_u64(1));
        node.done.recv_timeout(PATIENCE).unwrap();
        (3..3 + later_commits).for_each(|index| node.append(1, index, 15));
        if is_applied {
            node.state.write(1, &applied(2), &[]);
            node.flush();
        }
        drop(node);
        restore(&lane, old.path());
        assert_damaged(&directory);
    }
}

#[test]
fn a_lane_that_is_missing_or_out_of_place_is_reported() {
    let directory = tempdir().unwrap();
    let node = open(directory.path());
    (2..10).for_each(|index| node.append(1, index, 15));
    drop(node);
    let lanes = files(directory.path().join("log"), "");
    fs::remove_dir_all(&lanes[3]).unwrap();
    assert_damaged(&directory);
    copy_tree(&lanes[2], &lanes[3]);
    assert_damaged(&directory);
}
