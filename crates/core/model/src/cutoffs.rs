//! How a store tells the records of history that have expired.

use crate::{account_key, section};

/// Follows a copy's records in the order of their keys.
///
/// In each section of history, an account may begin with a *cutoff*: a record whose key names just the
/// account, and whose value begins with a time. Its other keys end in a time, and have expired if that is
/// no later. They are then no part of the copy, and a store drops them when it likes.
#[derive(Debug, Default)]
pub struct Cutoffs {
    /// Of the last cutoff.
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Cutoffs {
    /// Takes the next record, and says whether it has expired.
    #[inline]
    pub fn has_expired(&mut self, key: &[u8], value: &[u8]) -> bool {
        let Some(cutoff) = Cutoffs::key_for(key) else { return false };
        if cutoff.len() < key.len() {
            return cutoff == self.key && Cutoffs::ends(&self.value, key);
        }
        key.clone_into(&mut self.key);
        value.clone_into(&mut self.value);
        false
    }

    /// Whether a cutoff with this `value` ends the record of its account that has `key`.
    #[inline]
    pub fn ends(value: &[u8], key: &[u8]) -> bool {
        key.last_chunk::<8>().zip(value.first_chunk()).is_some_and(|(time, cutoff)| time <= cutoff)
    }

    /// Whether `key` is that of a cutoff.
    #[inline]
    pub fn is_cutoff(key: &[u8]) -> bool {
        Cutoffs::key_for(key).is_some_and(|cutoff| cutoff.len() == key.len())
    }

    /// Where the cutoff would be that concerns `key`, if that is of history.
    #[inline]
    pub fn key_for(key: &[u8]) -> Option<&[u8]> {
        let (section::HISTORY | section::PREIMAGES) = *key.first()? else { return None };
        key.get(..=account_key::front(key)?.len())
    }
}
