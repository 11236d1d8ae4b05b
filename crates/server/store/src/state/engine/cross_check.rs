//! The state store's half of the cross-check with the log. `database::sequence` has the reasons.

use super::Engine;
use crate::{
    OpenError,
    state::{Key, caches::uncached, database::sequence::reached_at, decode},
};
use std::{sync::Arc, time::Duration};

/// Version 1 was a count of flushes, and the log held that count.
const STAMP_VERSION: u8 = 2;

pub(crate) type Callback = Box<dyn FnOnce() + Send>;

pub(crate) type AfterLogSync = Box<dyn Fn(Callback) + Send + Sync>;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Stamp {
    Flushes(u64),
    Synced(u64),
}

impl Stamp {
    fn decode(bytes: &[u8]) -> Result<Stamp, OpenError> {
        let [STAMP_VERSION, body @ ..] = bytes else { return decode(bytes).map(Stamp::Flushes) };
        let body = body.try_into().map_err(|_| OpenError::damaged("a flush has a bad stamp"))?;
        Ok(Stamp::Synced(u64::from_be_bytes(body)))
    }
}

/// What a flush records, once the log has been synced through this batch.
pub(crate) fn stamp(synced: u64) -> Vec<u8> {
    [&[STAMP_VERSION][..], &synced.to_be_bytes()].concat()
}

impl Engine {
    /// Says how to have the log write and sync a batch, once it runs.
    pub(crate) fn set_log_sync(&self, after_log_sync: impl Fn(Callback) + Send + Sync + 'static) {
        self.after_log_sync.get_or_init(|| Box::new(after_log_sync));
    }

    /// Has the log, which must have been started, write a batch. Calls `then` once that is synced.
    pub(crate) fn after_log_sync(&self, then: impl FnOnce() + Send + 'static) {
        self.after_log_sync.get().expect("the log has been started")(Box::new(then));
    }

    /// Calls `then` once all earlier writes are flushed, and the log has recorded that flush. It is
    /// for writes that the log could not replay: until then, damage to their flush would pass for a
    /// tear.
    pub fn after_logged_flush(&self, then: impl FnOnce() + Send + 'static) {
        let after_log_sync = Arc::clone(&self.after_log_sync);
        self.after_flush(Duration::ZERO, move || {
            if let Some(after_log_sync) = after_log_sync.get() {
                after_log_sync(Box::new(then));
            }
        });
    }

    /// For start-up: a batch that the log must have.
    pub(crate) fn synced_at_last_flush(&self) -> Result<u64, OpenError> {
        Ok(match self.last_stamp()? {
            Stamp::Flushes(_) => 0,
            Stamp::Synced(index) => index,
        })
    }

    pub(super) fn resume_sequence(&self) -> Result<(), OpenError> {
        let reached = match self.last_stamp()? {
            Stamp::Flushes(count) => count,
            Stamp::Synced(_) => reached_at(self.tables.database.db.latest_sequence_number()),
        };
        self.tables.database.resume_at(reached);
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
        let sample = include_bytes!("../../../tests/samples/stamp-2");
        assert_eq!(Stamp::decode(sample).unwrap(), Stamp::Synced(258));
        assert_eq!(stamp(258), sample);
        assert_eq!(Stamp::decode(&[1, 7]).unwrap(), Stamp::Flushes(7));
        assert!(matches!(Stamp::decode(&[3, 7]), Err(OpenError::UnknownFormat { found: 3 })));
    }
}
