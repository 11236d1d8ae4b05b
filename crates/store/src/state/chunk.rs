//! A piece of a snapshot: keys and values, each after its length, and then a checksum.

use crate::BadChunk;
use bytes::Bytes;

const CHECKSUM_BYTES: usize = 4;
/// The most that a key's and a value's lengths take up.
const LENGTH_BYTES: usize = 10;

pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Default)]
pub(super) struct Builder(Vec<u8>);

impl Builder {
    /// Adds `pair`, unless the chunk would pass `max_bytes`. The first pair always fits.
    pub(super) fn add(&mut self, pair: Pair, max_bytes: usize) -> bool {
        let size = self.0.len() + pair.0.len() + pair.1.len() + LENGTH_BYTES + CHECKSUM_BYTES;
        let fits = self.0.is_empty() || size <= max_bytes;
        if fits {
            postcard::to_io(&pair, &mut self.0).expect("a vector takes any pair");
        }
        fits
    }

    /// `None` if nothing was added.
    pub(super) fn finish(mut self) -> Option<Bytes> {
        if self.0.is_empty() {
            return None;
        }
        self.0.extend(crc32fast::hash(&self.0).to_le_bytes());
        Some(self.0.into())
    }
}

pub(super) fn decode(chunk: &[u8]) -> Result<Vec<Pair<'_>>, BadChunk> {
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
