//! Records that bad memory has changed in the leader's copy of the metadata group.

use crate::harness::{Cluster, SECOND};
use bytes::Bytes;
use quillmark_control::{Event, holds_map};
use quillmark_ledger::MemoryData;
use quillmark_model::{CopyId, Data, METADATA_GROUP};
use quillmark_placement::{Change, Command, NodeState};
use std::collections::BTreeMap;

const VERSION: &str = "version";

/// Replaces the value whose key ends with `name`, or deletes it.
fn rewrite(cluster: &Cluster, name: &str, change: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    let data = &cluster.metadata;
    let mut contents = data.contents(METADATA_GROUP, CopyId::BOOTSTRAP).into_iter();
    let (key, value) = contents.find(|(key, _)| key.ends_with(name.as_bytes())).unwrap();
    let applied = data.applied(METADATA_GROUP).unwrap();
    data.write(METADATA_GROUP, &applied, &[(key, change(&value).map(Bytes::from))]);
}

fn flip(cluster: &mut Cluster, name: &str, byte: usize) {
    cluster.sound_metadata = Some(cluster.metadata.clone());
    rewrite(cluster, name, |value| {
        let mut value = value.to_vec();
        let at = byte % value.len();
        value[at] ^= 1;
        Some(value)
    });
}

/// Only the metadata group knows of `edits` edits. Returns the map that they led to, as text.
fn cluster_that_missed(edits: u64) -> (Cluster, String) {
    let mut cluster = Cluster::bootstrapped(3);
    let disks: Vec<_> = cluster.hosts.values().map(|host| host.disk.clone()).collect();
    for edit in 0..edits {
        cluster.command(3, Change::PauseRebalancer(edit % 2 == 0).into()).unwrap();
    }
    cluster.settle();
    let map = format!("{:?}", cluster.view(3).unwrap().map().head());
    (1..=3).for_each(|node| cluster.kill(node));
    (1..=3).zip(disks).for_each(|(node, disk)| cluster.start_on(node, disk));
    (cluster, map)
}

#[test]
fn a_damaged_record_is_not_adopted_and_its_copy_is_replaced() {
    for (edits, name) in [(1, "delta/00000000000000000002"), (1, VERSION), (301, "\0map")] {
        for byte in 0..24 {
            let (mut cluster, map) = cluster_that_missed(edits);
            flip(&mut cluster, name, byte);
            cluster.run_until(10 * SECOND, |cluster| {
                cluster.view(3).is_some_and(|view| view.map().version() == edits + 1)
            });
            assert_eq!(format!("{:?}", cluster.view(3).unwrap().map().head()), map);
            assert!(cluster.sound_metadata.is_none(), "byte {byte} of {name} went unnoticed");
        }
    }
}

#[test]
fn a_copy_that_has_lost_its_version_is_not_taken_for_one_that_lags() {
    let mut cluster = Cluster::bootstrapped(4);
    cluster.command(3, Change::PauseRebalancer(true).into()).unwrap();
    cluster.sound_metadata = Some(cluster.metadata.clone());
    rewrite(&cluster, VERSION, |_| None);
    cluster.run_until(10 * SECOND, |cluster| cluster.sound_metadata.is_none());
    cluster.command(3, Change::Drain(4).into()).unwrap();
    cluster.run_until(10 * SECOND, |cluster| {
        cluster.view(3).unwrap().map().node(4).unwrap().standing == NodeState::Drained
    });
}

#[test]
fn records_without_checksums_are_still_read_and_followed() {
    let (mut cluster, _) = cluster_that_missed(1);
    rewrite(&cluster, VERSION, |_| Some(b"2".to_vec()));
    rewrite(&cluster, "delta/00000000000000000002", |value| {
        Some([&[1], &value[1..value.len() - 8]].concat())
    });
    cluster.run_until(10 * SECOND, |it| it.view(3).is_some_and(|view| view.map().is_paused()));
    assert_eq!(cluster.command(3, Change::PauseRebalancer(false).into()).unwrap().version, 3);
}

#[test]
fn an_edit_that_only_a_learners_copy_took_leaves_no_trace_after_a_leap() {
    let version = |cluster: &Cluster| cluster.view(1).unwrap().map().version();
    let toggle = |cluster: &Cluster| {
        Command::from(Change::PauseRebalancer(!cluster.view(1).unwrap().map().is_paused()))
    };
    let state = |data: &MemoryData| {
        let summary = data.applied(METADATA_GROUP).unwrap().summary;
        (summary, data.contents(METADATA_GROUP, CopyId::BOOTSTRAP))
    };
    let mut cluster = Cluster::bootstrapped(3);
    cluster.learners_metadata = Some(cluster.metadata.clone());
    // With no edit since the last leap, the damaged copy has no delta to show where it was.
    for edits in [1, 0, 2, 5, 0] {
        for _ in 0..edits {
            cluster.command(1, toggle(&cluster)).unwrap();
        }
        let learners = |cluster: &Cluster| state(cluster.learners_metadata.as_ref().unwrap());
        let (sound, requests) = (learners(&cluster), cluster.metadata_requests);
        // Just after a round, so that the edit is the first to meet the damage.
        cluster.run_until(10 * SECOND, |it| it.metadata_requests > requests);
        flip(&mut cluster, VERSION, 1);
        cluster.command(1, toggle(&cluster)).unwrap_err();
        assert!(learners(&cluster) != sound, "the learner did not take the edit");

        let from = version(&cluster);
        cluster.give(1, Event::Leap { from, is_last: false });
        cluster.run_until(SECOND, |cluster| version(cluster) > from);
        cluster.settle();
        assert!(learners(&cluster) == state(&cluster.metadata), "they differ after {edits} edits");
    }
}

#[test]
fn a_disk_whose_map_differs_from_all_others_of_its_version_is_outvoted_and_written_over() {
    let [mut cluster, mut twin] = [false, true].map(|paused| {
        let mut cluster = Cluster::bootstrapped(3);
        cluster.command(1, Change::PauseRebalancer(paused).into()).unwrap();
        cluster.settle();
        cluster
    });
    let maps =
        |cluster: &Cluster| [1, 2, 3].map(|node| cluster.view(node).map(|it| it.map().clone()));
    let right = maps(&cluster);
    cluster.start_on(3, twin.unmount(3));
    cluster.run_for(SECOND);
    cluster.settle();
    let repairs = |node| cluster.process(node).unwrap().control_plane.counts().maps_repaired;
    assert_eq!(([1, 2, 3].map(repairs), maps(&cluster)), ([0, 0, 1], right.clone()));

    (1..=3).for_each(|node| cluster.kill(node));
    cluster.start(3);
    cluster.run_until(SECOND, |it| it.view(3).is_some());
    assert_eq!(maps(&cluster)[2], right[2]);
}

#[test]
fn a_copy_with_a_lost_or_an_older_record_does_not_pass_for_one_that_was_written_over() {
    let mut cluster = Cluster::bootstrapped(3);
    let [(older, _), (records, map)] = [(); 2].map(|()| {
        let from = cluster.view(1).unwrap().map().version();
        cluster.give(1, Event::Leap { from, is_last: false });
        cluster.run_for(5 * SECOND);
        let name = |key: &[u8]| Some(String::from_utf8_lossy(key).split_once("map\0")?.1.into());
        let contents = cluster.metadata.contents(METADATA_GROUP, CopyId::BOOTSTRAP).into_iter();
        let records = contents.filter_map(|(key, value)| Some((name(&key)?, value)));
        (BTreeMap::<String, Bytes>::from_iter(records), cluster.view(1).unwrap().map().clone())
    });
    assert!(holds_map(&records, &map));
    let page = records.keys().find(|key| key.starts_with("page/")).unwrap();
    for key in [VERSION, "map", page] {
        let mut damaged = records.clone();
        damaged.remove(key);
        assert!(!holds_map(&damaged, &map), "{key} is lost");
        damaged.insert(key.into(), older[key].clone());
        assert!(!holds_map(&damaged, &map), "{key} is older");
    }
}

#[test]
fn a_map_from_the_disk_that_lacks_its_stated_sum_is_never_published() {
    let [mut cluster, mut twin] = [2, 3].map(|drained| {
        let mut cluster = Cluster::bootstrapped(3);
        cluster.command(1, Change::Drain(drained).into()).unwrap();
        cluster.settle();
        cluster.give(1, Event::Leap { from: 2, is_last: false });
        cluster.run_for(5 * SECOND);
        cluster
    });
    let mut disk = cluster.unmount(3);
    disk.values.insert("map".into(), twin.unmount(3).values["map"].clone());
    (1..=2).for_each(|node| cluster.kill(node));
    cluster.start_on(3, disk);
    cluster.run_for(SECOND);
    assert!(cluster.view(3).is_none());
    cluster.start(1);
    cluster.run_until(10 * SECOND, |it| it.view(3).is_some());
    assert_eq!(cluster.view(3).unwrap().map().node(2).unwrap().standing, NodeState::Drained);
}

#[test]
fn an_empty_disk_that_is_declared_destroyed_before_it_has_a_map_stops() {
    let mut cluster = Cluster::bootstrapped(3);
    (1..=3).for_each(|node| cluster.kill(node));
    cluster.start_on(3, <_>::default());
    cluster.run_for(SECOND);
    let empty = cluster.unmount(3);
    (1..=2).for_each(|node| cluster.start(node));
    cluster.run_for(SECOND);
    for node in 1..=2 {
        cluster.command(node, Command::Destroy(vec![empty.identity.unwrap()])).unwrap();
    }
    cluster.run_for(SECOND);
    cluster.start_on(3, empty);
    cluster.run_until(10 * SECOND, |it| it.process(3).is_none());
}
