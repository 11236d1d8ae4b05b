use crate::fixture::*;
use quillmark_model::*;
use quillmark_store::{Options, deletions_passed};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::BTreeSet, ops::Range, path::PathBuf, time::Duration};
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

/// The first or last few of `keys` that are there.
fn scan(node: &Node, keys: Range<u32>, is_reverse: bool, limit: usize) -> Vec<u32> {
    let (mut found, start, end) = (Vec::new(), keys.start.to_be_bytes(), keys.end.to_be_bytes());
    let scan = if is_reverse { Data::scan_reverse } else { Data::scan };
    scan(&node.state, 1, CopyId::BOOTSTRAP, &start, &end, &mut |key: &[u8], _: &[u8]| {
        found.push(u32::from_be_bytes(key.try_into().unwrap()));
        found.len() < limit
    });
    found
}

const JOBS: Range<u32> = 1_000_000..2_000_000;

/// One file has all of it, around the keys of jobs. It has so many keys that no merge is due for their deletions.
fn with_a_large_run(directory: &TempDir) -> Node {
    let node = Node::open_with(directory, Options { reserve_bytes: 4 << 30, ..small() }).unwrap();
    write(&node, 0..400_000, Some(4));
    write(&node, JOBS.end..JOBS.end + 1, Some(1));
    node.flush();
    node
}

#[test]
fn taking_a_job_from_a_busy_queue_above_a_large_run_costs_the_same_however_many_have_gone() {
    let directory = tempdir().unwrap();
    let node = with_a_large_run(&directory);
    // The first job is stuck, so each scan must go beyond it.
    write(&node, JOBS.start..JOBS.start + 3, Some(1));
    let before = deletions_passed();
    for job in JOBS.skip(1).take(5_000) {
        assert_eq!(scan(&node, JOBS, false, 2), [JOBS.start, job]);
        write(&node, job..job + 1, None);
        write(&node, job + 2..job + 3, Some(1));
        if job % 2_000 == 0 {
            node.flush();
        }
    }
    let each = (deletions_passed() - before) / 5_000;
    assert!((1..64).contains(&each), "{each}");
}

#[test]
fn a_queue_above_a_large_run_loses_its_deletions_but_for_those_that_hide_a_value() {
    let directory = tempdir().unwrap();
    let node = with_a_large_run(&directory);
    let before = table_bytes(&directory);
    write(&node, JOBS.start..JOBS.start + 100_000, None);
    write(&node, 1..1_000, None);
    node.flush();
    eventually(|| table_bytes(&directory) < before + 100_000);
    let passed = deletions_passed();
    assert_eq!(scan(&node, JOBS, false, 1), []);
    assert!(deletions_passed() - passed < 100, "only a filter's mistakes are left");
    let passed = deletions_passed();
    assert_eq!(scan(&node, 0..JOBS.start, false, 2), [0, 1_000]);
    assert_eq!(deletions_passed() - passed, 999, "the large run has been left alone");
}

#[test]
fn a_deletion_is_not_dropped_alone_from_a_file_in_which_a_snapshot_has_kept_its_value() {
    let directory = tempdir().unwrap();
    let node = with_a_large_run(&directory);
    let before = table_bytes(&directory);
    // Seven runs of a like size, which overlap.
    let write_runs = |runs: u32, bytes| {
        for first in JOBS.take(36_000).step_by(36_000 / runs as usize) {
            write(&node, first..first + 36_000 / runs, bytes);
            [0, JOBS.end].into_iter().for_each(|key| write(&node, key..key + 1, Some(1)));
            node.flush();
        }
    };
    write_runs(3, Some(1));
    let snapshot = node.state.snapshot(1);
    write_runs(4, None);
    let is_large = |path: &&PathBuf| path.metadata().is_ok_and(|it| it.len() > 250_000);
    eventually(|| {
        files(directory.path().join("state"), ".sst").iter().filter(is_large).count() == 2
    });
    drop(snapshot);
    eventually(|| table_bytes(&directory) < before + 100_000);
    assert_eq!(scan(&node, JOBS, false, 1), []);
}

#[test]
fn scans_that_leap_over_deletions_find_every_key_that_is_put_among_them() {
    let (directory, seed) = (tempdir().unwrap(), rand::random());
    println!("seed {seed}");
    let (node, mut model) = (Node::open(&directory), BTreeSet::new());
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..3_000 {
        let start = random.random_range(0..2_000_u32);
        let (few, many) = (start..start + 2, start..start + random.random_range(1..600));
        match random.random_range(0..200) {
            0 => node.flush(),
            1 => {
                let key = start.to_be_bytes();
                node.state.patch(1, CopyId::BOOTSTRAP, [(&key[..], Some(&b"x"[..]))]);
                model.insert(start);
            }
            2..25 => {
                model.retain(|key| !many.contains(key));
                write(&node, many, None);
            }
            25..80 => {
                model.extend(few.clone());
                write(&node, few, Some(1));
            }
            choice => {
                let (is_reverse, limit) = (choice % 2 == 0, random.random_range(1..8));
                let mut expected = Vec::from_iter(model.range(many.clone()).copied());
                if is_reverse {
                    expected.reverse();
                }
                expected.truncate(limit);
                assert_eq!(scan(&node, many, is_reverse, limit), expected);
            }
        }
    }
}

#[test]
fn a_few_large_values_among_many_small_ones_give_their_space_back_once_overwritten_or_deleted() {
    for successor in [Some(1), None] {
        let directory = tempdir().unwrap();
        let node = open(&directory);
        write(&node, 0..200, Some(60_000));
        write(&node, 200..50_000, Some(1));
        node.flush();
        assert!(table_bytes(&directory) > 12_000_000);
        write(&node, 0..200, successor);
        eventually(|| table_bytes(&directory) < 1_500_000);
        assert_eq!(scan(&node, 0..1_000, false, 1), [if successor.is_some() { 0 } else { 200 }]);
    }
}
