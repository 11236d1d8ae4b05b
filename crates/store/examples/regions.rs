//! The other design for the log: one engine region per replica, idle ones kept in the engine.
//!
//! `regions DIR SECONDS` makes the writes of `load quiet`, with no state store beside it.
//! `regions DIR` reopens.

use hdrhistogram::Histogram;
use raft::eraftpb::Entry;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use std::{
    env, fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

const GROUPS: u64 = 240_000;
const GAP: Duration = Duration::from_micros(50);

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

fn main() {
    let started = Instant::now();
    let engine = Engine::open(Config {
        dir: env::args().nth(1).expect("a directory"),
        target_file_size: ReadableSize::mb(32),
        purge_threshold: ReadableSize::mb(128),
        batch_compression_threshold: ReadableSize(0),
        prefill_for_recycle: true,
        ..Config::default()
    })
    .unwrap();
    println!("{} groups in {:.2?}", engine.raft_groups().len(), started.elapsed());
    if let Some(seconds) = env::args().nth(2) {
        nix::unistd::syncfs(fs::File::open(engine.path()).unwrap()).unwrap();
        let finished = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                while !finished.load(Ordering::Relaxed) {
                    engine.purge_expired_files().unwrap();
                    thread::sleep(Duration::from_secs(1));
                }
            });
            write(&engine, seconds.parse::<u32>().unwrap() * 20_000);
            finished.store(true, Ordering::Relaxed);
        });
    }
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
}

fn write(engine: &Engine, total: u32) {
    let mut micros = Histogram::<u64>::new(3).unwrap();
    let (started, mut next) = (Instant::now(), 0);
    while next < total {
        thread::sleep((started + GAP * next).saturating_duration_since(Instant::now()));
        let due = next..total.min(started.elapsed().div_duration_f64(GAP) as u32 + 1);
        let mut batch = LogBatch::default();
        for count in due.clone().map(u64::from) {
            let (region, index) = (1 + count * 7919 % GROUPS, 2 + count / GROUPS);
            let entry = Entry { index, term: 1, data: vec![1; 200].into(), ..Entry::default() };
            batch.add_entries::<Entries>(region, &[entry]).unwrap();
            batch.put(region, b"hard".to_vec(), vec![1; 16]).unwrap();
            // Generous: in truth an entry must stay until the state store has flushed it.
            batch.add_command(region, Command::Compact { index });
        }
        engine.write(&mut batch, true).unwrap();
        let now = started.elapsed();
        due.clone().for_each(|count| micros += (now - GAP * count).as_micros() as u64);
        next = due.end;
    }
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| micros.value_at_quantile(quantile) as f64 / 1e3);
    println!("log: p50 {p50:.2} p99 {p99:.2} p99.9 {p999:.2} max {max:.1} ms");
}
