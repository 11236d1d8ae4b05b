//! One instance of the log engine, holding commits numbered from 1.
//!
//! The engine caches the last block that each thread read, without noting which engine it came
//! from. So no thread may read from two lanes.

use super::{
    Commit,
    commit::LaneId,
    disk::{Disk, Faults, UnreadEnd},
    inspection,
    receipt::Receipt,
    spares::{FIRST_SYNC_BYTES, Sizes, Spares},
};
use crate::{OpenError, error::OrFatal, files::sync_directory};
use bytes::Bytes;
use raft::eraftpb::Entry;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

/// The engine's name for the lane's commits.
const REGION: u64 = 1;

/// The engine takes protobuf messages. Raft's entry serves, as an index with some bytes.
struct Envelope;

impl MessageExt for Envelope {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

pub(super) struct Lane {
    engine: Engine<Disk>,
    /// In the label of each commit, so that no other lane's or store's can be taken for it.
    pub(super) id: LaneId,
    pub(super) spares: Arc<Spares>,
    receipt: Receipt,
    /// Commits before this index are to be dropped with the next append. 0 if none are.
    cut_wanted: AtomicU64,
    /// Commits before this index have been dropped since the last purge. 0 if none have.
    cut_made: AtomicU64,
}

impl Lane {
    pub(super) fn open(
        path: &Path,
        id: LaneId,
        is_new: bool,
        sizes: Sizes,
        faults: Arc<Faults>,
    ) -> Result<Lane, OpenError> {
        let (spares, file_bytes) = (Arc::new(Spares::open(path, sizes)?), sizes.file_bytes);
        let newest = inspection::check_files(path, id)?;
        match &newest {
            None if is_new => spares.make(FIRST_SYNC_BYTES)?,
            None => return Err(OpenError::damaged("the log's files are missing")),
            Some(_) => {}
        }
        let unread_end = UnreadEnd::default();
        let disk = Disk {
            spares: Arc::clone(&spares),
            faults,
            file_bytes,
            newest,
            unread_end: Arc::clone(&unread_end),
        };
        let engine = Engine::open_with_file_system(config(path, file_bytes), Arc::new(disk))?;
        let (cut_wanted, cut_made) = Default::default();
        let (receipt, synced) = Receipt::open(path, id)?;
        let lane = Lane { engine, id, spares, receipt, cut_wanted, cut_made };
        if lane.last() < synced {
            let path = path.display();
            return Err(OpenError::damaged(format_args!("synced entries of {path} are missing")));
        }
        if is_new {
            lane.append(1, Commit::default().encode(id, 1));
        }
        if let Some((file, offset)) = unread_end.lock().take() {
            inspection::check_unread_end(&file, offset, id, lane.last())?;
            // Appends are sure to overwrite only this much of the file, and no stale end may remain.
            inspection::shorten(&file, file_bytes.max(offset))?;
        }
        sync_directory(path)?;
        Ok(lane)
    }

    /// The index of the last commit.
    pub(super) fn last(&self) -> u64 {
        self.engine.last_index(REGION).unwrap_or(0)
    }

    pub(super) fn read(&self, index: u64) -> Result<Commit, OpenError> {
        let Some(entry) = self.engine.get_entry::<Envelope>(REGION, index)? else {
            return Err(OpenError::damaged("the log starts later than the state store ends"));
        };
        Commit::decode(&entry.data, self.id, index)
    }

    /// Writes and syncs an encoded commit. It may replace the last one.
    pub(super) fn append(&self, index: u64, commit: Bytes) {
        let mut batch = LogBatch::default();
        let entry = Entry { index, data: commit, ..Entry::default() };
        batch.add_entries::<Envelope>(REGION, &[entry]).or_fatal("write the log");
        let cut = self.cut_wanted.swap(0, Relaxed);
        if cut != 0 {
            batch.add_command(REGION, Command::Compact { index: cut });
        }
        self.engine.write(&mut batch, true).or_fatal("write the log");
        self.receipt.note(index);
        self.cut_made.fetch_max(cut, Relaxed);
    }

    /// Lets the commits before `index` go. It rides on the next append, and costs no sync.
    pub(super) fn cut_before(&self, index: u64) {
        self.cut_wanted.fetch_max(index, Relaxed);
    }

    /// Frees the files that hold only commits which have been cut.
    pub(super) fn purge(&self) {
        if self.cut_made.swap(0, Relaxed) != 0 {
            // It may read, so it gets a thread of its own.
            let purge = || self.engine.purge_expired_files().or_fatal("free old log files");
            thread::scope(|scope| _ = scope.spawn(purge));
        }
    }
}

fn config(directory: &Path, file_bytes: u64) -> Config {
    Config {
        dir: directory.to_string_lossy().into_owned(),
        target_file_size: ReadableSize(file_bytes),
        purge_threshold: ReadableSize(file_bytes),
        // Zero turns compression off. It would gain a smaller log, which was not measured, and take
        // time on the log's thread before each sync. Try it only where the disk's bandwidth is the
        // limit. journal/09-log-stream.md describes the log, but has no trial of this.
        batch_compression_threshold: ReadableSize(0),
        // Recycled files gain syncs that need not change a file's size, which was not measured with
        // this switch. Off because the engine makes new files ready only at start-up, if at all, and
        // `Spares` does so as they are needed. Turn it on only in place of `Spares`:
        // journal/09-log-stream.md.
        enable_log_recycle: false,
        recovery_threads: 1,
        ..Config::default()
    }
}
