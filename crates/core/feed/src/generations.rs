//! The last generation of a node's poll state in which each group was touched.
//!
//! It is a sparse array: a bitmap for each 64 groups, and a value for each bit that is set. So its size follows the
//! groups that the node has had, and not those of the whole cluster.

use quillmark_model::GroupId;
use std::{collections::BTreeMap, iter, ops::Range};

#[derive(Debug, Default)]
pub(crate) struct Generations {
    words: BTreeMap<u64, Word>,
}

#[derive(Debug, Default)]
struct Word {
    /// The greatest of its generations, so that a poll passes idle groups quickly.
    latest: u64,
    bits: u64,
    generations: Vec<u64>,
}

impl Generations {
    /// Notes that of the 64 groups from `64 * word` on, those in `bits` were touched.
    pub(crate) fn note(&mut self, word: u64, bits: u64, generation: u64) {
        let word = self.words.entry(word).or_default();
        word.latest = generation;
        for bit in ones(bits).map(|it| 1 << it) {
            let place = (word.bits & (bit - 1)).count_ones() as usize;
            match word.bits & bit {
                0 => word.generations.insert(place, generation),
                _ => word.generations[place] = generation,
            }
            word.bits |= bit;
        }
    }

    /// Those of `groups` that were touched after `generation`, ascending.
    pub(crate) fn since(
        &self,
        generation: u64,
        groups: Range<GroupId>,
    ) -> impl Iterator<Item = GroupId> {
        let Range { start, end } = groups;
        let words = self.words.range(start / 64..).take_while(move |it| 64 * it.0 < end);
        let touched =
            words.filter(move |it| it.1.latest > generation).flat_map(move |(place, word)| {
                let each = ones(word.bits).zip(&word.generations);
                each.filter(move |it| *it.1 > generation).map(move |it| 64 * place + it.0)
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
        let (mut generations, mut plain) = (Generations::default(), BTreeMap::new());
        for generation in 1..40u64 {
            let random = |seed: u64| xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes());
            let (word, bits) =
                (FIRST / 64 + generation % 3, random(generation) & random(!generation));
            generations.note(word, bits, generation);
            plain.extend(
                (0..64).filter(|it| bits >> it & 1 == 1).map(|it| (64 * word + it, generation)),
            );
            for (since, groups) in
                [(0, 0..u64::MAX), (generation / 2, FIRST + generation..FIRST + 150)]
            {
                let expected = plain.range(groups.clone()).filter(|it| *it.1 > since);
                assert!(generations.since(since, groups).eq(expected.map(|it| *it.0)));
            }
        }
        assert_eq!(
            generations.words.values().map(|it| it.generations.len()).sum::<usize>(),
            plain.len()
        );
    }
}
