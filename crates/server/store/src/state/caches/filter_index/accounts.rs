//! Filters also name the accounts that have keys in their file, so a scan of one account reads only the runs that have it.
//!
//! Nearly every account has a balance, and few have any other number. So a balance does not count, and a scan looks it up.
//! History is only ever scanned, so its filters name nothing else.

#![expect(unsafe_code, reason = "it calls, and is called by, accounts.cc")]

use super::{
    FilterIndex, PerRun, Probe, Run, Verdicts,
    filter::{self, Filter},
};
use crate::state::{
    database::cursor::RawCursor,
    keys::{COPY_PREFIX_BYTES, Table, is_number},
    merge::Direction,
};
use librocksdb_sys as sys;
use quillmark_model::account_key::{self, BALANCE};
use rocksdb::{AsRawPtr, DB, Options};
use std::{
    ffi::{CStr, c_char},
    ops::Range,
    slice,
};

/// The property of a file whose filter names its accounts. Those of earlier releases lack it.
pub(super) const NAMES_ACCOUNTS: &CStr = c"quillmark.accounts";

unsafe extern "C" {
    fn quillmark_name_accounts(
        options: *mut sys::rocksdb_options_t,
        name_of: unsafe extern "C" fn(*const u8, usize) -> usize,
        scanned_table: u8,
        property: *const c_char,
    );
    fn quillmark_open_filtered(
        database: *mut sys::rocksdb_t,
        options: *const sys::rocksdb_readoptions_t,
    ) -> *mut sys::rocksdb_iterator_t;
}

/// What the encoded keys of one account begin with, in one table of one copy.
#[derive(Clone, Copy)]
pub(crate) struct Account<'a>(&'a [u8]);

impl<'a> Account<'a> {
    /// The one that has all of `range`.
    pub(in crate::state) fn around(range: &Range<&'a [u8]>) -> Option<Account<'a>> {
        Account::of(range.start).filter(|it| range.end.starts_with(it.0))
    }

    fn of(key: &'a [u8]) -> Option<Account<'a>> {
        [Table::Entries, Table::Numbers, Table::History]
            .iter()
            .find(|&&table| table as u8 == key[0])?;
        let account = account_key::front(key.get(COPY_PREFIX_BYTES..)?)?;
        Some(Account(&key[..COPY_PREFIX_BYTES + account.len()]))
    }

    /// The key of which filters say nothing, if it is in this table.
    pub(in crate::state) fn balance(self) -> Option<Vec<u8>> {
        is_number(self.0).then(|| [self.0, &[account_key::SEPARATOR], BALANCE].concat())
    }
}

unsafe extern "C" fn name_of(key: *const u8, bytes: usize) -> usize {
    // SAFETY: a key of RocksDB's is never null, and outlives this call.
    let key = unsafe { slice::from_raw_parts(key, bytes) };
    let is_balance = |account: &Account| {
        let rest = key[account.0.len()..].split_first();
        is_number(key) && rest == Some((&account_key::SEPARATOR, BALANCE))
    };
    Account::of(key).filter(|it| !is_balance(it)).map_or(0, |account| account.0.len())
}

/// The options must already have their kind of filter.
pub(crate) fn name_accounts(options: &mut Options) {
    let (scanned, property) = (Table::History as u8, NAMES_ACCOUNTS.as_ptr());
    // SAFETY: the options are alive, nothing else is using them, and the name lives for ever.
    unsafe { quillmark_name_accounts(options.as_raw_ptr(), name_of, scanned, property) }
}

impl FilterIndex {
    /// A cursor over the runs that may have keys of `account` in `range`. It may show a stale balance, or none.
    pub(in crate::state) fn open_filtered<'a>(
        &'a self,
        db: &'a DB,
        account: Account<'_>,
        range: Range<&'a [u8]>,
        direction: Direction,
    ) -> RawCursor<'a> {
        let verdicts = self.ask_for(account, &range);
        // SAFETY: the database is open, and the cursor keeps the options for as long as the iterator.
        let open = |options| unsafe { quillmark_open_filtered(db.as_raw_ptr(), options) };
        // SAFETY: that iterator needs nothing but its options and the database.
        unsafe { RawCursor::open(range, direction, |it| filter::going_by(&verdicts, || open(it))) }
    }

    fn ask_for(&self, account: Account<'_>, range: &Range<&[u8]>) -> Verdicts {
        let (tables, mut verdicts) = (self.tables.load(), Verdicts::new());
        let (start, end) = (Probe::new(range.start), Probe::new(range.end));
        let runs = tables.iter().flat_map(|tables| &tables[usize::from(account.0[0])]);
        let filters: PerRun<_> = runs.filter_map(|run| run.filter_for(start..end)).collect();
        filter::probe_at(start, account.0, &filters, &mut verdicts);
        verdicts
    }
}

impl Run {
    /// The file that `range` starts in, and its filter, if one part of that names the accounts of all the range.
    fn filter_for(&self, Range { start, end }: Range<Probe>) -> Option<(u64, &Filter)> {
        let slot = self.slot_for(start)?;
        let filter = slot.filter().filter(|it| it.part_for(start) == it.part_for(end))?;
        slot.properties.get()?.names_accounts.then_some((slot.number, filter))
    }
}
