//! What is known of one of RocksDB's files.

pub(in crate::state) const BOTTOM: i32 = LEVELS - 1;
/// Far more than there are ever runs, since a merge leaves levels empty beneath the newer runs.
pub(in crate::state) const LEVELS: i32 = 128;

/// One of RocksDB's files.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct File {
    pub(in crate::state) name: String,
    pub(in crate::state) level: i32,
    pub(in crate::state) first: Vec<u8>,
    pub(in crate::state) last: Vec<u8>,
    pub(in crate::state) bytes: u64,
    pub(in crate::state) entries: u64,
    pub(in crate::state) deletions: u64,
}

impl From<rocksdb::LiveFile> for File {
    fn from(file: rocksdb::LiveFile) -> File {
        File {
            name: file.name,
            level: file.level,
            first: file.start_key.unwrap_or_default(),
            last: file.end_key.unwrap_or_default(),
            bytes: file.size as u64,
            entries: file.num_entries,
            deletions: file.num_deletions,
        }
    }
}

impl File {
    pub(super) fn number(&self) -> u64 {
        let digits = self.name.trim_start_matches('/').trim_end_matches(".sst");
        digits.parse().expect("a table is named by its number")
    }
}
