//! A piece of a snapshot: keys and values, each after its length, and then a checksum.

use crate::BadChunk;
use bytes::Bytes;

const CHECKSUM_BYTES: usize = 4;
/// The most that a key's and a value's lengths take up.
const LENGTH_BYTES: usize = 10;

pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

/// Makes a chunk of keys and values, which must be added in ascending order.
#[derive(Default)]
pub struct ChunkBuilder(Vec<u8>);

impl ChunkBuilder {
    /// Adds `pair`, unless the chunk would pass `max_bytes`. The first pair always fits.
    pub fn add(&mut self, pair: Pair, max_bytes: usize) -> bool {
        let size = self.0.len() + pair.0.len() + pair.1.len() + LENGTH_BYTES + CHECKSUM_BYTES;
        let fits = self.0.is_empty() || size <= max_bytes;
        if fits {
            make_room(&mut self.0, size, max_bytes);
            for part in [pair.0, pair.1] {
                postcard::to_io(&part.len(), &mut self.0).expect("a vector takes any length");
                self.0.extend_from_slice(part);
            }
        }
        fits
    }

    /// `None` if nothing was added.
    pub fn finish(mut self) -> Option<Bytes> {
        if self.0.is_empty() {
            return None;
        }
        self.0.extend(crc32fast::hash(&self.0).to_le_bytes());
        Some(self.0.into())
    }
}

/// Grows `bytes` to hold `needed`. What has outgrown a small copy is likely to reach `likely_bytes`,
/// and doubling all the way there would copy it again and again.
pub(super) fn make_room(bytes: &mut Vec<u8>, needed: usize, likely_bytes: usize) {
    const SMALL_BYTES: usize = 32 << 10;
    const MAX_GUESS_BYTES: usize = 4 << 20;
    if needed > bytes.capacity().max(SMALL_BYTES) {
        bytes.reserve(needed.max(likely_bytes.min(MAX_GUESS_BYTES)) - bytes.len());
    }
}

/// The keys and values in a chunk.
pub fn decode(chunk: &[u8]) -> Result<Vec<Pair<'_>>, BadChunk> {
    let (mut rest, checksum) = chunk.split_last_chunk::<CHECKSUM_BYTES>().ok_or(BadChunk)?;
    if rest.is_empty() || crc32fast::hash(rest).to_le_bytes() != *checksum {
        return Err(BadChunk);
    }
    let mut pairs = Vec::new();
    while !rest.is_empty() {
        let pair;
        (pair, rest) = postcard::take_from_bytes(rest).map_err(|_| BadChunk)?;
        pairs.push(pair);
    }
    Ok(pairs)
}

/// The contents of a chunk that [`decode`] has accepted.
pub(super) fn pairs(chunk: &[u8]) -> impl Iterator<Item = Pair<'_>> {
    let mut rest = &chunk[..chunk.len() - CHECKSUM_BYTES];
    std::iter::from_fn(move || {
        let pair;
        (pair, rest) = postcard::take_from_bytes(rest).ok()?;
        Some(pair)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{prelude::*, sample::Index};

    proptest! {
        #[test]
        fn a_chunk_decodes_only_as_it_was_built(
            first: (Vec<u8>, Vec<u8>),
            rest: Vec<(Vec<u8>, Vec<u8>)>,
            place: Index,
            flip in 1..=u8::MAX,
        ) {
            let pairs: Vec<Pair> = [&first].into_iter().chain(&rest).map(|(key, value)| (&key[..], &value[..])).collect();
            let mut builder = ChunkBuilder::default();
            prop_assert!(pairs.iter().all(|&pair| builder.add(pair, usize::MAX)));
            let mut chunk = builder.finish().unwrap().to_vec();
            prop_assert_eq!(decode(&chunk), Ok(pairs));
            prop_assert_eq!(decode(&chunk[..place.index(chunk.len())]), Err(BadChunk));
            *place.get_mut(&mut chunk) ^= flip;
            prop_assert_eq!(decode(&chunk), Err(BadChunk));
        }

        #[test]
        fn noise_with_a_right_checksum_causes_no_panic(mut noise: Vec<u8>) {
            noise.extend(crc32fast::hash(&noise).to_le_bytes());
            let _ = decode(&noise);
        }
    }
}
