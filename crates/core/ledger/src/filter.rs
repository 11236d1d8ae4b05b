//! Spares the search of a large draft for a key that it has not changed.

use quillmark_model::Change;
use xxhash_rust::xxh3::xxh3_64;

/// So few changes are searched as quickly.
const MIN_CHANGES: usize = 8;
const KEYS_PER_WORD: usize = 4;

/// A Bloom filter in which each key has three bits of one word. An empty one may contain anything.
pub(crate) struct Filter(Box<[u64]>);

impl Filter {
    pub(crate) fn of(changes: &[Change]) -> Filter {
        let words = if changes.len() < MIN_CHANGES { 0 } else { changes.len() / KEYS_PER_WORD };
        let mut filter = Filter(vec![0; words].into());
        for (key, _) in changes.iter().filter(|_| words > 0) {
            let (place, bits) = filter.locate(xxh3_64(key));
            filter.0[place] |= bits;
        }
        filter
    }

    /// `hash` is asked for the key's xxh3 only if that is needed.
    pub(crate) fn may_contain(&self, hash: impl FnOnce() -> u64) -> bool {
        self.0.is_empty() || {
            let (place, bits) = self.locate(hash());
            self.0[place] & bits == bits
        }
    }

    fn locate(&self, hash: u64) -> (usize, u64) {
        let [one, two, three, ..] = hash.to_le_bytes().map(|byte| 1 << (byte % 64));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, one | two | three)
    }
}
