//! Reading through the buffer to RocksDB.
//!
//! The buffer is always read first. Data only ever moves from it to RocksDB, so nothing is missed.

use super::{
    Key, Records, State,
    buffer::{Changes, SortKey},
    caching::uncached,
    decode,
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

    /// For start-up, since it sees only what has been flushed.
    pub(crate) fn read_all<T: DeserializeOwned>(
        &self,
        records: Records,
        mut visit: impl FnMut(&[u8], T),
    ) -> Result<(), OpenError> {
        let (start, mut outcome) = (records.prefix(), Ok(()));
        self.walk(
            uncached(),
            start..&[start[0], start[1] + 1],
            &Changes::new(),
            &mut |key, value| {
                outcome = decode(value).map(|value| visit(key, value));
                outcome.is_ok()
            },
        )?;
        outcome
    }

    pub(super) fn look_up(&self, key: Key, options: &ReadOptions) -> Result<Option<Bytes>, Error> {
        let encoded = key.encode();
        let balances = is_number(&encoded).then_some(&self.0.balances);
        if let Some(value) = balances.and_then(|it| it.get(&encoded)) {
            return Ok(Some(value.into()));
        }
        if let Some(value) = self.0.buffer.stripe(key.owner()).get(&encoded) {
            return Ok(value.map(Bytes::copy_from_slice));
        }
        let value = self.0.database.get_pinned_opt(&encoded, options)?;
        if let (Some(balances), Some(value)) = (balances, &value) {
            balances.set(&encoded, Some(value));
        }
        Ok(value.as_deref().map(Bytes::copy_from_slice))
    }

    /// Shows `visit` the keys in `range`, as amended by `changes`. Returns whether it saw them all.
    pub(super) fn walk(
        &self,
        mut options: ReadOptions,
        range: Range<&[u8]>,
        changes: &Changes,
        visit: Visit,
    ) -> Result<bool, Error> {
        let [start, end] = [range.start, range.end].map(|key| SortKey::from(key.to_vec()));
        options.set_iterate_upper_bound(range.end);
        let mut cursor = self.0.database.raw_iterator_opt(options);
        cursor.seek(range.start);
        merge(Direction::Ascending, changes.range(start..end), cursor, visit)
    }
}
