//! A copy as its clients see it: accounts, keys and values, with nothing of how they are stored.

use crate::{
    dedup,
    keys::{self, Account, ENTRIES_END, NUMBERS_END, as_entry, as_number},
    overlay::{Changes, Span, Visit, scan_through},
    summary::Summary,
};
use bytes::Bytes;
use quillmark_model::section;
use quillmark_proto::Revision;

/// How many numbers are held in memory, to be merged with the entries around them.
const NUMBERS_AT_ONCE: usize = 256;

/// Shows a visitor the stored keys of one section in `[start, end)`, until it returns false.
pub type Scanner<'a> = &'a dyn Fn(&[u8], &[u8], &mut dyn FnMut(&[u8], &[u8]) -> bool);

/// Which contents a copy with this summary has, unless that is malformed.
pub fn revision(summary: &[u8]) -> Option<Revision> {
    let Summary { version, changed_unix_micros, resendable_until_unix_micros, .. } =
        Summary::decode(summary)?;
    Some(Revision { version, changed_unix_micros, resendable_until_unix_micros, ..<_>::default() })
}

/// Whether a ledger could use this stored key and value. Any value of a client's will do.
pub fn is_well_formed(key: &[u8], value: &[u8]) -> bool {
    key.first() != Some(&section::OUTCOMES) || dedup::is_record(key, value)
}

/// A place in a copy that does not change. Accounts come by hash, and their keys ascending.
#[derive(Clone)]
pub struct Cursor {
    next: Option<Vec<u8>>,
    has_met_damage: bool,
}

impl Cursor {
    /// Before the first account whose hash is at least `hash`.
    pub fn at(hash: u64) -> Cursor {
        Cursor { next: Some(keys::first_with(hash)), has_met_damage: false }
    }

    /// Whether nothing is left.
    pub fn is_at_end(&self) -> bool {
        self.next.is_none()
    }

    /// Whether it has come to a key that no write can have made.
    pub fn has_met_damage(&self) -> bool {
        self.has_met_damage
    }

    /// Passes each account, key and value to `visit`, up to the one for which it returns false.
    pub fn visit(&mut self, scan: Scanner<'_>, mut visit: impl FnMut(&[u8], &[u8], &[u8]) -> bool) {
        let mut is_wanted = true;
        while is_wanted && let Some(start) = self.next.take() {
            let mut numbers = Changes::new();
            scan(&as_number(&start), NUMBERS_END, &mut |key, value| {
                if numbers.len() < NUMBERS_AT_ONCE {
                    numbers.insert(as_entry(key), Some(Bytes::copy_from_slice(value)));
                } else {
                    self.next = Some(as_entry(key));
                }
                self.next.is_none()
            });
            let end = self.next.clone().unwrap_or_else(|| ENTRIES_END.into());
            let entries = |visit: Visit<'_>| scan(&start, &end, visit);
            scan_through(&numbers, Span::ascending(&start, &end), entries, &mut |stored, value| {
                let Some((account, key)) = keys::split(stored) else {
                    self.has_met_damage = true;
                    return true;
                };
                is_wanted = visit(account, key, value);
                if !is_wanted {
                    self.next = Some([stored, &[0]].concat());
                }
                is_wanted
            });
        }
    }

    /// Moves past the next account without reading all its keys, and returns its name.
    pub fn skip_account(&mut self, scan: Scanner<'_>) -> Option<Vec<u8>> {
        let (start, mut firsts) = (self.next.take()?, Vec::new());
        for (start, end) in [(&as_number(&start), NUMBERS_END), (&start, ENTRIES_END)] {
            scan(start, end, &mut |key, _| {
                firsts.push(as_entry(key));
                false
            });
        }
        let first = firsts.iter().min()?;
        let account = keys::split(first).map(|(account, _)| account);
        // An account that does not match its hash could lead backwards, and round for ever.
        self.next = account.map(|it| Account::new(it).end()).filter(|end| end > first);
        self.has_met_damage |= self.next.is_none();
        account.filter(|_| self.next.is_some()).map(Into::into)
    }
}
