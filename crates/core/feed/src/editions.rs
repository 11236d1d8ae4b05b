//! The last edition of a node's bulletin in which each group was touched.
//!
//! It is a sparse array: a bitmap for each 64 groups, and a value for each bit that is set. So its size follows the
//! groups that the node has had, and not those of the whole cluster.

use quillmark_model::GroupId;
use std::{collections::BTreeMap, iter, ops::Range};

#[derive(Debug, Default)]
pub(crate) struct Editions {
    words: BTreeMap<u64, Word>,
}

#[derive(Debug, Default)]
struct Word {
    /// The greatest of its editions, so that a poll passes idle groups quickly.
    latest: u64,
    bits: u64,
    editions: Vec<u64>,
}

impl Editions {
    /// Notes that of the 64 groups from `64 * word` on, those in `bits` were touched.
    pub(crate) fn note(&mut self, word: u64, bits: u64, edition: u64) {
        let word = self.words.entry(word).or_default();
        word.latest = edition;
        for bit in ones(bits).map(|it| 1 << it) {
            let place = (word.bits & (bit - 1)).count_ones() as usize;
            match word.bits & bit {
                0 => word.editions.insert(place, edition),
                _ => word.editions[place] = edition,
            }
            word.bits |= bit;
        }
    }

    /// Those of `groups` that were touched after `edition`, ascending.
    pub(crate) fn since(
        &self,
        edition: u64,
        groups: Range<GroupId>,
    ) -> impl Iterator<Item = GroupId> {
        let Range { start, end } = groups;
        let words = self.words.range(start / 64..).take_while(move |it| 64 * it.0 < end);
        let touched =
            words.filter(move |it| it.1.latest > edition).flat_map(move |(place, word)| {
                let each = ones(word.bits).zip(&word.editions);
                each.filter(move |it| *it.1 > edition).map(move |it| 64 * place + it.0)
            });
        touched.filter(move |group| groups.contains(group))
    }
}

/// The places of the bits that are set, ascending.
fn ones(bits: u64) -> impl Iterator<Item = u64> {
    let rest = iter::successors(Some(bits), |it| Some(it & it.wrapping_sub(1)));
    rest.take_while(|&it| it != 0).map(|it| it.trailing_zeros().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_plain_table_and_keeps_only_the_groups_that_were_touched() {
        const FIRST: u64 = 80_000_000;
        let (mut editions, mut plain) = (Editions::default(), BTreeMap::new());
        for edition in 1..40u64 {
            let random = |seed: u64| xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes());
            let (word, bits) = (FIRST / 64 + edition % 3, random(edition) & random(!edition));
            editions.note(word, bits, edition);
            plain.extend(
                (0..64).filter(|it| bits >> it & 1 == 1).map(|it| (64 * word + it, edition)),
            );
            for (since, groups) in [(0, 0..u64::MAX), (edition / 2, FIRST + edition..FIRST + 150)] {
                let expected = plain.range(groups.clone()).filter(|it| *it.1 > since);
                assert!(editions.since(since, groups).eq(expected.map(|it| *it.0)));
            }
        }
        assert_eq!(editions.words.values().map(|it| it.editions.len()).sum::<usize>(), plain.len());
    }
}
