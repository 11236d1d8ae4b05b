//! Measures a store by itself, under what one node of a full-size cluster asks of it.
//!
//! ```text
//! load quiet DIR SECONDS   20,000 writes a second, over 240,000 groups
//! load storm DIR SECONDS   the same, with five hot groups and 2,000 removals
//! load log DIR RATE        the log and the checkpointer alone, for 10 s
//! load reopen DIR          recovery after any of those
//! load snapshots DIR       240,000 tiny snapshots, and one of 200 MiB
//! ```

mod rounds;
mod snapshots;
mod writes;

use quillmark_model::{
    Applied, CopyId, Entry, EntryKind, HardState, LogRecord, Membership, Position, ReplicaId, Tail,
};
use quillmark_store::{Options, Recovered, Store, Write};
use std::{
    env, fs,
    sync::Arc,
    time::{Duration, Instant},
};

const GROUPS: u64 = 240_000;
const REPLICA: ReplicaId = ReplicaId(1 << 20 | 1);

fn main() {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [mode @ ("quiet" | "storm"), directory, seconds] => {
            let duration = Duration::from_secs(seconds.parse().expect("a number of seconds"));
            writes::run(&open(directory).0, mode == "storm", duration);
        }
        ["log", directory, rate] => {
            let rate = rate.parse().expect("a number of records a second");
            rounds::run(&open(directory).0, rate, Duration::from_secs(10));
        }
        ["reopen", directory] => {
            let started = Instant::now();
            let (_store, recovered) = open(directory);
            println!("{} groups in {:.2?}", recovered.groups.len(), started.elapsed());
        }
        ["snapshots", directory] => snapshots::run(&open(directory).0.state()),
        _ => {
            return eprintln!(
                "usage: load quiet|storm DIR SECONDS | log DIR RATE | reopen|snapshots DIR"
            );
        }
    }
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
}

fn open(directory: &str) -> (Store, Recovered) {
    let options = Options { delete_delay: Duration::from_millis(400), ..Options::new(1) };
    Store::open(directory, options, Arc::default()).unwrap_or_else(|error| panic!("{error}"))
}

fn applied(index: u64) -> Applied {
    Applied {
        replica: REPLICA,
        copy: CopyId::BOOTSTRAP,
        position: Position { index, term: 1 },
        membership: Membership::bootstrap([REPLICA; 3].into()),
        summary: noise(16),
    }
}

fn record(group: u64, index: u64, data: bytes::Bytes) -> Write {
    let entries = vec![Entry { term: 1, kind: EntryKind::Requests, data }];
    let hard_state = HardState { term: 1, vote: None, commit: index - 1 };
    let tail = Tail {
        replica: REPLICA,
        hard_state,
        restore: None,
        first_index: index,
        entries: entries.into(),
    };
    Write::Record(group, LogRecord::Tail(tail))
}

fn noise(bytes: usize) -> bytes::Bytes {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise.into()
}

/// Gives `group` `kibibytes` of incompressible data.
fn fill(state: &impl quillmark_model::Data, group: u64, kibibytes: u64) {
    for _ in 0..kibibytes.div_ceil(16) {
        let keys = kibibytes.min(16) * 8;
        let changes: Vec<_> = (0..keys).map(|_| (noise(16).to_vec(), Some(noise(112)))).collect();
        state.write(group, &applied(2), &changes);
    }
}
