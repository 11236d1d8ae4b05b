//! The threads that write and sync the log: a pipelined group commit.
//!
//! With one sync at a time, a job first waits out the sync under way, and so takes up to two. Here
//! batches are placed in order and finish in order, but their syncs overlap. Quiet writes wait for
//! all that these threads do.

use super::backlog::Backlog;
use super::batch::BatchInfo;
use super::queue::{Next, Queue, Syncer};
use super::sync_jobs::SyncJobs;
use super::{Log, Shared, Sink, Stream, Synced};
use crate::{
    signal::{self, Signal},
    state::State,
};
use parking_lot::{Condvar, Mutex};
use quillmark_priority::Priority;
use quillmark_recorder::{Meter, Stage};
use quillmark_telemetry::Telemetry;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::JoinHandle,
    time::{Duration, Instant},
};

const RECENT_SYNCS: usize = 9;

pub(crate) struct Writer {
    stream: Arc<Stream>,
    state: State,
    backlog: Arc<Backlog>,
    telemetry: Arc<Telemetry>,
    threads: usize,
    /// The last batch that has been given its place.
    placed: Signal<u64>,
    finished: Signal<Finished>,
}

/// The last batch whose jobs have been told that they are durable.
#[derive(Default)]
struct Finished {
    index: u64,
    recent_micros: [u64; RECENT_SYNCS],
}

impl Writer {
    /// For a stream that ends where `state` knows it to be synced.
    pub(crate) fn new(
        stream: Arc<Stream>,
        state: State,
        backlog: Arc<Backlog>,
        telemetry: Arc<Telemetry>,
        threads: usize,
    ) -> Writer {
        let index = state.engine().synced();
        stream.synced_marker.note(index);
        let finished = Signal::new(Finished { index, ..Finished::default() });
        Writer { stream, state, backlog, telemetry, threads, placed: Signal::new(index), finished }
    }

    pub(crate) fn start<T: Send + 'static>(
        self,
        sink: impl Sink<T>,
    ) -> (Log<T>, Vec<JoinHandle<()>>) {
        let shared = Arc::new(Shared {
            queue: Mutex::new(Queue::new(self.state.engine().synced())),
            bells: (0..self.threads).map(|_| Condvar::new()).collect(),
            faults: Arc::clone(&self.stream.faults),
            backlog: Arc::clone(&self.backlog),
            queued_bytes: 0.into(),
            recent_sync_micros: 0.into(),
        });
        let log = Arc::downgrade(&shared);
        self.state.engine().set_log_sync(move |then| {
            if let Some(log) = log.upgrade() {
                log.change(|queue| queue.call_after_sync(then));
            }
        });
        let (writer, sink) = (Arc::new(self), Arc::new(sink));
        let start_thread = |syncer| {
            let (writer, sink, shared) = (writer.clone(), sink.clone(), shared.clone());
            signal::spawn_as("log", Priority::Prompt, move || {
                // Or an injected delay would be 50 µs longer than asked for.
                #[cfg(target_os = "linux")]
                let _ = nix::sys::prctl::set_timerslack(1);
                writer.run(syncer, &shared, &*sink);
            })
        };
        let threads = (0..writer.threads).map(start_thread).collect();
        (Log { shared }, threads)
    }

    fn run<T>(&self, syncer: Syncer, shared: &Shared<T>, sink: &impl Sink<T>) -> Option<()> {
        let (mut appender, mut jobs) = (self.stream.appender(), SyncJobs::default());
        let mut meter = Meter::new(Stage::Log);
        loop {
            let index = self.begin(syncer, shared, &mut jobs)?;
            let mut placed = self.placed.wait(|placed| placed + 1 == index)?;
            let place = self.stream.ring.place(index, jobs.batch.bytes());
            // In turn, so that no batch records less of the state store than the one before it.
            let (synced, flushed) = (self.state.engine().synced(), self.state.engine().flushed());
            *placed = index;
            drop(placed);
            self.placed.notify();

            let started = Instant::now();
            appender.write(BatchInfo { index, synced, flushed }, place, &mut jobs.batch);
            appender.sync();
            let sync_time = started.elapsed();

            let mut finished = self.finished.wait(|finished| finished.index + 1 == index)?;
            let durable = self.announce(index, &mut jobs, shared, sink);
            let (used_bytes, records) = (place.used_bytes, jobs.batch.records().into());
            let is_open = self.backlog.push(Synced { index, used_bytes, records });
            shared.recent_sync_micros.store(finished.advance(sync_time), Relaxed);
            self.state.tables().note_sync(sync_time, started + sync_time);
            drop(finished);
            self.finished.notify();

            meter.note(&self.telemetry.recorder, jobs.oldest_quiet().unwrap_or(started)..durable);
            jobs.report(&self.telemetry, durable, sync_time);
            jobs.clear();
            is_open?;
        }
    }

    /// Waits until this thread is to sync, and fills `jobs`. Returns its index, or `None` once
    /// closed.
    fn begin<T>(&self, syncer: Syncer, shared: &Shared<T>, jobs: &mut SyncJobs<T>) -> Option<u64> {
        let (mut queue, bell) = (shared.queue.lock(), &shared.bells[syncer]);
        queue.rest(syncer);
        let now = loop {
            let now = (!queue.is_closed).then(Instant::now)?;
            match queue.next(syncer, now) {
                Next::Begin => break now,
                Next::SleepUntil(due) => _ = bell.wait_until(&mut queue, due),
                Next::Sleep => bell.wait(&mut queue),
            }
        };
        let spacing = shared.recent_sync() / self.threads as u32;
        let (index, others) = queue.begin_sync(syncer, jobs, now + spacing);
        let next = queue.call();
        drop(queue);
        shared.wake(next);
        others.into_iter().for_each(|waiting| jobs.push(waiting.job, waiting.submitted));
        Some(index)
    }

    /// Tells everyone that a batch and all before it are synced. Returns when that was.
    fn announce<T>(
        &self,
        index: u64,
        jobs: &mut SyncJobs<T>,
        shared: &Shared<T>,
        sink: &impl Sink<T>,
    ) -> Instant {
        self.stream.synced_marker.note(index);
        self.state.engine().note_synced(index);
        shared.queued_bytes.fetch_sub(jobs.bytes, Relaxed);
        shared.queue.lock().end_sync();
        let now = Instant::now();
        sink.synced(&mut jobs.done);
        jobs.callbacks.drain(..).for_each(|then| then());
        now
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
