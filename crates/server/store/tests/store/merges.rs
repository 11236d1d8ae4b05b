//! What flushes and merges write. Heavy work gives way to merges only while there are some to do.

use crate::fixture::*;
use quillmark_model::{Data, section};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

#[test]
fn runs_of_unlike_sizes_do_not_leave_a_store_behind_with_nothing_to_merge() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let full_rate = node.state.tables().bulk_bytes_per_second();
    for run in 0..18 {
        let bytes = match run {
            0 => 2_000_000,
            3 | 9 | 15 => 200_000,
            _ => 1,
        };
        let value = (0..bytes).map(|_| rand::random::<u8>()).collect();
        let changes = [(vec![0, run], Some(payload(0, 1))), (vec![1, run], Some(value))];
        node.state.write(1, &applied(2), &changes);
        node.flush();
    }
    eventually(|| node.state.tables().runs_behind().is_none());
    eventually(|| node.state.tables().bulk_bytes_per_second() == full_rate);
}

#[test]
fn slow_merges_of_some_tables_do_not_let_the_runs_of_another_pile_up() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    // As while a wave of moves is held back. Each of the two merges would take minutes.
    node.state.tables().set_compaction_share(0.01, false);
    for _ in 0..3 {
        for section in [section::NUMBERS, section::OUTCOMES] {
            let value = || Some((0..64_000).map(|_| rand::random::<u8>()).collect());
            let changes = Vec::from_iter((0..=u8::MAX).map(|key| (vec![section, key], value())));
            node.state.write(1, &applied(2), &changes);
        }
        node.flush();
    }
    for index in 3..40 {
        node.state.write(1, &applied(index), &[]);
        node.flush();
        assert!(!node.state.tables().is_overrun(), "after {index} flushes");
    }
}

#[test]
fn blocks_that_shrink_only_a_little_are_stored_compressed_by_flushes_and_incoming_copies() {
    const KEYS: u32 = 4_000;
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    let mut random = StdRng::seed_from_u64(1);
    let mut change = |key: u32| {
        let value = (0..1_000).map(|place| if place < 80 { 0 } else { random.random() });
        (key.to_be_bytes().to_vec(), Some(value.collect()))
    };
    node.state.write(1, &applied(2), &Vec::from_iter((0..KEYS).map(&mut change)));
    let each = || size(directory.path().join("state"), ".sst") / u64::from(KEYS);
    node.flush();
    assert!(each() < 980, "{}", each());
    node.stage(1, 2);
    assert!((1_800..2 * 980).contains(&each()), "{}", each());
}
