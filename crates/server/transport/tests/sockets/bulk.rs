//! Streams for snapshots.

use crate::harness::{Node, TIMEOUT, eventually, pair, plain_pair};
use bytes::Bytes;
use quillmark_tls::{Identity, Role};
use quillmark_transport::{Bulk, Options};
use std::{io::ErrorKind, time::Duration};

fn open(dialer: &Node, acceptor: &Node) -> (Bulk, Bulk) {
    let outgoing = dialer.runtime.block_on(dialer.transport.open_bulk(2)).unwrap();
    eventually(|| !acceptor.record.bulks.lock().is_empty());
    let (from, incoming) = acceptor.record.bulks.lock().pop().unwrap();
    assert_eq!(from, 1);
    (outgoing, incoming)
}

fn assert_carries_frames_both_ways(dialer: &Node, acceptor: &Node) {
    let (mut outgoing, mut incoming) = open(dialer, acceptor);
    let frames = [0, 1, Bulk::FRAME_LIMIT, 70_000, Bulk::FRAME_LIMIT]
        .map(|size| (0..size).map(|index| (index % 251) as u8).collect::<Bytes>());
    let send = async {
        let oversized = outgoing.send(vec![0; Bulk::FRAME_LIMIT + 1].into()).await;
        assert_eq!(oversized.unwrap_err().kind(), ErrorKind::InvalidInput);
        for frame in &frames {
            outgoing.send(frame.clone()).await.unwrap();
        }
        assert_eq!(outgoing.receive().await.unwrap(), "stored");
        assert_eq!(outgoing.receive().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    };
    let receive = async {
        for frame in &frames {
            assert!(incoming.receive().await.unwrap() == frame);
        }
        incoming.send("stored".into()).await.unwrap();
        drop(incoming);
    };
    dialer.runtime.block_on(async { tokio::join!(send, receive) });
}

#[test]
fn frames_go_both_ways() {
    let (dialer, acceptor) = plain_pair();
    assert_carries_frames_both_ways(&dialer, &acceptor);
}

#[test]
fn frames_go_both_ways_with_tls() {
    let directory = tempfile::tempdir().unwrap();
    quillmark_tls::generate(directory.path(), [1, 2]).unwrap();
    let options = |node| Options {
        tls: Some(Identity::load(directory.path(), Role::Node(node)).unwrap()),
        ..Options::default()
    };
    let (dialer, acceptor) = pair(options(1), options(2));
    assert_carries_frames_both_ways(&dialer, &acceptor);
}

#[test]
fn silence_times_out_in_either_direction() {
    let hasty = Options { bulk_timeout: Duration::from_millis(50), ..Options::default() };
    let (dialer, acceptor) = pair(hasty, Options::default());
    let (mut outgoing, _silent) = open(&dialer, &acceptor);
    dialer.runtime.block_on(async {
        assert_eq!(outgoing.receive().await.unwrap_err().kind(), ErrorKind::TimedOut);
        let error = loop {
            if let Err(error) = outgoing.send(vec![0; 1 << 20].into()).await {
                break error;
            }
        };
        assert_eq!(error.kind(), ErrorKind::TimedOut);
    });
}

#[test]
fn hanging_up_fails_a_stream_that_waits_for_an_answer_and_spares_the_next() {
    let (dialer, acceptor) = plain_pair();
    let (mut outgoing, _silent) = open(&dialer, &acceptor);
    let hang_up = async { dialer.transport.hang_up(2) };
    let (answer, ()) = dialer.runtime.block_on(async { tokio::join!(outgoing.receive(), hang_up) });
    assert_eq!(answer.unwrap_err().kind(), ErrorKind::ConnectionAborted);
    assert_carries_frames_both_ways(&dialer, &acceptor);
}

#[test]
fn a_frame_holds_the_largest_edit_of_the_map() {
    let (dialer, acceptor) = plain_pair();
    let (mut outgoing, mut incoming) = open(&dialer, &acceptor);
    let edit = Bytes::from(vec![7; 12 << 20]);
    let both = async { tokio::try_join!(outgoing.send(edit.clone()), incoming.receive()) };
    assert!(dialer.runtime.block_on(both).unwrap().1 == edit);
}

#[test]
fn a_retired_node_keeps_its_link_and_loses_its_streams() {
    let certificates = tempfile::tempdir().unwrap();
    quillmark_tls::generate(certificates.path(), [1, 2]).unwrap();
    for (retired, informed) in [(1, 1), (2, 0)] {
        let identities =
            [1, 2].map(|it| Identity::load(certificates.path(), Role::Node(it)).unwrap());
        let [first, second] =
            identities.clone().map(|it| Options { tls: Some(it), ..Options::default() });
        let (dialer, acceptor) = pair(first, second);
        let (mut outgoing, _incoming) = open(&dialer, &acceptor);
        identities[informed].note_retired([retired]);
        dialer.runtime.block_on(async {
            tokio::time::timeout(TIMEOUT, outgoing.receive()).await.unwrap().unwrap_err();
            assert!(dialer.transport.open_bulk(2).await.is_err());
            assert!(dialer.transport.open_steps(2).await.is_err());
        });
        dialer.transport.control_message(2, "farewell".into());
        eventually(|| !acceptor.record.control_messages.lock().is_empty());
    }
}
