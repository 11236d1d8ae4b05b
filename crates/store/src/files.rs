//! File operations that go easy on a disk which logs are syncing to.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    thread,
    time::Duration,
};

/// Freeing a large file at once holds up every sync on its file system.
const SHRINK_STEP: u64 = 512 << 10;
const SHRINK_PAUSE: Duration = Duration::from_millis(4);

/// Makes the names in `directory` durable.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// The room left on the file system that holds `path`.
pub(crate) fn free_bytes(path: &Path) -> io::Result<u64> {
    let figures = rustix::fs::statvfs(path)?;
    Ok(figures.f_bavail * figures.f_frsize)
}

/// The names in `directory`.
pub(crate) fn names(directory: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(directory)?;
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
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
        shrink_slowly(&File::options().write(true).open(path)?, SHRINK_PAUSE, give_up)?;
    }
    if give_up() { Ok(()) } else { fs::remove_file(path) }
}

/// Empties a file a little at a time. Leaves the rest once `give_up` holds.
pub(crate) fn shrink_slowly(
    file: &File,
    pause: Duration,
    give_up: &dyn Fn() -> bool,
) -> io::Result<()> {
    let mut left = file.metadata()?.len();
    while left > 0 && !give_up() {
        left = left.saturating_sub(SHRINK_STEP);
        file.set_len(left)?;
        thread::sleep(pause);
    }
    Ok(())
}
