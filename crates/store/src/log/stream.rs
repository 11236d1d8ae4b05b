//! The log engine, used as one stream of commits numbered from 1.

use super::{
    Commit,
    disk::{ActiveFile, Disk, Faults, UnreadEnd, Unsynced},
    inspection,
    spares::Spares,
};
use crate::{
    OpenError, Options,
    directory::{Directory, StoreId},
    error::OrFatal,
    files::sync_directory,
};
use bytes::Bytes;
use raft::eraftpb::Entry;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// The engine's name for the stream.
const REGION: u64 = 1;

/// The engine takes protobuf messages. Raft's entry serves, as an index with some bytes.
struct Envelope;

impl MessageExt for Envelope {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

pub(crate) struct Stream {
    engine: Engine<Disk>,
    active: ActiveFile,
    pub(super) syncs_in_flight: usize,
    pub(crate) store: StoreId,
    pub(crate) spares: Arc<Spares>,
    pub(super) faults: Arc<Faults>,
    /// Commits before this index are to be dropped with the next append. 0 if none are.
    cut_wanted: AtomicU64,
    /// Commits before this index have been dropped since the last purge. 0 if none have.
    cut_made: AtomicU64,
}

impl Stream {
    pub(crate) fn open(directory: &Directory, options: &Options) -> Result<Stream, OpenError> {
        let path = directory.log();
        let spares = Arc::new(Spares::open(&path, options.log_file_bytes)?);
        let newest = inspection::check_files(&path, directory.store)?;
        match &newest {
            None if directory.is_new => spares.make(false)?,
            None => return Err(OpenError::damaged("the log's files are missing")),
            Some(_) => {}
        }
        let (faults, unread_end) = (Arc::new(Faults::default()), UnreadEnd::default());
        let (active, syncs_in_flight) = (ActiveFile::default(), options.syncs_in_flight);
        let disk = Disk {
            active: Arc::clone(&active),
            syncs_in_flight,
            spares: Arc::clone(&spares),
            faults: Arc::clone(&faults),
            file_bytes: options.log_file_bytes,
            newest,
            unread_end: Arc::clone(&unread_end),
        };
        let engine = Engine::open_with_file_system(config(&path, options), Arc::new(disk))?;
        let (cut_wanted, cut_made) = Default::default();
        let stream = Stream {
            engine,
            active,
            syncs_in_flight,
            store: directory.store,
            spares,
            faults,
            cut_wanted,
            cut_made,
        };
        if directory.is_new {
            stream.append(1, Commit::default().encode(stream.store, 1)).sync(0);
        }
        if let Some((file, offset)) = unread_end.lock().take() {
            inspection::check_unread_end(&file, offset, stream.store, stream.last())?;
            // Appends are sure to overwrite only this much of the file, and no stale end may remain.
            inspection::shorten(&file, options.log_file_bytes.max(offset))?;
        }
        sync_directory(&path)?;
        stream.faults.set_delay(options.sync_delay);
        Ok(stream)
    }

    /// The index of the last commit.
    pub(crate) fn last(&self) -> u64 {
        self.engine.last_index(REGION).unwrap_or(0)
    }

    pub(crate) fn read(&self, index: u64) -> Result<Commit, OpenError> {
        let Some(entry) = self.engine.get_entry::<Envelope>(REGION, index)? else {
            return Err(OpenError::damaged("the log starts later than the state store ends"));
        };
        let commit = Commit::decode(&entry.data, self.store, index);
        commit.ok_or_else(|| OpenError::damaged("the log comes from another disk"))
    }

    /// Writes an encoded commit. Only one thread may append at a time.
    pub(super) fn append(&self, index: u64, commit: Bytes) -> Unsynced {
        let mut batch = LogBatch::default();
        let entry = Entry { index, data: commit, ..Entry::default() };
        batch.add_entries::<Envelope>(REGION, &[entry]).or_fatal("write the log");
        let cut = self.cut_wanted.swap(0, Relaxed);
        if cut != 0 {
            batch.add_command(REGION, Command::Compact { index: cut });
        }
        self.engine.write(&mut batch, false).or_fatal("write the log");
        self.cut_made.fetch_max(cut, Relaxed);
        Unsynced(self.active.lock().clone().expect("the engine has a file to append to"))
    }

    /// Lets the commits before `index` go. It rides on the next append, and costs no sync.
    pub(crate) fn cut_before(&self, index: u64) {
        self.cut_wanted.fetch_max(index, Relaxed);
    }

    /// Frees the files that hold only commits which have been cut.
    pub(crate) fn purge(&self) {
        if self.cut_made.swap(0, Relaxed) != 0 {
            self.engine.purge_expired_files().or_fatal("free old log files");
        }
    }
}

fn config(directory: &Path, options: &Options) -> Config {
    Config {
        dir: directory.to_string_lossy().into_owned(),
        target_file_size: ReadableSize(options.log_file_bytes),
        purge_threshold: ReadableSize(options.log_file_bytes),
        batch_compression_threshold: ReadableSize(0),
        // The engine would prefill all its files at start-up. `Spares` makes them as needed.
        enable_log_recycle: false,
        recovery_threads: 1,
        ..Config::default()
    }
}
