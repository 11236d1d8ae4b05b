//! The further connections, which hot messages and those of further lanes take while they are up.

use crate::harness::{Node, eventually, message, pair};
use quillmark_model::Urgency::{self, Hot, Lazy, Quiet};
use quillmark_tls::{Identity, Role};
use quillmark_transport::Options;
use std::{
    sync::{Arc, Barrier},
    time::Duration,
};
use tokio::runtime::{self, Runtime};

fn side_runtime() -> Runtime {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("side").enable_all().build().unwrap()
}

fn on(runtime: &Runtime) -> Options {
    Options { hot_runtime: Some(runtime.handle().clone()), ..Options::default() }
}

/// Sends a message of `lane`, which must arrive, and says whether that was by a side link.
fn arrives_aside(sender: &Node, receiver: &Node, urgency: Urgency, lane: usize) -> bool {
    let mut sent = message(0, 1, 50_000);
    if sender.id > receiver.id {
        (sent.from, sent.to) = (sent.to, sent.from);
    }
    receiver.record.messages.lock().clear();
    sender
        .transport
        .queue([(sent.clone(), urgency, lane)])
        .for_each(|it| sender.transport.flush(it));
    assert!(receiver.await_messages(1)[0].1 == sent);
    *receiver.record.thread.lock() == "side"
}

fn takes_side_link((sender, receiver): &(Node, Node), urgency: Urgency) -> bool {
    arrives_aside(sender, receiver, urgency, 0)
}

#[test]
fn hot_messages_flow_while_both_main_runtimes_are_stuck() {
    let directory = tempfile::tempdir().unwrap();
    quillmark_tls::generate(directory.path(), [1, 2]).unwrap();
    for has_tls in [false, true] {
        let hot = side_runtime();
        let options = |node| Options {
            tls: has_tls.then(|| Identity::load(directory.path(), Role::Node(node)).unwrap()),
            ..on(&hot)
        };
        let nodes = pair(options(1), options(2));
        eventually(|| takes_side_link(&nodes, Hot));
        assert!(!takes_side_link(&nodes, Quiet));

        let stuck = Arc::new(Barrier::new(5));
        let _releases = [&nodes.0, &nodes.0, &nodes.1, &nodes.1].map(|node| {
            let (stuck, (release, released)) = (stuck.clone(), std::sync::mpsc::channel::<()>());
            node.runtime.spawn(async move { (stuck.wait(), released.recv()) });
            release
        });
        stuck.wait();
        assert!((0..100).all(|_| takes_side_link(&nodes, Hot)));
    }
}

#[test]
fn a_refused_hot_link_loses_nothing_and_is_no_reset() {
    let hot = side_runtime();
    let nodes = pair(on(&hot), Options { connection_limit: 3, ..on(&hot) });
    eventually(|| {
        assert!(!takes_side_link(&nodes, Hot));
        nodes.0.count("link_failures") >= 3
    });
    assert!(nodes.0.record.resets.lock().is_empty());
}

#[test]
fn a_broken_hot_link_leaves_its_messages_to_the_main_one_and_is_no_reset() {
    let (ours, theirs) = (side_runtime(), side_runtime());
    let nodes = pair(on(&ours), on(&theirs));
    eventually(|| takes_side_link(&nodes, Hot));
    drop(theirs);
    eventually(|| nodes.0.count("link_failures") == 1);
    assert!(!takes_side_link(&nodes, Hot));
    assert!(nodes.0.record.resets.lock().is_empty());
}

#[test]
fn a_hot_link_is_open_only_while_it_is_needed() {
    let hot = side_runtime();
    let nodes = pair(Options { idle_timeout: Duration::from_millis(300), ..on(&hot) }, on(&hot));
    let is_closed = || hot.metrics().num_alive_tasks() == 0;
    assert!(!takes_side_link(&nodes, Hot) && is_closed());
    for _ in 0..2 {
        eventually(|| takes_side_link(&nodes, Hot));
        eventually(is_closed);
    }
    assert_eq!(nodes.0.count("link_failures"), 0);
}

/// Sends enough messages of the second lane to have its link dialed.
fn load_second_lane(sender: &Node, receiver: &Node) {
    (0..600).for_each(|_| _ = arrives_aside(sender, receiver, Quiet, 1));
}

fn with_second_lane_on(runtime: &Runtime) -> Options {
    Options { lane_runtimes: vec![runtime.handle().clone()], ..Options::default() }
}

#[test]
fn only_a_lanes_own_messages_take_its_link_and_even_lazy_ones_arrive() {
    let side = side_runtime();
    let (one, other) = &pair(with_second_lane_on(&side), with_second_lane_on(&side));
    load_second_lane(one, other);
    eventually(|| arrives_aside(one, other, Quiet, 1));
    assert!(arrives_aside(one, other, Lazy, 1));
    assert!(!arrives_aside(one, other, Quiet, 0) && !arrives_aside(one, other, Lazy, 0));
}

#[test]
fn a_lanes_answers_return_on_the_connection_that_brought_the_questions() {
    let side = side_runtime();
    let (one, other) = &pair(with_second_lane_on(&side), with_second_lane_on(&side));
    other.point_at(1, one.address);
    load_second_lane(one, other);
    load_second_lane(other, one);
    eventually(|| {
        let mut ways = [(one, other), (other, one)].into_iter().flat_map(|it| [(it, 0), (it, 1)]);
        ways.all(|((from, to), lane)| arrives_aside(from, to, Quiet, lane) == (lane == 1))
            && other.count("links_shared") >= 2
    });
    assert_eq!(one.count("link_failures") + other.count("link_failures"), 0);
}

#[test]
fn a_broken_lane_link_leaves_its_messages_to_the_main_one_and_is_no_reset() {
    let (ours, theirs) = (side_runtime(), side_runtime());
    let (one, other) = &pair(with_second_lane_on(&ours), with_second_lane_on(&theirs));
    load_second_lane(one, other);
    eventually(|| arrives_aside(one, other, Quiet, 1));
    drop(theirs);
    eventually(|| one.count("link_failures") == 1);
    assert!(!arrives_aside(one, other, Quiet, 1));
    assert!(one.record.resets.lock().is_empty());
}

#[test]
fn a_node_with_one_lane_accepts_the_link_of_a_second() {
    let side = side_runtime();
    let (one, other) = &pair(with_second_lane_on(&side), Options::default());
    load_second_lane(one, other);
    eventually(|| one.count("dials") == 2);
    assert!((0..100).all(|_| !arrives_aside(one, other, Quiet, 1)));
    assert_eq!(one.count("link_failures"), 0);
}

#[test]
fn a_side_link_that_is_dropped_is_dialed_afresh() {
    let hot = side_runtime();
    let nodes = pair(on(&hot), on(&hot));
    eventually(|| takes_side_link(&nodes, Hot));
    let failures = || nodes.0.count("link_failures");
    let before = failures();
    nodes.0.transport.drop_side_links(2);
    eventually(|| failures() > before);
    assert!(!takes_side_link(&nodes, Hot));
    eventually(|| takes_side_link(&nodes, Hot));
}
