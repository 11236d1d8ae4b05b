//! The checksum of a copy's contents: the sums of its records' hashes, which is an incremental
//! multiset hash.
//!
//! A write subtracts the hash of the record that it finds, and adds that of the new record. So a
//! copy in which a record has been changed, lost or added never adds up again, even once that
//! record has been written over.

use crate::{
    encoding::{Reader, Writer},
    keys::Account,
};
use quillmark_model::section::{
    BACKLOG, FINALIZED_VALUES, HISTORY, NUMBERS, OUTCOMES, PREIMAGES, TRANSACTIONS,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The wrapping sums of the weights of a copy's entries, of its numbers, of its short-lived records,
/// and of all that tells of its past.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContentChecksum([u64; 4]);

impl ContentChecksum {
    /// Counts a record, given its key within the copy.
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.add_weight(key, weight(key, value));
    }

    /// The sum of all that clients can see: of [`weight_of`] each key of each account.
    pub fn contents(self) -> u64 {
        self.0[0].wrapping_add(self.0[1])
    }

    /// The part of that which is kept among the entries.
    #[inline]
    pub(crate) fn entries(self) -> u64 {
        self.0[0]
    }

    /// The other part.
    pub(crate) fn numbers(self) -> u64 {
        self.0[1]
    }

    /// The sum of all that tells of its past.
    pub fn history(self) -> u64 {
        self.0[3]
    }

    #[inline]
    pub(crate) fn add_weight(&mut self, key: &[u8], weight: u64) {
        let sum = match key.first() {
            Some(&NUMBERS) => &mut self.0[1],
            Some(&(OUTCOMES | TRANSACTIONS | BACKLOG)) => &mut self.0[2],
            Some(&(HISTORY | PREIMAGES | FINALIZED_VALUES)) => &mut self.0[3],
            _ => &mut self.0[0],
        };
        *sum = sum.wrapping_add(weight);
    }

    pub(crate) fn decode(from: &mut Reader<'_>) -> Option<ContentChecksum> {
        Some(ContentChecksum([from.word()?, from.word()?, from.word()?, from.varint()?]))
    }

    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.0.map(u64::to_le_bytes)[..3].as_flattened());
        out.varint(self.0[3]);
    }

    /// What the records of both add up to.
    pub fn plus(self, other: ContentChecksum) -> ContentChecksum {
        ContentChecksum(std::array::from_fn(|at| self.0[at].wrapping_add(other.0[at])))
    }

    /// What it holds beyond `other`.
    pub fn minus(self, other: ContentChecksum) -> ContentChecksum {
        ContentChecksum(std::array::from_fn(|at| self.0[at].wrapping_sub(other.0[at])))
    }
}

/// What one key of an account adds to [`ContentChecksum::contents`].
pub fn weight_of(account: &[u8], key: &[u8], value: &[u8]) -> u64 {
    weight(&Account::new(account).key(key), value)
}

/// It leaves out the key's section, which a backup does not record.
pub(crate) fn weight(key: &[u8], value: &[u8]) -> u64 {
    weigh(hash_key(key), value)
}

#[inline]
pub(crate) fn hash_key(key: &[u8]) -> u64 {
    xxh3_64(key.get(1..).unwrap_or_default())
}

#[inline]
pub(crate) fn weigh(key_hash: u64, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, key_hash)
}
