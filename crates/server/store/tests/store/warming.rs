use crate::fixture::*;
use bytes::Bytes;
use quillmark_model::*;
use quillmark_store::Options;
use tempfile::{TempDir, tempdir};

fn key(account: u32) -> Vec<u8> {
    [&[section::NUMBERS][..], &account.to_be_bytes()].concat()
}

fn set_balances(node: &Node, group: GroupId, accounts: u32, balance: &'static str) {
    let changes = Vec::from_iter((0..accounts).map(|it| (key(it), Some(balance.into()))));
    node.state.write(group, &applied(2), &changes);
}

/// How many accounts have this balance in memory. None may have another.
fn in_memory(node: &Node, group: GroupId, accounts: u32, balance: &'static str) -> u32 {
    let copy = node.state.applied(group).unwrap().copy;
    let cached = (0..accounts).filter_map(|it| node.state.get_cached(group, copy, &key(it)));
    cached.inspect(|it| assert_eq!(*it, Some(Bytes::from(balance)))).count() as u32
}

#[test]
fn once_it_has_warmed_up_a_store_knows_every_balance_without_reading_the_disk() {
    let (directory, groups) = (tempdir().unwrap(), 1..=40);
    let node = Node::open(&directory);
    groups.clone().for_each(|group| set_balances(&node, group, 2_000, "7"));
    node.flush();
    drop(node);

    let node = Node::open(&directory);
    eventually(|| !node.state.warming().is_warming());
    assert_eq!(groups.map(|group| in_memory(&node, group, 2_000, "7")).sum::<u32>(), 80_000);
}

#[test]
fn many_small_accounts_may_take_half_of_the_cache_for_their_balances() {
    let (directory, groups) = (tempdir().unwrap(), 1..=40);
    let node = Node::open(&directory);
    groups.clone().for_each(|group| set_balances(&node, group, 10_000, "7"));
    node.flush();
    drop(node);

    let node = Node::open_with(&directory, Options { cache_bytes: 16 << 20, ..small() }).unwrap();
    eventually(|| !node.state.warming().is_warming());
    assert!(groups.map(|group| in_memory(&node, group, 10_000, "7")).sum::<u32>() > 399_000);
}

#[test]
fn the_balances_of_a_copy_that_arrives_are_loaded() {
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    set_balances(&node, 1, 5_000, "7");
    node.state.install(2, &node.stage(1, 2));
    eventually(|| in_memory(&node, 2, 5_000, "7") == 5_000);
}

#[test]
fn loading_brings_back_no_balance_that_is_deleted_meanwhile() {
    const ACCOUNTS: u32 = 60_000;
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    (1..=8).for_each(|group| set_balances(&node, group, ACCOUNTS, "7"));
    node.flush();
    drop(node);

    // Some deletions are flushed while the loading goes on, and some stay in the buffer.
    let node = Node::open(&directory);
    let doomed = || (0..ACCOUNTS).step_by(1_000).map(key);
    for group in (1..=8).rev() {
        node.state.write(group, &applied(3), &Vec::from_iter(doomed().map(|it| (it, None))));
        if group > 4 {
            node.flush();
        }
    }
    eventually(|| !node.state.warming().is_warming());
    for group in 1..=8 {
        assert!(doomed().all(|it| node.state.get(group, CopyId::BOOTSTRAP, &it).is_none()));
    }
}

#[test]
fn a_lookup_in_memory_gives_the_latest_value_or_gives_up_whatever_flushes_and_merges_do() {
    let (directory, copy) = (tempdir().unwrap(), CopyId::BOOTSTRAP);
    let node = Node::open(&directory);
    let entry = |number: u32| [&[section::ENTRIES][..], &number.to_be_bytes()].concat();
    let (mut latest, mut gave_up) = (vec![None; 2_000], 0);
    for round in 0..30_u32 {
        let value = (round % 3 != 2).then(|| Bytes::from(vec![round as u8; round as usize]));
        let numbers = Vec::from_iter((0..300).map(|_| rand::random_range(0..2_000)));
        let changes = Vec::from_iter(numbers.iter().map(|&it| (entry(it), value.clone())));
        numbers.iter().for_each(|&it| latest[it as usize] = value.clone());
        node.state.write(1, &applied(2), &changes);
        node.flush();
        for (number, value) in (0..).zip(&latest) {
            let key = entry(number);
            let found = node.state.get_cached(1, copy, &key).unwrap_or_else(|| {
                gave_up += 1;
                node.state.get(1, copy, &key)
            });
            assert_eq!(found, *value);
        }
    }
    assert!((1..6_000).contains(&gave_up), "{gave_up} of 60,000 needed the disk");
}

/// As in one large account, the keys differ only at their ends.
fn entry(number: u32) -> Vec<u8> {
    [&[section::ENTRIES; 30][..], &number.to_be_bytes()].concat()
}

/// A store with a copy of 400,000 keys, once it has started again and warmed up.
fn with_large_copy(directory: &TempDir, cache_bytes: usize) -> Node {
    let node = Node::open(directory);
    for flush in 0..10 {
        let numbers = (0..40_000).map(|it| 20 * it + 2 * flush);
        let changes = Vec::from_iter(numbers.map(|it| (entry(it), Some("x".into()))));
        node.state.write(1, &applied(2), &changes);
        node.flush();
    }
    drop(node);
    let node = Node::open_with(directory, Options { cache_bytes, ..small() }).unwrap();
    eventually(|| !node.state.warming().is_warming());
    node
}

/// Of 50,000 missing keys, those that memory cannot vouch for.
fn unknown_keys(node: &Node) -> usize {
    let (missing, copy) = ((1..800_000).step_by(16), CopyId::BOOTSTRAP);
    missing.filter(|&it| node.state.get_cached(1, copy, &entry(it)) != Some(None)).count()
}

fn unknown_after_a_start(cache_bytes: usize) -> usize {
    let (directory, copy) = (tempdir().unwrap(), CopyId::BOOTSTRAP);
    let node = with_large_copy(&directory, cache_bytes);
    let unknown = unknown_keys(&node);
    for number in (0..800_000).step_by(37) {
        assert_eq!(node.state.get(1, copy, &entry(number)).is_some(), number % 2 == 0);
    }
    unknown
}

#[test]
fn once_it_has_warmed_up_a_store_knows_that_a_key_is_missing_from_a_large_copy() {
    let unknown = unknown_after_a_start(64 << 20);
    assert!(unknown < 50, "{unknown}");
}

#[test]
fn filters_that_do_not_fit_stay_on_the_disk_and_no_key_is_missed() {
    assert!(unknown_after_a_start(512 << 10) > 5_000);
}

#[test]
fn filters_that_do_not_fit_are_loaded_with_a_loan_and_given_up_when_it_is_called_in() {
    let directory = tempdir().unwrap();
    let node = with_large_copy(&directory, 512 << 10);
    let tables = node.state.tables();
    assert!(unknown_keys(&node) > 5_000 && tables.borrowed_memory().is_some());
    tables.lend_memory(64 << 20);
    eventually(|| unknown_keys(&node) < 250);
    assert!(tables.borrowed_memory().is_some_and(|it| it.held < 8 << 20));
    tables.lend_memory(0);
    eventually(|| unknown_keys(&node) > 5_000);
}
