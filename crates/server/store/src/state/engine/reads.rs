//! Reading through the buffer to RocksDB.
//!
//! The buffer is always read first. Data only ever moves from it to the balances and RocksDB, so nothing is missed.

use super::Engine;
use crate::OpenError;
use crate::state::caches::filter_index::accounts::Account;
use crate::state::caches::uncached;
use crate::state::changes::{Changes, SortKey};
use crate::state::disk_reads::watched;
use crate::state::keys::{Table, is_number};
use crate::state::merge::{Direction, Visit, merge, with_second_try};
use crate::state::read_ahead::noting_waits;
use crate::state::{Key, Records, decode};
use quillmark_model::GroupId;
use quillmark_telemetry::Counter;
use rocksdb::{Error, ReadOptions};
use serde::de::DeserializeOwned;
use std::ops::Range;

impl Engine {
    pub(crate) fn read<T: DeserializeOwned>(&self, key: Key) -> Result<Option<T>, OpenError> {
        self.look_up(key, self.tables.caches.blocks.options(Table::Meta))?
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
        self.tables.database.walk(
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
    pub(crate) fn look_up_into<'a>(
        &self,
        group: GroupId,
        key: &[u8],
        options: impl FnOnce() -> &'a ReadOptions,
        out: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        if let Some(value) = self.buffer.stripe(group).get(group, key) {
            return Ok(append(value, out));
        }
        self.look_beneath_buffer(key, out, |out| {
            let get = || self.tables.database.db.get_pinned_opt(key, options());
            let value = watched(|| noting_waits(get))?;
            if let Some(value) = value.as_ref().filter(|_| is_number(key)) {
                self.tables.caches.balances.set(key, Some(value));
            }
            Ok(append(value.as_deref(), out))
        })
    }

    /// The same, but `None` rather than wait for the disk or for a lock.
    pub(crate) fn look_up_cached(
        &self,
        group: GroupId,
        key: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<bool> {
        if let Some(value) = self.buffer.try_stripe(group)?.get(group, key) {
            return Some(append(value, out));
        }
        let files = |out: &mut _| {
            Ok(append(self.tables.database.latest.get_cached(key).ok_or(())?.as_deref(), out))
        };
        self.look_beneath_buffer::<()>(key, out, files).ok()
    }

    fn look_beneath_buffer<E>(
        &self,
        key: &[u8],
        out: &mut Vec<u8>,
        files: impl FnOnce(&mut Vec<u8>) -> Result<bool, E>,
    ) -> Result<bool, E> {
        if is_number(key)
            && let Some(number) = self.tables.caches.balances.get(key)
        {
            return Ok(append(Some(itoa::Buffer::new().format(number).as_bytes()), out));
        }
        let counted = || {
            self.lookups.all.add(1);
            files(out)
        };
        self.tables.caches.filter_index.look_up(key, counted).unwrap_or(Ok(false))
    }

    /// The same for the latest data. Within one account it trusts the filters, and the cache of numbers.
    pub(crate) fn walk_filtered(
        &self,
        group: GroupId,
        range: Range<&[u8]>,
        direction: Direction,
        mut changes: Changes,
        visit: Visit,
    ) -> Result<bool, Error> {
        let Some(account) = Account::around(&range) else {
            return self.tables.database.walk(
                Default::default(),
                range,
                direction,
                &changes,
                visit,
            );
        };
        if let Some(key) = account.balance().filter(|key| range.contains(&&key[..])) {
            let (options, mut value) =
                (|| self.tables.caches.blocks.options(Table::Numbers), Vec::new());
            let is_found = self.look_up_into(group, &key, options, &mut value)?;
            changes.insert(key.into(), is_found.then(|| value.into()));
        }
        let [start, end] = [range.start, range.end].map(|key| SortKey::from(key.to_vec()));
        let cursor = self.tables.caches.filter_index.open_filtered(
            &self.tables.database.db,
            account,
            range.clone(),
            direction,
        );
        with_second_try(
            visit,
            |visit| merge(direction, changes.range(start..end), cursor, visit),
            |_, visit| {
                self.tables.database.walk(Default::default(), range, direction, &changes, visit)
            },
        )
    }
}

fn append(value: Option<&[u8]>, out: &mut Vec<u8>) -> bool {
    value.inspect(|value| out.extend_from_slice(value)).is_some()
}

/// The keys that were looked up in RocksDB.
#[derive(Default)]
pub(crate) struct Lookups {
    pub(crate) all: Counter,
    /// Those that a worker gave up, since they needed the disk.
    pub(crate) uncached: Counter,
    /// Those that were read ahead of need, in parallel.
    pub(crate) ahead: Counter,
}
