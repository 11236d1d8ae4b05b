//! How a store tells the records of history that have expired.

use crate::section;

/// The section, the account's hash, and the length of its name.
const FRONT_BYTES: usize = 1 + 8 + 2;

/// Follows a copy's records in the order of their keys.
///
/// In each section of history, an account may begin with a *cutoff*: a record whose key names just the
/// account, and whose value begins with a time. Its other keys end in a time, and have expired if that is
/// no later. They are then no part of the copy, and a store drops them when it likes.
#[derive(Debug, Default)]
pub struct Cutoffs {
    /// Of the last cutoff.
    key: Vec<u8>,
    time: [u8; 8],
}

impl Cutoffs {
    /// Takes the next record, and says whether it has expired.
    #[inline]
    pub fn has_expired(&mut self, key: &[u8], value: &[u8]) -> bool {
        let Some(cutoff) = Cutoffs::key_for(key) else { return false };
        if cutoff.len() < key.len() {
            return cutoff == self.key && key.last_chunk().is_some_and(|time| *time <= self.time);
        }
        key.clone_into(&mut self.key);
        self.time = value.first_chunk().copied().unwrap_or_default();
        false
    }

    /// Where the cutoff would be that concerns `key`, if that is of history.
    #[inline]
    pub fn key_for(key: &[u8]) -> Option<&[u8]> {
        match *key.first_chunk::<FRONT_BYTES>()? {
            [section::HISTORY | section::PREIMAGES, .., high, low] => {
                key.get(..FRONT_BYTES + usize::from(u16::from_be_bytes([high, low])) + 1)
            }
            _ => None,
        }
    }
}
