//! File operations that go easy on a disk which logs are syncing to.

use quillmark_recorder::{Bulk, note_bulk};
use rustix::fs::{Mode, OFlags, open};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    thread,
    time::Duration,
};

/// The most that background work reads, writes or frees at once. A sync waits for whatever the disk
/// has been given before it, so the size of those requests matters far more than their rate.
pub(crate) const REQUEST_BYTES: usize = 128 << 10;
const SHRINK_PAUSE: Duration = Duration::from_millis(1);

/// Makes the names in `directory` durable.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Whether files beside `file` can bypass the page cache. The answer is logged.
pub(crate) fn allows_direct_io(file: &Path) -> bool {
    let opened = open(file, OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty());
    match &opened {
        Ok(_) => tracing::info!("the state store uses direct I/O"),
        Err(error) => tracing::warn!(
            %error,
            "the file system of state/ refuses direct I/O, so its writes will slow the log's syncs"
        ),
    }
    opened.is_ok()
}

/// The names in `directory`.
pub(crate) fn names(directory: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(directory)?;
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// The kernel answers reads that are nearly in order with requests of megabytes.
pub(crate) fn forbid_read_ahead(file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    nix::fcntl::posix_fadvise(file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    Ok(())
}

/// Drops those of a file's pages from the page cache that are not waiting to be written.
pub(crate) fn forget_cached(file: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    nix::fcntl::posix_fadvise(file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    Ok(())
}

/// Deletes a file or a tree a little at a time. Leaves the rest once `give_up` holds.
pub(crate) fn remove_slowly(path: &Path, give_up: &dyn Fn() -> bool) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() {
        for name in names(path)? {
            remove_slowly(&path.join(name), give_up)?;
        }
        return if give_up() { Ok(()) } else { fs::remove_dir(path) };
    }
    // Shrinking a file that has another name, in a backup say, would destroy that one too.
    if metadata.is_file() && metadata.nlink() == 1 {
        shrink_slowly(&File::options().write(true).open(path)?, give_up)?;
    }
    if give_up() { Ok(()) } else { fs::remove_file(path) }
}

/// Empties a file a little at a time. Leaves the rest once `give_up` holds.
fn shrink_slowly(file: &File, give_up: &dyn Fn() -> bool) -> io::Result<()> {
    let mut left = file.metadata()?.len();
    while left > 0 && !give_up() {
        // To end within a block, the kernel would read that block and write it again.
        left = (left - 1) / REQUEST_BYTES as u64 * REQUEST_BYTES as u64;
        note_bulk(Bulk::Discard, REQUEST_BYTES as u64);
        file.set_len(left)?;
        thread::sleep(SHRINK_PAUSE);
    }
    Ok(())
}
