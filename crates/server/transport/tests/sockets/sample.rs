//! The bytes that each version of the protocol sends on a link. Never record them anew: a new
//! version gets a sample of its own.

use crate::harness::{Node, connect, eventually, last_words, listener, message};
use quillmark_model::{Body, Entry, EntryKind, Envelope, Landmark, Position};
use quillmark_transport::Options;
use std::io::Write;

/// Node 1's hello to node 2, and then frames with one note and [`every_message`].
const SAMPLE: &[u8] = include_bytes!("../samples/link-6");

fn every_message() -> Vec<Envelope> {
    let (early, late) = (Position { index: 300, term: 2 }, Position { index: 70_000, term: 3 });
    let entries = [EntryKind::Requests, EntryKind::Membership]
        .map(|kind| Entry { term: 3, kind, data: "data".into() })
        .into();
    let bodies = [
        Body::Append { previous: late, entries, commit: 5, settled: 4 },
        Body::AppendAccepted { index: 6 },
        Body::AppendRejected { index: 7, hint: early },
        Body::Notice { held: late, commit: 9, settled: 8 },
        Body::Behind { last: 10 },
        Body::ReadIndex { round: 11 },
        Body::ReadIndexAck { round: 12 },
        Body::RequestVote { pre_vote: true, leader_transfer: false, last: late, commit: early },
        Body::Vote { pre_vote: false, granted: true, commit: early },
        Body::TimeoutNow,
        Body::Doubt,
        Body::NotLeading,
    ];
    bodies.map(|body| Envelope { body, ..message(4_000_000, 3, 0) }).into()
}

#[test]
fn a_link_of_protocol_4_or_5_is_refused_before_any_of_it_is_read() {
    let node = Node::start(2, Options::default());
    for sample in [&include_bytes!("../samples/link-4")[..], include_bytes!("../samples/link-5")] {
        let mut socket = connect(&node);
        socket.write_all(sample).unwrap();
        assert!(last_words(socket).is_empty());
    }
    assert!(node.record.messages.lock().is_empty() && node.record.notes.lock().is_empty());
}

#[test]
fn a_link_of_protocol_6_is_still_understood() {
    let (node, expected) = (Node::start(2, Options::default()), every_message());
    let mut socket = connect(&node);
    socket.write_all(SAMPLE).unwrap();
    let received = node.await_messages(expected.len()).into_iter().map(|(_, message)| message);
    assert_eq!(received.collect::<Vec<_>>(), expected);
    eventually(|| *node.record.notes.lock() == [(1, "note".into())]);
}

#[test]
fn a_link_of_protocol_7_is_still_understood_and_each_peers_version_is_known() {
    let (node, mut expected) = (Node::start(2, Options::default()), every_message());
    let body = Body::Landmarks(vec![Landmark { caveat: 13, index: 14 }]);
    expected.push(Envelope { body, ..message(4_000_000, 3, 0) });
    let other = listener();
    node.point_at(1, other.local_addr().unwrap());
    let mut socket = connect(&node);
    socket.write_all(include_bytes!("../samples/link-7")).unwrap();
    let received = node.await_messages(expected.len()).into_iter().map(|(_, message)| message);
    assert_eq!(received.collect::<Vec<_>>(), expected);
    assert!(node.transport.speaks(1, 7));

    let mut socket = connect(&node);
    socket.write_all(SAMPLE).unwrap();
    eventually(|| !node.transport.speaks(1, 7));
}

#[test]
fn a_link_of_protocol_8_is_still_understood() {
    let (node, mut expected) = (Node::start(2, Options::default()), every_message());
    let bodies = [
        Body::Landmarks(vec![Landmark { caveat: 13, index: 14 }]),
        Body::AskOutcomes { index: 16, oldest: 15 },
        Body::Outcomes { index: 17, checksum: Some(18) },
        Body::Outcomes { index: 19, checksum: None },
    ];
    expected.extend(bodies.map(|body| Envelope { body, ..message(4_000_000, 3, 0) }));
    let other = listener();
    node.point_at(1, other.local_addr().unwrap());
    let mut socket = connect(&node);
    socket.write_all(include_bytes!("../samples/link-8")).unwrap();
    let received = node.await_messages(expected.len()).into_iter().map(|(_, message)| message);
    assert_eq!(received.collect::<Vec<_>>(), expected);
    assert!(node.transport.speaks(1, 8));
}
