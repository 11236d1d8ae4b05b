//! Records of accounts, keys and values, compressed a block at a time.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use prost::encoding::{decode_varint, encode_varint};
use quillmark_ledger::weight_of;
use quillmark_proto::Block;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 1;
/// The format, and the size of the records.
const HEADER_BYTES: usize = 5;
/// A block ends once its records pass this size.
pub(crate) const BLOCK_BYTES: usize = 128 << 10;
/// Well above that and the largest record together.
const MAX_BLOCK_BYTES: usize = 16 << 20;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Record {
    pub(crate) account: Bytes,
    pub(crate) key: Bytes,
    pub(crate) value: Bytes,
}

impl Record {
    /// Whether it is part of its account's history, and no key of a client's.
    pub(crate) fn is_history(&self) -> bool {
        self.key.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct BlockBuilder {
    bytes: Vec<u8>,
    records: u32,
}

impl BlockBuilder {
    /// Returns whether there is room for more.
    pub(crate) fn add(&mut self, account: &[u8], key: &[u8], value: &[u8]) -> bool {
        for field in [account, key, value] {
            encode_varint(field.len() as u64, &mut self.bytes);
            self.bytes.extend_from_slice(field);
        }
        self.records += 1;
        self.bytes.len() < BLOCK_BYTES
    }

    /// The size of the records so far.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// `None` if nothing was added.
    pub(crate) fn finish(self) -> Option<Block> {
        (self.records > 0).then(|| {
            let size = (self.bytes.len() as u32).to_le_bytes();
            let data = [&[FORMAT][..], &size, &lz4_flex::block::compress(&self.bytes)].concat();
            Block { checksum: xxh3_64(&data), data: data.into(), records: self.records }
        })
    }
}

/// What they add to their group's sums.
pub(crate) fn sum(records: &[Record]) -> u64 {
    let weights = records.iter().map(|it| weight_of(&it.account, &it.key, &it.value));
    weights.fold(0, u64::wrapping_add)
}

/// The size of a block's records, as [`BlockBuilder::bytes`] gave it.
pub(crate) fn size(block: &[u8]) -> Result<usize> {
    let Some(&[FORMAT, a, b, c, d]) = block.first_chunk::<HEADER_BYTES>() else {
        bail!("a block has the unknown format {:?}", block.first())
    };
    let size = u32::from_le_bytes([a, b, c, d]) as usize;
    ensure!(size <= MAX_BLOCK_BYTES, "a block claims to hold {size} bytes");
    Ok(size)
}

pub(crate) fn decode(block: &[u8]) -> Result<Vec<Record>> {
    let size = size(block)?;
    let mut rest = Bytes::from(lz4_flex::block::decompress(&block[HEADER_BYTES..], size)?);
    let mut records = Vec::new();
    while !rest.is_empty() {
        let mut field = || {
            let length = decode_varint(&mut rest).ok()? as usize;
            (length <= rest.len()).then(|| rest.split_to(length))
        };
        let mut record = || Some(Record { account: field()?, key: field()?, value: field()? });
        records.push(record().context("a block ends within a record")?);
    }
    Ok(records)
}
