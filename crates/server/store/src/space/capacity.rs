//! How large a store is, and could grow.

use crate::{
    files::names,
    ownership::{LOG, STATE},
};
use std::{fs, os::unix::fs::MetadataExt, path::Path};

/// What a store in `directory`, which need not exist yet, could grow to. If its parts are on disks
/// of their own, the smallest decides.
pub(crate) fn capacity(directory: &Path) -> Option<u64> {
    let directory = std::path::absolute(directory).ok()?;
    let disk = directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
    let whole = disk.f_bavail * disk.f_frsize + size_of_tree(&directory);
    let log = directory.join(LOG);
    let lanes = names(&log).into_iter().flatten().map(|lane| log.join(lane));
    let parts = lanes.chain([directory.join(STATE), log.clone()]);
    Some(parts.filter_map(|part| capacity_if_apart(&part)).fold(whole, u64::min))
}

/// What `part` could grow to, if it is a mount point or leads to another disk.
fn capacity_if_apart(part: &Path) -> Option<u64> {
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let disk = rustix::fs::statvfs(part).ok()?;
    (device(part)? != device(part.parent()?)?)
        .then(|| disk.f_bavail * disk.f_frsize + size_of_tree(part))
}

pub(crate) fn size_of_tree(path: &Path) -> u64 {
    names(path).into_iter().flatten().map(|name| size_of_entry(&path.join(name))).sum()
}

fn size_of_entry(path: &Path) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => size_of_tree(path),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    }
}
