//! One account, and what the answers to its requests must be.

use super::{
    contents::{Key, Name},
    group::{ACCOUNT_SKEW, Group},
    tally::{Known, Seen},
};
use crate::answer::Answer;
use bytes::Bytes;
use quillmark_proto::{Op, OpResult, Request};
use std::{
    fmt::{self, Display, Formatter},
    sync::{Arc, atomic::Ordering::Relaxed},
};

#[derive(Clone, Copy)]
pub(crate) struct Account<'a> {
    pub(super) group: &'a Group,
    pub(super) index: usize,
}

/// What must be remembered about a request to check its answer.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Stub {
    pub(super) account: usize,
    pub(super) asked: Asked,
    pub(super) known: Known,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Asked {
    Posting { entry: u32, entry_bytes: u32, request_bytes: u32 },
    Statement { from: Key },
    Balance,
    Record { key: Key },
    Overwrite { entry: u32, stamp: u32 },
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
                    return Err(format!("the scan from {:?} is wrong", self.key_bytes(from)));
                }
            }
            (Answer::Done { results, version }, Asked::Balance) => {
                tally.lock().read(self.index, stub.known, seen(results.first(), *version)?)?;
            }
            (Answer::Done { results, .. }, Asked::Record { key }) => {
                tally.lock().other_answers += 1;
                let is_right = match results.first().and_then(|it| it.value.as_ref()) {
                    Some(value) => self.is_written(key, value),
                    None => self.old_entries() == 0,
                };
                if !is_right {
                    return Err(format!(
                        "{:?} does not hold what was written",
                        self.key_bytes(key)
                    ));
                }
            }
            (Answer::Done { version, .. }, Asked::Overwrite { entry, stamp }) => {
                let version = version.ok_or("an overwrite has no version")?;
                tally.lock().acknowledge_overwrite(stub.known, version)?;
                self.group.overwrites.lock().of(self.index, entry).acknowledge(version, stamp);
            }
            (Answer::Busy | Answer::Refused, Asked::Overwrite { .. }) => {
                tally.lock().refuse_overwrite();
            }
            (Answer::Unknown, Asked::Overwrite { entry, stamp }) => {
                self.group.overwrites.lock().of(self.index, entry).doubt(stamp);
            }
            (Answer::Busy | Answer::Refused, Asked::Posting { entry, .. }) => {
                tally.lock().refuse(self.index, entry);
            }
            (Answer::Unknown, Asked::Posting { entry, .. }) => {
                tally.lock().doubt(self.index, entry)
            }
            (_, Asked::Statement { .. } | Asked::Balance | Asked::Record { .. }) => {}
        }
        Ok(matches!(answer, Answer::Done { .. }))
    }

    /// New entries fall among the old ones, so a page may hold any. It must skip no old one.
    fn is_right_page(self, from: Key, page: &OpResult) -> bool {
        let old_keys = self.old_keys();
        let mut awaited = old_keys[old_keys.partition_point(|&key| key < from)..].iter().peekable();
        let (layout, mut previous) = (self.group.seat.layout, None);
        let are_right = page.entries.iter().all(|entry| {
            let Some(key) = Key::parse(&entry.key, layout) else { return false };
            let is_in_order = key >= from && previous.replace(key) < Some(key);
            let is_whole = awaited.next_if_eq(&&key).is_none()
                || entry.value.len() == layout.old_value_bytes();
            is_in_order && is_whole && self.is_written(key, &entry.value)
        });
        let is_complete = match awaited.next() {
            Some(&next) => page.more && previous.is_some_and(|last| last < next),
            None => true,
        };
        are_right && is_complete
    }

    /// Whether a posting or an overwrite can have put that value there.
    fn is_written(self, key: Key, value: &[u8]) -> bool {
        self.name().is_value_of(key, value) || self.name().stamp_of(key, value).is_some()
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

    pub(super) fn key_bytes(self, key: Key) -> Bytes {
        key.bytes(self.group.seat.layout)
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
        ledger::{Books, Layout, group::ENTRY_BYTES},
        plan::Seat,
        scenario::VALUE_BYTES,
    };
    use quillmark_proto::Entry;

    #[test]
    fn a_page_may_hold_new_entries_but_may_not_skip_reorder_or_damage_old_ones() {
        let books = Books::open(&[Seat::alone(1, Layout::Real)], 1);
        books.groups[0].filled_bytes.store(4 * ENTRY_BYTES, Relaxed);
        let account = books.groups[0].account(0);
        let (name, old) = (account.name(), account.old_keys());
        let page = |keys: &[Key], more| {
            let entry = |&key: &Key| Entry {
                key: account.key_bytes(key),
                value: name.value(key, VALUE_BYTES),
            };
            OpResult { entries: keys.iter().map(entry).collect(), more, ..OpResult::default() }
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

        let deleted = name.forerunner(0);
        let mut with_deleted = [&old[..], &[deleted]].concat();
        with_deleted.sort_unstable();
        let mut revived = page(&with_deleted, false);
        let place = with_deleted.binary_search(&deleted).unwrap();
        revived.entries[place].value = name.forerunner_value(deleted, VALUE_BYTES);
        assert!(!account.is_right_page(with_deleted[0], &revived));
    }
}
