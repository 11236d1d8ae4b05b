//! Records the index of the last synced batch, in a file of its own.
//!
//! Nothing follows the last batch, so damage to that batch would look like a write that a crash
//! tore, even if it had been acknowledged. The marker tells the two apart. It is never synced, and
//! so costs next to nothing. It survives the end of the process, and a power cut can only leave it
//! too low.

use super::disk::{Access, Disk, DiskFile};
use crate::{
    error::OrFatal,
    ownership::{SYNCED_MARKER, StoreId},
};
use std::io;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) struct SyncedMarker {
    file: Box<dyn DiskFile>,
    store: StoreId,
}

impl SyncedMarker {
    pub(super) fn open(disk: &dyn Disk, store: StoreId) -> io::Result<SyncedMarker> {
        Ok(SyncedMarker { file: disk.open(SYNCED_MARKER, Access::Cached)?, store })
    }

    /// The index that it shows. That is 0 if it is new or garbled.
    pub(super) fn read(&self) -> io::Result<u64> {
        let mut found = [[0; 8]; 2];
        self.file.read(0, found.as_flattened_mut())?;
        let index = u64::from_le_bytes(found[0]);
        Ok(if found == self.encode(index) { index } else { 0 })
    }

    /// Call it once the batch and all before it are synced, and before anyone is told so.
    pub(super) fn note(&self, index: u64) {
        self.file.write(0, self.encode(index).as_flattened()).or_fatal("write the log");
    }

    fn encode(&self, index: u64) -> [[u8; 8]; 2] {
        [index, xxh3_64_with_seed(&index.to_le_bytes(), self.store)].map(u64::to_le_bytes)
    }
}
