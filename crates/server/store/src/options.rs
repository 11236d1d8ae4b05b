//! What can be chosen about a store.

use crate::space::capacity::capacity;
use quillmark_model::{Applied, NodeId};
use std::{path::Path, time::Duration};

const MIB: u64 = 1 << 20;

/// How to open a [`Store`](crate::Store).
#[derive(Debug, Clone)]
pub struct Options {
    /// The node that the directory belongs to.
    pub node: NodeId,
    /// Injected into every sync of the log.
    pub sync_delay: Duration,
    /// Injected into the deletion of each removed replica.
    pub delete_delay: Duration,
    /// How long a removed replica may stay in files that hold mostly other data.
    pub max_lingering: Duration,
    /// How long a deleted key waits for a flush, after which merges can free its space.
    pub deletion_timeout: Duration,
    /// How long the file of a deleted table waits to be used again, while the log is quiet.
    pub idle_spare_lifetime: Duration,
    /// How many syncs of the log may overlap.
    pub overlapping_syncs: usize,
    /// The most merges that one table of the state store may have under way.
    pub merges_per_table: usize,
    /// The size of one log file.
    pub log_file_bytes: u64,
    /// How many of them may wait to be used again, if that is more than one checkpoint frees.
    pub spare_log_files: u64,
    /// How much log is written between checkpoints. It bounds the replay at start-up.
    pub checkpoint_bytes: u64,
    /// The memory for the state store's block cache.
    pub cache_bytes: usize,
    /// The memory for writes to the state store that have not been flushed.
    pub buffer_bytes: usize,
    /// The disk counts as full with less than this free. It is for the log, flushes and compaction.
    pub reserve_bytes: u64,
    /// The size of the state store's files, if that is to be less than the reserve allows.
    pub state_file_bytes: Option<u64>,
    /// The most that the spool keeps on disk for members that lag.
    pub spool_bytes: u64,
    /// How much the spool gathers in memory before it writes.
    pub spool_buffer_bytes: usize,
    /// Which replaced copies are kept. Only the caller can read their heads.
    pub shelving: Shelving,
}

impl Options {
    /// Sizes for a disk of 16 GiB and a gigabyte of memory, and no injected delays.
    pub fn new(node: NodeId) -> Options {
        Options::sized(node, 1024 * MIB, 16 << 30)
    }

    /// Sizes for `memory_bytes`, and for the disk that holds `directory`.
    pub fn fitting(node: NodeId, memory_bytes: u64, directory: &Path) -> Options {
        Options::sized(node, memory_bytes, capacity(directory).unwrap_or(u64::MAX))
    }

    fn sized(node: NodeId, memory_bytes: u64, disk_bytes: u64) -> Options {
        // A power of two, so that the log's files seldom change size from one start to the next.
        let part = |parts: u64| 1 << (disk_bytes / parts).max(1).ilog2();
        let checkpoint_bytes = u64::clamp(part(64), 8 * MIB, 256 * MIB);
        let reserve_bytes = (64 * MIB + disk_bytes / 22).min(8192 * MIB);
        let buffer_bytes = (memory_bytes / 3).min(reserve_bytes / 4).clamp(16 * MIB, 768 * MIB);
        Options {
            node,
            // These two gain the timing of a slow disk, and have no gain to measure. Off because
            // they only slow the store. Set them in benchmarks and tests alone:
            // journal/14-overlapping-syncs.md and journal/03-removal-and-cleanup.md.
            sync_delay: Duration::ZERO,
            delete_delay: Duration::ZERO,
            // Even a purge of all of a full node then takes only 12 MB/s.
            max_lingering: Duration::from_secs(24 * 3600),
            // A full node flushes about as often anyway.
            deletion_timeout: Duration::from_secs(30),
            idle_spare_lifetime: Duration::from_secs(2),
            overlapping_syncs: 4,
            merges_per_table: 5,
            log_file_bytes: checkpoint_bytes / 8,
            // Under a flood the log's length swings by several checkpoints, as those wait for flushes.
            // Freeing its files only to make them again would hold up its syncs twice.
            spare_log_files: if disk_bytes >= 32 << 30 { 32 } else { 0 },
            checkpoint_bytes,
            cache_bytes: memory_bytes.saturating_sub(buffer_bytes).max(16 * MIB) as usize,
            buffer_bytes: buffer_bytes as usize,
            reserve_bytes,
            state_file_bytes: None,
            spool_bytes: (disk_bytes / 8).min(64 << 30),
            spool_buffer_bytes: (memory_bytes / 32).clamp(4 * MIB, 32 * MIB) as usize,
            shelving: |_, _, _| false,
        }
    }
}

/// Whether a replica's old copy is shelved, given its head, the new one's unless it is removed, and whether the old
/// one is [condemned](crate::Mark::Condemned).
pub type Shelving = fn(&Applied, Option<&Applied>, bool) -> bool;
