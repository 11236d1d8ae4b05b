//! Runs ranges of seeds, or replays one.

use clap::Parser;
use std::{num::NonZero, process::ExitCode, thread, time::Instant};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Arguments {
    /// The first seed. Several, with commas between them, begin ranges that take turns.
    #[arg(long, default_value = "0", value_delimiter = ',')]
    first: Vec<u64>,
    /// How many seeds to run of each range.
    #[arg(long, default_value_t = 3_000)]
    seeds: u64,
    /// How many to run at once. By default, one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Runs only this seed, and prints all that happens.
    #[arg(long)]
    replay: Option<u64>,
}

fn main() -> ExitCode {
    let Arguments { first, seeds, threads, replay } = Arguments::parse();
    if let Some(seed) = replay {
        return quillmark_sim::replay(seed).map_or(ExitCode::FAILURE, |_| ExitCode::SUCCESS);
    }
    let threads = threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let started = Instant::now();
    let all = (0..seeds).flat_map(|offset| first.iter().map(move |first| first + offset));
    let (report, seeds) = (quillmark_sim::run_all(all, threads), seeds * first.len() as u64);
    print!("{}", report.counts);
    println!(
        "{} of {seeds} seeds failed; {:.1} seeds a second on {threads} threads",
        report.failures.len(),
        seeds as f64 / started.elapsed().as_secs_f64()
    );
    ExitCode::from(u8::from(!report.failures.is_empty()))
}
