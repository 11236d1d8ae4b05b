//! Who is not let in on the peer port.

use crate::harness::{
    Node, connect, eventually, hello, hello_speaking, last_words, message, pair, plain_pair,
};
use quillmark_model::{NodeId, Urgency::Quiet, Versions};
use quillmark_tls::{Authority, Identity, Role};
use quillmark_transport::Options;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, pem::PemObject},
};
use std::{
    fs,
    io::{Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tempfile::TempDir;

fn certificates() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    quillmark_tls::generate(directory.path(), [1, 2, 3]).unwrap();
    directory
}

fn secured(directory: &TempDir, role: Role) -> Options {
    Options { tls: Some(Identity::load(directory.path(), role).unwrap()), ..Options::default() }
}

/// Node 1 dials node 2. The link must fail, and nothing may get through on it or in bulk.
#[track_caller]
fn assert_refused(dialer: Options, acceptor: Options) {
    let (dialer, acceptor) = pair(dialer, acceptor);
    dialer.transport.send([(message(0, 1, 10), Quiet)]);
    eventually(|| *dialer.record.resets.lock() == [2]);
    assert!(dialer.runtime.block_on(dialer.transport.open_bulk(2)).is_err());
    eventually(|| acceptor.count("refusals") == 2);
    assert!(acceptor.record.messages.lock().is_empty() && acceptor.record.bulks.lock().is_empty());
}

#[test]
fn a_plain_connection_is_refused() {
    assert_refused(Options::default(), secured(&certificates(), Role::Node(2)));
}

#[test]
fn a_connection_without_a_certificate_is_refused() {
    let directory = certificates();
    let node = Node::start(2, secured(&directory, Role::Node(2)));
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(directory.path().join("authority.crt")).unwrap())
        .unwrap();
    let provider = Identity::load(directory.path(), Role::Client)
        .unwrap()
        .client_config()
        .crypto_provider()
        .clone();
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = builder.unwrap().with_root_certificates(roots).with_no_client_auth();
    let session = ClientConnection::new(Arc::new(config), Role::Node(2).server_name()).unwrap();
    let mut stream = StreamOwned::new(session, connect(&node));
    let _ = stream.write_all(&hello(1, 2));
    assert_eq!(last_words(stream), b"");
    eventually(|| node.count("refusals") == 1);
}

#[test]
fn a_foreign_authority_is_refused_at_either_end() {
    let (ours, theirs) = (certificates(), certificates());
    let [trusted, replaced] = [&ours, &theirs].map(|at| at.path().join("authority.crt"));
    std::fs::copy(trusted, replaced).unwrap();
    assert_refused(secured(&theirs, Role::Node(1)), secured(&ours, Role::Node(2)));
    assert_refused(secured(&ours, Role::Node(1)), secured(&theirs, Role::Node(2)));
}

#[test]
fn an_expired_certificate_is_refused_at_either_end() {
    for expired in [1, 2] {
        let directory = certificates();
        Authority::open(directory.path()).unwrap().issue_expired(Role::Node(expired)).unwrap();
        assert_refused(secured(&directory, Role::Node(1)), secured(&directory, Role::Node(2)));
    }
}

#[test]
fn a_client_an_admin_or_another_node_is_refused_at_either_end() {
    let directory = certificates();
    for impostor in [Role::Client, Role::Admin, Role::Node(3)] {
        assert_refused(secured(&directory, impostor), secured(&directory, Role::Node(2)));
        assert_refused(secured(&directory, Role::Node(1)), secured(&directory, impostor));
    }
}

#[test]
fn a_node_that_is_revoked_loses_its_link_whichever_end_dialed() {
    for revoked in [1, 2] {
        let directory = certificates();
        let [first, second] = [1, 2].map(|node| secured(&directory, Role::Node(node)));
        let other = if revoked == 1 { &second } else { &first }.tls.clone().unwrap();
        let (sender, receiver) = pair(first, second);
        sender.transport.send([(message(0, 1, 10), Quiet)]);
        receiver.await_messages(1);

        let certificate = directory.path().join(format!("node-{revoked}.crt"));
        quillmark_tls::revoke(directory.path(), &certificate).unwrap();
        other.reload().unwrap();
        eventually(|| sender.count("link_failures") > 0);
        eventually(|| {
            sender.transport.send([(message(0, 2, 10), Quiet)]);
            sender.count("link_failures") > 3
        });
        assert_eq!(receiver.record.messages.lock().len(), 1);
    }
}

#[test]
fn a_peer_that_also_speaks_other_versions_is_answered() {
    let node = Node::start(2, Options::default());
    node.transport.set_versions(Versions::only(11));
    let (mut socket, mut answer) = (connect(&node), hello(0, 0));
    socket.write_all(&hello_speaking(2..=11, 1, 2)).unwrap();
    socket.read_exact(&mut answer).unwrap();
    assert_eq!(answer, hello(2, 1));
}

#[test]
fn a_peer_with_no_version_in_common_is_told_this_nodes_versions_and_is_not_heard() {
    let node = Node::start(2, Options::default());
    node.transport.set_versions(Versions::only(11));
    for versions in [6..=8, 9..=10, 12..=13] {
        let mut socket = connect(&node);
        socket.write_all(&hello_speaking(versions, 1, 2)).unwrap();
        assert_eq!(last_words(socket), hello(2, 1));
    }
    eventually(|| node.count("refusals") == 3);

    let lines = include_str!("../samples/link-11.hex").lines().skip(1);
    let digits = lines.flat_map(|line| (0..line.len()).step_by(2).map(|at| &line[at..at + 2]));
    let frames: Vec<u8> = digits.map(|pair| u8::from_str_radix(pair, 16).unwrap()).collect();
    let speak = |versions| {
        let mut socket = connect(&node);
        socket.write_all(&[&hello_speaking(versions, 1, 2)[..], &frames].concat()).unwrap();
        socket
    };
    [6..=8, 9..=10, 12..=13].into_iter().for_each(|versions| _ = last_words(speak(versions)));
    assert!(
        node.record.messages.lock().is_empty() && node.record.control_messages.lock().is_empty()
    );
    let _heard = speak(11..=11);
    node.await_messages(1);
}

#[test]
fn a_wrong_hello_is_not_answered() {
    let node = Node::start(2, Options::default());
    let misdirected = hello_speaking(6..=8, 1, 3);
    for greeting in [hello(1, 3), hello(0, 2), misdirected, b"GET / HTTP/1.1\r\n\r\n".to_vec()] {
        let mut socket = connect(&node);
        socket.write_all(&greeting).unwrap();
        assert_eq!(last_words(socket), b"");
    }
}

#[test]
fn rubbish_costs_only_the_connection_that_carried_it() {
    let (sender, receiver) = plain_pair();
    for rubbish in [[0xff; 64], [0; 64]] {
        let mut socket = connect(&receiver);
        socket.write_all(&[&hello(3, 2)[..], &rubbish].concat()).unwrap();
        last_words(socket);
    }
    sender.transport.send([(message(0, 1, 10), Quiet)]);
    receiver.await_messages(1);
    eventually(|| receiver.count("refusals") == 2);
}

#[test]
fn a_silent_connection_is_closed() {
    let brief = Duration::from_millis(50);
    let node = Node::start(
        2,
        Options { handshake_timeout: brief, idle_timeout: brief, ..Options::default() },
    );
    last_words(connect(&node));
    let mut introduced = connect(&node);
    introduced.write_all(&hello(1, 2)).unwrap();
    last_words(introduced);
}

#[test]
fn connections_are_accepted_up_to_the_limit_and_no_further() {
    const LIMIT: NodeId = 300;
    let node = Node::start(2, Options { connection_limit: LIMIT as usize, ..Options::default() });
    let admitted = |from| {
        let mut socket = connect(&node);
        socket.write_all(&hello(from, 2)).ok()?;
        socket.read_exact(&mut hello(0, 0)).ok().map(|()| socket)
    };
    let mut open: Vec<_> = (1..=LIMIT).map(|from| admitted(from).unwrap()).collect();
    assert!(admitted(1).is_none());
    open.pop();
    eventually(|| admitted(1).is_some());
}

#[test]
fn silent_strangers_give_way_to_a_peer() {
    let directory = certificates();
    let handshake_timeout = Duration::from_secs(3_600);
    let crowded =
        Options { connection_limit: 8, handshake_timeout, ..secured(&directory, Role::Node(2)) };
    let (dialer, acceptor) = pair(secured(&directory, Role::Node(1)), crowded);
    let strangers: Vec<_> = (0..20).map(|_| connect(&acceptor)).collect();
    dialer.runtime.block_on(dialer.transport.open_bulk(2)).unwrap();
    assert_eq!(last_words(&strangers[0]), b"");
}

/// In a node, the thread that serves the links is the poller.
#[test]
fn handshakes_are_not_computed_by_the_thread_that_serves_the_links() {
    let directory = certificates();
    let (dialer, acceptor) =
        pair(secured(&directory, Role::Node(1)), secured(&directory, Role::Node(2)));
    let nanos_of = |thread: &Path| -> u64 {
        let figures = fs::read_to_string(thread.join("schedstat")).unwrap();
        figures.split(' ').next().unwrap().parse().unwrap()
    };
    for _ in 0..200 {
        dialer.runtime.block_on(dialer.transport.open_bulk(2)).unwrap();
    }
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|it| it.unwrap().path());
    let is_for_handshakes =
        |thread: &PathBuf| fs::read(thread.join("comm")).is_ok_and(|it| it == b"handshake\n");
    let apart: u64 = threads.filter(is_for_handshakes).map(|it| nanos_of(&it)).sum();
    let serving = acceptor.runtime.spawn(async move { nanos_of(Path::new("/proc/thread-self")) });
    let serving = acceptor.runtime.block_on(serving).unwrap();
    let dialing = nanos_of(Path::new("/proc/thread-self"));
    assert!(apart > serving && apart > dialing, "{apart} ns apart, {serving} and {dialing} not");
}
