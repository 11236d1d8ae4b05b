//! Random histories with crashes, checked against a model that forgets nothing.

use crate::fixture::*;
use bytes::Bytes;
use quillmark_model::*;
use quillmark_store::{Options, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use tempfile::tempdir;

const GROUPS: u64 = 12;

/// A group's whole log. Its first entry has index 2.
#[derive(Default)]
struct History {
    entries: Vec<Entry>,
    hard_state: HardState,
}

struct Model {
    random: StdRng,
    groups: BTreeMap<GroupId, History>,
    values: BTreeMap<String, Bytes>,
    syncs: u64,
}

impl Model {
    fn step(&mut self, node: &Node) {
        let group = self.random.random_range(0..GROUPS);
        match self.random.random_range(0..10) {
            0 => self.set_value(node),
            1 => node.sync(Write::Values(vec![])),
            2..5 => self.apply(node, group),
            _ => self.append(node, group),
        }
    }

    fn set_value(&mut self, node: &Node) {
        let name = format!("value {}", self.random.random_range(0..4));
        let value = self.random.random_bool(0.7).then(|| payload(self.syncs, 20));
        node.sync(Write::Values(vec![(name.clone(), value.clone())]));
        self.syncs += 1;
        match value {
            Some(value) => self.values.insert(name, value),
            None => self.values.remove(&name),
        };
    }

    /// Adds entries, overwrites uncommitted ones, or only votes.
    fn append(&mut self, node: &Node, group: GroupId) {
        let History { entries: all, hard_state } = self.groups.entry(group).or_default();
        let next = all.len() as u64 + 2;
        let first_index = self.random.random_range(hard_state.commit.max(1) + 1..=next);
        if first_index < next {
            (hard_state.term, hard_state.vote) = (hard_state.term + 1, Some(ReplicaId(self.syncs)));
        }
        let data = payload(self.syncs, self.random.random_range(0..8000));
        let entry = Entry { term: hard_state.term, kind: EntryKind::Requests, data };
        let entries = vec![entry; self.random.random_range(0..4)];
        if !entries.is_empty() {
            all.splice(first_index as usize - 2.., entries.clone());
        }
        hard_state.commit = self.random.random_range(hard_state.commit..=all.len() as u64 + 1);
        let hard_state = *hard_state;
        let tail = Tail {
            replica: REPLICA,
            hard_state,
            restore: None,
            first_index,
            entries: entries.into(),
        };
        node.sync(Write::Record(group, LogRecord::Tail(tail)));
        self.syncs += 1;
    }

    fn apply(&mut self, node: &Node, group: GroupId) {
        let commit = self.groups.get(&group).map_or(0, |history| history.hard_state.commit);
        if commit > 1 {
            node.state.write(group, &applied(commit), &[(vec![0], Some(payload(commit, 20)))]);
        }
    }

    fn check(&self, node: &Node) {
        assert_eq!(node.recovered.values, self.values);
        for (&group, History { entries, hard_state }) in &self.groups {
            let (stored, tail) = (&node.recovered.groups[&group], node.recovered_tail(group));
            let index = stored.applied.as_ref().map_or(1, |applied| applied.position.index);
            let value = node.state.get(group, CopyId::BOOTSTRAP, &[0]);
            assert_eq!(value, (index > 1).then(|| payload(index, 20)));
            assert_eq!(tail.entries[..], entries[index as usize - 1..]);
            assert!(tail.entries.is_empty() || tail.first_index == index + 1);
            assert_eq!(
                (tail.hard_state.term, tail.hard_state.vote),
                (hard_state.term, hard_state.vote)
            );
            assert_eq!(tail.hard_state.commit.max(index), hard_state.commit.max(1));
        }
    }
}

#[test]
fn every_acknowledged_write_survives_crashes() {
    std::thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || crash_often(seed))));
}

fn crash_often(seed: u64) {
    let directory = tempdir().unwrap();
    let (groups, values) = Default::default();
    let mut model = Model { random: StdRng::seed_from_u64(seed), groups, values, syncs: 0 };
    // A cut is made in the background, and a crash can come first. So it goes on until one was made.
    let is_cut = || !directory.path().join("log/0/0000000000000001.commits").exists();
    for _ in (0..200).take_while(|&round| round < 10 || !is_cut()) {
        let node = Node::open(&directory);
        model.check(&node);
        (0..model.random.random_range(0..400)).for_each(|_| model.step(&node));
        if model.random.random_bool(0.6) {
            node.flush();
        }
        (0..model.random.random_range(0..200)).for_each(|_| model.step(&node));
    }
    model.check(&Node::open(&directory));
    assert!(is_cut(), "the log was never cut");
}

#[test]
fn a_checkpoint_cut_short_is_not_replayed_into() {
    let directory = tempdir().unwrap();
    // All is in one file, which a checkpoint cannot free. One that was cut short would have freed none.
    let node = Node::open_with(&directory, Options { log_file_bytes: 1 << 20, ..small() }).unwrap();
    (2..=21).for_each(|index| node.append(1, index, 10));
    // Folding entry 21 into the record that this leaves would make a gap.
    node.append(1, 8, 20);
    let ballast: Bytes = (0..600_000).map(|_| rand::random::<u8>()).collect();
    node.sync(Write::Values(vec![("ballast".into(), Some(ballast))]));
    eventually(|| {
        node.flush();
        size(directory.path().join("state"), ".sst") > 600_000
    });
    drop(node);

    // As if the records had been flushed, but not the position that follows them.
    let mut options = rocksdb::Options::default();
    options.set_num_levels(128);
    options.set_disable_auto_compactions(true);
    let database = rocksdb::DB::open(&options, directory.path().join("state")).unwrap();
    database.put(b"\0checkpoint", [1, 20]).unwrap();
    database.flush().unwrap();
    drop(database);

    let node = Node::open(&directory);
    let sizes: Vec<_> =
        node.recovered_tail(1).entries.iter().map(|entry| entry.data.len()).collect();
    assert_eq!(sizes, [10, 10, 10, 10, 10, 10, 20]);
}

#[test]
fn once_it_has_warmed_up_a_store_tells_that_a_key_is_new_without_reading_the_disk() {
    let (directory, groups) = (tempdir().unwrap(), 1..=40);
    let key = |number: u32| [&[section::ENTRIES][..], &number.to_be_bytes()].concat();
    let node = Node::open(&directory);
    let changes = Vec::from_iter((0..4_000).map(|it| (key(2 * it), Some(vec![1].into()))));
    groups.clone().for_each(|group| node.state.write(group, &applied(2), &changes));
    node.flush();
    // Some get files of their own. Cleanup rewrites the file of the others, with its filter in parts.
    (1..=8).for_each(|group| node.state.install(group, &node.stage(group, group)));
    eventually(|| node.state.cleanup().cleanups_pending() == 0);
    drop(node);

    let node = Node::open(&directory);
    eventually(|| !node.state.warming().is_warming());
    let is_known = |&group: &GroupId| {
        let copy = node.state.applied(group).unwrap().copy;
        node.state.get_cached(group, copy, &key(4_001)) == Some(None)
    };
    let known = groups.filter(is_known).count();
    assert!(known >= 36, "only {known} of 40 groups");
}

#[test]
fn writes_that_overwrite_each_other_are_not_all_left_for_a_start_to_apply() {
    let directory = tempdir().unwrap();
    let options = Options { buffer_bytes: 1 << 20, checkpoint_bytes: u64::MAX, ..small() };
    let node = Node::open_with(&directory, options.clone()).unwrap();
    let (sender, flushed) = std::sync::mpsc::channel();
    for index in 2..100 {
        node.append(1, index, 100_000);
        node.state.write(1, &applied(index), &[(b"key".to_vec(), Some(payload(index, 100)))]);
        if index == 70 {
            // This only watches for a flush.
            let sender = sender.clone();
            node.state.engine().after_flush(100 * TIMEOUT, move || _ = sender.send(()));
        }
    }
    flushed.recv_timeout(TIMEOUT).expect("the log's growth brings a flush");
    drop(node);
    let node = Node::open_with(&directory, options).unwrap();
    assert!(node.recovered_tail(1).entries.len() < 30);
}
