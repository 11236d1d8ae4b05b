//! What it costs to learn that a key is neither an entry nor a number, as every posting must.

use crate::{ACCOUNTS, account, noise, usage::thread_cpu};
use quillmark_ledger::entry_key;
use quillmark_model::{Data, section};
use quillmark_store::State;
use std::{
    thread,
    time::{Duration, Instant},
};

const KEYS: u32 = 1_000_000;

pub(crate) fn miss(state: &State, groups: u64) {
    let started = Instant::now();
    while state.warming().is_warming() {
        thread::sleep(Duration::from_millis(100));
    }
    println!("warm after {:.1?}", started.elapsed());
    let copies =
        Vec::from_iter((0..groups).map(|it| state.applied(it).expect("it was filled").copy));
    let mut keys = Vec::from_iter((0..KEYS).map(|_| {
        let group = rand::random_range(0..groups);
        let account = account(group, rand::random_range(0..ACCOUNTS));
        (group, copies[group as usize], entry_key(&account, &noise(&mut rand::rng(), 16)))
    }));
    let (before, mut unknown) = (thread_cpu(), 0);
    for (group, copy, key) in &mut keys {
        for section in [section::ENTRIES, section::NUMBERS] {
            key[0] = section;
            unknown += u32::from(state.get_cached(*group, *copy, key).is_none());
        }
    }
    let (cpu, percent) =
        ((thread_cpu() - before) / KEYS, 100.0 * f64::from(unknown) / f64::from(KEYS));
    println!("{cpu:.2?} of CPU for each missing key, and {percent:.3} disk reads for a hundred");
}
