//! Each node's files: reading its log, and losing, hiding or rolling back its data.

use crate::LocalCluster;
use crate::error::{Error, failed_to};
use crate::power::Volume;
use nix::{sys::signal::Signal, unistd::syncfs};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const TAIL_BYTES: u64 = 16 << 10;
const TAIL_LINES: usize = 30;

impl LocalCluster {
    /// The node's `--data` directory.
    pub fn data_directory(&self, id: u32) -> PathBuf {
        self.options.data_directory(id)
    }

    /// The file that collects the node's output, over all its restarts.
    pub fn log_path(&self, id: u32) -> PathBuf {
        self.options.directory.join(format!("node-{id}.log"))
    }

    /// The last lines of the node's log.
    pub fn log_tail(&self, id: u32) -> String {
        tail(&self.log_path(id)).unwrap_or_else(|error| format!("(unreadable: {error})"))
    }

    /// Empties the data directory of a node that is not running.
    pub async fn wipe(&self, id: u32) -> Result<(), Error> {
        self.require_stopped(id)?;
        let data = self.data_directory(id);
        off_runtime(move || empty(&data).and_then(|()| settle(&data)))
            .await
            .map_err(failed_to(format!("wipe node {id}")))
    }

    /// Replaces the directory `copy` with the data of a node that is paused or not running.
    pub async fn copy_data(&self, id: u32, copy: &Path) -> Result<(), Error> {
        if !self.paused.contains(&id) {
            self.require_stopped(id)?;
        }
        let (data, copy) = (self.data_directory(id), copy.to_owned());
        let outcome = off_runtime(move || mirror(&data, &copy)).await;
        outcome.map_err(failed_to(format!("copy the data of node {id}")))
    }

    /// Replaces the data of a node that is not running with an earlier `copy`.
    pub async fn restore_data(&self, id: u32, copy: &Path) -> Result<(), Error> {
        self.require_stopped(id)?;
        let (data, copy) = (self.data_directory(id), copy.to_owned());
        let outcome = off_runtime(move || mirror(&copy, &data).and_then(|()| settle(&data))).await;
        outcome.map_err(failed_to(format!("restore the data of node {id}")))
    }

    /// Starts the node on an empty directory, as if its disk had failed to mount. Its data is kept
    /// for the next [`restart`](LocalCluster::restart).
    pub async fn restart_unmounted(&mut self, id: u32) -> Result<(), Error> {
        self.kill(id).await?;
        let stand_in = self.data_directory(id).with_extension("unmounted");
        empty(&stand_in).map_err(failed_to("make an empty directory"))?;
        self.restart_on(id, &stand_in).await
    }

    /// Cuts the power of these running nodes at once, and leaves them stopped. It needs
    /// [`Options::power`](crate::Options::power). Returns whether each lost what was not synced.
    pub async fn cut_power(&mut self, ids: &[u32]) -> Result<bool, Error> {
        self.with_volumes(ids, Volume::place_canary)?;
        // First, since a node without power cannot report that its disk has failed. A thread that
        // is in a sync dies only on its return, so syncs are still cut short.
        ids.iter().try_for_each(|&id| self.signal(id, Signal::SIGKILL))?;
        self.with_volumes(ids, Volume::cut)?;
        for &id in ids {
            self.kill(id).await?;
        }
        Ok(self.with_volumes(ids, Volume::recover)?.into_iter().all(|lost| lost))
    }

    pub(crate) fn make_volume(&mut self, id: u32) -> Result<(), Error> {
        if self.options.power.is_some() {
            let volume = Volume::create(&self.data_directory(id));
            self.volumes.insert(id, volume.map_err(failed_to("make a file system"))?);
        }
        Ok(())
    }

    fn with_volumes<T>(
        &self,
        ids: &[u32],
        step: fn(&Volume) -> io::Result<T>,
    ) -> Result<Vec<T>, Error> {
        let take_step = |id| {
            let volume = self.volumes.get(id).ok_or(io::ErrorKind::Unsupported.into());
            volume.and_then(step).map_err(failed_to(format!("cut the power of node {id}")))
        };
        ids.iter().map(take_step).collect()
    }

    fn require_stopped(&self, id: u32) -> Result<(), Error> {
        self.pid(id).map_or(Ok(()), |_| Err(Error::Running(id)))
    }
}

async fn off_runtime(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    tokio::task::spawn_blocking(work).await?
}

/// The directory itself stays, since it may be a mount point.
fn empty(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

/// Syncs a node's own file system, or a later power cut would undo half of what was done to it.
fn settle(data: &Path) -> io::Result<()> {
    let is_own = data.metadata()?.dev() != data.join("..").metadata()?.dev();
    if is_own {
        syncfs(File::open(data)?)?;
    }
    Ok(())
}

fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    empty(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            mirror(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

fn tail(path: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<&str> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n"))
}
