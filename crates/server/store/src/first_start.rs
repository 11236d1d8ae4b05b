//! Makes room for a new store. `log/`, its lanes and `state/` may be there already, as mount points
//! or links, and stay so.

use crate::{
    OpenError,
    files::{names, sync_directory},
    ownership::{
        LOG, LOST_AND_FOUND, MARKER, STATE, StoreId, is_lane_file, is_number, is_state_file,
    },
};
use std::{
    fs, io,
    path::{Path, PathBuf},
};

/// Deletes what the `unfinished` store left in the parts under `root`. If they hold anything else,
/// it changes nothing.
pub(crate) fn clear_parts(root: &Path, unfinished: Option<StoreId>) -> Result<(), OpenError> {
    let mut parts = vec![leftovers(root, STATE, is_state_file, unfinished)?];
    for lane in contents(root, LOG)? {
        let part = format!("{LOG}/{lane}");
        if !is_number(&lane) {
            return Err(OpenError::Foreign { found: part });
        }
        parts.push(leftovers(root, &part, is_lane_file, unfinished)?);
    }
    for file in parts.into_iter().flatten() {
        fs::remove_file(&file)?;
        sync_directory(file.parent().expect("it is in a part"))?;
    }
    Ok(())
}

/// The files in `part`, if its marker shows that they are all `unfinished`'s. The marker comes
/// last, so that a clearing that is cut short can be taken up again.
fn leftovers(
    root: &Path,
    part: &str,
    is_own_kind: fn(&str) -> bool,
    unfinished: Option<StoreId>,
) -> Result<Vec<PathBuf>, OpenError> {
    let store_of = |name: &str| name.strip_prefix(MARKER)?.split('-').next()?.parse().ok();
    let mut files = contents(root, part)?;
    files.sort_by_key(|name| name.starts_with(MARKER));
    let is_marked = files.iter().any(|name| name.starts_with(MARKER));
    let path = |name: &str| root.join(part).join(name);
    let is_leftover = |name: &&String| {
        let is_own =
            !name.starts_with(MARKER) || unfinished.is_some_and(|it| store_of(name) == Some(it));
        is_marked
            && is_own
            && is_own_kind(name)
            && path(name).symlink_metadata().is_ok_and(|it| it.is_file())
    };
    match files.iter().find(|name| !is_leftover(name)) {
        Some(name) => Err(OpenError::Foreign { found: format!("{part}/{name}") }),
        None => Ok(files.iter().map(|name| path(name)).collect()),
    }
}

/// The names in `part`, but for the one that an empty file system has.
fn contents(root: &Path, part: &str) -> Result<Vec<String>, OpenError> {
    let path = root.join(part);
    match names(&path) {
        Ok(names) => Ok(names.into_iter().filter(|name| name != LOST_AND_FOUND).collect()),
        Err(error) => match error.kind() {
            io::ErrorKind::NotFound if path.is_symlink() => {
                Err(OpenError::Dangling { part: part.into() })
            }
            io::ErrorKind::NotFound => Ok(Vec::new()),
            io::ErrorKind::NotADirectory => Err(OpenError::Foreign { found: part.into() }),
            kind => Err(io::Error::new(kind, format!("{part}/: {error}")).into()),
        },
    }
}
