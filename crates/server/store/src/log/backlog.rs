//! Synced batches on their way from the log's threads to the checkpointer.
//!
//! They wait here for [`MIN_AGE`]. By then nearly all of their entries have been applied, and
//! the checkpointer need neither decode nor keep those.

use super::Synced;
use crate::{Options, signal::Signal};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Several times as long as it takes to commit and apply an entry.
const MIN_AGE: Duration = Duration::from_millis(50);
/// The checkpointer is not woken for less of the log than this.
const WAKE_BYTES: u64 = 128 << 10;

type LogBatch = Synced<Box<[u8]>>;

pub(crate) struct Backlog {
    batches: Signal<Batches>,
    /// No more than this waits to age.
    young_bytes: u64,
    /// Beyond this much, the log waits for the checkpointer.
    max_bytes: u64,
}

#[derive(Default)]
struct Batches {
    /// Each with the time at which it is old enough.
    waiting: VecDeque<(Instant, LogBatch)>,
    bytes: u64,
    /// How much the checkpointer is waiting for, while it does.
    awaited_bytes: Option<u64>,
    /// A checkpoint is wanted as soon as it would include this batch.
    wanted: Option<u64>,
}

impl Backlog {
    pub(crate) fn new(options: &Options) -> Backlog {
        let max_bytes = (options.buffer_bytes as u64 / 4).max(4 * WAKE_BYTES);
        let young_bytes = (max_bytes / 4).min(options.checkpoint_bytes / 8);
        Backlog { batches: Signal::default(), young_bytes, max_bytes }
    }

    /// `None` once closed.
    pub(crate) fn push(&self, batch: LogBatch) -> Option<()> {
        let mut batches = self.batches.wait(|batches| batches.bytes < self.max_bytes)?;
        batches.bytes += weight(&batch);
        batches.waiting.push_back((Instant::now() + MIN_AGE, batch));
        let bytes = batches.bytes;
        if batches.awaited_bytes.take_if(|awaited| bytes >= *awaited).is_some() {
            self.batches.notify();
        }
        Some(())
    }

    /// Whether half of what may wait does.
    pub(crate) fn is_half_full(&self) -> bool {
        self.batches.lock().bytes > self.max_bytes / 2
    }

    /// Asks for a checkpoint that includes batch `index`.
    pub(crate) fn want_checkpoint(&self, index: u64) {
        self.batches.lock().wanted = Some(index);
        self.batches.notify();
    }

    /// Whether a checkpoint through `index` is what was asked for. The caller must then make it.
    pub(crate) fn take_wish(&self, index: u64) -> bool {
        self.batches.lock().wanted.take_if(|wanted| *wanted <= index).is_some()
    }

    /// Waits for enough to be worth waking for, but no longer than any `limit`, and lets it age.
    pub(crate) fn take(&self, limit: Option<Duration>) -> Option<Vec<LogBatch>> {
        self.await_bytes(WAKE_BYTES, limit)?;
        self.await_bytes(self.young_bytes + WAKE_BYTES, Some(MIN_AGE))?;
        let (mut batches, now, mut aged) = (self.batches.lock(), Instant::now(), Vec::new());
        while let is_crowded = batches.bytes > self.young_bytes
            && let Some((_, batch)) = batches.waiting.pop_front_if(|it| is_crowded || it.0 <= now)
        {
            batches.bytes -= weight(&batch);
            aged.push(batch);
        }
        drop(batches);
        self.batches.notify();
        Some(aged)
    }

    fn await_bytes(&self, bytes: u64, limit: Option<Duration>) -> Option<()> {
        self.batches.lock().awaited_bytes = Some(bytes);
        let is_enough =
            |it: &Batches| it.bytes >= bytes || bytes == WAKE_BYTES && it.wanted.is_some();
        match limit {
            Some(limit) => self.batches.wait_for(limit, is_enough).map(drop),
            None => self.batches.wait(is_enough).map(drop),
        }
    }

    pub(crate) fn close(&self) {
        self.batches.close();
    }
}

/// However small a batch is, it takes a page of the log, and so brings a checkpoint nearer.
fn weight(batch: &LogBatch) -> u64 {
    batch.records.len() as u64 + 1024
}
