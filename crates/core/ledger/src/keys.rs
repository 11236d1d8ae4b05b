//! How a group's keys are laid out.

use quillmark_model::account_key::{self, HEADER_BYTES, SEPARATOR};
use quillmark_model::section::{ENTRIES, NUMBERS, OUTCOMES};
use quillmark_proto::account_hash;

/// The end of the keys that hold outcomes.
pub(crate) const OUTCOMES_END: &[u8] = &[OUTCOMES + 1];

/// The latest deadline in a record of outcomes, and a number that tells it from others with that deadline.
pub(crate) type Record = (u64, u32);

/// The keys of one account. They start with its hash, so that a group can be split by hash range.
#[derive(Clone, Copy)]
pub(crate) struct Account<'a> {
    pub(crate) name: &'a [u8],
    pub(crate) hash: u64,
}

impl<'a> Account<'a> {
    #[inline]
    pub(crate) fn new(name: &'a [u8]) -> Account<'a> {
        Account { name, hash: account_hash(name) }
    }

    /// Appends where `key` is kept in a section.
    #[inline]
    pub(crate) fn write_key(&self, section: u8, key: &[u8], out: &mut Vec<u8>) {
        let mut front = [section; HEADER_BYTES];
        front[1..9].copy_from_slice(&self.hash.to_be_bytes());
        front[9..].copy_from_slice(&(self.name.len() as u16).to_be_bytes());
        out.extend_from_slice(&front);
        out.extend_from_slice(self.name);
        out.push(SEPARATOR);
        out.extend_from_slice(key);
    }

    /// Where the entry that has `key` is kept.
    pub(crate) fn key(&self, key: &[u8]) -> Vec<u8> {
        self.key_in(ENTRIES, key)
    }

    pub(crate) fn key_in(&self, section: u8, key: &[u8]) -> Vec<u8> {
        let mut stored = Vec::with_capacity(self.prefix_bytes() + key.len());
        self.write_key(section, key, &mut stored);
        stored
    }

    /// Above all the account's entries, and below those of any other.
    pub(crate) fn end(&self) -> Vec<u8> {
        let mut end = self.key(&[]);
        end[self.prefix_bytes() - 1] = 1;
        end
    }

    /// The reverse of [`Account::write_key`].
    pub(crate) fn strip<'b>(&self, stored: &'b [u8]) -> &'b [u8] {
        &stored[self.prefix_bytes()..]
    }

    fn prefix_bytes(&self) -> usize {
        HEADER_BYTES + self.name.len() + 1
    }
}

/// Where a copy keeps what was put under this account and key.
pub fn entry_key(account: &[u8], key: &[u8]) -> Vec<u8> {
    Account::new(account).key(key)
}

/// The account that an entry, a number or a record of history is stored for, unless its key is malformed.
pub fn account_of(stored: &[u8]) -> Option<&[u8]> {
    split(stored).map(|(account, _)| account)
}

/// Above the keys of every account.
pub(crate) const ENTRIES_END: &[u8] = &[ENTRIES + 1];
/// Above every number.
pub(crate) const NUMBERS_END: &[u8] = &[NUMBERS + 1];

/// Below the keys of the accounts that have this hash or a later one.
pub(crate) fn first_with(hash: u64) -> Vec<u8> {
    [&[ENTRIES][..], &hash.to_be_bytes()].concat()
}

/// The account and the key that an entry or a number is stored for, unless it is malformed.
pub(crate) fn split(stored: &[u8]) -> Option<(&[u8], &[u8])> {
    let front = account_key::front(stored)?;
    Some((&front[HEADER_BYTES..], stored.get(front.len() + 1..)?))
}

/// What all the keys of an account begin with, given one of them. Both are without their section.
pub(crate) fn prefix_of(name: &[u8]) -> Option<&[u8]> {
    let length = u16::from_be_bytes(*name.get(8..)?.first_chunk()?);
    name.get(..HEADER_BYTES + usize::from(length))
}

/// Where a number is kept in place of the entry that has `key`.
pub(crate) fn as_number(key: &[u8]) -> Vec<u8> {
    [&[NUMBERS], &key[1..]].concat()
}

/// The reverse.
pub(crate) fn as_entry(key: &[u8]) -> Vec<u8> {
    [&[ENTRIES], &key[1..]].concat()
}

/// Records of outcomes sort by deadline, which is the order they are forgotten in.
pub(crate) fn outcomes((latest, serial): Record) -> [u8; 13] {
    let mut key = [OUTCOMES; 13];
    key[1..9].copy_from_slice(&latest.to_be_bytes());
    key[9..].copy_from_slice(&serial.to_be_bytes());
    key
}

/// The reverse, unless `key` is malformed.
pub(crate) fn record_of(key: &[u8]) -> Option<Record> {
    let (latest, serial) = key.get(1..)?.split_first_chunk()?;
    Some((u64::from_be_bytes(*latest), u32::from_be_bytes(serial.try_into().ok()?)))
}
