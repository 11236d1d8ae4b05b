//! Writes to a directory, which may be on the disk that the node's log syncs to.

use bytes::Bytes;
use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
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
    // Never the backup's own folder: without that, this is not the directory that has its plan.
    match fs::create_dir(folder) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let mut file = File::create_new(path)?;
    for request in blocks.concat().chunks(REQUEST_BYTES) {
        file.write_all(request)?;
        evict(&file);
        thread::sleep(PAUSE);
    }
    file.sync_all()?;
    folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
}

/// Makes durable the names in a folder, and those that lead to it on its file system. It blocks.
pub(crate) fn sync_path(folder: &Path) -> io::Result<()> {
    let folder = fs::canonicalize(folder)?;
    let device = fs::metadata(&folder)?.dev();
    for folder in folder.ancestors() {
        match File::open(folder) {
            // It is none of those that a backup has made.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            Ok(folder) if folder.metadata()?.dev() != device => break,
            folder => folder?.sync_all()?,
        }
    }
    Ok(())
}

/// Starts the writing of the file's dirty pages, and drops the others from the page cache.
fn evict(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}
