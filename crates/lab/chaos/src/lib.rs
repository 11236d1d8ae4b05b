//! Loads and hurts a real cluster, records what its clients see, and checks that record.
//!
//! It knows the cluster only through the public API and the command line. A run has four parts:
//!
//! 1. Every group is read and written once.
//! 2. `clients` send load and `mover` moves replicas, while `faults` hurts the nodes and `watch`
//!    questions those that replicas were removed from. `payments` moves money between accounts, and takes
//!    trial balances. In a run with damage, `extracts` takes exports and backups.
//! 3. The faults end. A backup is restored, every group must take a write again, and every account is listed in full.
//! 4. `check` holds the `history` against the promises.

// Its `println!` and the like take the place of the standard ones, which abort on a closed pipe.
#[macro_use]
extern crate anstream;

mod account;
mod check;
mod clients;
mod extracts;
mod fault;
mod faults;
mod findings;
mod heat;
mod history;
mod mover;
mod options;
mod payments;
mod removals;
mod report;
mod run;
mod subject;
mod watch;

pub use fault::Fault;
pub use findings::{Example, Findings, Violation, Violations};
pub use options::{Options, Subject};
pub use report::{Report, Verdict};

use anyhow::{Context, Result, anyhow, ensure};
use clients::{load, sweeps};
use extracts::Extractor;
use faults::Nemesis;
use run::Run;
use std::{path::Path, sync::Arc, time::Instant};
use subject::Arsenal;
use tokio::{runtime::Runtime, task::JoinSet};

/// With less room than this on the disk, a failure may be the disk's.
const MIN_FREE_BYTES: u64 = 512 << 20;

/// Carries out one run, showing progress on standard error.
///
/// An error means that the run could not be held. Broken promises are in the report. In either
/// case the run's directory, which is under the system's temporary one, is kept.
pub fn run(options: &Options) -> Result<Report> {
    let directory = tempfile::Builder::new().prefix("quillmark-chaos-").tempdir()?.keep();
    eprintln!("Seed {}, in {}", options.seed, directory.display());
    let kept = || format!("the run broke off; its files are in {}", directory.display());
    let arsenal =
        require_room(&directory).and_then(|()| Arsenal::gather(&options.subject, &directory));
    let arsenal = arsenal.inspect_err(|_| _ = std::fs::remove_dir_all(&directory))?;
    arsenal.left_out.iter().for_each(|note| eprintln!("This run {note}"));
    let report =
        Runtime::new()?.block_on(run_in(options, arsenal, &directory)).with_context(kept)?;
    if report.evidence.is_none() {
        std::fs::remove_dir_all(&directory)?;
    } else {
        std::fs::write(directory.join("report.txt"), format!("{report}\n"))?;
    }
    Ok(report)
}

fn require_room(directory: &Path) -> Result<()> {
    let disk = nix::sys::statvfs::statvfs(directory)?;
    let has_room = disk.blocks_available() * disk.fragment_size() >= MIN_FREE_BYTES;
    ensure!(has_room, "there is no room on the disk of {}", directory.display());
    Ok(())
}

async fn run_in(options: &Options, arsenal: Arsenal, directory: &Path) -> Result<Report> {
    let (cluster, nodes, map) = subject::reach(&options.subject, &arsenal, directory).await?;
    let node_count = map.nodes.len();
    let run = Arc::new(Run::new(options, nodes, map, directory)?);
    let mut nemesis = cluster
        .map(|cluster| Nemesis::new(run.clone(), cluster, &arsenal.faults, arsenal.are_named));
    let (going, watching) = tokio::sync::watch::channel(true);
    let watcher = tokio::spawn(watch::watch(run.clone(), watching));

    run.say(format_args!(
        "writing to {} groups, at {} µs Unix time",
        run.groups,
        quillmark_proto::unix_micros()
    ));
    let silent = sweeps::open(&run).await;
    if silent > 0 {
        let error = anyhow!("{silent} groups took no write, before any fault");
        return Err(error.context(Violation::GroupUnavailable));
    }
    run.teller.begin(options.rate / payments::RARITY).await.context(Violation::GroupUnavailable)?;
    let mut commands = None;
    if let Subject::Local { binary, .. } = &options.subject {
        let extractor = Extractor::new(run.clone(), binary, directory);
        let is_due = arsenal.faults.contains(&Fault::Damage);
        let extracts =
            async move { if is_due { extractor.keep_taking().await } else { Ok(extractor) } };
        let balances = payments::keep_balancing(run.clone(), binary.clone());
        commands = Some((tokio::spawn(extracts), tokio::spawn(balances)));
    }
    let seconds = storm(&run, options, nemesis.as_mut()).await?;
    if let Some((extracts, balances)) = commands {
        run.say(
            "taking a trial balance, an export and a backup while payments go on, and restoring it",
        );
        balances.await??;
        extracts.await??.demand_each().await?;
    }
    run.say("reading every payment's statements");
    run.teller.stop().await;
    run.teller.close().await;
    run.say("writing to every group again, and listing every account");
    sweeps::audit(&run).await;
    going.send_replace(false);
    let sightings = watcher.await?;
    let (faults, missing) = match nemesis {
        Some(nemesis) => nemesis.finish().await?,
        None => Default::default(),
    };

    run.say("checking the history");
    let (seed, groups) = (run.seed, run.groups);
    let kept = directory.to_owned();
    let findings = tokio::task::spawn_blocking(move || judge(&run, &sightings, &kept)).await??;
    let verdict = Verdict::new(&findings, &missing, require_room(directory).err());
    let passed = verdict == Verdict::Passed;
    let evidence = (!passed).then(|| directory.to_owned());
    let not_reached =
        arsenal.faults.into_iter().filter(|fault| !faults.contains_key(fault)).collect();
    let left_out = arsenal.left_out;
    Ok(Report {
        passed,
        verdict,
        seed,
        nodes: node_count,
        groups,
        seconds,
        faults,
        not_reached,
        left_out,
        findings,
        evidence,
    })
}

/// Runs load, moves and faults, then lets them die down. Returns the seconds that they lasted.
async fn storm(
    run: &Arc<Run>,
    options: &Options,
    mut nemesis: Option<&mut Nemesis>,
) -> Result<f64> {
    run.say("load has begun");
    let start = Instant::now();
    let load = tokio::spawn(load::offer(run.clone(), options.rate));
    let movers: JoinSet<()> =
        (0..mover::MOVERS).map(|mover| mover::keep_moving(run.clone(), mover)).collect();
    match &mut nemesis {
        Some(nemesis) => nemesis.rage(options.duration).await?,
        None => tokio::time::sleep(options.duration).await,
    }
    run.stop();
    run.say("load has ended");
    let seconds = start.elapsed().as_secs_f64();
    if let Some(nemesis) = nemesis {
        if nemesis.await_whole().await {
            nemesis.confirm_removals().await?;
        }
    } else if tokio::time::timeout(run.patience(), movers.join_all()).await.is_err() {
        run.report(Violation::Stuck, "a move was never acknowledged");
    }
    load.await?;
    Ok(seconds)
}

fn judge(run: &Run, sightings: &[watch::Sighting], directory: &Path) -> Result<Findings> {
    let removals = run.removals.lock().finish();
    let mut findings = run.findings.lock().clone();
    watch::judge(sightings, &removals, &mut findings);
    let payments = payments::judge(run, directory, &mut findings)?;
    let setting = check::Setting { clock_error: run.clock_error, removals, payments };
    findings.merge(check::check_history(&run.history, &setting)?);
    let examples = findings.violations.values().flat_map(|violations| &violations.examples);
    for group in examples.filter_map(|example| example.group) {
        run.history.transcribe(group)?;
    }
    Ok(findings)
}
