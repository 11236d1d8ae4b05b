//! The requests that an account is sent.

use super::{Account, BALANCE, Stub, account::Asked, contents::Key};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Op, Request};
use std::ops::Range;

/// How many entries a statement scans.
const SCAN_ENTRIES: u32 = 100;

/// What a posting carries along to fill its account, by the numbers of the old entries.
#[derive(Debug, Clone, Default)]
pub(super) struct Filling {
    pub old: Range<u32>,
    /// Those that get a forerunner for now.
    pub forerunners: Range<u32>,
    /// Those whose forerunner is deleted.
    pub expired: Range<u32>,
}

impl Account<'_> {
    /// A ledger posting: a new entry, guarded against duplicates, and an addition to the balance.
    /// With `keep`, it also deletes the entry that many before it.
    pub(crate) fn posting(self, value_bytes: usize, keep: Option<u32>) -> (Request, Stub) {
        self.post(value_bytes, keep, Filling::default())
    }

    pub(super) fn filling(self, filling: Filling) -> (Request, Stub) {
        self.post(self.group.seat.layout.old_value_bytes(), None, filling)
    }

    fn post(self, value_bytes: usize, keep: Option<u32>, filling: Filling) -> (Request, Stub) {
        let mut tally = self.group.tally.lock();
        let (entry, known) = (tally.issue(self.index), tally.known(self.index));
        let expired = keep.and_then(|keep| entry.checked_sub(keep));
        if let Some(expired) = expired {
            let deleted_below = &mut tally.account(self.index).deleted_below;
            *deleted_below = (*deleted_below).max(expired + 1);
        }
        drop(tally);

        let (name, key) = (self.name(), self.name().entry(entry));
        let key_bytes = self.key_bytes(key);
        let entries = 1 + filling.old.len() + filling.forerunners.len() - filling.expired.len();
        let entry_bytes = (entries * (key_bytes.len() + value_bytes)) as u32;
        let mut ops = vec![
            Op::expect_missing(key_bytes.clone()),
            Op::put(key_bytes, name.value(key, value_bytes)),
            Op::add(BALANCE, 1, None),
        ];
        let put = |key: Key, value| Op::put(self.key_bytes(key), value);
        let delete = |key: Key| Op::delete(self.key_bytes(key));
        ops.extend(expired.map(|number| delete(name.entry(number))));
        let old = filling.old.map(|number| name.old_entry(number));
        ops.extend(old.map(|key| put(key, name.value(key, value_bytes))));
        let forerunners = filling.forerunners.map(|number| name.forerunner(number));
        ops.extend(forerunners.map(|key| put(key, name.forerunner_value(key, value_bytes))));
        ops.extend(filling.expired.map(|number| delete(name.forerunner(number))));

        let request = self.write(ops);
        let asked =
            Asked::Posting { entry, entry_bytes, request_bytes: request.encoded_len() as u32 };
        (request, Stub { account: self.index, asked, known })
    }

    /// A new value for one of the old entries.
    pub(crate) fn overwrite(self) -> (Request, Stub) {
        let (entry, stamp) = (self.any_old_entry(), rand::random());
        let key = self.name().old_entry(entry);
        let put = Op::put(self.key_bytes(key), self.name().stamped_value(key, stamp));
        self.group.tally.lock().issue_other();
        (self.write(vec![put]), self.stub(Asked::Overwrite { entry, stamp }))
    }

    /// A read of the balance and of a page of entries.
    pub(crate) fn statement(self) -> (Request, Stub) {
        let from = self.name().old_entry(self.any_old_entry());
        let ops =
            vec![Op::get(BALANCE), Op::scan(self.key_bytes(from), Bytes::new(), SCAN_ENTRIES)];
        (self.request(ops), self.stub(Asked::Statement { from }))
    }

    /// A read of the balance alone.
    pub(crate) fn balance(self) -> (Request, Stub) {
        (self.request(vec![Op::get(BALANCE)]), self.stub(Asked::Balance))
    }

    /// A read of one of the old entries.
    pub(crate) fn record(self) -> (Request, Stub) {
        let key = self.name().old_entry(self.any_old_entry());
        (self.request(vec![Op::get(self.key_bytes(key))]), self.stub(Asked::Record { key }))
    }

    fn any_old_entry(self) -> u32 {
        rand::random_range(0..self.old_entries().max(1))
    }

    pub(super) fn write(self, ops: Vec<Op>) -> Request {
        let request_id = Bytes::copy_from_slice(&rand::random::<u128>().to_le_bytes());
        Request { request_id, ..self.request(ops) }
    }

    fn stub(self, asked: Asked) -> Stub {
        Stub { account: self.index, asked, known: self.group.tally.lock().known(self.index) }
    }
}
