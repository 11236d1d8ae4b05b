//! Runs the commands that read a whole cluster. It sums one or backs it up, and shows that another can be restored to the same contents.

use crate::{
    Against, Scenario, Setup, machine::disk_usage, progress, record::Transfer, subject::Subject,
};
use anyhow::{Context, Result, bail, ensure};
use quillmark_launcher::{LocalCluster, Options};
use std::{
    fs,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};
use tokio::{io::AsyncReadExt, process::Command};
use xxhash_rust::xxh3::Xxh3;

const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Makes a full backup, beside the nodes' data.
pub(crate) async fn back_up(
    scenario: &Scenario,
    setup: &Setup,
    subject: &Subject,
) -> Result<Transfer> {
    let directory = subject.directory()?.join("backup");
    let mut command = command(scenario, setup, &*subject.local()?.lock().await, "backup")?;
    finish(command.arg(&directory)).await?;
    Ok(Transfer { entry_bytes: disk_usage(&directory), ..Transfer::default() })
}

/// The sum of all balances at one time.
pub(crate) async fn trial_balance(
    scenario: &Scenario,
    setup: &Setup,
    subject: &Subject,
) -> Result<i128> {
    let mut command = command(scenario, setup, &*subject.local()?.lock().await, "trial-balance")?;
    let printed = finish(&mut command).await?;
    printed.trim().parse().with_context(|| format!("the trial balance is {printed:?}"))
}

/// Backs up the cluster once it is at rest, deletes it, and restores it onto `nodes` new nodes.
/// Fails unless both export the same bytes, and otherwise describes the restore.
pub(crate) async fn restore_elsewhere(
    scenario: &Scenario,
    setup: &Setup,
    subject: &Subject,
    nodes: u32,
) -> Result<String> {
    let (root, backup) = (subject.directory()?, subject.directory()?.join("backup"));
    progress::stage("backing up at rest");
    if backup.exists() {
        // The load has changed every group since, so nothing in it could be used again.
        fs::remove_dir_all(&backup)?;
    }
    let began = Instant::now();
    let gigabytes = back_up(scenario, setup, subject).await?.entry_bytes as f64 / 1e9;
    let at_rest = began.elapsed().as_secs_f64();
    progress::stage("exporting");
    let mut old = subject.local()?.lock().await;
    let expected = digest(command(scenario, setup, &old, "export")?).await?;
    old.kill_all().await?;
    for node in old.ids() {
        old.wipe(node).await?;
    }

    progress::stage(&format!("restoring onto {nodes} nodes"));
    let mut new = LocalCluster::start(Options {
        node_arguments: scenario.cluster.node_args.clone(),
        tls: setup.client.tls.clone(),
        ..Options::new(binary(setup)?, root.join("restored"), nodes, scenario.cluster.groups)
    })
    .await?;
    new.wait_ready(START_TIMEOUT).await?;
    let began = Instant::now();
    finish(command(scenario, setup, &new, "restore")?.arg(&backup)).await?;
    let seconds = began.elapsed().as_secs_f64();
    progress::stage("exporting again");
    let found @ (keys, _) = digest(command(scenario, setup, &new, "export")?).await?;
    new.kill_all().await?;
    ensure!(found == expected, "the restored cluster differs: {keys} keys for {}", expected.0);
    Ok(format!(
        "at rest, {gigabytes:.2} GB was backed up in {at_rest:.1} s, and restored onto {nodes} nodes in \
         {seconds:.0} s; all {keys} keys match"
    ))
}

fn binary(setup: &Setup) -> Result<&Path> {
    let Against::LocalCluster(binary) = &setup.against else { bail!("no local cluster") };
    Ok(binary)
}

fn command(
    scenario: &Scenario,
    setup: &Setup,
    cluster: &LocalCluster,
    name: &str,
) -> Result<Command> {
    let tls = scenario.cluster.node_args.iter().filter(|it| it.starts_with("--tls="));
    let mut command = Command::new(binary(setup)?);
    command.args([name, "--address", &cluster.client_addresses().join(",")]).args(tls);
    command.kill_on_drop(true);
    Ok(command)
}

/// Returns what it printed.
async fn finish(command: &mut Command) -> Result<String> {
    let output = command.output().await?;
    let complaints = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}", complaints.lines().last().unwrap_or_default());
    Ok(String::from_utf8_lossy(&output.stdout).into())
}

/// How many lines a command prints, and their hash.
async fn digest(mut command: Command) -> Result<(usize, u128)> {
    let mut child = command.stdout(Stdio::piped()).spawn()?;
    let mut output = child.stdout.take().context("its output is piped")?;
    let (mut lines, mut hash, mut buffer) = (0, Xxh3::new(), vec![0; 1 << 16]);
    while let length @ 1.. = output.read(&mut buffer).await? {
        lines += buffer[..length].iter().filter(|&&byte| byte == b'\n').count();
        hash.update(&buffer[..length]);
    }
    ensure!(child.wait().await?.success(), "the export failed");
    Ok((lines, hash.digest128()))
}
