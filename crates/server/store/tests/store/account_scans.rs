//! Scans of one account, which go by the files' filters.

use crate::fixture::*;
use quillmark_model::{account_key::*, section::*, *};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{collections::BTreeMap, ops::Range};
use tempfile::tempdir;

type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

fn front(section: u8, account: u64) -> Vec<u8> {
    [&[section][..], &account.to_be_bytes(), &[0, 4], b"name"].concat()
}

fn key(section: u8, account: u64, key: &[u8]) -> Vec<u8> {
    [&front(section, account)[..], &[SEPARATOR], key].concat()
}

fn all_of(section: u8, account: u64) -> Range<Vec<u8>> {
    key(section, account, b"")..[front(section, account), vec![SEPARATOR + 1]].concat()
}

fn scan(node: &Node, Range { start, end }: &Range<Vec<u8>>, reverse: bool) -> Pairs {
    let mut pairs = Pairs::new();
    node.state.scan_filtered(1, CopyId::BOOTSTRAP, start..end, reverse, &mut |key, value| {
        pairs.insert(if reverse { 0 } else { pairs.len() }, (key.into(), value.into()));
        true
    });
    pairs
}

#[test]
fn a_filtered_scan_shows_just_what_was_written_through_flushes_and_merges() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let (node, mut model) = (Node::open(&directory), BTreeMap::new());
    let mut any_key = move |section| {
        // The first account is large enough to cover several parts of a filter.
        let account = random.random_range(0..4_000u64).saturating_sub(1_000);
        let own = random.random::<u16>().to_be_bytes();
        let name = *[BALANCE, b"", b"balances", &own, &own, &own].choose(&mut random).unwrap();
        (account, key(section, account, name), random.random_range(0..1_000u32))
    };
    for round in 2..20 {
        let change =
            |(_, key, value): (_, _, u32)| (key, (value > 200).then(|| value.to_string().into()));
        let sections = [ENTRIES, NUMBERS, HISTORY, PREIMAGES].into_iter().cycle().take(40_000);
        let changes = BTreeMap::from_iter(sections.map(&mut any_key).map(change));
        node.state.write(1, &applied(round), &Vec::from_iter(changes.clone()));
        model.extend(changes);
        for section in [ENTRIES, NUMBERS, HISTORY, PREIMAGES].repeat(40) {
            let (account, start, width) = any_key(section);
            let end = all_of(section, account).end;
            let within = model.range(start.clone()..end.clone()).nth(width as usize % 40);
            let range = start..within.map_or(end, |(key, _)| key.clone());
            let live = model.range(range.clone());
            let expected = Pairs::from_iter(
                live.filter_map(|(key, value)| Some((key.clone(), value.as_deref()?.to_vec()))),
            );
            assert_eq!(
                [false, true].map(|it| scan(&node, &range, it)),
                [expected.clone(), expected]
            );
        }
        node.flush();
    }
}

#[test]
fn a_cold_scan_reads_only_the_runs_that_have_its_account() {
    const ACCOUNTS: u64 = 3_000;
    const RUNS: u64 = 3;
    let directory = tempdir().unwrap();
    let node = Node::open(&directory);
    for run in 0..RUNS {
        let own = (run..ACCOUNTS).step_by(RUNS as usize);
        let entries = own.flat_map(|it| {
            [ENTRIES, HISTORY].map(|section| (key(section, it, b"entry"), Some(payload(it, 1_000))))
        });
        // All in one run. Several of a like size are due for a merge, which could replace the files amid the count.
        let balances = 0..if run == 0 { ACCOUNTS } else { 0 };
        let balances = balances.map(|it| (key(NUMBERS, it, BALANCE), Some("7".into())));
        node.state.write(1, &applied(2 + run), &Vec::from_iter(entries.chain(balances)));
        node.flush();
    }
    drop(node);
    let node = Node::open(&directory);
    eventually(|| !node.state.warming().is_warming());

    let blocks_read = |section, account| {
        let calls = || thread_io("syscr");
        let (first, before) = (calls(), calls());
        assert_eq!(scan(&node, &all_of(section, account), false).len(), 1);
        calls() - before - (before - first)
    };
    blocks_read(ENTRIES, 300);
    assert_eq!([blocks_read(ENTRIES, 1_500), blocks_read(NUMBERS, 1_500)], [1, 0]);
    blocks_read(HISTORY, 300);
    assert_eq!(blocks_read(HISTORY, 1_500), 1);
    assert!(node.state.get(1, CopyId::BOOTSTRAP, &key(HISTORY, 7, b"entry")).is_some());
}
