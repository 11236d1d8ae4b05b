//! Exports and backups, taken throughout a run. Those that the commands confirm are held against the history.
//!
//! A backup is read as a user would: it is restored into a new cluster, which is then exported.

mod lines;

use crate::history::{Extract, Micros};
use crate::{Violation, payments, run::Run};
use anyhow::{Context, Result, ensure};
use lines::Accounts;
use quillmark_launcher::{LocalCluster, Options};
use quillmark_verifier::books::printed_time;
use std::path::{Path, PathBuf};
use std::{ffi::OsStr, fs, io::Write, process::Stdio, sync::Arc, time::Duration};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::{
    process::{Child, Command},
    time::Instant,
};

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
            self.back_up(false).await?;
            let end = Instant::now() + began.elapsed().max(LEAST_PAUSE);
            while !self.run.stopping() && Instant::now() < end {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(self)
    }

    /// Under faults any of the commands may fail, but none may once they are over.
    pub(crate) async fn demand_each(mut self) -> Result<()> {
        let has_balance = payments::balance(&self.run, &self.binary).await?;
        if !(has_balance && self.export().await? && self.back_up(true).await?) {
            self.run.report(
                Violation::Stuck,
                "a sound cluster gave no trial balance, export or backup",
            );
        }
        Ok(())
    }

    /// Returns whether it was confirmed.
    async fn export(&self) -> Result<bool> {
        let began = self.moment();
        let export = self.read_export(&self.run.routing.addresses()).await?;
        let is_confirmed = export.is_some();
        self.run.count(if is_confirmed { "exports confirmed" } else { "exports that failed" }, 1);
        if let Some((accounts, said)) = export {
            self.record("an export", accounts, [began, self.moment()], &said);
        }
        Ok(is_confirmed)
    }

    /// Likewise. Of the last backup, the history is checked too.
    async fn back_up(&mut self, is_last: bool) -> Result<bool> {
        let series = self.directory.join("backups");
        if self.backups.is_multiple_of(SERIES_LENGTH) && series.exists() {
            // A node may still be writing for a backup that has failed.
            _ = fs::remove_dir_all(&series);
        }
        self.backups += 1;
        let began = self.moment();
        let mut backup =
            self.command(&["backup".as_ref(), series.as_ref()], &self.run.routing.addresses())?;
        let said = self.finish(backup.spawn()?).await?;
        let (ended, is_confirmed) = (self.moment(), said.is_some());
        self.run.note(format_args!("backup {} confirmed: {is_confirmed}", self.backups));
        self.run.count(if is_confirmed { "backups confirmed" } else { "backups that failed" }, 1);
        if is_last {
            self.run.teller.stop().await;
        }
        if let Some(said) = said {
            match self.read_backup(&series, printed_time(&said).filter(|_| is_last)).await? {
                Some(accounts) => self.record("a backup", accounts, [began, ended], &said),
                None => self
                    .run
                    .report(Violation::WrongExtract, "a confirmed backup cannot be restored"),
            }
        }
        Ok(is_confirmed)
    }

    /// Given the backup's `time`, it also has the restored statements read.
    async fn read_backup(&self, series: &Path, time: Option<u64>) -> Result<Option<Accounts>> {
        let directory = self.directory.join("restored");
        let options = Options::new(&self.binary, &directory, SPARE_NODES, SPARE_GROUPS);
        let mut spare = LocalCluster::start(options).await?;
        spare.wait_ready(self.run.patience()).await?;
        let addresses = spare.client_addresses();
        let words =
            ["restore".as_ref(), "--no-wait".as_ref(), "--timeout=60s".as_ref(), series.as_ref()];
        let is_restored = self.finish(self.command(&words, &addresses)?.spawn()?).await?.is_some();
        let export = if is_restored { self.read_export(&addresses).await? } else { None };
        if let Some(time) = time.filter(|_| is_restored) {
            self.run.teller.read_restored(&Vec::from_iter((1..).zip(addresses)), time).await?;
        }
        spare.kill_all().await?;
        if export.is_some() {
            fs::remove_dir_all(directory)?;
        }
        Ok(export.map(|(accounts, _)| accounts))
    }

    /// With what the command said. `None` if it fails, whatever it has printed by then.
    async fn read_export(&self, addresses: &[String]) -> Result<Option<(Accounts, Vec<u8>)>> {
        let mut export =
            self.command(&["export".as_ref(), "--timeout=30s".as_ref()], addresses)?.spawn()?;
        let mut lines = BufReader::new(export.stdout.take().context("it has no output")?).lines();
        let mut accounts =
            Accounts::new(&self.run.names, self.run.groups, self.run.teller.extract());
        let read = async {
            while let Some(line) = lines.next_line().await? {
                accounts.take(&line);
            }
            Ok(())
        };
        let ((), said) = tokio::try_join!(read, self.finish(export))?;
        Ok(said.map(|said| (accounts, said)))
    }

    /// By the clock of the history, and by that of the payments.
    fn moment(&self) -> (Micros, u64) {
        (self.run.now(), self.run.teller.now())
    }

    fn record(&self, what: &str, accounts: Accounts, moments: [(Micros, u64); 2], said: &[u8]) {
        let [(began, from), (ended, to)] = moments;
        if let Some(line) = &accounts.first_stray {
            self.run.report(Violation::WrongExtract, format_args!("{what} has {line:.300}"));
        }
        for (account, state, entries) in accounts.found.into_values() {
            self.run.history.append_extract(&Extract { account, began, ended, state, entries });
        }
        self.run.teller.record(accounts.books, from, to, said);
    }

    fn command(&self, words: &[&OsStr], addresses: &[String]) -> Result<Command> {
        ensure!(!addresses.is_empty(), "no node has an address");
        let mut command = Command::new(&self.binary);
        command.args(words).arg("--address").arg(addresses.join(","));
        command
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        Ok(command)
    }

    /// Returns what the command said, if it succeeded. That goes to `extracts.log` in any case.
    async fn finish(&self, command: Child) -> Result<Option<Vec<u8>>> {
        let output = command.wait_with_output().await?;
        let said = [output.stderr, output.stdout].concat();
        let log = self.directory.join("extracts.log");
        fs::File::options().create(true).append(true).open(log)?.write_all(&said)?;
        Ok(output.status.success().then_some(said))
    }
}
