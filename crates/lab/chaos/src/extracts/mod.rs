//! Exports and backups, taken throughout a run. Those that the commands confirm are held against the history.
//!
//! A backup is read as a user would: it is restored into a new cluster, which is then exported.

mod lines;

use crate::history::{Extract, Micros};
use crate::{Violation, run::Run};
use anyhow::{Context, Result, ensure};
use lines::Accounts;
use quillmark_launcher::{LocalCluster, Options};
use std::path::{Path, PathBuf};
use std::{ffi::OsStr, fs, process::Stdio, sync::Arc, time::Duration};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::{process::Command, time::Instant};

const LEAST_PAUSE: Duration = Duration::from_secs(3);
/// A series is begun anew after this many backups, for the sake of the disk.
const SERIES_LENGTH: u32 = 3;
const SPARE_NODES: u32 = 3;
const SPARE_GROUPS: u64 = 16;

/// Takes exports and backups in turn.
pub(crate) struct Extractor {
    run: Arc<Run>,
    binary: PathBuf,
    directory: PathBuf,
    backups: u32,
}

impl Extractor {
    pub(crate) fn new(run: Arc<Run>, binary: &Path, directory: &Path) -> Extractor {
        Extractor { run, binary: binary.into(), directory: directory.into(), backups: 0 }
    }

    /// Goes on until the run stops. It rests for as long as it has worked.
    pub(crate) async fn keep_taking(mut self) -> Result<Extractor> {
        while !self.run.stopping() {
            let began = Instant::now();
            self.export().await?;
            self.back_up().await?;
            let end = Instant::now() + began.elapsed().max(LEAST_PAUSE);
            while !self.run.stopping() && Instant::now() < end {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(self)
    }

    /// Under faults either command may fail, but neither may once they are over.
    pub(crate) async fn demand_both(mut self) -> Result<()> {
        if !(self.export().await? && self.back_up().await?) {
            self.run.report(Violation::Stuck, "a sound cluster gave no export, or no backup");
        }
        Ok(())
    }

    /// Returns whether it was confirmed.
    async fn export(&self) -> Result<bool> {
        let began = self.run.now();
        let accounts = self.read_export(&self.addresses()).await?;
        let is_confirmed = accounts.is_some();
        self.run.count(if is_confirmed { "exports confirmed" } else { "exports that failed" }, 1);
        accounts.into_iter().for_each(|it| self.record("an export", it, began, self.run.now()));
        Ok(is_confirmed)
    }

    /// Likewise.
    async fn back_up(&mut self) -> Result<bool> {
        let series = self.directory.join("backups");
        if self.backups.is_multiple_of(SERIES_LENGTH) && series.exists() {
            // A node may still be writing for a backup that has failed.
            _ = fs::remove_dir_all(&series);
        }
        self.backups += 1;
        let began = self.run.now();
        let status = self
            .command(&["backup".as_ref(), series.as_ref()], &self.addresses())?
            .status()
            .await?;
        let ended = self.run.now();
        self.run.note(format_args!("backup {}: {status}", self.backups));
        self.run
            .count(if status.success() { "backups confirmed" } else { "backups that failed" }, 1);
        if status.success() {
            match self.read_backup(&series).await? {
                Some(accounts) => self.record("a backup", accounts, began, ended),
                None => self
                    .run
                    .report(Violation::WrongExtract, "a confirmed backup cannot be restored"),
            }
        }
        Ok(status.success())
    }

    async fn read_backup(&self, series: &Path) -> Result<Option<Accounts>> {
        let directory = self.directory.join("restored");
        let options = Options::new(&self.binary, &directory, SPARE_NODES, SPARE_GROUPS);
        let mut spare = LocalCluster::start(options).await?;
        spare.wait_ready(self.run.patience()).await?;
        let addresses = spare.client_addresses();
        let words =
            ["restore".as_ref(), "--no-wait".as_ref(), "--timeout=60s".as_ref(), series.as_ref()];
        let is_restored = self.command(&words, &addresses)?.status().await?.success();
        let accounts = if is_restored { self.read_export(&addresses).await? } else { None };
        spare.kill_all().await?;
        if accounts.is_some() {
            fs::remove_dir_all(directory)?;
        }
        Ok(accounts)
    }

    /// `None` if the command fails, whatever it has printed by then.
    async fn read_export(&self, addresses: &[String]) -> Result<Option<Accounts>> {
        let mut command =
            self.command(&["export".as_ref(), "--timeout=30s".as_ref()], addresses)?;
        let mut export = command.stdout(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(export.stdout.take().context("it has no output")?).lines();
        let mut accounts = Accounts::new(&self.run.names, self.run.groups);
        while let Some(line) = lines.next_line().await? {
            accounts.take(&line);
        }
        Ok(export.wait().await?.success().then_some(accounts))
    }

    fn record(&self, what: &str, accounts: Accounts, began: Micros, ended: Micros) {
        if let Some(line) = &accounts.first_stray {
            self.run.report(Violation::WrongExtract, format_args!("{what} has {line:.300}"));
        }
        for (account, state, entries) in accounts.found.into_values() {
            self.run.history.append_extract(&Extract { account, began, ended, state, entries });
        }
    }

    /// What it says goes to `extracts.log`.
    fn command(&self, words: &[&OsStr], addresses: &[String]) -> Result<Command> {
        ensure!(!addresses.is_empty(), "no node has an address");
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(self.directory.join("extracts.log"))?;
        let mut command = Command::new(&self.binary);
        command.args(words).arg("--address").arg(addresses.join(","));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        Ok(command)
    }

    fn addresses(&self) -> Vec<String> {
        self.run.routing.map().nodes.iter().map(|node| node.client_address.clone()).collect()
    }
}
