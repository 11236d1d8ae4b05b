//! Changes as one run of bytes, which a store can take whole and read in place.
//!
//! | Bytes | Each change |
//! |---|---|
//! | 2 | The key's length |
//! | 4 | The value's length, or all ones for a deletion |
//! | | The key, and then the value |

const HEADER_BYTES: usize = 6;
const DELETION: u32 = u32::MAX;

/// A key, and its new value or `None` to delete it.
pub type ChangeRef<'a> = (&'a [u8], Option<&'a [u8]>);

/// Changes that lie one after another. Those of a draft ascend by key, and name each key once.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct PackedChanges<'a>(&'a [u8]);

impl<'a> PackedChanges<'a> {
    /// `bytes` must have been made by [`PackedChanges::push`].
    pub fn new(bytes: &'a [u8]) -> PackedChanges<'a> {
        PackedChanges(bytes)
    }

    /// The changes that have not been iterated over.
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// What one change takes.
    #[inline]
    pub fn size_of(key: &[u8], value: Option<&[u8]>) -> usize {
        HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len)
    }

    /// Appends one change to `bytes`.
    #[inline]
    pub fn push(bytes: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>) {
        let key_length = u16::try_from(key.len()).expect("no key is that long");
        let value_length = value.map_or(DELETION, |value| value.len() as u32);
        let header = u64::from(key_length) | u64::from(value_length) << 16;
        bytes.reserve(PackedChanges::size_of(key, value));
        bytes.extend_from_slice(&header.to_le_bytes()[..HEADER_BYTES]);
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// The change that `bytes` begin with, and all that follows it. `None` if they are empty.
    #[inline]
    pub fn split_first(bytes: &[u8]) -> Option<(ChangeRef<'_>, &[u8])> {
        let (&[a, b, ref value_length @ ..], rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let (key, rest) = rest.split_at(u16::from_le_bytes([a, b]).into());
        Some(match u32::from_le_bytes(*value_length) {
            DELETION => ((key, None), rest),
            length => {
                let (value, rest) = rest.split_at(length as usize);
                ((key, Some(value)), rest)
            }
        })
    }
}

impl<'a> Iterator for PackedChanges<'a> {
    type Item = ChangeRef<'a>;

    #[inline]
    fn next(&mut self) -> Option<ChangeRef<'a>> {
        let (change, rest) = PackedChanges::split_first(self.0)?;
        self.0 = rest;
        Some(change)
    }
}
