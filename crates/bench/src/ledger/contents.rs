//! The names, keys and values of a run, all derived from numbers so that none need be stored.

use bytes::Bytes;
use quillmark_proto::group_of;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::collections::HashMap;

pub(crate) const BALANCE: &[u8] = b"balance";

/// An account's name. Its first half differs between runs, so that every run starts afresh.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Name(u64);

/// A key under which an account keeps a value.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Key {
    /// Written by a posting.
    Entry(u32),
    /// Written beforehand, to give the group its size.
    Archive(u32),
}

impl Name {
    /// Finds a name in each of `wanted`, in that order, by trying names until all are hit.
    pub(crate) fn find(wanted: impl Iterator<Item = u64>, groups: u64) -> Vec<Name> {
        let mut missing = vec![false; groups as usize];
        let positions: HashMap<u64, usize> = wanted.zip(0..).collect();
        positions.keys().for_each(|&group| missing[group as usize] = true);
        let mut candidate = Name(u64::from(rand::random::<u32>()) << 32);
        let mut names = vec![candidate; positions.len()];
        let mut left = names.len();
        while left > 0 {
            let group = group_of(&candidate.spelled(), groups);
            if std::mem::take(&mut missing[group as usize]) {
                names[positions[&group]] = candidate;
                left -= 1;
            }
            candidate.0 += 1;
        }
        names
    }

    pub(crate) fn bytes(self) -> Bytes {
        Bytes::copy_from_slice(&self.spelled())
    }

    /// The value of `key`: random, so that it does not compress.
    pub(crate) fn value(self, key: Key, length: usize) -> Bytes {
        let mut value = vec![0; length];
        let seed = match key {
            Key::Entry(number) => u64::from(number) << 1,
            Key::Archive(number) => u64::from(number) << 1 | 1,
        };
        SmallRng::seed_from_u64(self.0.rotate_left(33) ^ seed).fill_bytes(&mut value);
        value.into()
    }

    fn spelled(self) -> [u8; 16] {
        hex(self.0)
    }
}

impl Key {
    pub(crate) fn bytes(self) -> Bytes {
        let (prefix, number): (&[u8], _) = match self {
            Key::Entry(number) => (b"entry/", number),
            Key::Archive(number) => (b"archive/", number),
        };
        [prefix, &hex(number.into())[8..]].concat().into()
    }
}

fn hex(number: u64) -> [u8; 16] {
    std::array::from_fn(|digit| b"0123456789abcdef"[(number >> (60 - 4 * digit)) as usize & 15])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_falls_in_its_group() {
        let wanted = [7, 999, 0, 500];
        let names = Name::find(wanted.into_iter(), 1_000);
        let found: Vec<u64> = names.iter().map(|name| group_of(&name.bytes(), 1_000)).collect();
        assert_eq!(found, wanted);
    }
}
