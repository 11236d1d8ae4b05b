//! The sorted runs of each table: how files get in, are merged, and give back their space.

pub(crate) mod compaction;
pub(crate) mod ingest;
mod listener;
pub(crate) mod reclaimer;
mod tuning;
pub(crate) mod usage;

use super::{caches::Caches, database::Database, keys::Table};
use crate::{
    Descriptors, OpenError, Options, Room, directory::Directory, files, signal,
    space::watch::RoomWatch,
};
use compaction::{Compaction, filter::Filters};
use reclaimer::Reclaimer;
use std::{sync::Arc, thread::JoinHandle};

/// The state store's files.
pub struct Tables {
    pub(super) caches: Caches,
    pub(super) compaction: Compaction,
    pub(super) space: Arc<RoomWatch>,
    reclaimer: Reclaimer,
    /// For the files of incoming copies, of flushes, and of flushed history.
    pub(super) options: rocksdb::Options,
    pub(super) flush_options: rocksdb::Options,
    pub(super) history_options: rocksdb::Options,
    /// Whether they bypass the page cache.
    is_direct: bool,
    pub(super) database: Arc<Database>,
}

impl Tables {
    /// A flush is about `run_bytes` large.
    pub(super) fn open(
        directory: &Directory,
        sizes: &Options,
        run_bytes: u64,
    ) -> Result<Tables, OpenError> {
        Descriptors::claim().check_tables(directory.state())?;
        let (filters, caches) = (Filters::default(), Caches::new(sizes.cache_bytes));
        let is_direct = files::allows_direct_io(&directory.state_marker());
        let mut options = tuning::options(&caches.blocks.raw(), filters.clone(), is_direct)?;
        options.create_if_missing(directory.is_new);
        listener::stop_if_manifest_fails(&mut options);
        Ok(Tables {
            database: Arc::new(Database::open(directory, &options)?),
            caches,
            compaction: Compaction::new(filters, sizes, run_bytes),
            space: Arc::new(RoomWatch::new(directory.disks()?, sizes.reserve_bytes)?),
            reclaimer: Reclaimer::default(),
            options,
            flush_options: tuning::flush_options(true),
            history_options: tuning::flush_options(false),
            is_direct,
        })
    }

    pub(super) fn start(self: &Arc<Self>) -> impl Iterator<Item = JoinHandle<()>> {
        let tables = Arc::clone(self);
        let sieve = signal::repeat("sieve", move || tables.update_sieve());
        let threads = [self.start_reclaimer(), sieve, Arc::clone(&self.space).start()];
        self.start_compaction().chain(threads)
    }

    pub(super) fn close(&self) {
        self.compaction.close();
        self.reclaimer.close();
        self.caches.sieve.close();
        self.space.close();
    }

    /// How many files have been found damaged since the start, including those that are gone.
    pub fn damaged_files(&self) -> usize {
        self.database.damaged_files()
    }

    pub(super) fn room(&self) -> Room {
        self.space.room()
    }

    /// `None` once closed.
    fn update_sieve(&self) -> Option<()> {
        let (estimator, has_evicted) = self.caches.follow_files(&self.database.db)?;
        self.compaction.take_in(estimator);
        if has_evicted {
            self.list_files();
        }
        Some(())
    }

    /// Whether a file that holds copies is damaged, and has yet to be rewritten.
    pub(super) fn has_damaged_file(&self) -> bool {
        let has_one = |table| self.database.has_damage(&self.compaction.files(table));
        self.database.damaged_files() > 0 && Table::DATA.into_iter().any(has_one)
    }
}
