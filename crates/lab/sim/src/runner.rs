//! Runs seeds, and says which one a panic belongs to.
//!
//! The oracle's checks and the production code's own assertions both end a seed by panicking.

use crate::{Counts, simulation::Simulation};
use std::{
    cell::Cell,
    panic,
    sync::{Mutex, Once},
    thread,
};

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("seed {seed} failed: {message}")]
#[allow(missing_docs)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

/// What came of a range of seeds.
#[derive(Debug, Default)]
pub struct Report {
    /// The totals of those that passed.
    pub counts: Counts,
    /// The others. Where a panic aborts the process, the first is printed instead.
    pub failures: Vec<Failure>,
}

/// Runs one seed on this thread.
pub fn run(seed: u64) -> Result<Counts, Failure> {
    guarded(seed, false)
}

/// The same, printing all that happens.
pub fn replay(seed: u64) -> Result<Counts, Failure> {
    guarded(seed, true)
}

/// Runs every seed in `seeds`, `threads` at a time.
pub fn run_all(seeds: impl Iterator<Item = u64> + Send, threads: usize) -> Report {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(Report::default()));
    let next = || seeds.lock().expect("no seed runs under the lock").next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = run(seed);
            let mut report = report.lock().expect("no seed runs under the lock");
            match outcome {
                Ok(counts) => report.counts.merge(counts),
                Err(failure) => report.failures.push(failure),
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    report.into_inner().expect("no seed runs under the lock")
}

fn guarded(seed: u64, tracing: bool) -> Result<Counts, Failure> {
    static HOOK: Once = Once::new();
    HOOK.call_once(name_seeds_in_panics);
    SEED.set(Some(seed));
    let outcome = panic::catch_unwind(|| Simulation::new(seed, tracing).run());
    SEED.set(None);
    outcome.map_err(|payload| {
        let text = payload.downcast_ref::<&str>().map(|text| text.to_string());
        Failure { seed, message: text.or(payload.downcast_ref().cloned()).unwrap_or_default() }
    })
}

fn name_seeds_in_panics() {
    let ordinary = panic::take_hook();
    panic::set_hook(Box::new(move |panic| match (SEED.get(), panic.location()) {
        (Some(seed), Some(place)) => eprintln!(
            "seed {seed} failed: {} (at {place}; see it with `--example simulate -- --replay {seed}`)",
            panic.payload_as_str().unwrap_or_default()
        ),
        _ => ordinary(panic),
    }));
}
