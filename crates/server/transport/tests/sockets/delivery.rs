//! Order, priority and addressing on healthy links.

use crate::harness::{Node, TIMEOUT, eventually, message, pair, plain_pair};
use quillmark_model::{
    Envelope, ReplicaId,
    Urgency::{Hot, Lazy, Quiet},
};
use quillmark_telemetry::Stage;
use quillmark_tls::{Identity, Role};
use quillmark_transport::{Inbound, Options};
use std::thread;

/// Six threads, two for each urgency, send at once. Three of them flush only now and then.
fn assert_complete_and_ordered(sender: &Node, receiver: &Node) {
    const EACH: usize = 3000;
    let size =
        |number: u64| if number.is_multiple_of(997) { 200_000 } else { number as usize % 300 };
    thread::scope(|scope| {
        for (group, urgency) in (0..).zip([Quiet, Hot, Lazy].repeat(2)) {
            scope.spawn(move || {
                for number in 1..=EACH as u64 {
                    _ = sender.transport.queue([(
                        message(group, number, size(number)),
                        urgency,
                        0,
                    )]);
                    if group < 3 || number.is_multiple_of(30) {
                        sender.transport.flush(0);
                    }
                }
            });
        }
    });
    let mut last = [0; 6];
    for (stamp, got) in receiver.await_messages(6 * EACH) {
        assert!(got == message(got.group, got.term, size(got.term)));
        assert!(got.term > std::mem::replace(&mut last[got.group as usize], got.term));
        assert_eq!(stamp, sender.record.stamp());
    }
    assert_eq!((sender.count("dropped"), sender.count("dials")), (0, 1));
    eventually(|| sender.count("messages_sent") == 6 * EACH as u64);
    let timed = || sender.telemetry.stage(Stage::PeerLink, false).counts.iter().sum::<u64>();
    eventually(|| timed() == 2 * EACH as u64);
}

#[test]
fn each_urgency_keeps_its_order() {
    let (sender, receiver) = plain_pair();
    assert_complete_and_ordered(&sender, &receiver);
}

#[test]
fn each_urgency_keeps_its_order_with_tls() {
    let directory = tempfile::tempdir().unwrap();
    quillmark_tls::generate(directory.path(), [1, 2]).unwrap();
    let options = |node| Options {
        tls: Some(Identity::load(directory.path(), Role::Node(node)).unwrap()),
        ..Options::default()
    };
    let (sender, receiver) = pair(options(1), options(2));
    assert_complete_and_ordered(&sender, &receiver);
}

#[test]
fn a_message_sent_alone_is_never_stranded() {
    let (sender, receiver) = plain_pair();
    for number in 0..900 {
        let urgency = if number % 50 == 0 { Lazy } else { Quiet };
        sender.transport.send([(message(0, number, 10), urgency)]);
        receiver.await_messages(number as usize + 1);
    }
}

#[test]
fn quiet_messages_and_heartbeats_overtake_hot_ones_and_a_map() {
    let patient = Options { stall_timeout: TIMEOUT, ..Options::default() };
    let (sender, receiver) = pair(patient, Options::default());
    let gate = receiver.record.gate.lock();
    sender.transport.send([(message(0, 0, 10), Hot)]);
    eventually(|| receiver.count("messages_received") == 1);
    sender.transport.control_message(2, vec![1; 16 << 20].into());
    sender.transport.send((1..=20).map(|number| (message(0, number, 1 << 20), Hot)));
    eventually(|| sender.count("frames_sent") > 1);
    sender.transport.send([(message(1, 0, 10), Quiet)]);
    sender.transport.control_message(2, "heartbeat".into());
    drop(gate);

    assert_eq!(receiver.await_messages(22)[1].1, message(1, 0, 10));
    eventually(|| receiver.record.control_messages.lock().len() == 2);
    let control_messages = receiver.record.control_messages.lock();
    assert!(*control_messages == [(1, "heartbeat".into()), (1, vec![1; 16 << 20].into())]);
}

#[test]
fn an_append_as_large_as_the_map_arrives() {
    let (sender, receiver) = plain_pair();
    sender.transport.send([(message(0, 1, 16 << 20), Quiet), (message(0, 2, 10), Quiet)]);
    assert!(receiver.await_messages(2)[0].1 == message(0, 1, 16 << 20));
}

#[test]
fn what_is_queued_shares_one_frame_at_the_next_flush() {
    let (sender, receiver) = plain_pair();
    // While a link is being dialed, messages share a frame whether or not they wait for a flush.
    sender.transport.send([(message(0, 0, 10), Quiet)]);
    receiver.await_messages(1);
    let (other, its_peer) = plain_pair();
    for number in 1..=100 {
        _ = sender.transport.queue([(message(0, number, 10), Quiet, 0)]);
        // Long enough for it to have left, if it were going to.
        other.transport.send([(message(0, number, 10), Quiet)]);
        its_peer.await_messages(number as usize);
    }
    sender.transport.flush(0);
    receiver.await_messages(101);
    assert!(receiver.count("frames_received") <= 3);
}

#[test]
fn a_message_in_another_nodes_name_is_dropped() {
    let (sender, receiver) = plain_pair();
    let forged = Envelope { from: ReplicaId::new(3, 1), ..message(0, 1, 10) };
    let unroutable = Envelope { to: ReplicaId::new(3, 1), ..message(0, 2, 10) };
    sender.transport.send([(forged, Quiet), (unroutable, Quiet), (message(0, 3, 10), Quiet)]);
    assert_eq!(receiver.await_messages(1)[0].1, message(0, 3, 10));
    assert_eq!((sender.count("dropped"), receiver.count("misaddressed")), (1, 1));
}
