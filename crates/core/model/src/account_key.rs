//! How an account's keys begin: the section, the account's hash, the length of its name, and the name.

/// What comes before the name.
pub const HEADER_BYTES: usize = 1 + 8 + 2;
/// It comes between the name and the client's key, which leaves room for a bound just above every key.
pub const SEPARATOR: u8 = 0;
/// The client's key that payments add to.
pub const BALANCE: &[u8] = b"balance";

/// `key` up to the end of the account's name, unless it is too short.
#[inline]
pub fn front(key: &[u8]) -> Option<&[u8]> {
    let name_bytes = u16::from_be_bytes(*key.get(..HEADER_BYTES)?.last_chunk()?);
    key.get(..HEADER_BYTES + usize::from(name_bytes))
}
