//! The version that begins every entry, summary and record of outcomes.
//!
//! What cannot be decoded costs the copy its place, as a read that fails does. A replica that skipped
//! it would carry on with a state that its group does not have, and give wrong answers from it.

use serde::{Serialize, de::DeserializeOwned};

/// Records of outcomes have no other.
pub(crate) const FIRST_VERSION: u8 = 1;
/// An entry of this version has allowances. A summary has it once such an entry has been applied.
pub(crate) const VERSION: u8 = 2;
/// A summary has it once a [`Command`](crate::Command) with a checksum has been applied. It then has sums and a receipt.
pub(crate) const SIGNED_VERSION: u8 = 3;
/// Far beyond any real count, and far enough from overflow.
pub(crate) const LARGEST_COUNT: u64 = 1 << 62;
/// Nearly every summary is shorter.
const USUAL_BYTES: usize = 512;

pub(crate) fn is_unsigned(bytes: &[u8]) -> bool {
    matches!(bytes.first(), Some(FIRST_VERSION..=VERSION))
}

pub(crate) fn encode(version: u8, value: &impl Serialize) -> Vec<u8> {
    let mut buffer = [version; USUAL_BYTES];
    if let Ok(length) = postcard::to_slice(value, &mut buffer[1..]).map(|body| body.len()) {
        return buffer[..=length].to_vec();
    }
    let length = postcard::experimental::serialized_size(value).expect("plain data has a size");
    let mut bytes = vec![version; 1 + length];
    postcard::to_slice(value, &mut bytes[1..]).expect("plain data always encodes");
    bytes
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode_front(bytes).and_then(|(value, rest)| rest.is_empty().then_some(value))
}

/// Also returns what follows the value.
pub(crate) fn decode_front<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let is_known = matches!(bytes.first(), Some(FIRST_VERSION..=SIGNED_VERSION));
    is_known.then(|| postcard::take_from_bytes(&bytes[1..]).ok())?
}
