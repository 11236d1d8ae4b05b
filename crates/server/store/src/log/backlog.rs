//! Synced commits on their way from the log's threads to the checkpointer.
//!
//! They wait here until they are *ripe*. By then nearly all of their entries have been applied, and
//! the checkpointer need neither decode nor keep those.

use super::Synced;
use crate::{Options, signal::Signal};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// Several times as long as it takes to commit and apply an entry.
const RIPE_AGE: Duration = Duration::from_millis(50);
/// The checkpointer is not woken for less of the log than this.
const WAKE_BYTES: u64 = 128 << 10;

type Commit = Synced<Box<[u8]>>;

pub(crate) struct Backlog {
    commits: Signal<Commits>,
    /// No more than this waits to ripen.
    young_bytes: u64,
    /// Beyond this much, the log waits for the checkpointer.
    max_bytes: u64,
}

#[derive(Default)]
struct Commits {
    /// Each with the time at which it is ripe.
    waiting: VecDeque<(Instant, Commit)>,
    bytes: u64,
    /// How much the checkpointer is waiting for, while it does.
    awaited_bytes: Option<u64>,
    /// A checkpoint is wanted as soon as it would include this commit.
    wanted: Option<u64>,
}

impl Backlog {
    pub(crate) fn new(options: &Options) -> Backlog {
        let max_bytes = (options.buffer_bytes as u64 / 4).max(4 * WAKE_BYTES);
        let young_bytes = (max_bytes / 4).min(options.checkpoint_bytes / 8);
        Backlog { commits: Signal::default(), young_bytes, max_bytes }
    }

    /// `None` once closed.
    pub(crate) fn push(&self, commit: Commit) -> Option<()> {
        let mut commits = self.commits.wait(|commits| commits.bytes < self.max_bytes)?;
        commits.bytes += weight(&commit);
        commits.waiting.push_back((Instant::now() + RIPE_AGE, commit));
        let bytes = commits.bytes;
        if commits.awaited_bytes.take_if(|awaited| bytes >= *awaited).is_some() {
            self.commits.notify();
        }
        Some(())
    }

    /// Whether half of what may wait does.
    pub(crate) fn is_half_full(&self) -> bool {
        self.commits.lock().bytes > self.max_bytes / 2
    }

    /// Asks for a checkpoint that includes commit `index`.
    pub(crate) fn want_checkpoint(&self, index: u64) {
        self.commits.lock().wanted = Some(index);
        self.commits.notify();
    }

    /// Whether a checkpoint through `index` is what was asked for. The caller must then make it.
    pub(crate) fn take_wish(&self, index: u64) -> bool {
        self.commits.lock().wanted.take_if(|wanted| *wanted <= index).is_some()
    }

    /// Waits for enough to be worth waking for, but no longer than any `limit`, and lets it ripen.
    pub(crate) fn take(&self, limit: Option<Duration>) -> Option<Vec<Commit>> {
        self.await_bytes(WAKE_BYTES, limit)?;
        self.await_bytes(self.young_bytes + WAKE_BYTES, Some(RIPE_AGE))?;
        let (mut commits, now, mut ripe) = (self.commits.lock(), Instant::now(), Vec::new());
        while let is_crowded = commits.bytes > self.young_bytes
            && let Some((_, commit)) = commits.waiting.pop_front_if(|it| is_crowded || it.0 <= now)
        {
            commits.bytes -= weight(&commit);
            ripe.push(commit);
        }
        drop(commits);
        self.commits.notify();
        Some(ripe)
    }

    fn await_bytes(&self, bytes: u64, limit: Option<Duration>) -> Option<()> {
        self.commits.lock().awaited_bytes = Some(bytes);
        let is_enough =
            |it: &Commits| it.bytes >= bytes || bytes == WAKE_BYTES && it.wanted.is_some();
        match limit {
            Some(limit) => self.commits.wait_for(limit, is_enough).map(drop),
            None => self.commits.wait(is_enough).map(drop),
        }
    }

    pub(crate) fn close(&self) {
        self.commits.close();
    }
}

/// However small a commit is, it takes a page of the log, and so brings a checkpoint nearer.
fn weight(commit: &Commit) -> u64 {
    commit.records.len() as u64 + 1024
}
