//! Starting over: moving a store out of the way, and deleting it once nothing needs it.

use crate::{
    DirectoryHandle, OpenError,
    directory_handle::with_names,
    files::{names, remove_slowly, sync_directory},
    ownership::{CONTENTS, IDENTITY, STATE, find_foreign, lock, read_identity},
    space::capacity::size_of_tree,
};
use std::{fs, io, path::Path};

const SETTING_ASIDE: &str = "setting-aside";
const SET_ASIDE: &str = "set-aside-";

/// Moves the store in `directory` to `directory/set-aside-N`, so that it next opens as empty.
/// Refuses if anything that is not the store's would move with it.
///
/// The decision is durable on return. If the store is still open, or the process dies half way,
/// the next open does the moving.
pub fn set_aside(directory: impl AsRef<Path>) -> Result<(), OpenError> {
    let directory = &*DirectoryHandle::open(directory.as_ref())?;
    if read_identity(&directory.join(IDENTITY))?.is_none() {
        return Err(io::Error::other("it holds no store").into());
    }
    for name in CONTENTS {
        if let Some(found) = find_foreign(directory, name)? {
            return Err(OpenError::Entangled { found: with_names(found.display()).into() });
        }
    }
    fs::create_dir_all(directory.join(SETTING_ASIDE))?;
    sync_directory(directory)?;
    if let Some(_lock) = lock(directory)? {
        finish(directory)?;
    }
    Ok(())
}

/// Does the moving, if it has been decided on.
pub(crate) fn finish(path: &Path) -> io::Result<()> {
    let target = path.join(SETTING_ASIDE);
    let has_identity = |path: &Path| read_identity(&path.join(IDENTITY)).map(|text| text.is_some());
    if !target.try_exists()? || !(has_identity(path)? || has_identity(&target)?) {
        return Ok(());
    }
    for name in CONTENTS {
        if path.join(name).try_exists()? {
            fs::rename(path.join(name), target.join(name))?;
        }
    }
    sync_directory(&target)?;
    sync_directory(path)?;
    let last = names(path)?.iter().filter_map(|name| number(name)).max().unwrap_or(0);
    fs::rename(target, path.join(format!("{SET_ASIDE}{}", last + 1)))?;
    sync_directory(path)
}

/// About what the store in `directory` has yet to grow by, if it replaces one that was set aside.
pub(crate) fn rebuild_bytes(directory: &Path) -> io::Result<Option<u64>> {
    let state_bytes = |store: &Path| size_of_tree(&store.join(STATE));
    let last = names(directory)?.into_iter().filter_map(|name| Some((number(&name)?, name))).max();
    Ok(last
        .map(|(_, name)| state_bytes(&directory.join(name)).saturating_sub(state_bytes(directory))))
}

/// Deletes what was set aside in `directory`, except where anything else has been added.
pub(crate) fn delete(
    directory: &Path,
    is_urgent: bool,
    give_up: &dyn Fn() -> bool,
) -> io::Result<()> {
    for name in names(directory)?.iter().filter(|name| number(name).is_some()) {
        let path = directory.join(name);
        if !holds_only_a_store(&path)? {
            tracing::warn!(path = %with_names(path.display()), "keeping this, since it holds other files too");
            continue;
        }
        // The identity goes last, so that a deletion that is cut short can be taken up again.
        for part in CONTENTS.map(|name| path.join(name)).iter().chain([&path]) {
            if part.try_exists()? && !give_up() {
                match is_urgent && part.is_dir() {
                    true => fs::remove_dir_all(part)?,
                    false => remove_slowly(part, give_up)?,
                }
            }
        }
    }
    Ok(())
}

/// The N of a directory that is named `set-aside-N`.
pub(crate) fn number(name: &str) -> Option<u64> {
    name.strip_prefix(SET_ASIDE)?.parse().ok()
}

fn holds_only_a_store(path: &Path) -> io::Result<bool> {
    if !fs::symlink_metadata(path)?.is_dir() || read_identity(&path.join(IDENTITY))?.is_none() {
        return Ok(false);
    }
    for name in names(path)? {
        if find_foreign(path, &name)?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}
