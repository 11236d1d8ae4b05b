//! Finds which of many adjoining ranges a key is in, and touches little memory for that.

use smallvec::SmallVec;
use std::hint::select_unpredictable;

/// One for each run, with room for a full node's.
pub(super) type PerRun<T> = SmallVec<[T; 32]>;

/// A key's first bytes, as a number that sorts as they do. They reach into the hash of its account.
type Head = u128;

/// A key that is sought.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    pub(super) bytes: &'a [u8],
    head: Head,
}

/// The last key of each range, ascending.
#[derive(Default, Clone)]
pub(super) struct Bounds {
    heads: Vec<Head>,
    /// Where each key lies in `keys`.
    places: Vec<(u32, u32)>,
    keys: Vec<u8>,
}

impl Probe<'_> {
    pub(super) fn new(bytes: &[u8]) -> Probe<'_> {
        let padded = || std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0));
        let head = bytes.first_chunk().copied().unwrap_or_else(padded);
        Probe { bytes, head: Head::from_be_bytes(head) }
    }
}

impl Bounds {
    pub(super) fn of<'a>(lasts: impl Iterator<Item = &'a [u8]>) -> Bounds {
        let mut bounds = Bounds::default();
        for last in lasts {
            let start = bounds.keys.len() as u32;
            bounds.heads.push(Probe::new(last).head);
            bounds.places.push((start, start + last.len() as u32));
            bounds.keys.extend_from_slice(last);
        }
        bounds
    }

    /// How many of them are less than `key`.
    pub(super) fn find(&self, key: Probe) -> usize {
        self.break_ties(self.heads.partition_point(|&head| head < key.head), key)
    }

    /// The same for each of `items`. The searches go in step, so that they wait for memory together.
    pub(super) fn find_all<'a, T: Copy>(
        key: Probe,
        items: impl Iterator<Item = (T, &'a Bounds)>,
        mut found: impl FnMut(T, usize),
    ) {
        let (mut searches, mut most) = (PerRun::new(), 0);
        for (item, bounds) in items {
            searches.push((item, bounds, 0, bounds.heads.len()));
            most |= bounds.heads.len();
        }
        for _ in 0..usize::BITS - most.leading_zeros() {
            for (_, bounds, less, left) in searches.iter_mut().filter(|it| it.3 > 0) {
                let is_less = bounds.heads[*less + *left / 2] < key.head;
                *less += select_unpredictable(is_less, left.div_ceil(2), 0);
                *left /= 2;
            }
        }
        searches.iter().for_each(|it| found(it.0, it.1.break_ties(it.2, key)));
    }

    /// So many heads are `less` than that of `key`.
    fn break_ties(&self, less: usize, key: Probe) -> usize {
        if self.heads.get(less) != Some(&key.head) {
            return less;
        }
        let is_less =
            |&(start, end): &(u32, u32)| self.keys[start as usize..end as usize] < *key.bytes;
        less + self.places[less..].partition_point(is_less)
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.heads[..]) + size_of_val(&self.places[..]) + self.keys.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_share_their_heads_or_differ_in_trailing_zeros_are_told_apart() {
        let key = || {
            let tail = (0..rand::random_range(0..4)).map(|_| rand::random_range(0..3));
            Vec::from_iter(vec![0; [0, 14, 16][rand::random_range(0..3)]].into_iter().chain(tail))
        };
        for _ in 0..500 {
            let (mut lasts, key) =
                (Vec::from_iter((0..rand::random_range(0..20)).map(|_| key())), key());
            lasts.sort();
            let (bounds, probe) = (Bounds::of(lasts.iter().map(|it| &it[..])), Probe::new(&key));
            let mut found = vec![bounds.find(probe)];
            Bounds::find_all(probe, [((), &bounds)].into_iter(), |(), it| found.push(it));
            assert_eq!(found, [lasts.partition_point(|it| *it < key); 2]);
        }
    }
}
