//! Measures the state store alone, under postings that run through the real ledger.
//!
//! ```text
//! postings fill DIR --groups 2048
//! scripts/limit-memory 1G postings run DIR --memory 1GiB --seconds 120
//! ```
//!
//! A posting expects its random key to be missing, puts it, and adds to its account's balance.

mod bare;
mod fill;
mod misses;
mod moves;
mod run;
mod usage;

use bytes::Bytes;
use bytesize::ByteSize;
use clap::{Parser, ValueEnum};
use quillmark_store::{Options, State, Store};
use quillmark_telemetry::Telemetry;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::{
    path::PathBuf,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ACCOUNTS: u64 = 200;
const CHUNK_BYTES: usize = 256 << 10;
/// What a filled account holds, so that a balance which the store has lost shows.
const OPENING_BALANCE: i64 = 1_000_000;

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// Load full groups, as snapshots
    Fill,
    /// Post to the groups that are there
    Run,
    /// Make only a posting's calls of the store, without the ledger, in a new directory
    Bare,
    /// Look up keys that are missing, as fast as one thread can
    Miss,
    /// Read the first groups out, as snapshots
    Send,
    /// Remove some groups, and wait for their cleanup
    Remove,
}

#[derive(Parser)]
struct Arguments {
    mode: Mode,
    directory: PathBuf,
    /// How many groups to fill; 512 of them are 1 GiB
    #[arg(long, default_value_t = 512)]
    groups: u64,
    /// How many postings each is filled with
    #[arg(long, default_value_t = 9_100)]
    entries: u64,
    #[arg(long, default_value_t = 16)]
    key_bytes: usize,
    #[arg(long, default_value_t = 214)]
    value_bytes: usize,
    /// As for a node. The store gets five eighths, which is about what a node would give it
    #[arg(long, default_value = "1GiB")]
    memory: ByteSize,
    #[arg(long, default_value_t = 16)]
    threads: u64,
    /// Postings a second
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Postings in each draft, when bare
    #[arg(long, default_value_t = 1)]
    batch: u64,
    /// Seconds for each line of the report
    #[arg(long, default_value_t = 60)]
    window: u64,
    /// Remove one group in this many
    #[arg(long, default_value_t = 2)]
    one_in: usize,
    // Gains figures for data that is replaced, which journal/08-second-store.md has. Off because a
    // ledger mostly appends. Turn it on to measure what compaction frees, and at what cost.
    /// Replace entries instead of adding them. The fill needs it too
    #[arg(long)]
    overwrite: bool,
    // Gains the figures that journal/98-expiry.md compares history's cost with. Off because every node
    // keeps history. Turn it on to measure a change to what history stores.
    /// Give entries no ledger time, so that they make no history
    #[arg(long)]
    no_history: bool,
}

fn main() {
    let arguments = Arguments::parse();
    let directory = &arguments.directory;
    // What is cached already would be charged to whoever read or wrote it, and not to this run.
    usage::evict(directory);
    let started = Instant::now();
    let options = Options::fitting(1, arguments.memory.as_u64() / 8 * 5, directory);
    // No log runs here, and a real one would be busy.
    let options = Options { idle_spare_lifetime: Duration::from_secs(600), ..options };
    let telemetry = Arc::<Telemetry>::default();
    let (store, recovered) = Store::open(directory, options, telemetry.clone())
        .unwrap_or_else(|error| panic!("{error}"));
    let present = Vec::from_iter(recovered.groups.keys().copied());
    let groups = present.len() as u64;
    drop(recovered);
    let (state, arguments) = (&store.state(), &arguments);
    println!("opened {groups} groups in {:.1?}", started.elapsed());
    match arguments.mode {
        Mode::Fill => fill::fill(state, arguments),
        Mode::Run => run::run(state, &present, arguments),
        Mode::Bare => bare::run(state, arguments),
        Mode::Miss => misses::miss(state, groups),
        Mode::Send => moves::send(state, groups.min(arguments.groups)),
        Mode::Remove => moves::remove(state, groups, arguments),
    }
    flush(state);
    let (disk, peak) = (ByteSize(usage::size(directory)), ByteSize(usage::peak_memory()));
    println!("{disk} on disk, peak memory {peak}");
    for (name, bytes) in telemetry.counters().into_iter().filter(|it| it.0.ends_with("bytes_total"))
    {
        println!("{name}: {}", ByteSize(bytes));
    }
    quillmark_store::exit_at_once(0);
}

fn flush(state: &State) {
    let (flushed, wait) = mpsc::channel();
    state.engine().after_flush(Duration::ZERO, move || _ = flushed.send(()));
    wait.recv().expect("the store is open");
}

fn account(group: u64, number: u64) -> Bytes {
    format!("account-{}", group * ACCOUNTS + number).into()
}

fn noise(random: &mut impl RngCore, bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    random.fill_bytes(&mut noise);
    noise.into()
}

/// With `--overwrite`, every account of a group has the same keys, and this is one of them.
fn known_key(group: u64, number: u64, arguments: &Arguments) -> Bytes {
    noise(&mut SmallRng::seed_from_u64(group << 32 | number), arguments.key_bytes)
}
