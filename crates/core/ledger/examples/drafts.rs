//! Times the drafts of postings to one account, on one thread, over a store that costs next to nothing.
//!
//! `cargo run --profile quick -p quillmark-ledger --example drafts -- POSTINGS IN_AN_ENTRY [timeless|legs]`
//!
//! With `timeless`, entries have no ledger time, and so make no history.
//! With `legs`, each is a leg of a payment: one entry prepares it, and the next but two resolves it.
//!
//! Entries of one posting come every 12 s, as in a quiet group, and others at 250,000 postings a second.

use bytes::Bytes;
use quillmark_ledger::{
    Attempt, Batch, Cache, Command, Counted, Draft, EntryHeader, MemoryData, Pooled, Prepare, Role,
    Stack, Step, Work,
};
use quillmark_model::{
    Applied, CopyId, Data, Membership, PackedChanges, Position, ReplicaId,
    section::{HISTORY, NUMBERS},
};
use quillmark_proto::{Leg, Op, Request, Transact};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_128;

const ACCOUNT: &str = "0000000000000001";
const ROUNDS: u64 = 3;
const START_MICROS: u64 = 1_800_000_000_000_000;
const DEADLINE_MICROS: u64 = 5_000_000;

fn main() {
    let argument = |place| std::env::args().nth(place).and_then(|it| it.parse::<u64>().ok());
    let (postings, in_entry) = (argument(1).unwrap_or(3_000_000), argument(2).unwrap_or(150));
    let has_times = std::env::args().all(|it| it != "timeless");
    let has_legs = std::env::args().any(|it| it == "legs");
    let entries = postings / in_entry;
    let (pause, unstored) = if in_entry == 1 { (12_000_000, 0) } else { (4 * in_entry, 8) };
    let mut stored = Applied {
        replica: ReplicaId::new(1, 1),
        copy: CopyId::BOOTSTRAP,
        position: Position::BOOTSTRAP,
        membership: Membership::bootstrap([1, 2, 3].map(|it| ReplicaId::new(it, 1)).into()),
        summary: Bytes::new(),
    };
    let (data, mut cache, mut drafts) = (MemoryData::default(), Cache::default(), Vec::new());
    let ([mut building, mut drafting, mut longest], mut bytes) = ([Duration::ZERO; 3], 0);
    for number in 0..entries + u64::from(has_legs) * ROUNDS {
        let now = START_MICROS + number * pause;
        let requests = match has_legs {
            false => (0..in_entry).map(|it| posting(number * in_entry + it, now)).collect(),
            true => {
                let votes = |now: u64, is_due| {
                    (now * 1000..).take(if is_due { in_entry as usize } else { 0 })
                };
                let resolves = votes(now - ROUNDS * pause, number >= ROUNDS).map(resolve);
                let steps = votes(now, number < entries).map(prepare).chain(resolves);
                steps.map(|step| step.to_request(ACCOUNT.into())).collect()
            }
        };
        let command = Command::Writes(Batch::new(now, requests));
        let start = Instant::now();
        let entry = command.to_entry(
            1,
            EntryHeader {
                agreed: None,
                is_short: false,
                is_second: false,
                is_third: false,
                time: now * 1000 * u64::from(has_times),
            },
        );
        let built = Instant::now();
        let stack =
            Stack { data: &data, group: 0, stored: &stored, drafts: &drafts, is_careful: false };
        let index = stack.head().position.index + 1;
        let (draft, _) =
            stack.open(&mut cache).draft(index, &entry, |_, _| {}).expect("it is whole");
        let taken = built.elapsed();
        (building, drafting, longest) =
            (building + (built - start), drafting + taken, longest.max(taken));
        bytes += draft.changes().as_bytes().len() + draft.applied.summary.len();
        drafts.push(draft);
        if drafts.len() > unstored {
            stored = store(drafts.remove(0), &data);
        }
    }
    drafts.into_iter().for_each(|draft| stored = store(draft, &data));
    let balance = data.contents(0, stored.copy).split_off(&[NUMBERS][..]).into_values().next();
    assert_eq!(balance, Some((postings / in_entry * in_entry).to_string().into()));
    let [building, drafting] = [building, drafting].map(|it| it.as_nanos() as u64 / postings);
    let bytes = bytes as u64 / postings;
    println!("A posting: {building} ns to build, {drafting} ns to draft, {bytes} bytes to store.");
    println!("The longest draft: {longest:.1?}.");
}

fn posting(number: u64, now: u64) -> Request {
    let id = xxh3_128(&number.to_le_bytes());
    let key = Bytes::from(format!("entry/{:024x}", id >> 32));
    Request {
        account: ACCOUNT.into(),
        ops: vec![
            Op::expect_missing(key.clone()),
            Op::put(key, vec![7; 200]),
            Op::add("balance", 1, None),
        ],
        request_id: id.to_le_bytes().to_vec().into(),
        deadline_unix_micros: now + DEADLINE_MICROS,
        ..Request::default()
    }
}

fn attempt(born: u64) -> Attempt {
    Attempt { born, id: xxh3_128(&born.to_le_bytes()).to_le_bytes(), coordinator: 1 }
}

fn prepare(vote: u64) -> Step {
    let legs = vec![Leg::new(ACCOUNT, [Op::add("balance", 1, None)])];
    let (transact, deadline) =
        (Transact { legs, memo: "order 123456".into(), ..<_>::default() }, vote / 1000);
    let work =
        Work { attempt: attempt(vote), deadline, transact: transact.into(), own: 1, accounts: 3 };
    Step::Prepare(Prepare { work, role: Role::Away { home: ACCOUNT.into(), place: 2 } }, Vec::new())
}

fn resolve(vote: u64) -> Step {
    Step::Resolve(attempt(vote), Some(Counted { time: vote + vote % 7 * 50_000, vote }))
}

/// Only these are read again.
fn store(draft: Pooled<Draft>, data: &MemoryData) -> Applied {
    let mut kept = Vec::new();
    for (key, value) in draft.changes().filter(|(key, _)| matches!(key[0], NUMBERS..HISTORY)) {
        PackedChanges::push(&mut kept, key, value);
    }
    data.write_packed(0, &draft.applied, PackedChanges::new(&kept));
    draft.applied.clone()
}
