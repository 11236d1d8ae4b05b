//! Open-loop postings. A quiet one is timed from when it was due, until synced and until applied.

use crate::{GROUPS, applied, fill, noise, record};
use crossbeam_channel::{Receiver, Sender};
use hdrhistogram::Histogram;
use quillmark_model::{CopyId, Data, Urgency};
use quillmark_store::{Job, Log, Sink, State, Store};
use std::{
    thread,
    time::{Duration, Instant},
};

const QUIET_GAP: Duration = Duration::from_micros(50);
/// A hot batch after every 14 quiet writes makes about 70,000 postings a second.
const HOT_EVERY: u64 = 14;
const HOT_BATCH: usize = 50;
const HOT_GROUPS: u64 = 5;
/// Each hot group has one to itself.
const APPLY_THREADS: u64 = 16;
const REMOVALS: u64 = 2_000;

struct Batch {
    group: u64,
    index: u64,
    postings: usize,
    due: Instant,
    synced: Instant,
}

struct Appliers(Vec<Sender<Batch>>);

impl Sink<Batch> for Appliers {
    fn synced(&self, done: &mut Vec<Batch>) {
        let synced = Instant::now();
        for batch in done.drain(..) {
            let shared = HOT_GROUPS + batch.group % (APPLY_THREADS - HOT_GROUPS);
            let thread = if batch.group < HOT_GROUPS { batch.group } else { shared };
            let _ = self.0[thread as usize].send(Batch { synced, ..batch });
        }
    }
}

pub(crate) fn run(store: &Store, is_storm: bool, duration: Duration) {
    let state = &store.state();
    let doomed = GROUPS..GROUPS + if is_storm { REMOVALS } else { 0 };
    for group in doomed.clone() {
        fill(state, group, if group % 10 == 0 { 2048 } else { 1 });
        // No faster than compaction, so that the run starts without a backlog.
        thread::sleep(Duration::from_millis(10));
    }
    let (senders, receivers): (_, Vec<_>) =
        (0..APPLY_THREADS).map(|_| crossbeam_channel::unbounded()).unzip();
    let log = store.start_log(Appliers(senders));
    thread::scope(|scope| {
        let start = |batches| scope.spawn(move || apply(state, batches));
        let appliers: Vec<_> = receivers.iter().map(start).collect();
        scope.spawn(|| remove(state, doomed, duration));
        submit(&log, is_storm, duration);
        let waits: Vec<_> = appliers.into_iter().flat_map(|thread| thread.join()).collect();
        report("log", waits.iter().map(|[log, _]| log.clone()).sum());
        report("apply", waits.iter().map(|[_, apply]| apply.clone()).sum());
    });
}

fn submit(log: &Log<Batch>, is_storm: bool, duration: Duration) {
    let mut last = vec![1; GROUPS as usize];
    let mut job = |group: u64, postings, due| {
        last[group as usize] += 1;
        let index = last[group as usize];
        Job {
            write: record(group, index, noise(200 * postings)),
            urgency: if postings == 1 { Urgency::Quiet } else { Urgency::Hot },
            then: Batch { group, index, postings, due, synced: due },
        }
    };
    let started = Instant::now();
    for count in 0..duration.div_duration_f64(QUIET_GAP) as u64 {
        let due = started + QUIET_GAP * count as u32;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        // A prime stride visits every group.
        log.submit(vec![job(HOT_GROUPS + count * 7919 % (GROUPS - HOT_GROUPS), 1, due)]);
        if is_storm && count % HOT_EVERY == 0 {
            log.submit(vec![job(count / HOT_EVERY % HOT_GROUPS, HOT_BATCH, due)]);
        }
    }
}

/// Applies batches until they stop coming. Returns the quiet ones' waits, in microseconds.
fn apply(state: &State, batches: &Receiver<Batch>) -> [Histogram<u64>; 2] {
    let mut waits = [(); 2].map(|()| Histogram::new(3).expect("three digits are allowed"));
    while let Ok(batch) = batches.recv_timeout(Duration::from_secs(5)) {
        let mut changes = Vec::new();
        for _ in 0..batch.postings {
            let (account, posting) = (vec![0, rand::random_range(0..16)], noise(16).to_vec());
            state.get(batch.group, CopyId::BOOTSTRAP, &account);
            assert_eq!(state.get(batch.group, CopyId::BOOTSTRAP, &posting), None);
            changes.extend([(account, Some(noise(16))), (posting, Some(noise(64)))]);
        }
        state.write(batch.group, &applied(batch.index), &changes);
        if batch.postings == 1 {
            waits[0] += (batch.synced - batch.due).as_micros() as u64;
            waits[1] += batch.synced.elapsed().as_micros() as u64;
        }
    }
    waits
}

fn remove(state: &State, doomed: std::ops::Range<u64>, limit: Duration) {
    let started = Instant::now();
    doomed.for_each(|group| state.destroy(group));
    while state.cleanup().cleanups_pending() > 0 && started.elapsed() < limit {
        thread::sleep(Duration::from_millis(100));
    }
    println!(
        "{} cleanups pending after {:.1?}",
        state.cleanup().cleanups_pending(),
        started.elapsed()
    );
}

pub(crate) fn report(name: &str, micros: Histogram<u64>) {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|quantile| micros.value_at_quantile(quantile) as f64 / 1e3);
    let count = micros.len();
    println!("{name}: {count} writes, p50 {p50:.2} p99 {p99:.2} p99.9 {p999:.2} max {max:.1} ms");
}
