//! Migrates the log of an earlier directory, whose batches were dealt in turn to several lanes.
//!
//! What the checkpoint lacks is copied into a new log beside the old, which is left as it is. The
//! directory's identity says which of the two counts. So a crash before that has changed only means
//! copying again, and a crash after it only leaves files to delete.

mod lane;

use super::batch::{BatchInfo, LogBatch};
use super::{Stream, Write};
use crate::{
    OpenError, Options,
    directory::{Directory, lane_marker},
    files::{names, sync_directory},
    ownership::{LOG, LOG_EXTENSION, SYNCED_MARKER, is_earlier_log_file, is_log_file},
};
use lane::Lane;
use serde::Deserialize;
use std::{fs, io, path::Path};

/// The layout of an earlier batch, which follows its header.
const LAYOUT: u8 = 1;
/// Earlier batches shared pages. They are joined into larger ones, or the copy would take far more
/// room.
const JOINED_BYTES: u64 = 1 << 20;

#[derive(Deserialize)]
struct EarlierBatch {
    synced: u64,
    flushed: u64,
    writes: Vec<Write>,
}

pub(crate) struct EarlierLog {
    lanes: Vec<Lane>,
    /// The last batch before any gap.
    last: u64,
}

impl EarlierLog {
    pub(crate) fn open(directory: &Directory) -> Result<EarlierLog, OpenError> {
        let open = |lane| Lane::open(directory.lane(lane), directory.store.wrapping_add(lane));
        let lanes: Vec<_> = (0..directory.lanes).map(open).collect::<Result<_, _>>()?;
        let next = lanes.iter().zip(1..).map(|(lane, first)| first + lane.last() * directory.lanes);
        let next: Vec<u64> = next.collect();
        let log = EarlierLog { lanes, last: next.iter().min().expect("there is a lane") - 1 };
        // Nobody was told of the batches beyond a gap, unless one says that the missing one had
        // been synced.
        for end in next.iter().map(|next| next.saturating_sub(directory.lanes)) {
            if end > log.last && log.read(end)?.synced > log.last {
                return Err(OpenError::damaged("acknowledged entries of the log are missing"));
            }
        }
        Ok(log)
    }

    /// How far it says that the state store had got.
    pub(crate) fn flushed(&self) -> Result<u64, OpenError> {
        Ok(self.read(self.last)?.flushed)
    }

    fn read(&self, index: u64) -> Result<EarlierBatch, OpenError> {
        let lanes = self.lanes.len() as u64;
        self.lanes[(index.saturating_sub(1) % lanes) as usize].read(index.div_ceil(lanes))
    }

    /// Makes a new log that ends at the same index, with those writes after `checkpoint` that are needed.
    pub(crate) fn copy(
        &self,
        directory: &Directory,
        options: &Options,
        checkpoint: u64,
        is_needed: impl Fn(u64, &Write) -> bool,
    ) -> Result<(), OpenError> {
        let (first, flushed) = (checkpoint.min(self.last), self.flushed()?);
        EarlierLog::remove_copy(directory)?;
        let mut info = BatchInfo { index: first, synced: 0, flushed };
        let stream = Stream::create(directory, options, info)?;
        let (mut appender, mut batch) = (stream.appender(), LogBatch::default());
        let joined_bytes = JOINED_BYTES.min(options.log_file_bytes / 8);
        for index in first + 1..=self.last {
            let writes = self.read(index)?.writes;
            writes.iter().filter(|it| is_needed(index, it)).for_each(|write| batch.push(write));
            if batch.bytes() > joined_bytes || index == self.last {
                info = BatchInfo { index, synced: info.index, flushed };
                appender.append(info, &mut batch);
                batch.clear();
            }
        }
        Ok(())
    }

    /// Leaves the log's directory as the earlier release knows it.
    pub(crate) fn remove_copy(directory: &Directory) -> io::Result<()> {
        remove_files(directory.lane(0), |name| is_log_file(name, LOG_EXTENSION))
    }

    /// Deletes whatever is left of an earlier log, in a directory that no longer counts on it.
    pub(crate) fn remove(directory: &Directory) -> io::Result<()> {
        // A killed process may have left an identity that is not durable.
        sync_directory(directory.path())?;
        remove_files(directory.lane(0), is_earlier_log_file)?;
        let log = directory.path().join(LOG);
        for lane in names(&log)?.iter().flat_map(|name| name.parse()).filter(|&lane| lane != 0) {
            let (path, marker) = (log.join(format!("{lane}")), lane_marker(directory.store, lane));
            if path.join(&marker).try_exists()? {
                remove_files(&path, |name| is_earlier_log_file(name) || name == SYNCED_MARKER)?;
                // Last, so that a removal which is cut short is taken up again.
                fs::remove_file(path.join(marker))?;
                // It may be a mount point or a link, or hold someone else's files.
                _ = fs::remove_dir(path);
            }
        }
        Ok(())
    }
}

fn remove_files(directory: &Path, is_doomed: impl Fn(&str) -> bool) -> io::Result<()> {
    let doomed = Vec::from_iter(names(directory)?.into_iter().filter(|name| is_doomed(name)));
    doomed.iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
    if doomed.is_empty() { Ok(()) } else { sync_directory(directory) }
}
