//! A transport on a runtime of its own, and a record of what reaches it.

use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::{
    Body, Entry, EntryKind, Envelope, IncarnationId, IncarnationStamp, NodeId, Position, ReplicaId,
};
use quillmark_telemetry::Telemetry;
use quillmark_transport::{Bulk, Inbound, Options, Transport};
use socket2::{Domain, Socket, Type};
use std::vec::Drain;
use std::{
    io::{ErrorKind, Read},
    net::{SocketAddr, TcpListener, TcpStream},
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};
use tokio::runtime::{self, Runtime};

/// Only a test that has hung waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Record {
    pub(crate) messages: Mutex<Vec<(IncarnationStamp, Envelope)>>,
    /// The name of the thread that delivered the last of them.
    pub(crate) thread: Mutex<String>,
    pub(crate) control_messages: Mutex<Vec<(NodeId, Bytes)>>,
    pub(crate) resets: Mutex<Vec<NodeId>>,
    pub(crate) bulks: Mutex<Vec<(NodeId, Bulk)>>,
    /// Holding this stops the node from reading.
    pub(crate) gate: Mutex<()>,
}

impl Inbound for Record {
    fn stamp(&self) -> IncarnationStamp {
        // Each record has an address of its own.
        IncarnationStamp {
            incarnation: IncarnationId(std::ptr::from_ref(self).addr() as u64),
            table_version: 7,
        }
    }

    fn messages(&self, _: NodeId, stamp: IncarnationStamp, messages: Drain<'_, Envelope>) {
        drop(self.gate.lock());
        *self.thread.lock() = std::thread::current().name().unwrap().into();
        self.messages.lock().extend(messages.map(|message| (stamp, message)));
    }

    fn control_message(&self, from: NodeId, control_message: Bytes) {
        self.control_messages.lock().push((from, control_message));
    }

    fn reset(&self, peer: NodeId) {
        self.resets.lock().push(peer);
    }

    fn bulk(&self, from: NodeId, stream: Bulk) {
        self.bulks.lock().push((from, stream));
    }
}

/// Dropping it closes its sockets, as the end of a process would.
pub(crate) struct Node {
    pub(crate) id: NodeId,
    pub(crate) transport: Transport,
    pub(crate) record: Arc<Record>,
    pub(crate) telemetry: Arc<Telemetry>,
    pub(crate) address: SocketAddr,
    pub(crate) runtime: Runtime,
}

impl Node {
    pub(crate) fn start(id: NodeId, options: Options) -> Node {
        Node::start_on(listener(), id, options)
    }

    pub(crate) fn start_on(listener: TcpListener, id: NodeId, options: Options) -> Node {
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (telemetry, record) = (Arc::new(Telemetry::new()), Arc::new(Record::default()));
        let transport = Transport::new(id, options, telemetry.clone(), runtime.handle().clone());
        let address = listener.local_addr().unwrap();
        transport.start(listener, record.clone()).unwrap();
        Node { id, transport, record, telemetry, address, runtime }
    }

    pub(crate) fn point_at(&self, peer: NodeId, address: SocketAddr) {
        self.transport.set_addresses([(peer, address.to_string())]);
    }

    pub(crate) fn count(&self, name: &str) -> u64 {
        self.telemetry.counters()[&format!("peer_{name}_total")]
    }

    /// The messages so far, once there are at least `count`.
    pub(crate) fn await_messages(&self, count: usize) -> Vec<(IncarnationStamp, Envelope)> {
        eventually(|| self.record.messages.lock().len() >= count);
        self.record.messages.lock().clone()
    }
}

/// A socket on a free port, which refuses connections until it listens. No port is used twice, so
/// one test's redials cannot reach another's node.
pub(crate) fn bound_socket() -> Socket {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(8200);
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    let next = || SocketAddr::from(([127, 0, 0, 1], NEXT_PORT.fetch_add(1, SeqCst)));
    eventually(|| (0..100).any(|_| socket.bind(&next().into()).is_ok()));
    socket
}

pub(crate) fn listener() -> TcpListener {
    let socket = bound_socket();
    socket.listen(128).unwrap();
    socket.into()
}

/// Node 1, and node 2 whose address it knows.
pub(crate) fn pair(first: Options, second: Options) -> (Node, Node) {
    let (first, second) = (Node::start(1, first), Node::start(2, second));
    first.point_at(2, second.address);
    (first, second)
}

pub(crate) fn plain_pair() -> (Node, Node) {
    pair(Options::default(), Options::default())
}

/// From node 1 to node 2, with `number` as its term.
pub(crate) fn message(group: u64, number: u64, size: usize) -> Envelope {
    let data = vec![number as u8; size].into();
    let entries = vec![Entry { term: 1, kind: EntryKind::Requests, data }];
    let body = Body::Append {
        previous: Position::BOOTSTRAP,
        entries: entries.into(),
        commit: 1,
        settled: 1,
    };
    Envelope {
        group,
        from: ReplicaId::new(1, 1),
        to: ReplicaId::new(2, 1),
        term: number,
        body,
        reported_hash: None,
    }
}

/// The hello that opens or accepts a link, spelled out so that a change to the format is noticed.
pub(crate) fn hello(from: NodeId, to: NodeId) -> Vec<u8> {
    hello_speaking(11..=11, from, to)
}

pub(crate) fn hello_speaking(versions: RangeInclusive<u8>, from: NodeId, to: NodeId) -> Vec<u8> {
    let (oldest, newest) = versions.into_inner();
    [&b"QMRK"[..], &[oldest, 0, newest, 0, 0], &from.to_le_bytes(), &to.to_le_bytes()].concat()
}

pub(crate) fn connect(node: &Node) -> TcpStream {
    let socket = TcpStream::connect(node.address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// All that the other end says before it closes the connection.
#[track_caller]
pub(crate) fn last_words(mut stream: impl Read) -> Vec<u8> {
    let mut words = Vec::new();
    let ending = stream.read_to_end(&mut words).map_err(|error| error.kind());
    assert_ne!(ending, Err(ErrorKind::WouldBlock), "the connection stayed open");
    words
}

#[track_caller]
pub(crate) fn eventually(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition never held");
        std::thread::sleep(Duration::from_millis(1));
    }
}
