//! Reading through the buffer to RocksDB.
//!
//! The buffer is always read first. Data only ever moves from it to the balances and RocksDB, so nothing is missed.

use super::{
    Key, Records, State,
    bypass::{Bypass, Moment},
    caching::uncached,
    changes::{Changes, SortKey},
    decode,
    keys::{Table, is_number},
    merge::{Direction, Visit, merge, with_second_try},
    sieve::Account,
};
use crate::OpenError;
use quillmark_model::GroupId;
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

    pub(super) fn look_up(
        &self,
        key: Key,
        options: &ReadOptions,
    ) -> Result<Option<Vec<u8>>, Error> {
        let mut value = Vec::new();
        let is_found = self.look_up_into(key.owner(), &key.encode(), || options, &mut value)?;
        Ok(is_found.then_some(value))
    }

    /// Appends the value of one of the group's encoded keys to `out`, and says whether it has one.
    pub(super) fn look_up_into<'a>(
        &self,
        group: GroupId,
        key: &[u8],
        options: impl FnOnce() -> &'a ReadOptions,
        out: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        if let Some(value) = self.0.buffer.stripe(group).get(group, key) {
            return Ok(append(value, out));
        }
        self.look_beneath_buffer(key, out, |out| {
            let value = self.0.database.get_pinned_opt(key, options())?;
            if let Some(value) = value.as_ref().filter(|_| is_number(key)) {
                self.0.balances.set(key, Some(value));
            }
            Ok(append(value.as_deref(), out))
        })
    }

    /// The same, but `None` rather than wait for the disk or for a lock.
    pub(super) fn look_up_cached(
        &self,
        group: GroupId,
        key: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<bool> {
        if let Some(value) = self.0.buffer.try_stripe(group)?.get(group, key) {
            return Some(append(value, out));
        }
        let files =
            |out: &mut _| Ok(append(self.0.latest.get_cached(key).ok_or(())?.as_deref(), out));
        self.look_beneath_buffer::<()>(key, out, files).ok()
    }

    fn look_beneath_buffer<E>(
        &self,
        key: &[u8],
        out: &mut Vec<u8>,
        files: impl FnOnce(&mut Vec<u8>) -> Result<bool, E>,
    ) -> Result<bool, E> {
        if is_number(key)
            && let Some(number) = self.0.balances.get(key)
        {
            return Ok(append(Some(itoa::Buffer::new().format(number).as_bytes()), out));
        }
        let counted = || {
            self.0.lookups.all.add(1);
            files(out)
        };
        self.0.sieve.look_up(key, counted).unwrap_or(Ok(false))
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
        let first = |visit: Visit| merge(direction, changes.clone(), cursor, visit);
        // The bad block may lie outside the range. What is within it has not changed meanwhile.
        with_second_try(visit, first, |error, visit| {
            let Some(bypass) = Bypass::open(self, moment, range, direction) else {
                return Err(error);
            };
            merge(direction, changes.clone(), bypass, visit).map_err(|_| error)
        })
    }

    /// The same for the latest data. Within one account it trusts the filters, and the cache of numbers.
    pub(super) fn walk_sifted(
        &self,
        group: GroupId,
        range: Range<&[u8]>,
        direction: Direction,
        mut changes: Changes,
        visit: Visit,
    ) -> Result<bool, Error> {
        let Some(account) = Account::around(&range) else {
            return self.walk(Default::default(), range, direction, &changes, visit);
        };
        if let Some(key) = account.balance().filter(|key| range.contains(&&key[..])) {
            let (options, mut value) = (|| self.0.caching.options(Table::Numbers), Vec::new());
            let is_found = self.look_up_into(group, &key, options, &mut value)?;
            changes.insert(key.into(), is_found.then(|| value.into()));
        }
        let [start, end] = [range.start, range.end].map(|key| SortKey::from(key.to_vec()));
        let cursor = self.open_sifted(account, range.clone(), direction);
        with_second_try(
            visit,
            |visit| merge(direction, changes.range(start..end), cursor, visit),
            |_, visit| self.walk(Default::default(), range, direction, &changes, visit),
        )
    }
}

fn append(value: Option<&[u8]>, out: &mut Vec<u8>) -> bool {
    value.inspect(|value| out.extend_from_slice(value)).is_some()
}
