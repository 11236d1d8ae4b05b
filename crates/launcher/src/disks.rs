//! Each node's files: reading its log, and losing or rolling back its data.

use crate::LocalCluster;
use crate::error::{Error, failed_to};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

const TAIL_BYTES: u64 = 16 << 10;
const TAIL_LINES: usize = 30;

impl LocalCluster {
    /// The node's `--data` directory.
    pub fn data_directory(&self, id: u32) -> PathBuf {
        self.options.directory.join(format!("node-{id}"))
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
        off_runtime(move || empty(&data)).await.map_err(failed_to(format!("wipe node {id}")))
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
        let outcome = off_runtime(move || mirror(&copy, &data)).await;
        outcome.map_err(failed_to(format!("restore the data of node {id}")))
    }

    fn require_stopped(&self, id: u32) -> Result<(), Error> {
        self.pid(id).map_or(Ok(()), |_| Err(Error::Running(id)))
    }
}

async fn off_runtime(work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    tokio::task::spawn_blocking(work).await?
}

fn empty(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir_all(directory)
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
