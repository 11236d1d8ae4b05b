//! Puts the parts together, and owns their threads.

use crate::{
    Log, OpenError, Options, Recovered, Sink, Spool, State,
    checkpoint::Checkpointer,
    directory::Directory,
    log::{BatchInfo, EarlierLog, Stream, Writer, backlog::Backlog},
    log_erasure::Eraser,
    ownership::SPOOL,
    recovery::recover,
    signal::{self, Signal},
    start_over,
    state::truncate_torn_end,
};
use parking_lot::Mutex;
use quillmark_telemetry::Telemetry;
use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::UNIX_EPOCH,
};

/// An open data directory. Keep it for as long as its log and state are in use.
///
/// Dropping it stops its threads and saves nothing: every start is a recovery from a crash.
pub struct Store {
    state: State,
    spool: Spool,
    stream: Arc<Stream>,
    backlog: Arc<Backlog>,
    /// Until the log is started.
    writer: Mutex<Option<(Writer, Eraser)>>,
    /// Once it is.
    close_log: Mutex<Option<Box<dyn FnOnce() + Send>>>,
    /// Whether there is something set aside whose deletion has not begun.
    keeps_set_aside: AtomicBool,
    /// Whether a rebuild beside it would leave room short.
    will_be_short: bool,
    /// Closed to stop the deletion of what was set aside.
    deleting: Arc<Signal<()>>,
    /// Closed to stop the eraser.
    erasing: Arc<Signal<bool>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    directory: Directory,
}

impl Store {
    /// Locks `directory`, and recovers the store in it or makes a new one.
    pub fn open(
        directory: impl AsRef<Path>,
        options: Options,
        telemetry: Arc<Telemetry>,
    ) -> Result<(Store, Recovered), OpenError> {
        let directory = Directory::open(directory.as_ref(), &options)?;
        truncate_torn_end(directory.state(), || match directory.is_earlier {
            true => EarlierLog::open(&directory)?.flushed(),
            false => Ok(Stream::read(&directory, &mut |_| Ok(()))?.last.flushed),
        })?;
        let state = State::open(&directory, &options)?;
        if directory.is_new {
            Stream::create(&directory, &options, BatchInfo { index: 1, ..BatchInfo::default() })?;
            directory.complete()?;
        }
        let mut checkpointer = Checkpointer::new(state.clone(), &options);
        let outcome = recover(&directory, &options, &state, &mut checkpointer);
        if directory.is_earlier {
            match outcome {
                Ok(_) => state.legacy().note_inherited(),
                Err(_) => EarlierLog::remove_copy(&directory)?,
            }
        }
        let (stream, recovered) = outcome?;
        let stream = Arc::new(stream);
        directory.upgrade(options.node)?;
        EarlierLog::remove(&directory)?;

        let (rebuild_bytes, room) =
            (start_over::rebuild_bytes(directory.path())?, state.disk_space());
        let watched = state.clone();
        let spool =
            Spool::open(&directory.path().join(SPOOL), &options, move || watched.disk_space())?;

        let backlog = Arc::new(Backlog::new(&options));
        let mut threads = state.start()?;
        let copies = recovered.groups.iter();
        let copies = copies.filter_map(|(&group, it)| Some((group, it.applied.as_ref()?.copy)));
        threads.push(state.warming().start_warming(copies));
        threads.extend(spool.start_threads());
        let (batches, truncated, tended) = (Arc::clone(&backlog), stream.clone(), stream.clone());
        threads.push(signal::repeat("checkpoint", move || checkpointer.turn(&batches, &truncated)));
        threads.push(signal::repeat("log-spares", move || tended.ring.tend()));

        state.report_to(&telemetry);
        let syncs = options.overlapping_syncs;
        let writer = Writer::new(stream.clone(), state.clone(), backlog.clone(), telemetry, syncs);
        let log = (stream.clone(), backlog.clone());
        let eraser = Eraser::new(state.clone(), log, spool.clone(), &options);
        let store = Store {
            state,
            spool,
            stream,
            backlog,
            erasing: Arc::clone(&eraser.has_synced),
            writer: Mutex::new(Some((writer, eraser))),
            close_log: Mutex::default(),
            keeps_set_aside: rebuild_bytes.is_some().into(),
            will_be_short: room.is_short_after(rebuild_bytes.unwrap_or(0)),
            deleting: Arc::default(),
            threads: Mutex::new(threads),
            directory,
        };
        Ok((store, recovered))
    }

    /// A time since which no earlier format has been written here, unless the file system has lost that.
    pub fn formatted_unix_nanos(&self) -> Option<u64> {
        let since = self.directory.formatted_at().ok()?.duration_since(UNIX_EPOCH).ok()?;
        since.as_nanos().try_into().ok()
    }

    /// The state store.
    pub fn state(&self) -> State {
        self.state.clone()
    }

    /// The entries kept for members that lag.
    pub fn spool(&self) -> Spool {
        self.spool.clone()
    }

    /// Starts the log's threads. Panics if called twice.
    pub fn start_log<T: Send + 'static>(&self, sink: impl Sink<T>) -> Log<T> {
        let (writer, mut eraser) = self.writer.lock().take().expect("the log is started only once");
        let (log, threads) = writer.start(sink);
        let handle = log.clone();
        *self.close_log.lock() = Some(Box::new(move || handle.close()));
        let erasing = signal::repeat("erasure", move || eraser.turn());
        self.threads.lock().extend(threads.into_iter().chain([erasing]));
        log
    }

    /// Whether what was [set aside](crate::set_aside) takes room that is needed, or will be before
    /// the rebuild ends. It never waits.
    pub fn is_crowded_by_set_aside(&self) -> bool {
        self.keeps_set_aside.load(Relaxed)
            && (self.will_be_short || self.state.disk_space().is_short())
    }

    /// Deletes whatever was [set aside](crate::set_aside), in the background. That is done slowly
    /// unless its room is needed.
    pub fn drop_set_aside(&self) {
        let is_urgent = self.is_crowded_by_set_aside();
        self.keeps_set_aside.store(false, Relaxed);
        let (path, deleting) = (self.directory.path().to_owned(), Arc::clone(&self.deleting));
        let mut threads = self.threads.lock();
        if threads.iter().any(|thread| is_deleting(thread) && !thread.is_finished()) {
            return;
        }
        threads.retain(|thread| !is_deleting(thread));
        threads.push(signal::spawn(DELETING_THREAD, move || {
            if let Err(error) = start_over::delete(&path, is_urgent, &|| deleting.is_closed()) {
                tracing::warn!(%error, "could not delete the data that was set aside");
            }
        }));
    }
}

const DELETING_THREAD: &str = "drop-set-aside";

fn is_deleting(thread: &JoinHandle<()>) -> bool {
    thread.thread().name() == Some(DELETING_THREAD)
}

impl Drop for Store {
    fn drop(&mut self) {
        if let Some(close_log) = self.close_log.get_mut().take() {
            close_log();
        }
        self.backlog.close();
        self.spool.close();
        self.stream.ring.close();
        self.deleting.close();
        self.erasing.close();
        self.state.close();
        // The last owner may be the sink, on the log's own thread.
        let this_thread = thread::current().id();
        for thread in self.threads.get_mut().drain(..) {
            if thread.thread().id() != this_thread {
                let _ = thread.join();
            }
        }
        self.state.abandon_waiters();
    }
}
