//! How a group's keys are laid out.

use quillmark_model::section::{ENTRIES, NUMBERS, OUTCOMES};
use quillmark_proto::account_hash;
use smallvec::SmallVec;

/// The end of the keys that hold outcomes.
pub(crate) const OUTCOMES_END: &[u8] = &[OUTCOMES + 1];

/// The latest deadline in a record of outcomes, and a number that tells it from others with that deadline.
pub(crate) type Record = (u64, u32);

/// The keys of one account. They start with its hash, so that a group can be split by hash range.
pub(crate) struct Account {
    prefix: SmallVec<[u8; 64]>,
}

impl Account {
    pub(crate) fn new(name: &[u8]) -> Account {
        let hash = account_hash(name).to_be_bytes();
        let length = (name.len() as u16).to_be_bytes();
        let mut prefix = SmallVec::new();
        // The final zero leaves room for a bound just above every key.
        for part in [&[ENTRIES][..], &hash, &length, name, &[0]] {
            prefix.extend_from_slice(part);
        }
        Account { prefix }
    }

    pub(crate) fn key(&self, key: &[u8]) -> Vec<u8> {
        [&self.prefix[..], key].concat()
    }

    /// Where a number is kept in place of the entry that has `key`.
    pub(crate) fn number_key(&self, key: &[u8]) -> Vec<u8> {
        let mut number = self.key(key);
        number[0] = NUMBERS;
        number
    }

    /// Above all the account's keys, and below those of any other.
    pub(crate) fn end(&self) -> Vec<u8> {
        [&self.prefix[..self.prefix.len() - 1], &[1]].concat()
    }

    /// The reverse of [`Account::key`].
    pub(crate) fn strip<'a>(&self, stored: &'a [u8]) -> &'a [u8] {
        &stored[self.prefix.len()..]
    }
}

/// Where a copy keeps what was put under this account and key.
pub fn entry_key(account: &[u8], key: &[u8]) -> Vec<u8> {
    Account::new(account).key(key)
}

/// The account that an entry or a number is stored for, unless its key is malformed.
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
    let (length, rest) = stored.get(9..)?.split_first_chunk()?;
    let (account, key) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
    Some((account, key.get(1..)?))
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
pub(crate) fn outcomes((latest, serial): Record) -> Vec<u8> {
    [&[OUTCOMES][..], &latest.to_be_bytes(), &serial.to_be_bytes()].concat()
}

/// The reverse, unless `key` is malformed.
pub(crate) fn record_of(key: &[u8]) -> Option<Record> {
    let (latest, serial) = key.get(1..)?.split_first_chunk()?;
    Some((u64::from_be_bytes(*latest), u32::from_be_bytes(serial.try_into().ok()?)))
}
