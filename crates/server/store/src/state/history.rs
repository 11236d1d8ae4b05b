//! How the state store and the log vouch for each other.
//!
//! Every ingestion, of a flush or of incoming copies, takes a sequence number. RocksDB stores that in
//! the very record of its manifest that adds the files, so a store that has lost an ingestion has a
//! lower number than the log remembers. In return each flush is stamped with how far the log was synced.

use super::{Key, State, caching::uncached, decode};
use crate::OpenError;
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

/// Version 1 was a count of flushes, and the log held that count.
const STAMP_VERSION: u8 = 2;
/// Sequence numbers are logged from here up, so that they can be told from such a count.
const FIRST_NUMBER: u64 = 1 << 48;

pub(crate) type Callback = Box<dyn FnOnce() + Send>;
type AfterCommit = Box<dyn Fn(Callback) + Send + Sync>;

#[derive(Default)]
pub(super) struct History {
    reached: AtomicU64,
    /// Calls back after a commit of the log that has yet to begin.
    after_commit: Arc<OnceLock<AfterCommit>>,
}

#[derive(Debug, PartialEq, Eq)]
enum Stamp {
    Flushes(u64),
    Synced(u64),
}

/// What a flush records, once the log has been synced through this commit.
pub(super) fn stamp(synced: u64) -> Vec<u8> {
    [&[STAMP_VERSION][..], &synced.to_be_bytes()].concat()
}

/// How far a store with this sequence number has got.
pub(super) fn reached_at(sequence: u64) -> u64 {
    sequence.saturating_add(FIRST_NUMBER)
}

/// Whether the log had this from the earlier release, which did not count incoming copies.
pub(super) fn is_count_of_flushes(vouched: u64) -> bool {
    (1..FIRST_NUMBER).contains(&vouched)
}

impl Stamp {
    fn decode(bytes: &[u8]) -> Result<Stamp, OpenError> {
        let [STAMP_VERSION, body @ ..] = bytes else { return decode(bytes).map(Stamp::Flushes) };
        let body = body.try_into().map_err(|_| OpenError::damaged("a flush has a bad stamp"))?;
        Ok(Stamp::Synced(u64::from_be_bytes(body)))
    }
}

impl State {
    /// A number that the state store can never again fall below. It rises with each flush and each
    /// piece of an incoming copy, before anyone is told that those are durable.
    pub(crate) fn flushed(&self) -> u64 {
        self.0.history.reached.load(Ordering::Acquire)
    }

    /// Says how to have the log commit, once it runs.
    pub(crate) fn vouch_with(&self, after_commit: impl Fn(Callback) + Send + Sync + 'static) {
        self.0.history.after_commit.get_or_init(|| Box::new(after_commit));
    }

    /// Calls `then` once all earlier writes are flushed, and the log has vouched for that. It is for
    /// writes that the log could not replay: until then, damage to their flush would pass for a tear.
    pub fn after_vouching(&self, then: impl FnOnce() + Send + 'static) {
        let after_commit = Arc::clone(&self.0.history.after_commit);
        self.after_flush(Duration::ZERO, move || {
            if let Some(after_commit) = after_commit.get() {
                after_commit(Box::new(then));
            }
        });
    }

    /// For start-up: a commit that the log must have.
    pub(crate) fn synced_at_last_flush(&self) -> Result<u64, OpenError> {
        Ok(match self.last_stamp()? {
            Stamp::Flushes(_) => 0,
            Stamp::Synced(index) => index,
        })
    }

    pub(super) fn resume_history(&self) -> Result<(), OpenError> {
        let reached = match self.last_stamp()? {
            Stamp::Flushes(count) => count,
            Stamp::Synced(_) => reached_at(self.0.database.latest_sequence_number()),
        };
        self.0.history.reached.store(reached, Ordering::Release);
        Ok(())
    }

    /// Runs an ingestion, and counts it.
    pub(super) fn add_to_history<E>(
        &self,
        ingest: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        let database = &self.0.database;
        // Files that overlap no others are numbered only while a snapshot has to be kept from them.
        let (before, _snapshot) = (database.latest_sequence_number(), database.snapshot());
        ingest()?;
        let after = database.latest_sequence_number();
        assert!(after > before, "an ingestion took no sequence number");
        self.0.history.reached.fetch_max(reached_at(after), Ordering::AcqRel);
        Ok(())
    }

    fn last_stamp(&self) -> Result<Stamp, OpenError> {
        Stamp::decode(&self.look_up(Key::Generation, &uncached())?.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_of_both_versions_are_still_understood() {
        let sample = include_bytes!("../../tests/samples/stamp-2");
        assert_eq!(Stamp::decode(sample).unwrap(), Stamp::Synced(258));
        assert_eq!(stamp(258), sample);
        assert_eq!(Stamp::decode(&[1, 7]).unwrap(), Stamp::Flushes(7));
        assert!(matches!(Stamp::decode(&[3, 7]), Err(OpenError::UnknownFormat { found: 3 })));
    }
}
