//! Measures the CPU of a poller's rounds. Two nodes share one thread, and in each round each sends the
//! other an append, an acknowledgement and a notice for every write. Nothing sleeps, so no wake-up is counted.
//!
//! `cargo run --release -p quillmark-transport --example rounds`

use bytes::Bytes;
use quillmark_model::{
    Body, Entry, EntryKind, Envelope, IncarnationId, IncarnationStamp, NodeId, Position, ReplicaId,
    ReportedHash, StateHash, Urgency,
};
use quillmark_telemetry::Telemetry;
use quillmark_tls::{Identity, Role};
use quillmark_transport::{Bulk, Inbound, Options, Transport};
use rustix::time::{ClockId, clock_gettime};
use std::vec::Drain;
use std::{
    net::TcpListener,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{runtime, task::yield_now};

const ROUNDS: usize = 10_000;

#[derive(Default)]
struct Arrivals(AtomicUsize);

impl Inbound for Arrivals {
    fn stamp(&self) -> IncarnationStamp {
        IncarnationStamp { incarnation: IncarnationId(1), table_version: 0 }
    }

    fn messages(&self, _: NodeId, _: IncarnationStamp, messages: Drain<'_, Envelope>) {
        self.0.fetch_add(messages.len(), Relaxed);
    }

    fn control_message(&self, _: NodeId, _: Bytes) {}
    fn reset(&self, _: NodeId) {}
    fn bulk(&self, _: NodeId, _: Bulk) {}
}

fn of_a_write(from: NodeId, data: &Bytes) -> [(Envelope, Urgency); 3] {
    let position = Position { index: 70_000, term: 3 };
    let entries = vec![Entry { term: 3, kind: EntryKind::Requests, data: data.clone() }];
    let reported_hash =
        Some(ReportedHash { state_hash: StateHash { position, hash: u64::MAX }, is_agreed: true });
    let (from, to) = (ReplicaId::new(from, 1), ReplicaId::new(3 - from, 1));
    let (index, commit, settled) = (70_001, 70_000, 70_000);
    [
        (
            Body::Append { previous: position, entries: entries.into(), commit, settled },
            Urgency::Quiet,
        ),
        (Body::AppendAccepted { index }, Urgency::Quiet),
        (Body::Notice { held: position, commit, settled }, Urgency::Lazy),
    ]
    .map(|(body, urgency)| {
        (Envelope { group: 300_000, from, to, term: 3, body, reported_hash }, urgency)
    })
}

async fn measure(writes: usize, certificates: Option<&Path>) {
    let (arrivals, data) = (Arc::new(Arrivals::default()), Bytes::from(vec![7; 340]));
    let nodes = [1, 2].map(|id| {
        let tls = certificates.map(|path| Identity::load(path, Role::Node(id)).unwrap());
        let (options, telemetry) = (Options { tls, ..Options::default() }, Telemetry::new().into());
        let transport = Transport::new(id, options, telemetry, runtime::Handle::current());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        transport.start(listener, arrivals.clone()).unwrap();
        (transport, (id, address))
    });
    for (transport, _) in &nodes {
        transport.set_addresses(nodes.iter().map(|(_, address)| address.clone()));
    }
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let before = cpu();
    for round in 1..=ROUNDS {
        for (transport, (id, _)) in &nodes {
            transport.send((0..writes).flat_map(|_| of_a_write(*id, &data)));
        }
        while arrivals.0.load(Relaxed) < round * writes * 6 {
            yield_now().await;
        }
    }
    let each = (cpu() - before) / (ROUNDS * writes) as u32;
    println!("{writes:3} writes a round, TLS {:5}: {each:.2?} a write", certificates.is_some());
}

fn main() {
    let certificates = tempfile::tempdir().unwrap();
    quillmark_tls::generate(certificates.path(), 1..3).unwrap();
    for tls in [None, Some(certificates.path())] {
        for writes in [1, 4, 64] {
            let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(measure(writes, tls));
        }
    }
}
