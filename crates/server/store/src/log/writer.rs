//! The threads that write and sync the log. Quiet writes wait for all that they do.
//!
//! With one sync at a time, a job first waits out the sync under way, and so takes up to two.
//! Here commits begin in turn and finish in turn, but their syncs overlap, each in its own lane.

use super::{Commit, Log, Shared, Sink, Stream};
use crate::{
    checkpoint::Backlog,
    signal::{self, Signal},
    state::{Callback, State},
};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_model::Urgency;
use quillmark_priority::Priority;
use quillmark_telemetry::{Stage, Telemetry};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    thread::JoinHandle,
    time::{Duration, Instant},
};

/// How long lazy jobs wait for a sync to ride on.
const LAZY_WAIT: Duration = Duration::from_millis(5);
const RECENT_SYNCS: usize = 9;

pub(crate) struct Writer {
    stream: Arc<Stream>,
    state: State,
    backlog: Arc<Backlog>,
    telemetry: Arc<Telemetry>,
    /// Held by the thread that is to begin the next commit.
    begun: Mutex<Begun>,
    finished: Signal<Finished>,
}

/// The last commit that was begun.
struct Begun {
    index: u64,
    at: Instant,
}

/// The last commit whose jobs have been told that they are durable.
#[derive(Default)]
struct Finished {
    index: u64,
    recent_micros: [u64; RECENT_SYNCS],
}

/// A commit between its beginning and its finish.
struct InFlight<T> {
    index: u64,
    encoded: Bytes,
    started: Instant,
    bytes: usize,
    waits: Vec<(Urgency, Instant)>,
    done: Vec<T>,
    callbacks: Vec<Callback>,
}

impl Writer {
    pub(crate) fn new(
        stream: Arc<Stream>,
        state: State,
        backlog: Arc<Backlog>,
        telemetry: Arc<Telemetry>,
    ) -> Writer {
        let index = stream.last();
        state.note_synced(index);
        let begun = Mutex::new(Begun { index, at: Instant::now() });
        let finished = Signal::<Finished>::default();
        finished.lock().index = index;
        Writer { stream, state, backlog, telemetry, begun, finished }
    }

    pub(crate) fn start<T: Send + 'static>(
        self,
        sink: impl Sink<T>,
    ) -> (Log<T>, Vec<JoinHandle<()>>) {
        let shared = Arc::new(Shared {
            queue: Signal::default(),
            faults: Arc::clone(&self.stream.faults),
            queued_bytes: AtomicUsize::new(0),
            recent_sync_micros: AtomicU64::new(0),
        });
        let log = Arc::downgrade(&shared);
        self.state.vouch_with(move |then| {
            if let Some(log) = log.upgrade() {
                log.queue.lock().call_after_sync(then);
                log.queue.notify();
            }
        });
        let (writer, sink) = (Arc::new(self), Arc::new(sink));
        let start_thread = |_| {
            let (writer, sink, shared) = (writer.clone(), sink.clone(), shared.clone());
            signal::spawn("log", move || {
                Priority::Prompt.adopt();
                // Or an injected delay would be 50 µs longer than asked for.
                #[cfg(target_os = "linux")]
                let _ = nix::sys::prctl::set_timerslack(1);
                while writer.commit_once(&shared, &*sink).is_some() {}
            })
        };
        let threads = (0..writer.stream.lane_count()).map(start_thread).collect();
        (Log { shared }, threads)
    }

    /// There are as many threads as lanes, so a commit's lane is always free.
    fn commit_once<T>(&self, shared: &Shared<T>, sink: &impl Sink<T>) -> Option<()> {
        let commit = self.begin(shared)?;
        self.stream.append(commit.index, commit.encoded.clone());
        self.finish(commit, shared, sink)
    }

    fn begin<T>(&self, shared: &Shared<T>) -> Option<InFlight<T>> {
        let mut begun = self.begun.lock();
        // Evenly spread, or the syncs would soon all start together and be as good as one.
        let sync_time = Duration::from_micros(shared.recent_sync_micros.load(Ordering::Relaxed));
        let stagger = sync_time / self.stream.lane_count() as u32;
        drop(shared.queue.wait(|queue| queue.needs_sync())?);
        let early = stagger.saturating_sub(begun.at.elapsed());
        drop(shared.queue.wait_for(early, |queue| queue.is_idle())?);
        let (jobs, callbacks) =
            shared.queue.wait_for(LAZY_WAIT, |queue| queue.is_urgent())?.begin_sync();

        let mut writes = Vec::with_capacity(jobs.len());
        let mut waits = Vec::with_capacity(jobs.len());
        let mut done = Vec::with_capacity(jobs.len());
        let mut bytes = 0;
        for waiting in jobs {
            bytes += waiting.job.write.cost();
            waits.push((waiting.job.urgency, waiting.submitted));
            done.push(waiting.job.then);
            writes.extend(Some(waiting.job.write).filter(|write| !write.is_empty()));
        }
        let (index, flushed) = (begun.index + 1, self.state.flushed());
        let commit = Commit { synced: self.state.synced(), flushed, writes };
        let encoded = self.stream.encode(&commit, index);

        let started = Instant::now();
        *begun = Begun { index, at: started };
        Some(InFlight { index, encoded, started, bytes, waits, done, callbacks })
    }

    fn finish<T>(
        &self,
        commit: InFlight<T>,
        shared: &Shared<T>,
        sink: &impl Sink<T>,
    ) -> Option<()> {
        let InFlight { index, encoded, started, bytes, waits, done, callbacks } = commit;
        let sync_time = started.elapsed();
        let mut finished = self.finished.wait(|finished| finished.index + 1 == index)?;
        let now = Instant::now();
        self.state.note_synced(index);
        shared.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
        let may_start_early = shared.queue.lock().end_sync();
        sink.synced(done);
        callbacks.into_iter().for_each(|then| then());
        if may_start_early {
            shared.queue.notify();
        }
        let is_open = self.backlog.push(index, encoded);
        let median_micros = finished.advance(sync_time);
        shared.recent_sync_micros.store(median_micros, Ordering::Relaxed);
        drop(finished);
        self.finished.notify();

        for &(urgency, submitted) in waits.iter().filter(|(urgency, _)| *urgency != Urgency::Lazy) {
            self.telemetry.record(Stage::Log, urgency == Urgency::Hot, now - submitted);
        }
        let any_quiet = waits.iter().any(|(urgency, _)| *urgency == Urgency::Quiet);
        self.telemetry.record(Stage::Sync, !any_quiet, sync_time);
        is_open
    }
}

impl Finished {
    /// Returns the median time of recent syncs, in microseconds.
    fn advance(&mut self, sync_time: Duration) -> u64 {
        self.index += 1;
        self.recent_micros[self.index as usize % RECENT_SYNCS] = sync_time.as_micros() as u64;
        let mut micros = self.recent_micros;
        *micros.select_nth_unstable(RECENT_SYNCS / 2).1
    }
}
