//! Two nodes that both have something to say.

use crate::harness::{Node, eventually, plain_pair};
use quillmark_transport::Options;
use std::time::Duration;

/// Returns once the control message has arrived.
fn tell(from: &Node, id: u32, to: &Node) {
    let before = to.record.control_messages.lock().len();
    from.transport.control_message(id, "heartbeat".into());
    eventually(|| to.record.control_messages.lock().len() > before);
}

/// Node 1 and node 2, once node 2 writes on the connection that node 1 dialed.
fn share((first, second): (Node, Node)) -> (Node, Node) {
    second.point_at(1, first.address);
    eventually(|| {
        tell(&first, 2, &second);
        tell(&second, 1, &first);
        second.count("links_shared") > 0
    });
    (first, second)
}

#[test]
fn they_keep_one_connection_and_lose_nothing() {
    let (first, second) = share(plain_pair());
    for _ in 0..100 {
        tell(&second, 1, &first);
        tell(&first, 2, &second);
    }
    for node in [first, second].iter() {
        assert_eq!((node.count("dials"), node.count("link_failures")), (1, 0));
    }
}

#[test]
fn the_death_of_either_is_reported_without_any_traffic() {
    let (first, second) = share(plain_pair());
    drop(first);
    eventually(|| *second.record.resets.lock() == [1]);

    let (first, second) = share(plain_pair());
    drop(second);
    eventually(|| *first.record.resets.lock() == [2]);
}

#[test]
fn one_dials_again_without_a_reset_when_the_other_falls_silent() {
    let options = Options { idle_timeout: Duration::from_secs(1), ..Options::default() };
    let (first, second) = share(crate::harness::pair(options.clone(), options));
    let dials = second.count("dials");
    eventually(|| {
        tell(&second, 1, &first);
        second.count("dials") > dials
    });
    assert!(first.record.resets.lock().is_empty() && second.record.resets.lock().is_empty());
}

#[test]
fn a_process_that_only_claims_an_id_is_sent_nothing() {
    let (first, second) = plain_pair();
    let impostor = Node::start(1, Options::default());
    impostor.point_at(2, second.address);
    second.point_at(1, first.address);
    for _ in 0..20 {
        tell(&impostor, 2, &second);
        tell(&second, 1, &first);
    }
    assert!(impostor.record.control_messages.lock().is_empty());
}
