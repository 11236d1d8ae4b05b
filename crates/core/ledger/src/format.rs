//! The version that begins every entry, summary and record of outcomes.
//!
//! What cannot be decoded is fatal. A replica that skipped it would carry on with a state that its
//! group does not have, and give wrong answers from it.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// Records of outcomes have no other.
pub(crate) const FIRST_VERSION: u8 = 1;
/// An entry of this version has allowances. A summary has it once such an entry has been applied.
pub(crate) const VERSION: u8 = 2;
/// Nearly every summary is shorter.
const USUAL_BYTES: usize = 512;

pub(crate) fn check_version(what: &str, bytes: &[u8]) {
    let is_known = matches!(bytes.first(), Some(FIRST_VERSION..=VERSION));
    assert!(is_known, "{what} has the unknown format {:?}", bytes.first());
}

pub(crate) fn encode(version: u8, value: &impl Serialize) -> Bytes {
    let mut buffer = [version; USUAL_BYTES];
    if let Ok(length) = postcard::to_slice(value, &mut buffer[1..]).map(|body| body.len()) {
        return Bytes::copy_from_slice(&buffer[..=length]);
    }
    let length = postcard::experimental::serialized_size(value).expect("plain data has a size");
    let mut bytes = vec![version; 1 + length];
    postcard::to_slice(value, &mut bytes[1..]).expect("plain data always encodes");
    bytes.into()
}

pub(crate) fn decode<T: DeserializeOwned>(what: &str, bytes: &[u8]) -> T {
    let (value, rest) = decode_front(what, bytes);
    assert!(rest.is_empty(), "{what} cannot be decoded: bytes are left over");
    value
}

/// Also returns what follows the value.
pub(crate) fn decode_front<'a, T: DeserializeOwned>(what: &str, bytes: &'a [u8]) -> (T, &'a [u8]) {
    check_version(what, bytes);
    postcard::take_from_bytes(&bytes[1..])
        .unwrap_or_else(|error| panic!("{what} cannot be decoded: {error}"))
}
