//! The thread that syncs the log. Quiet writes wait for all that it does.

use super::{Commit, Log, Shared, Sink, Stream};
use crate::{
    checkpoint::Backlog,
    signal::{self, Signal},
    state::State,
};
use quillmark_model::Urgency;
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
    /// The index of the last commit.
    index: u64,
    syncs: u64,
    recent_micros: [u64; RECENT_SYNCS],
}

impl Writer {
    pub(crate) fn new(
        stream: Arc<Stream>,
        state: State,
        backlog: Arc<Backlog>,
        telemetry: Arc<Telemetry>,
        syncs: u64,
    ) -> Writer {
        let index = stream.last();
        Writer { stream, state, backlog, telemetry, index, syncs, recent_micros: [0; RECENT_SYNCS] }
    }

    pub(crate) fn start<T: Send + 'static>(
        mut self,
        mut sink: impl Sink<T>,
    ) -> (Log<T>, JoinHandle<()>) {
        let shared = Arc::new(Shared {
            queue: Signal::default(),
            faults: Arc::clone(&self.stream.faults),
            queued_bytes: AtomicUsize::new(0),
            syncs: AtomicU64::new(self.syncs),
            recent_sync_micros: AtomicU64::new(0),
        });
        let log = Log { shared: Arc::clone(&shared) };
        let thread = signal::spawn("log", move || {
            // Or an injected delay would be 50 µs longer than asked for.
            #[cfg(target_os = "linux")]
            let _ = nix::sys::prctl::set_timerslack(1);
            while self.sync_once(&shared, &mut sink).is_some() {}
        });
        (log, thread)
    }

    fn sync_once<T>(&mut self, shared: &Shared<T>, sink: &mut impl Sink<T>) -> Option<()> {
        drop(shared.queue.wait(|queue| !queue.is_empty())?);
        let jobs = shared.queue.wait_for(LAZY_WAIT, |queue| queue.is_urgent())?.begin_sync();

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
        self.index += 1;
        self.syncs += u64::from(!writes.is_empty());
        let (flushed, witnesses) = (self.state.flushed(), sink.witnesses());
        let commit = Commit { syncs: self.syncs, flushed, witnesses, writes };
        let encoded = commit.encode(self.stream.store, self.index);

        let started = Instant::now();
        self.stream.append(self.index, encoded.clone());
        let finished = Instant::now();

        self.state.note_synced(self.index);
        shared.syncs.store(self.syncs, Ordering::Release);
        shared.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
        shared.queue.lock().end_sync();
        sink.synced(done);

        self.record(&waits, started, finished);
        shared.recent_sync_micros.store(self.median_micros(), Ordering::Relaxed);
        self.backlog.push(self.index, encoded)
    }

    fn record(&mut self, waits: &[(Urgency, Instant)], started: Instant, finished: Instant) {
        for &(urgency, submitted) in waits.iter().filter(|(urgency, _)| *urgency != Urgency::Lazy) {
            self.telemetry.record(Stage::Log, urgency == Urgency::Backlogged, finished - submitted);
        }
        let any_quiet = waits.iter().any(|(urgency, _)| *urgency == Urgency::Quiet);
        self.telemetry.record(Stage::Sync, !any_quiet, finished - started);
        let micros = (finished - started).as_micros() as u64;
        self.recent_micros[self.index as usize % RECENT_SYNCS] = micros;
    }

    fn median_micros(&self) -> u64 {
        let mut micros = self.recent_micros;
        *micros.select_nth_unstable(RECENT_SYNCS / 2).1
    }
}
