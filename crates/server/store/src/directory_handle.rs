//! Directory handles: paths that keep leading to the same directory, as with `openat`.
//!
//! The log and the state store create, rename and delete files by path for as long as they run. An
//! ordinary path leads elsewhere once a disk is mounted over it, a link is changed or a directory
//! is renamed, and they would then destroy the files of whatever store is there. So every path
//! begins at a directory that is held open.

use std::{
    fmt::Display,
    fs::{self, DirBuilder, File},
    io,
    ops::Deref,
    os::{fd::AsRawFd, unix::fs::DirBuilderExt},
    path::{Path, PathBuf},
};

const DESCRIPTORS: &str = "/proc/self/fd/";

/// The path of an open directory, whatever becomes of its name. It must outlive all use of paths
/// that were made from it, since its descriptor's number is then given to another file.
pub struct DirectoryHandle {
    path: PathBuf,
    _directory: File,
}

impl DirectoryHandle {
    /// Opens the directory at `path`, which is first made if it is missing.
    pub fn create(path: &Path) -> io::Result<DirectoryHandle> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        DirectoryHandle::open(path)
    }

    pub(crate) fn open(path: &Path) -> io::Result<DirectoryHandle> {
        let directory = File::open(path)?;
        let path = PathBuf::from(format!("{DESCRIPTORS}{}", directory.as_raw_fd()));
        match fs::read_link(&path) {
            Ok(_) => Ok(DirectoryHandle { path, _directory: directory }),
            Err(error) => Err(io::Error::other(format!("/proc must be mounted: {error}"))),
        }
    }
}

impl Deref for DirectoryHandle {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

/// `message`, with the usual name of each open directory in it. This touches no disk.
pub(crate) fn with_names(message: impl Display) -> String {
    let message = message.to_string();
    let mut pieces = message.split(DESCRIPTORS);
    let mut named = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let rest = piece.trim_start_matches(|it: char| it.is_ascii_digit());
        let handle = format!("{DESCRIPTORS}{}", &piece[..piece.len() - rest.len()]);
        named += &fs::read_link(&handle).map_or(handle, |name| name.display().to_string());
        named += rest;
    }
    named
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_names_the_directory_and_not_its_anchor() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().canonicalize().unwrap();
        let message = |path: &Path| format!("from {0}/1.sst to {0}: failed", path.display());
        assert_eq!(with_names(message(&DirectoryHandle::open(&path).unwrap())), message(&path));
    }
}
