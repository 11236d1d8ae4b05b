//! The state store against a model, with sizes so small that all its background work overlaps.

use crate::fixture::*;
use bytes::Bytes;
use quillmark_model::*;
use quillmark_store::Options;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, sync::Arc};
use tempfile::tempdir;

const GROUPS: u64 = 12;
const SECTIONS: [u8; 3] = [section::ENTRIES, section::NUMBERS, section::OUTCOMES];

type Contents = BTreeMap<Vec<u8>, Bytes>;
/// Each group's current copy.
type Model = BTreeMap<GroupId, (Applied, Arc<Contents>)>;

fn tiny() -> Options {
    Options { buffer_bytes: 256 << 10, reserve_bytes: 4 << 20, cache_bytes: 1 << 20, ..small() }
}

#[test]
fn every_read_is_right_and_a_crash_keeps_a_prefix_of_the_writes() {
    let (directory, seed) = (tempdir().unwrap(), rand::random());
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    // Every state since the last flush that was waited for.
    let (mut history, mut index) = (vec![Model::new()], 1);
    for _ in 0..8 {
        let node = Node::open_with(&directory, tiny()).unwrap();
        let is_found = |model: &&Model| {
            (0..GROUPS).all(|it| node.state.applied(it).as_ref() == model.get(&it).map(|it| &it.0))
        };
        let mut model = history.iter().find(is_found).expect("it is a state that was").clone();
        model.keys().for_each(|&group| check(&node, &model, group, &mut random));
        history = vec![model.clone()];
        for _ in 0..random.random_range(200..600) {
            index += 1;
            let group = random.random_range(0..GROUPS);
            change(&node, &mut model, group, index, &mut random);
            history.push(model.clone());
            match random.random_range(0..100) {
                0 => {
                    node.flush();
                    history = vec![model.clone()];
                }
                1..10 if model.contains_key(&group) => check(&node, &model, group, &mut random),
                _ => {}
            }
        }
    }
    let node = Node::open_with(&directory, tiny()).unwrap();
    (0..GROUPS).for_each(|group| node.state.destroy(group));
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    eventually(|| size(directory.path().join("state"), ".sst") < 512 << 10);
}

fn change(node: &Node, model: &mut Model, group: GroupId, index: u64, random: &mut StdRng) {
    let source = random.random_range(0..GROUPS);
    match (model.get_mut(&group), random.random_range(0..100)) {
        (Some(_), 0) => {
            node.state.destroy(group);
            model.remove(&group);
        }
        (Some((applied, contents)), 2..) => {
            applied.position.index = index;
            let contents = Arc::make_mut(contents);
            let changes = changes(contents, index, random);
            node.state.write(group, applied, &changes);
            for (key, value) in changes {
                match value {
                    Some(value) => contents.insert(key, value),
                    None => contents.remove(&key),
                };
            }
        }
        _ => {
            let (staged, contents) = match model.get(&source) {
                Some((_, contents)) => (node.stage(source, group), Arc::clone(contents)),
                None => {
                    (Applied { copy: node.state.stage(group).copy(), ..applied(1) }, Arc::default())
                }
            };
            node.state.install(group, &staged);
            model.insert(group, (staged, contents));
        }
    }
}

fn changes(contents: &Contents, index: u64, random: &mut StdRng) -> Vec<Change> {
    let mut changes = BTreeMap::new();
    for _ in 0..random.random_range(1..60) {
        let value: Vec<u8> = (0..random.random_range(0..400)).map(|_| random.random()).collect();
        changes.insert(key(&SECTIONS[..2], random), random.random_bool(0.8).then(|| value.into()));
    }
    let oldest = contents.range(vec![section::OUTCOMES]..).take(random.random_range(0..3));
    changes.extend(oldest.map(|(key, _)| (key.clone(), None)));
    changes.insert(
        [&[section::OUTCOMES][..], &index.to_be_bytes()].concat(),
        Some(payload(index, 40)),
    );
    changes.into_iter().collect()
}

fn key(sections: &[u8], random: &mut StdRng) -> Vec<u8> {
    vec![
        sections[random.random_range(0..sections.len())],
        random.random_range(0..8),
        random.random(),
    ]
}

fn check(node: &Node, model: &Model, group: GroupId, random: &mut StdRng) {
    let (Applied { copy, .. }, contents) = &model[&group];
    let pairs = contents.iter().map(|(key, value)| (key.clone(), value.to_vec()));
    assert!(node.contents(group, *copy) == Vec::from_iter(pairs), "group {group} differs");
    for _ in 0..20 {
        let (start, end) = (key(&SECTIONS, random), key(&SECTIONS, random));
        let value = contents.get(&start).cloned();
        assert!(node.state.get_cached(group, *copy, &start).is_none_or(|cached| cached == value));
        assert_eq!(node.state.get(group, *copy, &start), value);
        let mut found = Vec::new();
        node.state.scan(group, *copy, &start, &end, &mut |key, _| {
            found.push(key.to_vec());
            found.len() < 200
        });
        let expected = contents.keys().filter(|key| (&start..&end).contains(key)).take(200);
        assert!(found.iter().eq(expected), "a scan of group {group} differs");
        found.clear();
        node.state.scan_reverse(group, *copy, &start, &end, &mut |key, _| {
            found.push(key.to_vec());
            found.len() < 200
        });
        let expected = contents.keys().rev().filter(|key| (&start..&end).contains(key)).take(200);
        assert!(found.iter().eq(expected), "a reverse scan of group {group} differs");
    }
}
