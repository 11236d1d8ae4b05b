//! Reading through the buffer to RocksDB.
//!
//! The buffer is always read first. Data only ever moves from it to RocksDB, so nothing is missed.

use super::{
    Key, Records, State,
    buffer::{Changes, SortKey},
    caching::uncached,
    decode,
    detour::{Detour, Moment},
    keys::{Table, is_number},
    merge::{Direction, Visit, merge},
};
use crate::OpenError;
use bytes::Bytes;
use rocksdb::{Error, ReadOptions};
use serde::de::DeserializeOwned;
use std::ops::Range;

impl State {
    pub(crate) fn read<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>, OpenError> {
        self.look_up(key, self.0.caching.options(Table::Meta))?
            .map(|value| decode(&value))
            .transpose()
    }

    /// It sees only what has been flushed.
    pub(crate) fn read_all<T: DeserializeOwned>(
        &self,
        records: Records,
        mut visit: impl FnMut(&[u8], T),
    ) -> Result<(), OpenError> {
        let (start, mut outcome) = (records.prefix(), Ok(()));
        self.walk(
            (uncached(), None),
            start..&[start[0], start[1] + 1],
            Direction::Ascending,
            &Changes::new(),
            &mut |key, value| {
                outcome = decode(value).map(|value| visit(key, value));
                outcome.is_ok()
            },
        )?;
        outcome
    }

    pub(super) fn look_up(&self, key: Key, options: &ReadOptions) -> Result<Option<Bytes>, Error> {
        self.look_up_in(key, |encoded| {
            let value = self.0.database.get_pinned_opt(encoded, options)?;
            Ok(value.as_deref().map(Bytes::copy_from_slice))
        })
    }

    /// `None` if that needs the disk. It never waits for RocksDB.
    pub(super) fn look_up_cached(&self, key: Key) -> Option<Option<Bytes>> {
        self.look_up_in(key, |encoded| self.0.latest.get_cached(encoded).ok_or(())).ok()
    }

    fn look_up_in<E>(
        &self,
        key: Key,
        files: impl FnOnce(&[u8]) -> Result<Option<Bytes>, E>,
    ) -> Result<Option<Bytes>, E> {
        let encoded = key.encode();
        let balances = is_number(&encoded).then_some(&self.0.balances);
        if let Some(value) = balances.and_then(|it| it.get(&encoded)) {
            return Ok(Some(value.into()));
        }
        if let Some(value) = self.0.buffer.stripe(key.owner()).get(&encoded) {
            return Ok(value.map(Bytes::copy_from_slice));
        }
        self.0.lookups.all.add(1);
        let value = self.0.sieve.look_up(&encoded, || files(&encoded)).transpose()?.flatten();
        if let (Some(balances), Some(value)) = (balances, &value) {
            balances.set(&encoded, Some(value));
        }
        Ok(value)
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
        let mut cursor = self.0.database.raw_iterator_opt(options);
        match direction {
            Direction::Ascending => cursor.seek(range.start),
            Direction::Descending => cursor.seek_to_last(),
        }
        let mut shown = 0_usize;
        let outcome = merge(direction, changes.clone(), cursor, &mut |key, value| {
            shown += 1;
            visit(key, value)
        });
        // The bad block may lie outside the range. What is within it has not changed meanwhile.
        outcome.or_else(|error| {
            let Some(detour) = Detour::open(self, moment, range, direction) else {
                return Err(error);
            };
            let rest = &mut |key: &[u8], value: &[u8]| {
                shown.checked_sub(1).map(|left| shown = left).is_some() || visit(key, value)
            };
            merge(direction, changes, detour, rest).map_err(|_| error)
        })
    }
}
