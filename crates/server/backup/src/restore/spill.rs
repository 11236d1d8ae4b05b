//! Records that are sorted into buckets on the disk, so that each bucket can then be sorted in memory.
//!
//! It is the first half of a distribution sort. The file has no name, so nothing is left of it however the command ends.

use crate::block::{self, BlockBuilder, Record};
use anyhow::{Context, Result, ensure};
use std::{fs::File, mem, os::unix::fs::FileExt};
use xxhash_rust::xxh3::xxh3_64;

/// Each holds a block in memory.
pub(crate) const BUCKETS: usize = 256;
const TROUBLE: &str = "a temporary file failed, so set TMPDIR to a disk with more room";

/// Its calls block.
pub(crate) struct Spill {
    file: File,
    length: u64,
    buckets: Vec<Bucket>,
}

#[derive(Default)]
struct Bucket {
    open: BlockBuilder,
    /// The offset, the length and the checksum of each block.
    blocks: Vec<(u64, usize, u64)>,
}

/// Neighbouring hashes share one, as they share a group.
pub(crate) fn bucket_of(hash: u64) -> usize {
    (hash / (u64::MAX / BUCKETS as u64 + 1)) as usize
}

impl Spill {
    pub(crate) fn new() -> Result<Spill> {
        let file = tempfile::tempfile().context(TROUBLE)?;
        Ok(Spill { file, length: 0, buckets: (0..BUCKETS).map(|_| Bucket::default()).collect() })
    }

    pub(crate) fn add(&mut self, bucket: usize, [account, key, value]: [&[u8]; 3]) -> Result<()> {
        if self.buckets[bucket].open.add(account, key, value) { Ok(()) } else { self.store(bucket) }
    }

    /// It must come between the last record and any reading.
    pub(crate) fn flush(&mut self) -> Result<()> {
        (0..BUCKETS).try_for_each(|bucket| self.store(bucket))
    }

    pub(crate) fn is_empty(&self, bucket: usize) -> bool {
        self.buckets[bucket].blocks.is_empty()
    }

    /// A bucket's records, a block at a time, in the order in which they were added. Each block comes with its size.
    pub(crate) fn blocks(
        &self,
        bucket: usize,
    ) -> impl Iterator<Item = Result<(Vec<Record>, usize)>> {
        self.buckets[bucket].blocks.iter().map(|&(offset, length, checksum)| {
            let mut data = vec![0; length];
            self.file.read_exact_at(&mut data, offset).context(TROUBLE)?;
            ensure!(xxh3_64(&data) == checksum, "a temporary file has been damaged");
            Ok((block::decode(&data)?, length))
        })
    }

    /// All of them, by account and then by key. Equal ones keep their order.
    pub(crate) fn sorted(&self, bucket: usize) -> Result<Vec<Record>> {
        let mut all = Vec::new();
        self.blocks(bucket).try_for_each(|block| block.map(|it| all.extend(it.0)))?;
        all.sort_by(|one, other| (&one.account, &one.key).cmp(&(&other.account, &other.key)));
        Ok(all)
    }

    fn store(&mut self, bucket: usize) -> Result<()> {
        let Bucket { open, blocks } = &mut self.buckets[bucket];
        if let Some(block) = mem::take(open).finish() {
            self.file.write_all_at(&block.data, self.length).context(TROUBLE)?;
            blocks.push((self.length, block.data.len(), block.checksum));
            self.length += block.data.len() as u64;
        }
        Ok(())
    }
}
