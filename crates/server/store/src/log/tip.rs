//! A note of the last synced commit, kept apart from the commit itself.
//!
//! Nothing follows the last commit, so damage to it would pass for a write that a crash tore, though
//! it may have been acknowledged. The note is never synced, and so costs next to nothing. It outlasts
//! the process, and a power cut can only leave it behind the truth.

use super::disk::{Access, Disk, DiskFile};
use crate::{
    error::OrFatal,
    ownership::{StoreId, TIP},
};
use std::io;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) struct Tip {
    file: Box<dyn DiskFile>,
    store: StoreId,
}

impl Tip {
    pub(super) fn open(disk: &dyn Disk, store: StoreId) -> io::Result<Tip> {
        Ok(Tip { file: disk.open(TIP, Access::Cached)?, store })
    }

    /// The index that it shows. That is 0 if it is new or garbled.
    pub(super) fn read(&self) -> io::Result<u64> {
        let mut found = [[0; 8]; 2];
        self.file.read(0, found.as_flattened_mut())?;
        let index = u64::from_le_bytes(found[0]);
        Ok(if found == self.encode(index) { index } else { 0 })
    }

    /// Call it once the commit and all before it are synced, and before anyone is told so.
    pub(super) fn note(&self, index: u64) {
        self.file.write(0, self.encode(index).as_flattened()).or_fatal("write the log");
    }

    fn encode(&self, index: u64) -> [[u8; 8]; 2] {
        [index, xxh3_64_with_seed(&index.to_le_bytes(), self.store)].map(u64::to_le_bytes)
    }
}
