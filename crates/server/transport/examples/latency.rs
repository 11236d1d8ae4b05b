//! Measures one node sending to several over loopback: the one-way delay of quiet messages, the
//! time spent inside `send`, and the CPU of all the nodes together for each message.
//!
//! `cargo run --release -p quillmark-transport --example latency`

use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::{
    Body, Entry, EntryKind, Envelope, IncarnationId, IncarnationStamp, NodeId, Position, ReplicaId,
    Urgency,
};
use quillmark_telemetry::Telemetry;
use quillmark_tls::{Identity, Role};
use quillmark_transport::{Bulk, Inbound, Options, Transport};
use rustix::time::{ClockId, clock_gettime};
use std::vec::Drain;
use std::{
    net::TcpListener,
    path::Path,
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::{self, Runtime};

const PEERS: u32 = 6;
const CALLERS: u64 = 4;
const RUN: Duration = Duration::from_secs(2);

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Debug, Default, Clone, Copy)]
struct Case {
    /// Quiet messages a second.
    rate: u64,
    /// Messages in one call, spread over the peers.
    batch: u64,
    tls: bool,
    /// Whether 1 MiB appends also keep the first link full.
    hot: bool,
}

/// Notes the delay of each quiet message, whose term is the time at which it was sent.
#[derive(Default)]
struct Delays(Mutex<Vec<u64>>);

impl Inbound for Delays {
    fn stamp(&self) -> IncarnationStamp {
        IncarnationStamp { incarnation: IncarnationId(1), table_version: 0 }
    }

    fn messages(&self, _: NodeId, _: IncarnationStamp, messages: Drain<'_, Envelope>) {
        let now = micros();
        let quiet = messages.filter(|message| message.term > 0);
        self.0.lock().extend(quiet.map(|message| now - message.term));
    }

    fn control_message(&self, _: NodeId, _: Bytes) {}
    fn reset(&self, _: NodeId) {}
    fn bulk(&self, _: NodeId, _: Bulk) {}
}

struct Node {
    transport: Transport,
    telemetry: Arc<Telemetry>,
    delays: Arc<Delays>,
    address: String,
    _runtime: Runtime,
}

fn start(id: NodeId, case: Case, certificates: &Path) -> Node {
    let runtime =
        runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let options = Options {
        tls: case.tls.then(|| Identity::load(certificates, Role::Node(id)).unwrap()),
        ..Options::default()
    };
    let (telemetry, delays) = (Arc::new(Telemetry::new()), Arc::new(Delays::default()));
    let transport = Transport::new(id, options, telemetry.clone(), runtime.handle().clone());
    let listener = (9500..).find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    transport.start(listener, delays.clone()).unwrap();
    Node { transport, telemetry, delays, address, _runtime: runtime }
}

fn micros() -> u64 {
    EPOCH.elapsed().as_micros() as u64
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn append(to: NodeId, term: u64, data: Bytes) -> Envelope {
    let entries = vec![Entry { term: 1, kind: EntryKind::Requests, data }];
    let body = Body::Append {
        previous: Position::BOOTSTRAP,
        entries: entries.into(),
        commit: 1,
        settled: 1,
    };
    Envelope {
        group: 1,
        from: ReplicaId::new(1, 1),
        to: ReplicaId::new(to, 1),
        term,
        body,
        reported_hash: None,
    }
}

/// Calls `send` on a fixed schedule, and returns how long each call took. Delays count from the
/// call, because the caller's own oversleeping is several times what is being measured.
fn call(transport: &Transport, case: Case, caller: u64) -> Vec<u64> {
    let (start, calls) = (Instant::now(), case.rate * RUN.as_secs() / case.batch);
    let timed_call = |number: u64| {
        let due = start + RUN.mul_f64(number as f64 / calls as f64);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let now = micros();
        transport.send((0..case.batch).map(|index| {
            let to = 2 + (number * case.batch + index) as u32 % PEERS;
            (append(to, now, Bytes::from_static(&[7; 200])), Urgency::Quiet)
        }));
        micros() - now
    };
    (caller..calls).step_by(CALLERS as usize).map(timed_call).collect()
}

/// Keeps up to 8 MiB queued for node 2.
fn saturate(sender: &Node) {
    let (start, data) = (Instant::now(), Bytes::from(vec![7; 1 << 20]));
    let written = sender.telemetry.counter("peer_bytes_sent_total", "");
    let mut offered = 0;
    while start.elapsed() < RUN {
        while offered < (written.get() >> 20) + 8 && start.elapsed() < RUN {
            sender.transport.send([(append(2, 0, data.clone()), Urgency::Hot)]);
            offered += 1;
        }
        thread::sleep(Duration::from_micros(500));
    }
}

fn quantiles(mut values: Vec<u64>) -> String {
    values.sort_unstable();
    format!("{:>4}/{:<5}", values[values.len() / 2], values[values.len() * 99 / 100])
}

fn measure(case: Case, certificates: &Path) {
    let sender = start(1, case, certificates);
    let peers: Vec<_> = (2..2 + PEERS).map(|id| start(id, case, certificates)).collect();
    sender.transport.set_addresses((2..).zip(peers.iter().map(|peer| peer.address.clone())));
    (2..2 + PEERS).for_each(|peer| sender.transport.control_message(peer, Bytes::new()));
    thread::sleep(Duration::from_millis(100));

    let cpu_before = cpu();
    let calls: Vec<_> = thread::scope(|scope| {
        let sender = &sender;
        if case.hot {
            scope.spawn(|| saturate(sender));
        }
        let spawn = |caller| scope.spawn(move || call(&sender.transport, case, caller));
        let callers: Vec<_> = (0..CALLERS).map(spawn).collect();
        callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
    });
    thread::sleep(Duration::from_millis(100));
    let sent = calls.len() as u64 * case.batch;
    let cpu = (cpu() - cpu_before).as_secs_f64() * 1e6 / sent as f64;
    let watched = if case.hot { &peers[..1] } else { &peers[..] };
    let delays = watched.iter().flat_map(|peer| peer.delays.0.lock().clone()).collect();
    let arrived: usize = peers.iter().map(|peer| peer.delays.0.lock().len()).sum();
    let each_second = |name| sender.telemetry.counter(name, "").get() / RUN.as_secs();
    println!(
        "{case:?}\n  p50/p99 µs: delay {} in send {} | {cpu:.1} µs CPU each | {} frames/s | {} MiB/s | {} missing",
        quantiles(delays),
        quantiles(calls),
        each_second("peer_frames_sent_total"),
        each_second("peer_bytes_sent_total") >> 20,
        sent - arrived as u64,
    );
}

fn main() {
    LazyLock::force(&EPOCH);
    let certificates = tempfile::tempdir().unwrap();
    quillmark_tls::generate(certificates.path(), 1..2 + PEERS).unwrap();
    let light = Case { rate: 5_000, batch: 2, ..Case::default() };
    let busy = Case { rate: 50_000, batch: 2, ..light };
    let peak = Case { rate: 300_000, batch: 24, ..light };
    for case in [
        light,
        busy,
        peak,
        Case { tls: true, ..busy },
        Case { hot: true, ..light },
        Case { hot: true, tls: true, ..light },
    ] {
        measure(case, certificates.path());
    }
}
