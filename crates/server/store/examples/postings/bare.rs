//! A posting's calls of the store and nothing else, on one thread, from an empty store.

use crate::{
    Arguments,
    fill::REPLICA,
    flush,
    usage::{Usage, cpu_of_threads, thread_cpu},
};
use quillmark_model::{Applied, CopyId, Data, Membership, PackedChanges, Position, section};
use quillmark_scheduler::prefetch;
use quillmark_store::State;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use std::{
    thread,
    time::{Duration, Instant},
};

/// As in the benchmarks of a cluster.
const ACCOUNTS: usize = 16;
const SUMMARY_BYTES: usize = 180;
/// So many postings are made between two looks at the clock.
const ROUND: u64 = 128;
/// A worker takes so many groups at a time.
const TURNS: usize = 8;

struct Poster<'a> {
    state: &'a State,
    random: SmallRng,
    balances: Vec<u32>,
    /// Summaries are mostly hashes and ids, so a head takes the next of many that do not compress.
    heads: Vec<Applied>,
    keys: Vec<u128>,
    value: Vec<u8>,
    /// For a key, a value that was read, and the changes.
    scratch: [Vec<u8>; 3],
    waits: u64,
}

pub(crate) fn run(state: &State, arguments: &Arguments) {
    let mut poster = Poster::new(state, arguments);
    let (started, before, own_before) = (Instant::now(), Usage::now(), thread_cpu());
    let (mut count, mut lag) = (0, Duration::ZERO);
    while count < arguments.rate * arguments.seconds {
        let due = Duration::from_secs_f64(count as f64 / arguments.rate as f64);
        lag = lag.max(started.elapsed().saturating_sub(due));
        thread::sleep(due.saturating_sub(started.elapsed()));
        for _ in 0..ROUND.div_ceil(TURNS as u64 * arguments.batch) {
            let accounts =
                [(); TURNS].map(|()| poster.random.random_range(0..poster.balances.len()));
            accounts.iter().for_each(|&account| prefetch(&poster.balances[account]));
            let groups = accounts.iter().map(|account| (account / ACCOUNTS) as u64);
            groups.clone().for_each(|group| state.prefetch_lock(group));
            groups.for_each(|group| state.prefetch_group(group, true));
            accounts.into_iter().for_each(|account| poster.post(account, arguments));
            count += TURNS as u64 * arguments.batch;
        }
    }
    let (seconds, own) = (started.elapsed().as_secs_f64(), thread_cpu() - own_before);
    flush(state);
    let (used, merging) = (Usage::now().since(before), cpu_of_threads("compaction"));
    let [own, flushing, merging] = [own, used.cpu.saturating_sub(own + merging), merging]
        .map(|cpu| cpu.as_secs_f64() * 1e6 / count as f64);
    println!("postings_per_s,max_lag_ms,calls_us,flush_us,merge_us,waits,written_bytes");
    println!(
        "{:.0},{},{own:.2},{flushing:.2},{merging:.2},{:.5},{}",
        count as f64 / seconds,
        lag.as_millis(),
        poster.waits as f64 / count as f64,
        used.written_bytes / count,
    );
}

impl<'a> Poster<'a> {
    fn new(state: &'a State, arguments: &Arguments) -> Poster<'a> {
        let mut random = SmallRng::from_os_rng();
        let head = |_| Applied {
            replica: REPLICA,
            copy: CopyId::BOOTSTRAP,
            position: Position::BOOTSTRAP,
            membership: Membership::bootstrap([REPLICA; 3].into()),
            summary: crate::noise(&mut random, SUMMARY_BYTES),
        };
        let heads = (0..128).map(head).collect();
        let balances = vec![0; arguments.groups as usize * ACCOUNTS];
        let (keys, value) = (vec![0; arguments.batch as usize], vec![0; arguments.value_bytes]);
        Poster { state, random, balances, heads, keys, value, scratch: <_>::default(), waits: 0 }
    }

    /// One draft, for one account.
    fn post(&mut self, account: usize, arguments: &Arguments) {
        let Poster { state, random, scratch: [key, found, packed], waits, .. } = self;
        let (group, hash) = ((account / ACCOUNTS) as u64, (account as u64).reverse_bits());
        let mut get = |key: &[u8], found: &mut Vec<u8>| {
            found.clear();
            state.get_cached_into(group, CopyId::BOOTSTRAP, key, found).unwrap_or_else(|| {
                *waits += 1;
                state.get_into(group, CopyId::BOOTSTRAP, key, found)
            })
        };
        let name = |key: &mut Vec<u8>, section, rest: &[u8]| {
            key.clear();
            let account = (account as u128).to_be_bytes();
            for part in [&[section][..], &hash.to_be_bytes(), &[0, 16], &account, &[0], rest] {
                key.extend_from_slice(part);
            }
        };
        packed.clear();
        self.keys.fill_with(|| random.random());
        self.keys.sort_unstable();
        for entry in &self.keys {
            name(key, section::ENTRIES, &entry.to_be_bytes());
            assert!(!get(key, found), "a new entry was found");
            random.fill_bytes(&mut self.value);
            PackedChanges::push(packed, key, Some(&self.value));
        }
        let (balance, mut text) = (&mut self.balances[account], itoa::Buffer::new());
        name(key, section::NUMBERS, b"balance");
        let expected = (*balance > 0).then(|| text.format(*balance).as_bytes());
        assert_eq!(get(key, found).then_some(&found[..]), expected, "a balance is wrong");
        if *balance == 0 {
            key[0] = section::ENTRIES;
            assert!(!get(key, found), "a balance is an entry");
            key[0] = section::NUMBERS;
        }
        *balance += arguments.batch as u32;
        PackedChanges::push(packed, key, Some(text.format(*balance).as_bytes()));
        let head = &self.heads[random.random_range(0..self.heads.len())];
        if !state.try_write(group, head, PackedChanges::new(packed)) {
            self.waits += 1;
            state.write_packed(group, head, PackedChanges::new(packed));
        }
    }
}
