//! Reads the filters of entries into the cache after a start.
//!
//! Until they are there, every posting reads the disk several times, and a full node cannot keep up
//! with the groups that it would lead. A part of a filter covers about one group of the usual size, so
//! one look for a missing key in each copy brings in nearly all of them.

use super::{
    State,
    keys::{Table, number_of},
};
use crate::signal::{self, Signal};
use quillmark_model::{CopyId, GroupId, section};
use std::thread::JoinHandle;

/// How many keys are sought between two looks at the cache.
const SLICE: usize = 256;

/// Closed once it is over.
#[derive(Default)]
pub(super) struct Warming(Signal<()>);

impl Warming {
    pub(super) fn close(&self) {
        self.0.close();
    }
}

impl State {
    /// Whether filters are still being read in. It never waits.
    pub fn is_warming(&self) -> bool {
        !self.0.warming.0.is_closed()
    }

    pub(crate) fn start_warming(
        &self,
        copies: impl Iterator<Item = (GroupId, CopyId)>,
    ) -> JoinHandle<()> {
        let start_of =
            |(group, copy)| Table::Entries.key(number_of(group, copy), &[section::ENTRIES]);
        let mut keys = Vec::from_iter(copies.map(start_of));
        // The start of its first copy lies before a file, which would not be looked into for that.
        let files = self.0.compaction.files(Table::Entries);
        keys.extend(files.iter().map(|file| [&file.first[..], &[0]].concat()));
        let state = self.clone();
        signal::spawn("warming", move || {
            keys.sort_unstable();
            let goes_on = |_: &&[Vec<u8>]| state.is_warming() && state.has_cache_to_spare();
            for key in keys.chunks(SLICE).take_while(goes_on).flatten() {
                // A bad block is left for a read that needs it.
                _ = state.0.database.get_pinned(key);
            }
            state.0.warming.close();
        })
    }

    fn has_cache_to_spare(&self) -> bool {
        let capacity = self.property("rocksdb.block-cache-capacity");
        self.property("rocksdb.block-cache-usage") < capacity / 8 * 7
    }
}
