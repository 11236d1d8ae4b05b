//! The sorted runs of each table: how files get in, are merged, and give back their space.

pub(crate) mod backoff;
mod budget;
pub(crate) mod compaction;
mod file_system;
pub(crate) mod ingest;
mod listener;
pub(crate) mod spares;
mod tuning;
pub(crate) mod usage;

use super::{caches::Caches, database::Database, file::File, keys::Table};
use crate::directory::Directory;
use crate::space::monitor::SpaceMonitor;
use crate::{Borrowed, Descriptors, DiskSpace, OpenError, Options, files, signal};
use compaction::{Compaction, filter::Filters};
use spares::Spares;
use std::{sync::Arc, thread::JoinHandle};

/// The state store's files.
pub struct Tables {
    pub(super) caches: Caches,
    pub(super) compaction: Compaction,
    pub(super) space: Arc<SpaceMonitor>,
    pub(super) spares: Arc<Spares>,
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
        let space = SpaceMonitor::new(directory.disks()?, directory.state(), sizes.reserve_bytes)?;
        let (space, pace) = (Arc::new(space), Arc::clone(&filters.pace));
        let spares = Spares::new(directory.state(), space.clone(), pace, sizes.idle_spare_lifetime);
        let spares = Arc::new(spares);
        let environment = file_system::environment(spares.clone());
        let mut options = tuning::options(&caches.blocks.raw(), filters.clone(), is_direct)?;
        let mut flush_options = tuning::flush_options(true)?;
        let mut history_options = tuning::flush_options(false)?;
        for options in [&mut options, &mut flush_options, &mut history_options] {
            options.set_env(&environment);
        }
        options.create_if_missing(directory.is_new);
        listener::stop_if_manifest_fails(&mut options);
        Ok(Tables {
            database: Arc::new(Database::open(directory, &options)?),
            caches,
            compaction: Compaction::new(filters, sizes, run_bytes),
            space,
            spares,
            options,
            flush_options,
            history_options,
            is_direct,
        })
    }

    pub(super) fn start(self: &Arc<Self>) -> impl Iterator<Item = JoinHandle<()>> {
        let tables = Arc::clone(self);
        let filter_index = signal::repeat("sieve", move || tables.update_filter_index());
        let threads =
            [self.spares.start_reclaimer(), filter_index, Arc::clone(&self.space).start()];
        self.start_compaction().chain(threads)
    }

    pub(super) fn close(&self) {
        self.compaction.close();
        self.spares.close();
        self.caches.filter_index.close();
        self.space.close();
    }

    /// How many files have been found damaged since the start, including those that are gone.
    pub fn damaged_files(&self) -> usize {
        self.database.damaged_files()
    }

    /// The size of the deleted tables that new ones have overwritten since the start.
    pub fn reused_bytes(&self) -> u64 {
        self.spares.counts.reused.get()
    }

    /// The memory that the caches hold beyond their share. `None` if they neither need a loan nor have one.
    pub fn borrowed_memory(&self) -> Option<Borrowed> {
        self.caches.borrowed()
    }

    /// Lets filters and indexes take so many bytes beyond that share, or makes them give some back.
    /// Only one thread may call it. It never waits.
    pub fn lend_memory(&self, bytes: u64) {
        self.caches.set_loan(bytes as usize);
    }

    pub(super) fn disk_space(&self) -> DiskSpace {
        self.space.disk_space()
    }

    /// Waits until no spare holds the bytes of a table that has been replaced. `None` once closed.
    pub(crate) fn erase_spares(&self) -> Option<()> {
        let files = || Table::ALL.map(|table| self.compaction.files(table));
        let name = |file: &File| file.name.trim_start_matches('/').to_owned();
        self.spares.erase(|| files().iter().flat_map(|files| files.iter().map(name)).collect())
    }

    /// `None` once closed.
    fn update_filter_index(&self) -> Option<()> {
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
