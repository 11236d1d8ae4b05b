//! Links that close, break or go nowhere.

use crate::harness::{
    Node, TIMEOUT, bound_socket, eventually, hello, hello_speaking, last_words, listener, message,
    plain_pair,
};
use quillmark_model::Urgency::{Hot, Quiet};
use quillmark_transport::Options;
use socket2::{SockFilter, SockRef};
use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    time::Duration,
};

/// Makes the kernel discard every packet for `socket`, as a partition would.
fn cut_off(socket: SockRef<'_>) {
    const RETURN: u16 = 0x06;
    socket.attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

/// Node 1, and a listener at node 2's address.
fn against_a_stand_in(options: Options) -> (Node, TcpListener) {
    let (sender, listener) = (Node::start(1, options), listener());
    SockRef::from(&listener).set_read_timeout(Some(TIMEOUT)).unwrap();
    sender.point_at(2, listener.local_addr().unwrap());
    (sender, listener)
}

fn accept_link(listener: &TcpListener) -> TcpStream {
    let (mut socket, _) = listener.accept().unwrap();
    let mut greeting = hello(0, 0);
    socket.read_exact(&mut greeting).unwrap();
    assert_eq!(greeting, hello_speaking(11..=11, 1, 2));
    socket.write_all(&hello(2, 1)).unwrap();
    socket
}

fn impatient() -> Options {
    Options { stall_timeout: Duration::from_millis(300), ..Options::default() }
}

#[test]
fn a_peers_death_is_reported_without_any_traffic() {
    let (sender, receiver) = plain_pair();
    sender.transport.send([(message(0, 1, 10), Quiet)]);
    receiver.await_messages(1);
    drop(receiver);
    eventually(|| *sender.record.resets.lock() == [2]);
}

#[test]
fn a_frame_that_a_full_socket_leaves_unfinished_is_finished_without_more_traffic() {
    let (sender, listener) = against_a_stand_in(Options {
        stall_timeout: TIMEOUT,
        idle_timeout: 2 * TIMEOUT,
        ..Options::default()
    });
    let send = || sender.transport.send([(message(0, 1, 20_000), Quiet)]);
    send();
    let mut socket = accept_link(&listener);
    eventually(|| sender.count("bytes_sent") > 0);
    let (frame_bytes, mut sent) = (sender.count("bytes_sent"), 1);
    // Each message is a frame. This stops at the first that its flush has not written whole.
    while sender.count("frames_sent") == sent {
        send();
        sent += 1;
    }
    socket.read_exact(&mut vec![0; (sent * frame_bytes) as usize]).unwrap();
}

#[test]
fn a_refused_link_drops_its_queue_and_works_once_the_peer_is_up() {
    let port = bound_socket();
    let sender = Node::start(1, Options::default());
    sender.point_at(2, port.local_addr().unwrap().as_socket().unwrap());
    sender.transport.send([(message(0, 1, 10), Quiet)]);
    eventually(|| *sender.record.resets.lock() == [2]);
    assert_eq!(sender.count("dropped"), 1);

    let receiver = Node::start_on(port.into(), 2, Options::default());
    sender.transport.send([(message(0, 2, 10), Quiet)]);
    assert_eq!(receiver.await_messages(1)[0].1.term, 2);
}

#[test]
fn a_peer_is_followed_to_its_new_address() {
    let (sender, old) = plain_pair();
    sender.transport.send([(message(0, 1, 10), Quiet)]);
    old.await_messages(1);
    let new = Node::start(2, Options::default());
    sender.point_at(2, new.address);
    drop(old);
    eventually(|| sender.count("link_failures") == 1);
    sender.transport.send([(message(0, 2, 10), Quiet)]);
    assert_eq!(new.await_messages(1)[0].1.term, 2);
    assert!(sender.record.resets.lock().is_empty());
}

#[test]
fn an_idle_link_closes_without_a_reset_and_reopens() {
    let options = Options { idle_timeout: Duration::from_millis(50), ..Options::default() };
    let (sender, listener) = against_a_stand_in(options);
    for _ in 0..2 {
        sender.transport.control_message(2, "heartbeat".into());
        assert!(last_words(accept_link(&listener)).windows(9).any(|bytes| bytes == b"heartbeat"));
    }
    assert!(sender.record.resets.lock().is_empty());
}

#[test]
fn a_link_whose_packets_vanish_is_dialed_afresh() {
    let (sender, listener) = against_a_stand_in(impatient());
    sender.transport.control_message(2, "first".into());
    let mut socket = accept_link(&listener);
    socket.read_exact(&mut [0]).unwrap();
    cut_off(SockRef::from(&socket));
    sender.transport.control_message(2, "lost".into());
    eventually(|| *sender.record.resets.lock() == [2]);
    sender.transport.control_message(2, "next".into());
    accept_link(&listener).read_exact(&mut [0]).unwrap();
}

#[test]
fn a_link_that_is_not_read_is_dialed_afresh() {
    let (sender, listener) = against_a_stand_in(impatient());
    sender.transport.send((0..20).map(|number| (message(0, number, 1 << 20), Hot)));
    let _unread = accept_link(&listener);
    eventually(|| *sender.record.resets.lock() == [2]);
    assert!(sender.count("dropped") > 0);
    sender.transport.control_message(2, "next".into());
    accept_link(&listener).read_exact(&mut [0]).unwrap();
}

#[test]
fn an_unanswered_dial_is_no_reset_and_is_repeated() {
    let (sender, listener) = against_a_stand_in(impatient());
    cut_off(SockRef::from(&listener));
    sender.transport.control_message(2, "lost".into());
    eventually(|| sender.count("link_failures") == 1);
    SockRef::from(&listener).detach_filter().unwrap();
    let receiver = Node::start_on(listener, 2, Options::default());
    sender.transport.send([(message(0, 1, 10), Quiet)]);
    receiver.await_messages(1);
    assert!(sender.record.resets.lock().is_empty());
}

#[test]
fn links_that_break_under_many_callers_keep_recovering() {
    let (sender, listener) = against_a_stand_in(Options::default());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while sender.count("link_failures") < 30 {
                    sender.transport.send([(message(0, 1, 100), Quiet)]);
                }
            });
        }
        for _ in 0..30 {
            accept_link(&listener).read_exact(&mut [0; 100_000]).unwrap();
        }
    });
    let receiver = Node::start_on(listener, 2, Options::default());
    sender.transport.send([(message(0, 2, 10), Quiet)]);
    eventually(|| receiver.record.messages.lock().last().is_some_and(|(_, last)| last.term == 2));
}
