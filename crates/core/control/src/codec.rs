//! The encoding of control messages and of stored values.

use crate::StartError;
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The first byte of a control message, and of a value that has no checksum.
const FORMAT: u8 = 1;
/// The first byte of a value that ends with a checksum of itself and its key.
const CHECKED_FORMAT: u8 = 2;

/// The values that earlier incarnations stored.
pub(crate) type Recovered = BTreeMap<String, Bytes>;

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![FORMAT]).expect("plain data always encodes").into()
}

/// `None` unless `bytes` are exactly one well-formed value.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()?;
    rest.is_empty().then_some(value)
}

/// The value that `bytes` begin with. The rest is not read.
pub(crate) fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()
}

/// The `message` of an [`Action::SendWithTime`](crate::Action::SendWithTime), as it is sent.
pub fn with_time(message: Bytes, time: u64) -> Bytes {
    [&message[..], &time.to_le_bytes()].concat().into()
}

/// As [`decode`], but the value may have a ledger time after it.
pub(crate) fn decode_with_time<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, Option<u64>)> {
    match postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()? {
        (value, []) => Some((value, None)),
        (value, time) => Some((value, Some(u64::from_le_bytes(time.try_into().ok()?)))),
    }
}

/// For the map's records. Whatever one node reads of those spreads to all, and the checksums of disks
/// and links do not cover its memory.
pub(crate) fn encode_checked(key: &str, value: &impl Serialize) -> Bytes {
    let mut bytes =
        postcard::to_extend(value, vec![CHECKED_FORMAT]).expect("plain data always encodes");
    bytes.extend(checksum(key.as_bytes(), &bytes));
    bytes.into()
}

/// A value of either format that was stored under `key`, or `None` if it is damaged.
pub(crate) fn decode_stored<T: DeserializeOwned>(key: &[u8], bytes: &[u8]) -> Option<T> {
    if bytes.first() != Some(&CHECKED_FORMAT) {
        return decode(bytes);
    }
    let (value, rest) = postcard::take_from_bytes(checked(key, bytes)?).ok()?;
    rest.is_empty().then_some(value)
}

/// Whether a stored value is of neither format, or fails its checksum.
pub(crate) fn is_damaged(key: &[u8], bytes: &[u8]) -> bool {
    bytes.first() != Some(&FORMAT) && checked(key, bytes).is_none()
}

fn checked<'a>(key: &[u8], bytes: &'a [u8]) -> Option<&'a [u8]> {
    let (checked, _) = bytes.split_last_chunk().filter(|(it, sum)| checksum(key, it) == **sum)?;
    checked.get(1..)
}

fn checksum(key: &[u8], bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(key)).to_le_bytes()
}

/// The stored value of `key`, if there is one.
pub(crate) fn recover<T: DeserializeOwned>(
    recovered: &Recovered,
    key: &str,
) -> Result<Option<T>, StartError> {
    let read = |bytes: &Bytes| {
        decode_stored(key.as_bytes(), bytes).ok_or_else(|| StartError::Unreadable(key.into()))
    };
    recovered.get(key).map(read).transpose()
}
