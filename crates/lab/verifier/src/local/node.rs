//! One node's process, and its disk.

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Node {
    /// The program and all its arguments but the directory.
    pub(super) command: Vec<String>,
    pub(super) data: PathBuf,
    pub(super) user: Option<u32>,
    pub(super) process: Option<Child>,
    pub(super) paused_since: Option<u64>,
    /// The library that gives it a clock of its own.
    pub(super) clock_library: Option<PathBuf>,
}

impl Node {
    pub(super) fn start(&mut self) -> Result<()> {
        if self.process.is_none() {
            fs::create_dir_all(&self.data)?;
            std::os::unix::fs::chown(&self.data, self.user, None)?;
            self.process = Some(self.spawn(&self.data, self.user)?);
        }
        Ok(())
    }

    fn spawn(&self, data: &Path, user: Option<u32>) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.beside("log"))?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).arg("--data").arg(data);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).kill_on_drop(true);
        if let Some(library) = &self.clock_library {
            command.env("LD_PRELOAD", library).env("CLOCK_FILE", self.beside("clock"));
        }
        user.map(|user| command.uid(user));
        command.spawn().with_context(|| format!("cannot run {}", self.command[0]))
    }

    /// Starts this node on another's directory, and says if it refused.
    pub(super) async fn refuses_disk_of(&self, other: &Self) -> Result<bool> {
        let mut process = self.spawn(&other.data, other.user)?;
        let exit = timeout(EXIT_TIMEOUT, process.wait()).await;
        Ok(matches!(exit, Ok(Ok(status)) if status.code().is_some_and(|code| code != 0)))
    }

    /// Starts this node unless it runs, and says if it then exits with an error.
    pub(super) async fn is_refused(&mut self) -> Result<bool> {
        self.start()?;
        self.gives_up_within(EXIT_TIMEOUT).await
    }

    /// Says if the process exits with an error in time. Either way it has then ended.
    pub(super) async fn gives_up_within(&mut self, limit: Duration) -> Result<bool> {
        let exit = timeout(limit, self.process.as_mut().context("not running")?.wait()).await;
        self.kill().await?;
        Ok(matches!(exit, Ok(Ok(status)) if status.code() == Some(1)))
    }

    pub(super) async fn kill(&mut self) -> Result<()> {
        self.paused_since = None;
        if let Some(mut process) = self.process.take() {
            process.kill().await?;
        }
        Ok(())
    }

    /// Sends SIGTERM, and says if the node exited with 0 in time.
    pub(super) async fn stop(&mut self) -> Result<bool> {
        self.signal(Signal::SIGTERM)?;
        let exit =
            timeout(EXIT_TIMEOUT, self.process.as_mut().context("not running")?.wait()).await;
        self.kill().await?;
        Ok(matches!(exit, Ok(Ok(status)) if status.success()))
    }

    /// Returns once every thread has stopped.
    pub(super) async fn pause(&self) -> Result<()> {
        let pid = self.signal(Signal::SIGSTOP)?;
        let is_running = |task: fs::DirEntry| {
            let status = fs::read_to_string(task.path().join("status")).unwrap_or_default();
            ["\tR (", "\tS (", "\tD ("].iter().any(|state| status.contains(state))
        };
        while fs::read_dir(format!("/proc/{pid}/task"))?.flatten().any(is_running) {
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    pub(super) fn signal(&self, signal: Signal) -> Result<Pid> {
        let id = self.process.as_ref().and_then(Child::id).context("the node is not running")?;
        let pid = Pid::from_raw(id as i32);
        kill(pid, signal)?;
        Ok(pid)
    }

    /// How the process ended, if it did so unasked.
    pub(super) fn exit(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }

    /// Copies the disk as a snapshot of the volume would, while the node runs.
    pub(super) async fn copy_disk(&self) -> Result<()> {
        let _ = fs::remove_dir_all(self.beside("kept"));
        self.pause().await?;
        let copy = Command::new("cp").arg("-a").arg(&self.data).arg(self.beside("kept")).status();
        ensure!(copy.await?.success(), "cannot copy {}", self.data.display());
        self.signal(Signal::SIGCONT).map(drop)
    }

    pub(super) fn unmount(&self) -> Result<()> {
        let _ = fs::remove_dir_all(self.beside("kept"));
        Ok(fs::rename(&self.data, self.beside("kept"))?)
    }

    /// Puts the copy, or the unmounted disk, in place of the present one.
    pub(super) fn put_back(&self) -> Result<()> {
        let _ = fs::remove_dir_all(&self.data);
        Ok(fs::rename(self.beside("kept"), &self.data)?)
    }

    /// Makes that directory this node's disk, in place of the present one.
    pub(super) async fn take_disk(&self, disk: &Path) -> Result<()> {
        let _ = fs::remove_dir_all(&self.data);
        fs::rename(disk, &self.data)?;
        if let Some(user) = self.user {
            let chown =
                Command::new("chown").args(["-R", &user.to_string()]).arg(&self.data).status();
            ensure!(chown.await?.success(), "cannot hand over {}", self.data.display());
        }
        Ok(())
    }

    pub(super) fn beside(&self, extension: &str) -> PathBuf {
        self.data.with_extension(extension)
    }
}
