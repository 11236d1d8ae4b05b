//! Spares the search of a large draft for a key that it has not changed.

/// So few changes are searched as quickly.
pub(super) const MIN_CHANGES: usize = 24;
const KEYS_PER_WORD: usize = 4;

/// A Bloom filter in which each key has three bits of one word. An empty one may contain anything.
#[derive(Default)]
pub(super) struct Filter(Box<[u64]>);

impl Filter {
    /// There must be at least [`MIN_CHANGES`].
    #[inline(never)]
    pub(super) fn of(hashes: impl ExactSizeIterator<Item = u64>) -> Filter {
        let mut filter = Filter(vec![0; hashes.len() / KEYS_PER_WORD].into());
        for hash in hashes {
            let (place, bits) = filter.locate(hash);
            filter.0[place] |= bits;
        }
        filter
    }

    #[inline]
    pub(super) fn may_contain(&self, hash: u64) -> bool {
        self.0.is_empty() || {
            let (place, bits) = self.locate(hash);
            self.0[place] & bits == bits
        }
    }

    #[inline]
    fn locate(&self, hash: u64) -> (usize, u64) {
        let [one, two, three, ..] = hash.to_le_bytes().map(|byte| 1 << (byte % 64));
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, one | two | three)
    }
}
