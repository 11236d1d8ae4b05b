//! Reads the filters of new files into memory, as many as fit.

use super::{
    Estimator, Properties, Run, RunsByTable, Slot,
    accounts::NAMES_ACCOUNTS,
    building::{SAMPLE, samples_in},
    filter::{Filter, describe},
    probed,
};
use crate::state::{caches::Caches, file::File, keys::Table};
use rocksdb::DB;
use std::{
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

const READER_POLL: Duration = Duration::from_micros(200);

impl Caches {
    /// Waits for the files to change, and catches up with them. Also returns whether some filters must make room.
    /// `None` once closed.
    pub(crate) fn follow_files(&self, db: &DB) -> Option<(Estimator, bool)> {
        let filter_index = &self.filter_index;
        let outdated = mem::take(&mut *filter_index.outdated.wait(|it| !it.is_empty())?);
        for tables in outdated {
            while Arc::strong_count(&tables) > 1 {
                filter_index.outdated.pause(READER_POLL)?;
            }
        }
        let tables = filter_index.tables()?;
        let has_evicted = self.load_filters(db, &tables)?;
        filter_index.is_loaded.store(true, Relaxed);
        Some((Estimator::of(&tables[Table::Entries as usize]), has_evicted))
    }

    /// Returns whether some filters must make room. `None` once closed.
    fn load_filters(&self, db: &DB, tables: &RunsByTable) -> Option<bool> {
        let filter_index = &self.filter_index;
        // Every run is asked as often, so the smallest spare the most reads for their memory.
        let mut runs: Vec<&Run> = probed(tables).collect();
        runs.sort_by_key(|run| run.keys);
        // No posting waits for these, so they get only the memory that is left.
        runs.extend(&tables[Table::History as usize]);
        let (mut bytes, mut missing_bytes, mut index_bytes, mut has_evicted) = (0, 0, 0, false);
        for slot in runs.iter().flat_map(|run| &run.slots) {
            let properties = slot.properties.get_or_init(|| properties_of(db, slot));
            // With a margin, or the last would be read again after every flush.
            if slot.filter.get().is_none()
                && bytes + properties.filter_bytes <= self.share_of_filters() / 64 * 63
            {
                (!filter_index.outdated.is_closed()).then_some(())?;
                filter_index.bytes.fetch_add(properties.filter_bytes, Relaxed);
                self.fit_blocks();
                slot.filter.get_or_init(|| Filter::read(db, slot.number));
            }
            let own = slot.filter().map_or(0, Filter::bytes);
            if bytes + own > self.share_of_filters() {
                slot.evict();
                has_evicted = true;
            } else {
                bytes += own;
            }
            if slot.filter.get().is_none() || slot.is_evicted.load(Relaxed) {
                missing_bytes += properties.filter_bytes;
            }
            index_bytes += properties.index_bytes;
        }
        filter_index.bytes.store(bytes, Relaxed);
        filter_index.missing_bytes.store(missing_bytes, Relaxed);
        filter_index.index_bytes.store(index_bytes, Relaxed);
        self.fit_blocks();
        Some(has_evicted)
    }
}

pub(super) fn properties_of(db: &DB, slot: &Slot) -> Properties {
    let (mut sample, mut names_accounts) = (Vec::new(), false);
    let sizes = describe(db, slot.number, &mut |name, value| {
        names_accounts |= name == NAMES_ACCOUNTS.to_bytes();
        if name == SAMPLE.to_bytes() {
            sample = value.into();
        }
    });
    let (filter_bytes, index_bytes) = sizes.unwrap_or_default();
    Properties { filter_bytes, index_bytes, sample, names_accounts }
}

/// Some keys of a file, each drawn with a chance in proportion to the size of its record.
pub(in crate::state) fn sample_of(db: &DB, file: &File) -> Vec<Vec<u8>> {
    let properties = properties_of(db, &Slot { number: file.number(), ..Slot::default() });
    samples_in(&properties.sample).map(|sample| sample.key.to_vec()).collect()
}
