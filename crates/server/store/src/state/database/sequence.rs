//! How the state store and the log are checked against each other.
//!
//! Every ingestion, of a flush or of incoming copies, takes a sequence number. RocksDB stores that in
//! the very record of its manifest that adds the files, so a store that has lost an ingestion has a
//! lower number than the log remembers. In return each flush is stamped with how far the log was synced.

use super::Database;
use std::sync::atomic::Ordering;

/// Sequence numbers are logged from here up, so that they can be told from such a count.
const FIRST_NUMBER: u64 = 1 << 48;

/// How far a store with this sequence number has got.
pub(crate) fn reached_at(sequence: u64) -> u64 {
    sequence.saturating_add(FIRST_NUMBER)
}

/// Whether the log had this from the earlier release, which did not count incoming copies.
pub(super) fn is_count_of_flushes(logged: u64) -> bool {
    (1..FIRST_NUMBER).contains(&logged)
}

impl Database {
    /// For start-up: how far the last incarnation had got.
    pub(crate) fn resume_at(&self, reached: u64) {
        self.reached.store(reached, Ordering::Release);
    }

    /// A number that the state store can never again fall below. It rises with each flush and each
    /// piece of an incoming copy, before anyone is told that those are durable.
    pub(crate) fn flushed(&self) -> u64 {
        self.reached.load(Ordering::Acquire)
    }

    /// Runs an ingestion, and counts it.
    pub(crate) fn count_ingestion<E>(
        &self,
        ingest: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        let database = &self.db;
        // Files that overlap no others are numbered only while a snapshot has to be kept from them.
        let (before, _snapshot) = (database.latest_sequence_number(), database.snapshot());
        ingest()?;
        let after = database.latest_sequence_number();
        assert!(after > before, "an ingestion took no sequence number");
        self.reached.fetch_max(reached_at(after), Ordering::AcqRel);
        Ok(())
    }
}
