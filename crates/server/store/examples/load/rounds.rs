//! The log and the checkpointer by themselves, fed as the poller feeds them: one batch in each round.

use crate::{GROUPS, applied, noise, record, writes::report};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use quillmark_model::{Data, Urgency};
use quillmark_store::{Job, Sink, Store};
use std::{
    fs, mem,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

const ROUND: Duration = Duration::from_micros(450);
const SYNC_DELAY: Duration = Duration::from_millis(1);
const APPLY_EVERY: Duration = Duration::from_millis(5);

struct Posting {
    group: u64,
    index: u64,
    submitted: Instant,
}

struct Synced {
    at: Instant,
    postings: Vec<Posting>,
}

#[derive(Default, Clone)]
struct Syncs(Arc<Mutex<Vec<Synced>>>);

impl Sink<Posting> for Syncs {
    fn synced(&self, done: &mut Vec<Posting>) {
        self.0.lock().push(Synced { at: Instant::now(), postings: std::mem::take(done) });
    }
}

pub(crate) fn run(store: &Store, per_second: f64, duration: Duration) {
    let (syncs, state, data) = (Syncs::default(), store.state(), noise(200));
    let log = store.start_log(syncs.clone());
    log.set_sync_delay(SYNC_DELAY);
    let submit = || {
        let (started, mut last) = (Instant::now(), vec![1; GROUPS as usize]);
        let (mut sent, mut submitting) = (0, Duration::ZERO);
        while started.elapsed() < duration {
            let submitted = Instant::now();
            let due = ((submitted - started).as_secs_f64() * per_second) as u64;
            let job = |_| {
                let group = rand::random_range(0..GROUPS);
                last[group as usize] += 1;
                let index = last[group as usize];
                let then = Posting { group, index, submitted };
                Job { write: record(group, index, data.clone()), urgency: Urgency::Quiet, then }
            };
            let (jobs, built) = (Vec::from_iter((sent..due).map(job)), Instant::now());
            log.submit(jobs);
            (sent, submitting) = (due, submitting + built.elapsed());
            thread::sleep(ROUND.saturating_sub(submitted.elapsed()));
        }
        println!("submitting: {:.2?} a record", submitting.div_f64(sent as f64));
    };
    let (mut waits, mut count) = (Histogram::new(3).expect("three digits are allowed"), 0.0);
    thread::scope(|scope| {
        let submitter = scope.spawn(submit);
        while !submitter.is_finished() {
            thread::sleep(APPLY_EVERY);
            let synced = mem::take(&mut *syncs.0.lock());
            for Synced { at, postings } in synced {
                count += 1.0;
                for Posting { group, index, submitted } in postings {
                    waits += (at - submitted).as_micros() as u64;
                    state.write(group, &applied(index), &[]);
                }
            }
        }
    });
    for name in ["log", "checkpoint", "log-spares"] {
        let (micros, runs) = used_by(name);
        let (of_record, of_sync, runs) =
            (micros / waits.len() as f64, micros / count, runs / count);
        println!("{name}: {of_record:.2} µs a record; {of_sync:.1} µs and {runs:.2} sleeps a sync");
    }
    report("synced", waits);
}

/// The microseconds that the threads of this name have run for, and how often they were given a core.
fn used_by(name: &str) -> (f64, f64) {
    let threads = fs::read_dir("/proc/self/task").expect("/proc is mounted").flatten();
    let used = threads.filter_map(|thread| {
        let read = |file| fs::read_to_string(thread.path().join(file)).ok();
        read("comm").filter(|it| it.trim_end() == name)?;
        let fields: Vec<f64> = read("schedstat")?.split_whitespace().flat_map(str::parse).collect();
        Some((fields[0] / 1e3, fields[2]))
    });
    used.fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
}
