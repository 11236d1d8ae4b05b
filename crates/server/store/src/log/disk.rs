//! All that the log asks of a file system, so that tests can put one in its place and cut its power.

use crate::{
    directory::DirectoryHandles,
    files::{forget_cached, names, sync_directory},
};
use std::{
    fs::{self, File},
    io::{ErrorKind, Result},
    os::unix::fs::{FileExt, OpenOptionsExt},
    sync::Arc,
};

/// How a file is opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// In whole pages, past the page cache.
    Direct,
    /// The same, for a file that does not exist yet.
    DirectNew,
    /// Through the page cache. The file is made if it is missing.
    Cached,
}

/// One directory. A change to its names is durable only once it has been synced.
pub(super) trait Disk: Send + Sync {
    fn names(&self) -> Result<Vec<String>>;
    fn open(&self, name: &str, access: Access) -> Result<Box<dyn DiskFile>>;
    fn rename(&self, from: &str, to: &str) -> Result<()>;
    fn remove(&self, name: &str) -> Result<()>;
    fn sync(&self) -> Result<()>;
}

/// Until it is synced, a power cut may keep any of the sectors that were written to it.
pub(super) trait DiskFile: Send + Sync {
    fn length(&self) -> Result<u64>;
    fn set_length(&self, bytes: u64) -> Result<()>;
    /// Returns how much it read. That is nothing only at the file's end.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<usize>;
    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()>;
    fn sync(&self) -> Result<()>;
    /// Makes reads show only what is durable. A killed process may have left writes that are not
    /// durable yet, and a failed sync leaves pages in the cache that never will be.
    fn sync_and_drop_cache(&self) -> Result<()>;
}

/// The log's directory in a data directory.
pub(super) struct RealDisk(pub(super) Arc<DirectoryHandles>);

impl Disk for RealDisk {
    fn names(&self) -> Result<Vec<String>> {
        names(self.0.log())
    }

    fn open(&self, name: &str, access: Access) -> Result<Box<dyn DiskFile>> {
        let (path, mut options) = (self.0.log().join(name), File::options());
        options.read(true).write(true).create(access != Access::Direct);
        let flags = if access == Access::Cached { 0 } else { libc::O_DIRECT };
        Ok(Box::new(match options.custom_flags(flags).open(&path) {
            // The file system has no direct I/O.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                options.custom_flags(0).open(path)?
            }
            opened => opened?,
        }))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        fs::rename(self.0.log().join(from), self.0.log().join(to))
    }

    fn remove(&self, name: &str) -> Result<()> {
        fs::remove_file(self.0.log().join(name))
    }

    fn sync(&self) -> Result<()> {
        sync_directory(self.0.log())
    }
}

impl DiskFile for File {
    fn length(&self) -> Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, bytes: u64) -> Result<()> {
        self.set_len(bytes)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        self.read_at(buffer, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> Result<()> {
        self.sync_data()
    }

    fn sync_and_drop_cache(&self) -> Result<()> {
        self.sync_data()?;
        forget_cached(self)
    }
}
