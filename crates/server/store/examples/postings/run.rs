//! Postings in an open loop, each timed from when it was due until the store has taken it.

use crate::{
    ACCOUNTS, Arguments, OPENING_BALANCE, account, known_key, noise,
    usage::{Usage, thread_cpu, thread_reads},
};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use quillmark_ledger::{Batch, Cache, Command, EntryHeader, Stack};
use quillmark_model::{Applied, Data, Entry, GroupId};
use quillmark_proto::{Op, Reply, Request, reply::Outcome, unix_micros};
use quillmark_store::State;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{
    thread,
    time::{Duration, Instant},
};

const DEADLINE_MICROS: u64 = 5_000_000;

/// What the threads that post have done in one window.
struct Tally {
    micros: Histogram<u64>,
    /// In the ledger and the store.
    applying: Duration,
    /// That, and making up postings and waiting for their time.
    all: Duration,
    /// The postings that read the disk themselves.
    waited: u64,
}

pub(crate) fn run(state: &State, groups: &[GroupId], arguments: &Arguments) {
    let tallies: Vec<_> = (0..arguments.threads).map(|_| Mutex::new(Tally::new())).collect();
    let started = Instant::now();
    thread::scope(|scope| {
        for (thread, tally) in (0..).zip(&tallies) {
            scope.spawn(move || post(state, groups, thread, arguments, started, tally));
        }
        println!(
            "second,postings_per_s,p50_ms,p99_ms,p999_ms,apply_us,background_us,reads,written_bytes,waited_percent,file_mib,lingering"
        );
        let (mut whole, first) = (Tally::new(), Usage::now());
        let mut before = first;
        for second in (1..=arguments.seconds / arguments.window).map(|it| it * arguments.window) {
            sleep_until(started + Duration::from_secs(second));
            let (mut window, now) = (Tally::new(), Usage::now());
            for tally in &tallies {
                window.add(&std::mem::replace(&mut *tally.lock(), Tally::new()));
            }
            let (mib, lingering) =
                (state.tables().usage().bytes >> 20, state.cleanup().lingering_copies());
            println!(
                "{second},{},{mib},{lingering}",
                window.describe(now.since(before), arguments.window)
            );
            whole.add(&window);
            before = now;
        }
        println!("all,{}", whole.describe(before.since(first), arguments.seconds));
    });
}

/// Each thread has its own groups, and keeps for each what an applier would.
fn post(
    state: &State,
    groups: &[GroupId],
    thread: u64,
    arguments: &Arguments,
    started: Instant,
    tally: &Mutex<Tally>,
) {
    let own = Vec::from_iter(
        groups[thread as usize..].iter().step_by(arguments.threads as usize).copied(),
    );
    let load = |group| (state.applied(group).expect("the group was filled"), Cache::default());
    let mut appliers: Vec<(Applied, Cache)> = own.iter().copied().map(load).collect();
    let (mut random, mut cpu) = (SmallRng::from_os_rng(), thread_cpu());
    for count in (thread..arguments.rate * arguments.seconds).step_by(arguments.threads as usize) {
        let place = random.random_range(0..own.len());
        let group = own[place];
        let entry = posting(group, arguments, &mut random);
        let due = started + Duration::from_secs_f64(count as f64 / arguments.rate as f64);
        sleep_until(due);

        let (reads, began) = (thread_reads(), thread_cpu());
        let (applied, cache) = &mut appliers[place];
        let stack = Stack { data: state, group, stored: applied, drafts: &[], is_careful: false };
        let drafted = stack.open(cache).draft(applied.position.index + 1, &entry, |_, reply| {
            check(reply.unwrap().decode());
        });
        let (draft, _) = drafted.expect("the entry is whole");
        state.write_packed(group, &draft.applied, draft.changes());
        *applied = draft.applied.clone();

        let (ended, mut tally) = (thread_cpu(), tally.lock());
        tally.micros += due.elapsed().as_micros() as u64;
        tally.waited += u64::from(thread_reads() > reads);
        tally.applying += ended - began;
        tally.all += ended - std::mem::replace(&mut cpu, ended);
    }
}

/// Half of a group's postings go to an eighth of its accounts.
fn posting(group: u64, arguments: &Arguments, random: &mut SmallRng) -> Entry {
    let mut number = (random.random::<f64>().powi(3) * ACCOUNTS as f64) as u64;
    let (mut key, unix_micros) = (noise(random, arguments.key_bytes), unix_micros());
    let mut check = Op::expect_missing(key.clone());
    if arguments.overwrite {
        number = random.random_range(0..ACCOUNTS);
        key = known_key(
            group,
            random.random_range(0..arguments.entries.div_ceil(ACCOUNTS)),
            arguments,
        );
        check = Op::get("balance");
    }
    let put = Op::put(key, noise(random, arguments.value_bytes));
    let request = Request {
        tag: 0,
        account: account(group, number),
        ops: vec![check, put, Op::add("balance", 1, None)],
        deadline_unix_micros: unix_micros + DEADLINE_MICROS,
        request_id: noise(random, 16),
        ..<_>::default()
    };
    let heading = EntryHeader {
        agreed: None,
        is_short: false,
        is_second: false,
        is_third: false,
        time: if arguments.no_history { 0 } else { unix_micros * 1000 },
    };
    Command::Writes(Batch::new(unix_micros, vec![request])).to_entry(1, heading)
}

fn check(reply: Reply) {
    let Some(Outcome::Done(done)) = reply.outcome else { panic!("a posting failed: {reply:?}") };
    let balance = str::from_utf8(done.results[2].value()).ok().and_then(|it| it.parse().ok());
    assert!(balance > Some(OPENING_BALANCE), "a balance was lost");
}

fn sleep_until(moment: Instant) {
    thread::sleep(moment.saturating_duration_since(Instant::now()));
}

impl Tally {
    fn new() -> Tally {
        let micros = Histogram::new(2).expect("two digits are allowed");
        Tally { micros, applying: Duration::ZERO, all: Duration::ZERO, waited: 0 }
    }

    fn add(&mut self, other: &Tally) {
        self.micros += &other.micros;
        self.applying += other.applying;
        self.all += other.all;
        self.waited += other.waited;
    }

    /// CPU, reads and bytes are for each posting.
    fn describe(&self, used: Usage, seconds: u64) -> String {
        let count = self.micros.len() as f64;
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|it| self.micros.value_at_quantile(it) as f64 / 1e3);
        let [applying, background] = [self.applying, used.cpu.saturating_sub(self.all)]
            .map(|cpu| cpu.as_secs_f64() * 1e6 / count);
        format!(
            "{:.0},{p50:.2},{p99:.2},{p999:.2},{applying:.1},{background:.1},{:.3},{:.0},{:.3}",
            count / seconds as f64,
            used.read_bytes as f64 / 4096.0 / count,
            used.written_bytes as f64 / count,
            100.0 * self.waited as f64 / count,
        )
    }
}
