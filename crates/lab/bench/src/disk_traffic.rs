//! Loads the disk as the merges of a larger store would: it writes files, reads them, and frees them.

use crate::scenario::DiskTraffic;
use anyhow::{Context, Result};
use nix::fcntl::OFlag;
use rand::RngCore;
use std::{
    collections::VecDeque,
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::mpsc::{self, Receiver, RecvTimeoutError::Timeout, Sender},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

/// As the node's background work does, it uses the disk this much at a time, past the page cache.
const REQUEST_BYTES: usize = 128 << 10;
const FILE_BYTES: u64 = 32 << 20;
const FILES_KEPT: usize = 8;
const PAGE: usize = 4096;

/// Ends when it is dropped.
pub(crate) struct Replay {
    stop: Sender<()>,
    thread: JoinHandle<io::Result<String>>,
}

impl Replay {
    pub(crate) fn start(rates: DiskTraffic, directory: &Path) -> Result<Replay> {
        let ((stop, stopped), directory) = (mpsc::channel(), directory.to_owned());
        let run = move || replay(rates, &directory, &stopped);
        Ok(Replay { stop, thread: thread::Builder::new().name("disk-traffic".into()).spawn(run)? })
    }

    /// Describes the rates that it reached.
    pub(crate) fn finish(self) -> Result<String> {
        drop(self.stop);
        self.thread.join().expect("it does not panic").context("the disk's traffic failed")
    }
}

fn replay(rates: DiskTraffic, directory: &Path, stopped: &Receiver<()>) -> io::Result<String> {
    quillmark_priority::Priority::Bulk.apply();
    let mut buffer = vec![0; REQUEST_BYTES + PAGE];
    rand::rng().fill_bytes(&mut buffer);
    let aligned = buffer.as_ptr().align_offset(PAGE);
    let block = &mut buffer[aligned..][..REQUEST_BYTES];
    // The oldest, which is read and then shrunk, comes first.
    let mut files = VecDeque::<File>::new();
    let (began, mut written, mut read) = (Instant::now(), 0, 0);
    loop {
        let due = |bytes: u64, rate: f64| Duration::from_secs_f64(bytes as f64 / 1e6 / rate);
        let write_due = due(written, rates.written_mb_per_second);
        let read_due = due(read, rates.read_mb_per_second);
        let wait = write_due.min(read_due).saturating_sub(began.elapsed());
        if stopped.recv_timeout(wait) != Err(Timeout) {
            let [written, read] =
                [written, read].map(|it| it as f64 / 1e6 / began.elapsed().as_secs_f64());
            return Ok(format!(
                "the disk was also written at {written:.0} MB/s, and read at {read:.0}"
            ));
        }
        if read_due < write_due {
            let oldest = &files[usize::from(files.len() > FILES_KEPT)];
            oldest.read_exact_at(block, read % FILE_BYTES.min(written))?;
            read += REQUEST_BYTES as u64;
        } else {
            write(&mut files, directory, block, written % FILE_BYTES)?;
            written += REQUEST_BYTES as u64;
        }
    }
}

/// Adds to the newest file, and takes as much off the oldest if there are enough.
fn write(
    files: &mut VecDeque<File>,
    directory: &Path,
    block: &[u8],
    offset: u64,
) -> io::Result<()> {
    if offset == 0 {
        files.back().map(File::sync_all).transpose()?;
        files.drain(..files.len().saturating_sub(FILES_KEPT));
        let flags = (OFlag::O_DIRECT | OFlag::O_TMPFILE).bits();
        files
            .push_back(File::options().read(true).write(true).custom_flags(flags).open(directory)?);
    }
    files[files.len() - 1].write_all_at(block, offset)?;
    if files.len() > FILES_KEPT {
        files[0].set_len(FILE_BYTES - offset - block.len() as u64)?;
    }
    Ok(())
}
