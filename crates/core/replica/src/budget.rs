//! What all the replicas of a node share: memory, room on the disk, bandwidth for hot groups, and
//! time for background tasks.

mod background;
mod bandwidth;
pub(crate) mod headroom;
pub(crate) mod hot_usage;
mod memory;
pub(crate) mod permits;
mod rate_limiter;
pub(crate) mod wait_queue;

pub(crate) use background::BackgroundTask;
pub(crate) use memory::{HeldBytes, Holder, LogBytes};

use crate::{
    HotUsage, Stalls,
    budget::{headroom::Headroom, wait_queue::WaitQueue},
};
use background::Background;
use bandwidth::Bandwidth;
use crossbeam_utils::CachePadded;
use memory::Memory;
use quillmark_model::Backpressure;
use quillmark_time::LedgerClock;
use quillmark_transactions::{LedGroups, ProtectedTimestamps};
use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// The sizes of a [`Budget`].
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Beyond this, a group moves its oldest applied entries from memory to the spool.
    pub group_log_bytes: usize,
    /// Once all entries take this much, no group keeps any in memory for a member that is silent.
    pub retained_bytes: usize,
    /// Once all entries take this much, no group keeps any for a member that is catching up. Once
    /// those that cannot be dropped do, the node takes only one small request at a time for each
    /// group, though groups without a leader or a majority always leave the others an eighth. It takes no more entries from other leaders once those waiting to be applied fill the
    /// room above `retained_bytes`.
    pub entry_bytes: usize,
    /// For the indexes of outcomes. As they near this the small ones are dropped after each use, and
    /// beyond it hot groups refuse writes that have ids.
    pub index_bytes: usize,
    /// What all hot groups together may propose and read. One alone may have twice this.
    pub hot_bytes_per_second: u64,
    /// For the latest changes, while the feed is followed. A quarter as much again may wait for a poll.
    pub recent_bytes: usize,
    /// The most groups that do one kind of background task at once, however long a round trip takes.
    pub permits: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            group_log_bytes: 48 << 20,
            retained_bytes: 384 << 20,
            entry_bytes: 512 << 20,
            index_bytes: 512 << 20,
            hot_bytes_per_second: 25_000_000,
            recent_bytes: 64 << 20,
            permits: 8_192,
        }
    }
}

/// One node's shared allowances.
#[derive(Debug, Default)]
pub struct Budget {
    /// They never change.
    pub limits: Limits,
    memory: Memory,
    bandwidth: Bandwidth,
    background: Background,
    /// Which groups the hot work was for.
    pub hot_usage: HotUsage,
    /// How long work has had to wait.
    pub stalls: Stalls,
    /// How long work waits for the apply pool, here and on the neighbours.
    pub backlogs: quillmark_admission::Backlogs,
    /// What the feed is told.
    pub poll_state: quillmark_feed::PollState,
    backpressure: AtomicUsize,
    recent_sync_micros: AtomicUsize,
    pub(crate) disk: Headroom,
    pub(crate) line: WaitQueue,
    /// The node's ledger time.
    pub clock: CachePadded<LedgerClock>,
    /// What keeps history from expiring.
    pub protected_timestamps: ProtectedTimestamps,
    /// Whoever gives the replicas their turns keeps this up to date.
    pub led_groups: LedGroups,
}

impl Budget {
    /// A budget of which nothing is used.
    pub fn new(limits: Limits) -> Budget {
        Budget { limits, ..Budget::default() }
    }

    /// Says how the state store is doing.
    pub fn set_backpressure(&self, backpressure: Backpressure) {
        self.backpressure.store(backpressure as usize, Relaxed);
    }

    /// What was last said of that.
    #[inline]
    pub fn backpressure(&self) -> Backpressure {
        Backpressure::ALL[self.backpressure.load(Relaxed)]
    }

    /// Says how long the log's recent syncs took.
    pub fn set_recent_sync(&self, time: Duration) {
        self.recent_sync_micros.store(time.as_micros() as usize, Relaxed);
    }

    pub(crate) fn recent_sync(&self) -> Duration {
        Duration::from_micros(self.recent_sync_micros.load(Relaxed) as u64)
    }
}
