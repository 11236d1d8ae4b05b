//! Sorts keys that lie all over memory, and looks at each as seldom as it can.

use quillmark_model::ChangeRef;
use std::iter;

const HEAD_BYTES: usize = 12;
/// So few keys are simply compared.
const FEW: usize = 6;

/// A change, and a number that puts it in order among those to its key.
#[derive(Clone, Copy)]
pub(super) struct Numbered<'a> {
    /// Some bytes of the key, padded with zeros, as numbers that sort as the bytes do.
    high: u64,
    low: u32,
    pub(super) number: u32,
    pub(super) change: ChangeRef<'a>,
}

impl<'a> Numbered<'a> {
    pub(super) fn new(number: u32, change: ChangeRef<'a>) -> Numbered<'a> {
        let (high, low) = head(change.0);
        Numbered { high, low, number, change }
    }

    /// Both must come from one sort, which leaves equal keys with equal heads.
    pub(super) fn has_key_of(&self, other: &Numbered<'_>) -> bool {
        let (key, other_key) = (self.change.0, other.change.0);
        self.head() == other.head()
            && key.len() == other_key.len()
            && (key.len() <= HEAD_BYTES || key == other_key)
    }

    fn head(&self) -> (u64, u32) {
        (self.high, self.low)
    }
}

fn head(bytes: &[u8]) -> (u64, u32) {
    let [high @ .., a, b, c, d] = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; HEAD_BYTES];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    });
    (u64::from_be_bytes(high), u32::from_be_bytes([a, b, c, d]))
}

/// By key, and then by number.
pub(super) fn sort(changes: &mut [Numbered<'_>]) {
    sort_from(0, changes);
}

/// The keys agree before `depth`, and their heads are taken from there. All the keys of an account
/// tie on the first heads, so those that tie are sorted by what follows all that they share.
fn sort_from(depth: usize, changes: &mut [Numbered<'_>]) {
    let rank = |it: &Numbered<'_>| {
        u128::from(it.high) << 64 | u128::from(it.low) << 32 | u128::from(it.number)
    };
    changes.sort_unstable_by_key(rank);
    let depth = depth + HEAD_BYTES;
    for tied in changes.chunk_by_mut(|a, b| a.head() == b.head()).filter(|tied| tied.len() > 1) {
        // A key that ends within its head is a prefix of any longer one that ties with it.
        let length = |it: &Numbered<'_>| it.change.0.len().min(depth + 1);
        tied.sort_unstable_by_key(|it| (length(it), it.number));
        let ended = tied.partition_point(|it| length(it) <= depth);
        let longer = &mut tied[ended..];
        if longer.len() <= FEW {
            longer.sort_unstable_by_key(|it| (it.change.0, it.number));
            continue;
        }
        let rests = longer.iter().map(|it| &it.change.0[depth..]);
        let depth = depth + rests.reduce(shared).map_or(0, <[u8]>::len);
        for it in &mut *longer {
            (it.high, it.low) = head(&it.change.0[depth..]);
        }
        sort_from(depth, longer);
    }
}

/// What both begin with.
fn shared<'a>(one: &'a [u8], other: &'a [u8]) -> &'a [u8] {
    match other.starts_with(one) {
        true => one,
        false => &one[..iter::zip(one, other).take_while(|(a, b)| a == b).count()],
    }
}
