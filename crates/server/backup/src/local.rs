//! Writes a part to a directory, which may be on the disk that the node's log syncs to.

use bytes::Bytes;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    thread,
    time::Duration,
};

/// A sync of the log waits for whatever the disk was given before it, so that must be little.
const REQUEST_BYTES: usize = 128 << 10;
const PAUSE: Duration = Duration::from_millis(1);

/// Makes a new file durable, with its name and that of its folder. It blocks.
///
/// Nothing refers to a part before it is whole, so it needs no temporary name.
pub(crate) fn write_gently(path: &Path, blocks: &[Bytes]) -> io::Result<()> {
    let folder = path.parent().expect("a part is in a backup's folder");
    fs::create_dir_all(folder)?;
    let mut file = File::create_new(path)?;
    for request in blocks.concat().chunks(REQUEST_BYTES) {
        file.write_all(request)?;
        evict(&file);
        thread::sleep(PAUSE);
    }
    file.sync_all()?;
    folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
}

/// Starts the writing of the file's dirty pages, and drops the others from the page cache.
fn evict(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}
