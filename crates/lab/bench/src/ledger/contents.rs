//! The names, keys and values of a run, all derived from numbers so that few need be stored.

use crate::scenario::VALUE_BYTES;
use bytes::Bytes;
use quillmark_proto::group_of;
use rand::{RngCore, SeedableRng, rngs::SmallRng};

pub(crate) const BALANCE: &[u8] = b"balance";
const ENTRY_PREFIX: &[u8] = b"entry/";
/// The prefix and 24 random hexadecimal digits.
pub(crate) const KEY_BYTES: usize = 30;

const SMALL_ENTRY_PREFIX: &[u8] = b"e";
const SMALL_VALUE_BYTES: usize = 2;

/// How large entries are.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Layout {
    Real,
    /// So that a full node's keys fit a small disk.
    Small,
}

impl Layout {
    pub(super) fn old_value_bytes(self) -> usize {
        match self {
            Layout::Real => VALUE_BYTES,
            Layout::Small => SMALL_VALUE_BYTES,
        }
    }
}

/// An account's name. Its first half differs between runs, so that every run starts afresh.
#[derive(Debug, Clone, Copy)]
pub(super) struct Name(u64);

/// An entry's key. An account's keys are in random order, as UUIDs are, and never collide.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key(u64);

impl Name {
    /// Finds as many names as are `wanted` in each group, by trying names until all have enough.
    ///
    /// Among millions of groups that takes a billion tries, so a failed one reads only a bit set,
    /// which fits the processor's cache.
    pub(super) fn find(wanted: &[(u64, usize)], groups: u64) -> Vec<Vec<Name>> {
        let mut missing = vec![(0, 0); groups as usize];
        let mut is_wanted = vec![0_u64; groups.div_ceil(64) as usize];
        for (position, &(group, count)) in wanted.iter().enumerate() {
            missing[group as usize] = (position as u32, count as u32);
            is_wanted[group as usize / 64] |= 1 << (group % 64);
        }
        let mut names: Vec<_> = wanted.iter().map(|it| Vec::with_capacity(it.1)).collect();
        let mut left: usize = wanted.iter().map(|it| it.1).sum();
        let mut candidate = Name(u64::from(rand::random::<u32>()) << 32);
        while left > 0 {
            let group = group_of(&hex(candidate.0), groups) as usize;
            if is_wanted[group / 64] >> (group % 64) & 1 == 1
                && let (position, count @ 1..) = &mut missing[group]
            {
                names[*position as usize].push(candidate);
                *count -= 1;
                left -= 1;
                is_wanted[group / 64] ^= u64::from(*count == 0) << (group % 64);
            }
            candidate.0 += 1;
        }
        names
    }

    pub(super) fn bytes(self) -> Bytes {
        Bytes::copy_from_slice(&hex(self.0))
    }

    /// The key of this account's `number`th posting.
    pub(super) fn entry(self, number: u32) -> Key {
        Key(scramble(scramble(self.0) ^ (u64::from(number) << 1)))
    }

    /// The key of one of the entries that are written beforehand, to give the group its size.
    pub(super) fn old_entry(self, number: u32) -> Key {
        Key(scramble(scramble(self.0) ^ (u64::from(number) << 1 | 1)))
    }

    /// The key of the entry that is deleted when that old one is written.
    pub(super) fn forerunner(self, number: u32) -> Key {
        self.old_entry(!number)
    }

    /// It is not the value of `key`, so a forerunner that comes back is a wrong answer.
    pub(super) fn forerunner_value(self, key: Key, length: usize) -> Bytes {
        self.value(key, length).iter().map(|byte| !byte).collect()
    }

    /// What an overwrite puts at `key`. It begins with `stamp`, which names that overwrite.
    pub(super) fn stamped_value(self, key: Key, stamp: u32) -> Bytes {
        let rest =
            self.value(Key(scramble(key.0) ^ u64::from(stamp)), VALUE_BYTES - size_of::<u32>());
        [&stamp.to_le_bytes(), &rest[..]].concat().into()
    }

    /// The overwrite of `key` that `value` is from, if any.
    pub(super) fn stamp_of(self, key: Key, value: &[u8]) -> Option<u32> {
        let stamp = u32::from_le_bytes(*value.first_chunk()?);
        (*value == self.stamped_value(key, stamp)).then_some(stamp)
    }

    /// The value of `key`: random, so that it does not compress.
    pub(super) fn value(self, key: Key, length: usize) -> Bytes {
        let mut value = vec![0; length];
        SmallRng::seed_from_u64(self.0 ^ key.0).fill_bytes(&mut value);
        value.into()
    }

    pub(super) fn is_value_of(self, key: Key, value: &[u8]) -> bool {
        !value.is_empty() && *value == self.value(key, value.len())
    }
}

impl Key {
    pub(super) fn bytes(self, layout: Layout) -> Bytes {
        match layout {
            Layout::Real => [ENTRY_PREFIX, &hex(self.0), &hex(scramble(self.0))[..8]].concat(),
            Layout::Small => [SMALL_ENTRY_PREFIX, &self.0.to_be_bytes()].concat(),
        }
        .into()
    }

    pub(super) fn parse(bytes: &[u8], layout: Layout) -> Option<Key> {
        let number = match layout {
            Layout::Real => {
                let digits = str::from_utf8(bytes.strip_prefix(ENTRY_PREFIX)?.get(..16)?).ok()?;
                u64::from_str_radix(digits, 16).ok()?
            }
            Layout::Small => u64::from_be_bytes(*bytes.last_chunk()?),
        };
        Some(Key(number)).filter(|key| key.bytes(layout) == bytes)
    }
}

/// A permutation of the 64-bit numbers that looks random: each step can be undone.
fn scramble(number: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    (0..3).fold(number, |number, _| (number ^ (number >> 32)).wrapping_mul(ODD))
}

fn hex(number: u64) -> [u8; 16] {
    let [high, low] = [number >> 32, number & 0xffff_ffff].map(eight_digits);
    (u128::from(high) << 64 | u128::from(low)).to_be_bytes()
}

/// The hexadecimal digits of 32 bits, one to a byte, all worked out at once.
fn eight_digits(bits: u64) -> u64 {
    const EACH_BYTE: u64 = 0x0101_0101_0101_0101;
    let halves = (bits | bits << 16) & 0x0000_ffff_0000_ffff;
    let quarters = (halves | halves << 8) & 0x00ff_00ff_00ff_00ff;
    let digits = (quarters | quarters << 4) & (15 * EACH_BYTE);
    let is_letter = ((digits + 6 * EACH_BYTE) >> 4) & EACH_BYTE;
    digits + u64::from(b'0') * EACH_BYTE + u64::from(b'a' - b'9' - 1) * is_letter
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_written_in_hexadecimal() {
        for number in [0, 0x0123_4567_89ab_cdef, 0xfedc_ba98_7654_3210, u64::MAX] {
            assert_eq!(hex(number), format!("{number:016x}").as_bytes());
        }
    }

    #[test]
    fn each_group_gets_its_names() {
        let wanted = [(7, 200), (999, 1), (0, 16)];
        for (names, (group, count)) in Name::find(&wanted, 1_000).iter().zip(wanted) {
            assert_eq!(names.len(), count);
            assert!(names.iter().all(|name| group_of(&name.bytes(), 1_000) == group));
        }
    }

    #[test]
    fn successive_keys_are_in_no_order_and_sort_as_their_bytes_do() {
        let keys: Vec<Key> = (0..1_000).map(|number| Name(5).entry(number)).collect();
        let rises = keys.windows(2).filter(|pair| pair[0] < pair[1]).count();
        assert!((400..600).contains(&rises), "{rises}");
        for (layout, length) in [(Layout::Real, KEY_BYTES), (Layout::Small, 9)] {
            let bytes = |key: Key| key.bytes(layout);
            assert!(keys.windows(2).all(|it| (it[0] < it[1]) == (bytes(it[0]) < bytes(it[1]))));
            assert_eq!(bytes(keys[0]).len(), length);
            assert_eq!(Key::parse(&bytes(keys[0]), layout), Some(keys[0]));
        }
    }
}
