//! A removal is acknowledged on the word of the replica's own disk, and never on silence.

use crate::{
    harness::{Cluster, SECOND},
    host::Disk,
};
use quillmark_control::{Committed, Event, RemovalReport, RemovalWatch, StopReason};
use quillmark_model::NodeId;
use quillmark_placement::{Change, Command, NodeState, Outcome};

const SOURCE: NodeId = 5;

/// A cluster, and a move off `SOURCE` that may be repeated.
fn prepare() -> (Cluster, Command) {
    let cluster = Cluster::bootstrapped(5);
    let map = cluster.view(1).unwrap().map();
    let group = (0..60).find(|&group| map.replica_on(group, SOURCE).is_some()).unwrap();
    (cluster, Command::Move { groups: vec![group], from: SOURCE, to: 0, move_id: Some([7; 16]) })
}

fn watch(cluster: &mut Cluster, node: NodeId, command: &Command) -> RemovalWatch {
    match cluster.command(node, command.clone()).unwrap() {
        Committed { outcome: Outcome::Moving(pending), version } => {
            RemovalWatch::new(pending, version)
        }
        other => panic!("{other:?}"),
    }
}

/// How many replicas are voted out and how many removed, in half a minute of asking.
fn follow(cluster: &mut Cluster, node: NodeId, watch: &mut RemovalWatch) -> (usize, usize) {
    let mut counts = (0, 0);
    for _ in 0..300 {
        cluster.give(node, Event::AskRemovalAck(SOURCE));
        cluster.run_for(SECOND / 10);
        let ack = cluster.process(node).unwrap().removal_acks.get(&SOURCE).copied();
        let RemovalReport { voted_out, removed } =
            watch.advance(cluster.view(node).unwrap().map(), ack);
        counts = (counts.0 + voted_out.len(), counts.1 + removed.len());
    }
    counts
}

#[test]
fn a_paused_node_is_voted_out_but_removed_only_on_its_word_even_if_it_is_retired() {
    let (mut cluster, command) = prepare();
    cluster.pause(SOURCE);
    let mut first = watch(&mut cluster, 1, &command);
    cluster.command(1, Change::Retire(SOURCE).into()).unwrap();
    assert_eq!(follow(&mut cluster, 1, &mut first), (1, 0));
    assert_eq!(cluster.view(1).unwrap().map().nodes()[&SOURCE].standing, NodeState::Retired);
    assert_eq!(follow(&mut cluster, 1, &mut first), (0, 0));

    cluster.resume(SOURCE);
    cluster.run_until(30 * SECOND, |it| it.hosts[&SOURCE].stopped == Some(StopReason::Retired));
    assert_eq!(follow(&mut cluster, 1, &mut first), (0, 1));
    let mut repeat = watch(&mut cluster, 2, &command);
    assert_eq!(follow(&mut cluster, 2, &mut repeat), (1, 1));
}

#[test]
fn a_retired_node_that_crashes_before_its_word_gives_it_at_its_next_start() {
    let (mut cluster, command) = prepare();
    let mut watch = watch(&mut cluster, 1, &command);
    cluster.command(1, Change::Retire(SOURCE).into()).unwrap();
    cluster.cuts.extend((1..SOURCE).map(|node| (SOURCE, node)));
    cluster.run_for(20 * SECOND);
    cluster.cuts.clear();
    while !cluster.waiting(SOURCE).contains("retired") {
        cluster.run_for(SECOND / 10_000);
    }
    cluster.kill(SOURCE);
    cluster.start(SOURCE);
    assert_eq!(follow(&mut cluster, 1, &mut watch), (1, 1));
    assert_eq!(cluster.hosts[&SOURCE].stopped, Some(StopReason::Retired));
}

#[test]
fn an_empty_disk_does_not_speak_for_the_old_one() {
    let (mut cluster, command) = prepare();
    cluster.kill(SOURCE);
    let mut first = watch(&mut cluster, 1, &command);
    cluster.start_on(SOURCE, Disk::default());
    assert_eq!(follow(&mut cluster, 1, &mut first), (1, 0));
    assert!(cluster.process(1).unwrap().removal_acks.contains_key(&SOURCE));
    let mut repeat = watch(&mut cluster, 2, &command);
    assert_eq!(follow(&mut cluster, 2, &mut repeat), (1, 0));
}

#[test]
fn a_retired_node_cannot_edit_the_map() {
    let (mut cluster, _) = prepare();
    cluster.pause(SOURCE);
    cluster.cuts.extend((1..SOURCE).map(|node| (node, SOURCE)));
    cluster.command(1, Change::Retire(SOURCE).into()).unwrap();
    let standing = |it: &Cluster| it.view(1).unwrap().map().nodes()[&SOURCE].standing;
    cluster.run_until(60 * SECOND, |it| standing(it) == NodeState::Retired);
    cluster.resume(SOURCE);
    cluster.command(SOURCE, Change::PauseRebalancer(true).into()).unwrap_err();
    assert!(!cluster.view(1).unwrap().map().is_paused());
    cluster.cuts.clear();
    cluster.run_until(30 * SECOND, |it| it.hosts[&SOURCE].stopped == Some(StopReason::Retired));
}

#[test]
fn a_node_that_has_given_its_last_word_is_no_longer_believed() {
    let (mut cluster, _) = prepare();
    cluster.pause(1);
    cluster.give(SOURCE, Event::Unreached(1));
    cluster.run_for(SECOND / 10);
    let held = cluster.process(1).unwrap().held.iter().flatten();
    let messages = Vec::from_iter(held.filter_map(|event| match event {
        Event::ControlMessage { from: SOURCE, bytes } => Some((SOURCE, bytes.clone())),
        _ => None,
    }));
    cluster.resume(1);
    let is_believed = |cluster: &mut Cluster| {
        cluster.give(1, Event::Called);
        for _ in 0..6 {
            for (from, bytes) in messages.clone() {
                cluster.give(1, Event::ControlMessage { from, bytes });
            }
            cluster.run_for(SECOND);
        }
        crate::client_ports::is_unwilling(cluster)
    };
    assert!(is_believed(&mut cluster));
    cluster.give(1, Event::Called);
    cluster.command(2, Change::Retire(SOURCE).into()).unwrap();
    cluster.run_until(90 * SECOND, |it| it.hosts[&SOURCE].stopped == Some(StopReason::Retired));
    cluster.run_for(SECOND);
    assert!(!is_believed(&mut cluster));
}

#[test]
fn nor_does_it_learn_of_a_node_that_joins_later() {
    let (mut cluster, _) = prepare();
    let older = cluster.host(SOURCE).disk.clone();
    cluster.command(2, Change::Retire(SOURCE).into()).unwrap();
    cluster.run_until(90 * SECOND, |it| it.hosts[&SOURCE].stopped == Some(StopReason::Retired));
    cluster.hosts.insert(6, crate::host::Host::new(crate::harness::file(6, 60)));
    cluster.start(6);
    cluster.run_until(90 * SECOND, |it| it.view(1).unwrap().map().node(6).is_some());
    cluster.start_on(SOURCE, older);
    cluster.run_for(30 * SECOND);
    let mut stored = cluster.hosts[&SOURCE].disk.values.values().flat_map(|it| it.windows(4));
    assert!(!stored.any(|it| it == b"n6:1"), "it has read the map");
    assert_eq!(cluster.hosts[&SOURCE].stopped, Some(StopReason::Retired));
}

#[test]
fn a_node_that_was_retired_in_its_absence_gives_its_word_and_reads_no_later_map() {
    for later_edits in [0, 130] {
        let (mut cluster, command) = prepare();
        cluster.pause(SOURCE);
        let mut watch = watch(&mut cluster, 1, &command);
        cluster.command(2, Change::Retire(SOURCE).into()).unwrap();
        let own = |it: &Cluster| it.view(1).unwrap().map().nodes()[&SOURCE].clone();
        cluster.run_until(90 * SECOND, |it| own(it).standing == NodeState::Retired);
        cluster.hosts.insert(6, crate::host::Host::new(crate::harness::file(6, 60)));
        cluster.start(6);
        cluster.run_until(90 * SECOND, |it| it.view(1).unwrap().map().node(6).is_some());
        for edit in 0..later_edits {
            cluster.command(2, Change::PauseRebalancer(edit % 2 == 0).into()).unwrap();
        }
        let stop_without_the_map = |cluster: &mut Cluster| {
            cluster.run_until(30 * SECOND, |it| {
                it.hosts[&SOURCE].stopped == Some(StopReason::Retired)
            });
            let mut stored =
                cluster.hosts[&SOURCE].disk.values.values().flat_map(|it| it.windows(4));
            assert!(!stored.any(|it| it == b"n6:1"), "it has read the map");
        };

        // An empty disk does not speak for the old one.
        let old = cluster.unmount(SOURCE);
        cluster.start_on(SOURCE, Disk::default());
        stop_without_the_map(&mut cluster);

        // Nor does that speak before its replicas have stopped.
        cluster.start_on(SOURCE, old);
        cluster.host(SOURCE).process.as_mut().unwrap().stopping = Some(Vec::new());
        cluster.run_for(30 * SECOND);
        let view = cluster.view(SOURCE).unwrap();
        assert!(view.is_retired() && !own(&cluster).departed);
        assert!(later_edits == 0 || view.map().nodes()[&SOURCE].standing == NodeState::Active);
        let stopped = cluster.host(SOURCE).process.as_mut().unwrap().stopping.take().unwrap();
        stopped.into_iter().for_each(|event| cluster.give(SOURCE, event));
        stop_without_the_map(&mut cluster);
        assert_eq!(follow(&mut cluster, 1, &mut watch), (1, 1));
    }
}
