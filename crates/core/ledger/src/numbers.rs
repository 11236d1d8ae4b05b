//! Which keys may be numbers.
//!
//! A key that was last written by `Add` is kept among the numbers. So is an integer that is put under
//! `balance`, or under a name that has been added to. Any other is kept among the entries.
//! Balances then share no block of the store with cold entries, and all of them fit in memory. So
//! that most keys need be looked for in one place only, a group remembers the names of its numbers.
//!
//! An account's rules and the total of its holds are kept there too, since every payment reads them.

use quillmark_model::account_key::BALANCE;
use quillmark_proto::rules::{HELD, RULES, Rules};
use xxhash_rust::xxh3::xxh3_64;

/// That is five names or six. A fuller filter would take over one in sixty of all other names for theirs.
const MAX_TRUSTED_BITS: u32 = 16;
/// Of the longest integer.
const MAX_DIGITS: usize = 20;
/// The [`bits`] of [`RULES`], which every write asks for.
const RULES_BITS: u64 = 0x1_0000_0020_0080;

/// A Bloom filter of the keys that have been added to, in any account. Applications use few such
/// names. One that uses hundreds fills it, and then pays a second lookup for each key.
#[derive(Debug, Default, Clone, Copy)]
pub(crate) struct NumberNames {
    pub(crate) filter: u64,
    /// Whether it is known that no balance is among the entries, so that a sum of balances need not read those.
    /// A group comes to know that whenever it has no entries, as a new one has.
    pub(crate) has_all_balances: bool,
}

impl NumberNames {
    pub(crate) fn insert(&mut self, name: &[u8]) {
        self.filter |= bits(name);
    }

    /// A value has been stored under `name` among the entries.
    #[inline]
    pub(crate) fn note_entry(&mut self, name: &[u8]) {
        self.has_all_balances &= name != BALANCE;
    }

    pub(crate) fn may_contain(self, name: &[u8]) -> bool {
        bits(name) & !self.filter == 0
    }

    /// Whether a value that is put under `name` belongs among the numbers.
    #[inline]
    pub(crate) fn calls_for_number(self, name: &[u8], value: &[u8]) -> bool {
        let is_known = || self.filter.count_ones() <= MAX_TRUSTED_BITS && self.may_contain(name);
        let is_as_added = |number: i64| itoa::Buffer::new().format(number).as_bytes() == value;
        if name == RULES {
            return Rules::parse(value).is_some();
        }
        value.len() <= MAX_DIGITS
            && (name == BALANCE || name == HELD || is_known())
            && parse(Some(value)).is_some_and(is_as_added)
    }

    /// If not, no account of the group has rules.
    #[inline]
    pub(crate) fn may_have_rules(self) -> bool {
        RULES_BITS & !self.filter == 0
    }

    pub(crate) fn is_empty(self) -> bool {
        self.filter == 0
    }
}

/// The number that a key holds, unless it holds something else. A missing key counts as 0.
#[inline]
pub(crate) fn parse(value: Option<&[u8]>) -> Option<i64> {
    value.map_or(Some(0), |text| parse_short(text).or_else(|| parse_any(text)))
}

/// So few digits cannot overflow.
#[inline]
fn parse_short(text: &[u8]) -> Option<i64> {
    let add_digit = |sum: i64, byte: &u8| {
        byte.is_ascii_digit().then(|| sum.wrapping_mul(10).wrapping_add(i64::from(byte & 0xf)))
    };
    (1..=18).contains(&text.len()).then(|| text.iter().try_fold(0, add_digit))?
}

#[inline(never)]
fn parse_any(text: &[u8]) -> Option<i64> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn bits(name: &[u8]) -> u64 {
    let [one, two, three, ..] = xxh3_64(name).to_le_bytes();
    1 << (one % 64) | 1 << (two % 64) | 1 << (three % 64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn the_bits_of_the_rules_are_those_of_their_key() {
        assert_eq!(RULES_BITS, bits(RULES));
    }

    proptest! {
        #[test]
        fn numbers_are_read_as_the_standard_library_reads_them(text in "[-+ ]?[0-9]{0,21}[/:a]?") {
            prop_assert_eq!(parse(Some(text.as_bytes())), text.parse().ok());
        }
    }
}
