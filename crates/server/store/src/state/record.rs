//! The store's own records, each of which begins with a version.
//!
//! Values within a copy are the ledger's, and the first byte of their keys names their layout.

use super::keys::Key;
use crate::OpenError;
use quillmark_model::Applied;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const VERSION: u8 = 1;

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(512);
    encode_into(value, &mut bytes);
    bytes
}

/// In place of what `bytes` holds.
pub(super) fn encode_into(value: &impl Serialize, bytes: &mut Vec<u8>) {
    bytes.clear();
    bytes.push(VERSION);
    postcard::to_io(value, bytes).expect("a vector takes any value");
}

/// A record of another version is not damage, so the directory is left as it is.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, OpenError> {
    match bytes.split_first() {
        Some((&VERSION, body)) => match postcard::take_from_bytes(body)? {
            (value, []) => Ok(value),
            _ => Err(OpenError::damaged("a record has bytes left over")),
        },
        Some((&found, _)) => Err(OpenError::UnknownFormat { found: found.into() }),
        None => Err(OpenError::damaged("a record is empty")),
    }
}

/// A group's current copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct Current<A = Applied> {
    /// How far the log had been synced when this was written.
    pub(crate) synced: u64,
    pub(crate) applied: A,
}

/// An encoded key, and its new value unless it is deleted.
pub(crate) type Setting = (Vec<u8>, Option<Vec<u8>>);

pub(crate) fn setting(key: Key, value: &impl Serialize) -> Setting {
    (key.encode(), Some(encode(value)))
}

pub(crate) fn deletion(key: Key) -> Setting {
    (key.encode(), None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_decodes_only_whole_and_in_its_own_version() {
        assert_eq!(decode::<u64>(&encode(&7u64)).unwrap(), 7);
        assert!(matches!(decode::<u64>(&[2, 7]), Err(OpenError::UnknownFormat { found: 2 })));
        assert!(matches!(decode::<u64>(&[VERSION, 7, 0]), Err(OpenError::Damaged(_))));
    }
}
