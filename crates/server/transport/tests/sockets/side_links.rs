//! The further connections, which hot messages and a leader's take while they are up.

use crate::harness::{Node, eventually, message, pair};
use quillmark_model::{
    Body, Envelope,
    Urgency::{self, Hot, Lazy, Quiet},
};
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

/// Sends a message, which must arrive, and says whether that was by a side link.
fn arrives_aside((sender, receiver): &(Node, Node), sent: Envelope, urgency: Urgency) -> bool {
    receiver.record.messages.lock().clear();
    sender.transport.send([(sent.clone(), urgency)]);
    assert!(receiver.await_messages(1)[0].1 == sent);
    *receiver.record.thread.lock() == "side"
}

fn takes_side_link(nodes: &(Node, Node), urgency: Urgency) -> bool {
    arrives_aside(nodes, message(0, 1, 50_000), urgency)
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

fn send_many_appends((sender, receiver): &(Node, Node)) {
    sender.transport.send((0..600).map(|_| (message(0, 1, 10), Quiet)));
    receiver.await_messages(600);
}

fn with_append_links_on(runtime: &Runtime) -> Options {
    Options { append_runtime: Some(runtime.handle().clone()), ..Options::default() }
}

#[test]
fn only_a_leaders_messages_take_the_append_link_and_even_lazy_ones_arrive() {
    let side = side_runtime();
    let nodes = pair(with_append_links_on(&side), with_append_links_on(&side));
    send_many_appends(&nodes);
    eventually(|| takes_side_link(&nodes, Quiet));
    assert!(takes_side_link(&nodes, Lazy) && !takes_side_link(&nodes, Hot));
    let answer = Envelope { body: Body::AppendAccepted { index: 1 }, ..message(0, 1, 0) };
    assert!(!arrives_aside(&nodes, answer, Quiet));
}

#[test]
fn a_broken_append_link_leaves_its_messages_to_the_main_one_and_is_no_reset() {
    let (ours, theirs) = (side_runtime(), side_runtime());
    let nodes = pair(with_append_links_on(&ours), with_append_links_on(&theirs));
    send_many_appends(&nodes);
    eventually(|| takes_side_link(&nodes, Quiet));
    drop(theirs);
    eventually(|| nodes.0.count("link_failures") == 1);
    assert!(!takes_side_link(&nodes, Quiet));
    assert!(nodes.0.record.resets.lock().is_empty());
}

#[test]
fn a_node_with_one_poller_accepts_an_append_link() {
    let side = side_runtime();
    let nodes = pair(with_append_links_on(&side), Options::default());
    send_many_appends(&nodes);
    eventually(|| nodes.0.count("dials") == 2);
    assert!((0..100).all(|_| !takes_side_link(&nodes, Quiet)));
    assert_eq!(nodes.0.count("link_failures"), 0);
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
