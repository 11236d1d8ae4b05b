//! The version that begins every entry, summary and record of outcomes.
//!
//! What cannot be decoded costs the copy its place, as a read that fails does. A replica that skipped
//! it would carry on with a state that its group does not have, and give wrong answers from it.

use crate::encoding::{Reader, Writer};

/// Records of outcomes have no other.
pub(crate) const FIRST_VERSION: u8 = 1;
/// An entry of this version has allowances. A summary has it once such an entry has been applied.
pub(crate) const VERSION: u8 = 2;
/// A summary has it once a [`Command`](crate::Command) with a checksum has been applied. It then
/// has sums and a state hash.
pub(crate) const SIGNED_VERSION: u8 = 3;
/// Far beyond any real count, and far enough from overflow.
pub(crate) const LARGEST_COUNT: u64 = 1 << 62;

pub(crate) fn is_unsigned(bytes: &[u8]) -> bool {
    matches!(bytes.first(), Some(FIRST_VERSION..=VERSION))
}

/// How a summary holds its times and hashes. As varints they are no shorter, and far slower.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Style {
    Varints,
    Words,
}

impl Style {
    pub(crate) fn of(version: u8) -> Style {
        if version == SIGNED_VERSION { Style::Words } else { Style::Varints }
    }

    #[inline]
    pub(crate) fn read(self, from: &mut Reader<'_>) -> Option<u64> {
        if self == Style::Words { from.word() } else { from.varint() }
    }

    #[inline]
    pub(crate) fn write(self, out: &mut Vec<u8>, value: u64) {
        if self == Style::Words { out.word(value) } else { out.varint(value) }
    }
}
