//! The `quillmark-verifier` command.

use anyhow::{Context, Result};
use clap::Parser;
use quillmark_verifier::record::{self, Event, SECOND};
use quillmark_verifier::{books::Extract, check::check, doctor, local, recorder};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{process::ExitCode, time::Duration};
use tokio::signal::unix::{SignalKind, signal};

/// Records what clients see while nodes fail, and checks it against Quillmark's promises.
///
/// Exits with 0 if every promise held, 1 if one did not, and 3 if it could not judge.
#[derive(Parser)]
enum Arguments {
    /// Take five nodes on this machine through episodes of faults, and check the record.
    Run(local::Options),
    /// Load a running cluster while something else hurts it, and check the record.
    Record {
        /// Where the record is written.
        record: PathBuf,
        /// Client addresses, with commas. The cluster's map gives the rest.
        #[arg(long, required = true, value_delimiter = ',')]
        address: Vec<String>,
        /// When the load ends. Mend every fault by then. SIGINT or SIGTERM ends it sooner.
        #[arg(long, default_value = "5m", value_parser = recorder::parse_duration)]
        duration: Duration,
        #[command(flatten)]
        options: recorder::Options,
    },
    /// Check a record.
    Check { record: PathBuf },
    /// Check a record, with the export of a restored backup on standard input.
    Restored {
        record: PathBuf,
        /// When the backup first began, in seconds since 1970, rounded down.
        #[arg(long)]
        from: u64,
        /// When it ended, rounded up.
        #[arg(long)]
        to: u64,
        /// The ledger time that it printed.
        #[arg(long)]
        at: u64,
    },
    /// Plant lies in a record, one at a time, and show that each is caught.
    Doctor { record: PathBuf },
}

#[tokio::main(worker_threads = 4)]
async fn main() -> ExitCode {
    match run(Arguments::parse()).await {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("Could not judge: {error:#}");
            ExitCode::from(3)
        }
    }
}

async fn run(arguments: Arguments) -> Result<bool> {
    match arguments {
        Arguments::Run(options) => tokio::select! {
            record = local::run(options) => judge(&record?),
            _ = interrupted() => anyhow::bail!("interrupted"),
        },
        Arguments::Record { record, address, duration, options } => {
            let mut demands = signal(SignalKind::user_defined1())?;
            let mut mended = signal(SignalKind::user_defined2())?;
            let recorder = recorder::Recorder::start(options, &address, &record).await?;
            eprintln!("Recording.");
            let mut end = std::pin::pin!(tokio::time::timeout(duration, interrupted()));
            loop {
                tokio::select! {
                    _ = &mut end => break,
                    _ = demands.recv() => recorder.demand("when SIGUSR1 said that it was due").await,
                    _ = mended.recv() => eprintln!("Settled: {}.", recorder.settle().await),
                }
            }
            recorder.finish().await?;
            judge(&record)
        }
        Arguments::Check { record } => judge(&record),
        Arguments::Restored { record, from, to, at } => {
            let mut events = record::read(&record)?;
            let (names, input) = (account_names(&events), std::io::stdin().lock());
            let books = record::books(&mut events).context("the record has no payments")?;
            let (mut extract, from, to) = (Extract::new(books), from * SECOND, to * SECOND);
            let export = recorder::read_export(input, &names, &mut extract, from, to)?;
            books.cuts.push(extract.into_cut(from, to, at));
            events.push(Event::Export(export));
            Ok(print_verdict(&events))
        }
        Arguments::Doctor { record } => {
            let lies = doctor::plant_each(&record::read(&record)?);
            for (lie, caught) in &lies {
                let verdict =
                    caught.map_or("not tried", |caught| if caught { "caught" } else { "MISSED" });
                println!("{verdict:<10} {lie}");
            }
            Ok(lies.iter().all(|(_, caught)| *caught != Some(false)))
        }
    }
}

fn judge(record: &Path) -> Result<bool> {
    Ok(print_verdict(&record::read(record)?))
}

fn print_verdict(events: &[Event]) -> bool {
    let report = check(events);
    println!("{report}");
    report.passed()
}

fn account_names(events: &[Event]) -> Vec<String> {
    let named = events.iter().filter_map(|event| match event {
        Event::Account { account, name, .. } => Some((account, name.clone())),
        _ => None,
    });
    named.collect::<BTreeMap<_, _>>().into_values().collect()
}

async fn interrupted() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        result = tokio::signal::ctrl_c() => Ok(result?),
    }
}
