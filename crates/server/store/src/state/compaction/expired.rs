//! Estimates how much of history's files has [expired](Cutoffs), so that a merge comes for it.

use super::{File, Table};
use crate::state::{
    State, caching::uncached, changes::Changes, keys::COPY_PREFIX_BYTES, keys::cutoff_for,
    merge::Direction,
};
use quillmark_model::Cutoffs;
use std::{sync::Arc, time::Instant};

/// It rests so many times as long as it has taken, or far less while the disk is short of room.
const REST: u32 = 400;
const SHORT_REST: u32 = 10;

/// The latest estimate.
#[derive(Default)]
pub(super) struct Expired {
    /// It is 0 once a merge has gone for them.
    pub(super) bytes: u64,
    /// Those that it was made of.
    files: Arc<Vec<File>>,
    rests_until: Option<Instant>,
}

impl State {
    /// Estimates anew, if the files have changed and it has rested.
    pub(super) fn survey_expired(&self) {
        let (compaction, began) = (&self.0.compaction, Instant::now());
        let files = compaction.files(Table::History);
        let shared = compaction.shared.lock();
        if shared.expired.rests_until > Some(began)
            || !shared.claimed[Table::History as usize].is_empty()
            || shared.expired.files == files
        {
            return;
        }
        drop(shared);
        let samples = self.sample_history().into_iter();
        let bytes = samples.filter(|(key, _)| self.has_expired(key)).map(|it| it.1).sum();
        let rest = began.elapsed() * if self.room().is_short() { SHORT_REST } else { REST };
        compaction
            .change(|it| it.expired = Expired { bytes, files, rests_until: Some(began + rest) });
    }

    /// It goes by the files alone, as a merge does.
    fn has_expired(&self, key: &[u8]) -> bool {
        let Some(cutoff) = cutoff_for(key) else { return false };
        let (mut cutoffs, range) = (Cutoffs::default(), &cutoff.start[..]..&cutoff.end[..]);
        let mut note =
            |key: &[u8], value: &[u8]| cutoffs.has_expired(&key[COPY_PREFIX_BYTES..], value);
        let walked =
            self.walk((uncached(), None), range, Direction::Ascending, &Changes::new(), &mut note);
        walked.is_ok() && note(key, &[])
    }
}
