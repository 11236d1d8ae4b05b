//! The second connection, which hot messages take while it is up.

use crate::harness::{Node, eventually, message, pair};
use quillmark_model::Urgency::{self, Hot, Quiet};
use quillmark_tls::{Identity, Role};
use quillmark_transport::Options;
use std::{
    sync::{Arc, Barrier},
    time::Duration,
};
use tokio::runtime::{self, Runtime};

fn hot_runtime() -> Runtime {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("hot").enable_all().build().unwrap()
}

fn on(runtime: &Runtime) -> Options {
    Options { hot_runtime: Some(runtime.handle().clone()), ..Options::default() }
}

/// Sends a message, which must arrive, and says whether that was by a hot link.
fn takes_hot_link((sender, receiver): &(Node, Node), urgency: Urgency) -> bool {
    receiver.record.messages.lock().clear();
    sender.transport.send([(message(0, 1, 50_000), urgency)]);
    assert!(receiver.await_messages(1)[0].1 == message(0, 1, 50_000));
    *receiver.record.thread.lock() == "hot"
}

#[test]
fn hot_messages_flow_while_both_main_runtimes_are_stuck() {
    let directory = tempfile::tempdir().unwrap();
    quillmark_tls::generate(directory.path(), [1, 2]).unwrap();
    for has_tls in [false, true] {
        let hot = hot_runtime();
        let options = |node| Options {
            tls: has_tls.then(|| Identity::load(directory.path(), Role::Node(node)).unwrap()),
            ..on(&hot)
        };
        let nodes = pair(options(1), options(2));
        eventually(|| takes_hot_link(&nodes, Hot));
        assert!(!takes_hot_link(&nodes, Quiet));

        let stuck = Arc::new(Barrier::new(5));
        let _releases = [&nodes.0, &nodes.0, &nodes.1, &nodes.1].map(|node| {
            let (stuck, (release, released)) = (stuck.clone(), std::sync::mpsc::channel::<()>());
            node.runtime.spawn(async move { (stuck.wait(), released.recv()) });
            release
        });
        stuck.wait();
        assert!((0..100).all(|_| takes_hot_link(&nodes, Hot)));
    }
}

#[test]
fn a_refused_hot_link_loses_nothing_and_is_no_reset() {
    let hot = hot_runtime();
    let nodes = pair(on(&hot), Options { connection_limit: 3, ..on(&hot) });
    eventually(|| {
        assert!(!takes_hot_link(&nodes, Hot));
        nodes.0.count("link_failures") >= 3
    });
    assert!(nodes.0.record.resets.lock().is_empty());
}

#[test]
fn a_broken_hot_link_leaves_its_messages_to_the_main_one_and_is_no_reset() {
    let (ours, theirs) = (hot_runtime(), hot_runtime());
    let nodes = pair(on(&ours), on(&theirs));
    eventually(|| takes_hot_link(&nodes, Hot));
    drop(theirs);
    eventually(|| nodes.0.count("link_failures") == 1);
    assert!(!takes_hot_link(&nodes, Hot));
    assert!(nodes.0.record.resets.lock().is_empty());
}

#[test]
fn a_hot_link_is_open_only_while_it_is_needed() {
    let hot = hot_runtime();
    let nodes = pair(Options { idle_timeout: Duration::from_millis(300), ..on(&hot) }, on(&hot));
    let is_closed = || hot.metrics().num_alive_tasks() == 0;
    assert!(!takes_hot_link(&nodes, Hot) && is_closed());
    for _ in 0..2 {
        eventually(|| takes_hot_link(&nodes, Hot));
        eventually(is_closed);
    }
    assert_eq!(nodes.0.count("link_failures"), 0);
}
