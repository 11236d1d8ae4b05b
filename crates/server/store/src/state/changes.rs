//! Some of the buffer's changes, copied so that they can be read without its lock.

use bytes::Bytes;
use std::collections::BTreeMap;

/// An encoded key. Its first bytes are repeated in line, and settle most comparisons.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey {
    head: u128,
    pub(super) bytes: Box<[u8]>,
}

impl From<Vec<u8>> for SortKey {
    fn from(bytes: Vec<u8>) -> SortKey {
        let (mut head, length) = ([0; 16], bytes.len().min(16));
        head[..length].copy_from_slice(&bytes[..length]);
        SortKey { head: u128::from_be_bytes(head), bytes: bytes.into() }
    }
}

/// `None` is a deletion.
pub(super) type Value = Option<Bytes>;
pub(super) type Changes = BTreeMap<SortKey, Value>;
