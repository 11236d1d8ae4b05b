//! RocksDB itself, and how it is read though some of its blocks are bad.

pub(crate) mod bypass;
pub(crate) mod cursor;
pub(crate) mod damage;
pub(crate) mod manifest;
pub(crate) mod sequence;
pub(crate) mod table_writer;
pub(crate) mod version;

use super::{
    READ,
    changes::{Changes, SortKey},
    disk_reads::watched,
    merge::{Direction, Visit, merge, with_second_try},
};
use crate::{
    OpenError,
    directory::{Directory, DirectoryHandles},
    error::OrFatal,
};
use bypass::{Bypass, Moment};
use damage::Damage;
use rocksdb::{DB, Error, ReadOptions};
use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicU64},
};
use version::Latest;

pub(super) struct Database {
    pub(super) db: Arc<DB>,
    pub(super) latest: Latest,
    pub(super) damage: Damage,
    /// See [`Database::flushed`].
    reached: AtomicU64,
    /// Last, so that it outlives the database.
    _handles: Arc<DirectoryHandles>,
}

impl Database {
    pub(super) fn open(
        directory: &Directory,
        options: &rocksdb::Options,
    ) -> Result<Database, OpenError> {
        let db = Arc::new(DB::open(options, directory.state())?);
        let ((damage, reached), _handles) = (Default::default(), Arc::clone(&directory.handles));
        let database = Database { latest: Latest::new(&db), db, damage, reached, _handles };
        database.check_files_are_whole()?;
        Ok(database)
    }

    /// Shows `visit` the keys in `range`, as amended by `changes`. Returns whether it saw them all.
    /// If `options` name a snapshot, `moment` must show the same.
    pub(super) fn walk(
        &self,
        (mut options, moment): (ReadOptions, Option<&Moment>),
        range: Range<&[u8]>,
        direction: Direction,
        changes: &Changes,
        visit: Visit,
    ) -> Result<bool, Error> {
        let [start, end] = [range.start, range.end].map(|key| SortKey::from(key.to_vec()));
        let changes = changes.range(start..end);
        options.set_iterate_range(range.clone());
        let mut cursor = watched(|| self.db.raw_iterator_opt(options));
        watched(|| match direction {
            Direction::Ascending => cursor.seek(range.start),
            Direction::Descending => cursor.seek_to_last(),
        });
        let first = |visit: Visit| merge(direction, changes.clone(), cursor, visit);
        // The bad block may lie outside the range. What is within it has not changed meanwhile.
        with_second_try(visit, first, |error, visit| {
            let Some(bypass) = Bypass::open(self, moment, range, direction) else {
                return Err(error);
            };
            merge(direction, changes.clone(), bypass, visit).map_err(|_| error)
        })
    }

    pub(crate) fn property(&self, name: &str) -> u64 {
        self.db.property_int_value(name).or_fatal(READ).unwrap_or(0)
    }
}
