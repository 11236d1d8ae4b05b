//! The requests that one account is sent, and what their answers must be.

use super::{
    BALANCE,
    contents::{KEY_BYTES, Key, Name},
    group::{ACCOUNT_SKEW, ENTRY_BYTES, Group},
    tally::{Known, Seen},
};
use crate::{answer::Answer, scenario::VALUE_BYTES};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Op, OpResult, Request};
use std::{
    fmt::{self, Display, Formatter},
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// How many entries a statement scans.
const SCAN_ENTRIES: u32 = 100;

#[derive(Clone, Copy)]
pub(crate) struct Account<'a> {
    pub(super) group: &'a Group,
    pub(super) index: usize,
}

/// What must be remembered about a request to check its answer.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stub {
    pub(super) account: usize,
    asked: Asked,
    known: Known,
}

#[derive(Debug, Clone, Copy)]
enum Asked {
    Posting { entry: u32, entry_bytes: u32, request_bytes: u32 },
    Statement { from: Key },
}

impl Group {
    /// Draws the account for a request.
    pub(crate) fn any_account(&self) -> Account<'_> {
        self.account((self.names.len() as f64 * rand::random::<f64>().powf(ACCOUNT_SKEW)) as usize)
    }

    pub(super) fn account(&self, index: usize) -> Account<'_> {
        Account { group: self, index }
    }
}

impl Account<'_> {
    /// A ledger posting: a new entry, guarded against duplicates, and an addition to the balance.
    /// With `keep`, it also deletes the entry that many before it.
    pub(crate) fn posting(self, value_bytes: usize, keep: Option<u32>) -> (Request, Stub) {
        self.post(value_bytes, keep, 0..0)
    }

    /// A posting that carries these old entries along.
    pub(super) fn filling(self, old_entries: Range<u32>) -> (Request, Stub) {
        self.post(VALUE_BYTES, None, old_entries)
    }

    fn post(self, value_bytes: usize, keep: Option<u32>, old: Range<u32>) -> (Request, Stub) {
        let mut tally = self.group.tally.lock();
        let (entry, known) = (tally.issue(self.index), tally.known(self.index));
        let expired = keep.and_then(|keep| entry.checked_sub(keep));
        if let Some(expired) = expired {
            let deleted_below = &mut tally.account(self.index).deleted_below;
            *deleted_below = (*deleted_below).max(expired + 1);
        }
        drop(tally);

        let (name, key) = (self.name(), self.name().entry(entry));
        let key_bytes = key.bytes();
        let mut ops = vec![
            Op::expect_missing(key_bytes.clone()),
            Op::put(key_bytes, name.value(key, value_bytes)),
            Op::add(BALANCE, 1, None),
        ];
        ops.extend(expired.map(|expired| Op::delete(name.entry(expired).bytes())));
        let entry_bytes = (KEY_BYTES + value_bytes + old.len() * ENTRY_BYTES) as u32;
        let old_keys = old.map(|number| name.old_entry(number));
        ops.extend(old_keys.map(|key| Op::put(key.bytes(), name.value(key, VALUE_BYTES))));

        let request_id = Bytes::copy_from_slice(&rand::random::<u128>().to_le_bytes());
        let request = Request { request_id, ..self.request(ops) };
        let asked =
            Asked::Posting { entry, entry_bytes, request_bytes: request.encoded_len() as u32 };
        (request, Stub { account: self.index, asked, known })
    }

    /// A read of the balance and of a page of entries.
    pub(crate) fn statement(self) -> (Request, Stub) {
        let from = self.name().old_entry(rand::random_range(0..self.old_entries().max(1)));
        let ops = vec![Op::get(BALANCE), Op::scan(from.bytes(), Bytes::new(), SCAN_ENTRIES)];
        let known = self.group.tally.lock().known(self.index);
        (self.request(ops), Stub { account: self.index, asked: Asked::Statement { from }, known })
    }

    /// Whether the request was carried out, or else what is wrong with the answer.
    pub(super) fn settle(self, stub: Stub, answer: &Answer) -> Result<bool, String> {
        let tally = &self.group.tally;
        match (answer, stub.asked) {
            (Answer::Unexpected(what), _) => return Err(what.clone()),
            (
                Answer::Done { results, version },
                Asked::Posting { entry_bytes, request_bytes, .. },
            ) => {
                self.group.entry_bytes.fetch_add(entry_bytes.into(), Relaxed);
                self.group.request_bytes.fetch_add(request_bytes.into(), Relaxed);
                tally.lock().acknowledge(
                    self.index,
                    stub.known,
                    seen(results.get(2), *version)?,
                )?;
            }
            (Answer::Done { results, version }, Asked::Statement { from }) => {
                tally.lock().read(self.index, stub.known, seen(results.first(), *version)?)?;
                if !results.get(1).is_some_and(|page| self.is_right_page(from, page)) {
                    return Err(format!("the scan from {:?} is wrong", from.bytes()));
                }
            }
            (Answer::Busy | Answer::Refused, Asked::Posting { entry, .. }) => {
                tally.lock().refuse(self.index, entry);
            }
            (Answer::Unknown, Asked::Posting { entry, .. }) => {
                tally.lock().doubt(self.index, entry)
            }
            (_, Asked::Statement { .. }) => {}
        }
        Ok(matches!(answer, Answer::Done { .. }))
    }

    /// New entries fall among the old ones, so a page may hold any. It must skip no old one.
    fn is_right_page(self, from: Key, page: &OpResult) -> bool {
        let old_keys = self.old_keys();
        let mut awaited = old_keys[old_keys.partition_point(|&key| key < from)..].iter().peekable();
        let mut previous = None;
        let are_right = page.entries.iter().all(|entry| {
            let Some(key) = Key::parse(&entry.key) else { return false };
            let is_in_order = key >= from && previous.replace(key) < Some(key);
            let is_whole = awaited.next_if_eq(&&key).is_none() || entry.value.len() == VALUE_BYTES;
            is_in_order && is_whole && self.name().is_value_of(key, &entry.value)
        });
        let is_complete = match awaited.next() {
            Some(&next) => page.more && previous.is_some_and(|last| last < next),
            None => true,
        };
        are_right && is_complete
    }

    fn old_keys(self) -> Arc<[Key]> {
        let sorted = || {
            let mut keys: Vec<_> =
                (0..self.old_entries()).map(|number| self.name().old_entry(number)).collect();
            keys.sort_unstable();
            keys.into()
        };
        self.group.old_keys.lock().entry(self.index).or_insert_with(sorted).clone()
    }

    pub(super) fn old_entries(self) -> u32 {
        self.group.old_entries(self.index, self.group.filled_bytes.load(Relaxed))
    }

    pub(super) fn name(self) -> Name {
        self.group.names[self.index]
    }

    pub(super) fn request(self, ops: Vec<Op>) -> Request {
        Request { account: self.name().bytes(), ops, ..Request::default() }
    }
}

impl Display for Account<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(out, "group {}, account {:?}", self.group.seat.group, self.name().bytes())
    }
}

/// A balance that is missing is 0, as it is to `Add`.
pub(super) fn seen(balance: Option<&OpResult>, version: Option<u64>) -> Result<Seen, String> {
    let text = balance.ok_or("a result is missing")?.value.as_deref().unwrap_or(b"0");
    let balance = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    Ok(Seen { balance: balance.ok_or_else(|| format!("the balance is {text:?}"))?, version })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ledger::Books,
        plan::{Relation, Seat},
    };
    use quillmark_proto::Entry;

    #[test]
    fn a_page_may_hold_new_entries_but_may_not_skip_reorder_or_damage_old_ones() {
        let relation = Relation::Leader;
        let seat = Seat { group: 0, leader: 1, relation, fill_bytes: 0, accounts: 1, moves: false };
        let books = Books::open(&[seat], 1);
        books.groups[0].filled_bytes.store(4 * ENTRY_BYTES, Relaxed);
        let account = books.groups[0].account(0);
        let (name, old) = (account.name(), account.old_keys());
        let page = |keys: &[Key], more| {
            let entry =
                |&key: &Key| Entry { key: key.bytes(), value: name.value(key, VALUE_BYTES) };
            OpResult { entries: keys.iter().map(entry).collect(), more, value: None }
        };
        let mut all = [&old[..], &[name.entry(0)]].concat();
        all.sort_unstable();
        assert!(account.is_right_page(all[0], &page(&all, false)));
        assert!(account.is_right_page(old[1], &page(&old[1..3], true)));

        let mut damaged = page(&old, false);
        damaged.entries[2].value.truncate(8);
        let (skipping, reordered) = ([old[0], old[2]], [old[0], old[1], old[0]]);
        let wrong = [page(&skipping, true), page(&reordered, true), page(&old[..2], false)];
        for page in wrong.into_iter().chain([page(&[], true), damaged]) {
            assert!(!account.is_right_page(old[0], &page), "{page:?}");
        }
    }
}
