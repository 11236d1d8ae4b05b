//! What all the replicas of a node share: memory for entries, and bandwidth for backlogged groups.

use quillmark_model::Moment;
use std::{
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// The sizes of a [`Budget`].
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Beyond this, a group drops its oldest applied entries, and a laggard will need a snapshot.
    pub group_log_bytes: usize,
    /// Beyond this, no group keeps entries for an absent member.
    pub retained_bytes: usize,
    /// Beyond this, the node takes no more requests. It takes no more entries from other leaders
    /// once those waiting to be applied fill the room above `retained_bytes`.
    pub entry_bytes: usize,
    /// What all backlogged groups together may propose and read.
    pub backlog_bytes_per_second: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            group_log_bytes: 48 << 20,
            retained_bytes: 384 << 20,
            entry_bytes: 512 << 20,
            backlog_bytes_per_second: 23_000_000,
        }
    }
}

/// One node's shared allowances.
#[derive(Debug, Default)]
pub struct Budget {
    pub(crate) limits: Limits,
    log_bytes: AtomicUsize,
    applying_bytes: AtomicUsize,
    backlog_booked_until: AtomicU64,
}

impl Budget {
    /// Slots this recent can still be booked, so that late timers do not lower the rate.
    const SLACK_MICROS: u64 = 1_000;

    /// A budget of which nothing is used.
    pub fn new(limits: Limits) -> Budget {
        Budget { limits, ..Budget::default() }
    }

    /// Memory held by entries, in logs and on their way to being applied.
    pub fn entry_bytes(&self) -> usize {
        self.log_bytes.load(Relaxed) + self.applying_bytes.load(Relaxed)
    }

    pub(crate) fn hold(&self, bytes: usize) {
        self.log_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn release(&self, bytes: usize) {
        self.log_bytes.fetch_sub(bytes, Relaxed);
    }

    pub(crate) fn begin_applying(&self, bytes: usize) {
        self.applying_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn finish_applying(&self, bytes: usize) {
        self.applying_bytes.fetch_sub(bytes, Relaxed);
    }

    pub(crate) fn may_retain(&self) -> bool {
        self.entry_bytes() < self.limits.retained_bytes
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.entry_bytes() >= self.limits.entry_bytes
    }

    /// Whether to ignore other leaders' entries for now. Only memory that frees itself may count:
    /// nodes full of uncommitted entries would otherwise wait for each other for ever.
    pub(crate) fn is_behind_with_applying(&self) -> bool {
        let room = self.limits.entry_bytes.saturating_sub(self.limits.retained_bytes);
        self.applying_bytes.load(Relaxed) > room
    }

    /// Books the next free slot for `bytes` of backlogged work, and returns its end. Each group
    /// waits for its slot to end before booking another, so they take equal turns.
    pub(crate) fn book(&self, bytes: usize, now: Moment) -> Moment {
        let length = bytes as u64 * 1_000_000 / self.limits.backlog_bytes_per_second;
        let earliest = now.0.saturating_sub(Self::SLACK_MICROS);
        let booked = self
            .backlog_booked_until
            .update(Relaxed, Relaxed, |until| until.max(earliest) + length);
        Moment(booked.max(earliest)) + Duration::from_micros(length)
    }
}
