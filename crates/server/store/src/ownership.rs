//! Tells a store's own files from anyone else's, which are never changed, moved or deleted.

use crate::files::names;
use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

pub(crate) const SEGMENT_EXTENSION: &str = ".entries";
pub(crate) const IDENTITY: &str = "identity";
pub(crate) const NEW_IDENTITY: &str = "identity.new";
pub(crate) const LOG: &str = "log";
pub(crate) const STATE: &str = "state";
pub(crate) const SPOOL: &str = "spool";
/// The extension of the log's files.
pub(crate) const LOG_EXTENSION: &str = "commits";
/// A file of the log that is being deleted.
pub(crate) const DISCARDED: &str = "discarded";
pub(crate) const SYNCED_MARKER: &str = "receipt";
/// What a file system keeps at its top.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";
/// How the name of a file begins until the state store has taken it in.
pub(crate) const INCOMING: &str = "INCOMING-";
/// How the name of a deleted table begins, while it waits to be overwritten or freed.
pub(crate) const SPARE: &str = "SPARE-";
/// All that a store has at the top of its directory.
pub(crate) const CONTENTS: [&str; 5] = [SPOOL, LOG, STATE, NEW_IDENTITY, IDENTITY];
/// How the name of the empty file begins that ties a lane or a state store to its identity.
pub(crate) const MARKER: &str = "part-of-";

/// The text of the identity file at `path`, if there is one and a store wrote it. It has two
/// signs, so that damage to one of them still shows as damage.
pub(crate) fn read_identity(path: &Path) -> io::Result<Option<String>> {
    let text = match fs::read(path) {
        Ok(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
        Err(error) => match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::IsADirectory => {
                return Ok(None);
            }
            _ => return Err(error),
        },
    };
    let names_format = text.lines().next().and_then(|line| line.strip_prefix("quillmark "));
    let is_own = names_format.is_some_and(is_number) || text.contains("\nlanes ");
    Ok(is_own.then_some(text))
}

/// The first thing at or under `directory/name` that a store did not put there. Links and mount
/// points count, since what lies behind them is not in `directory`.
pub(crate) fn find_foreign(directory: &Path, name: &str) -> io::Result<Option<PathBuf>> {
    search(directory, &[name], fs::metadata(directory)?.dev())
}

fn search(root: &Path, steps: &[&str], device: u64) -> io::Result<Option<PathBuf>> {
    let path = root.join(steps.iter().collect::<PathBuf>());
    let metadata = match fs::symlink_metadata(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        metadata => metadata?,
    };
    let is_directory = metadata.is_dir() && metadata.dev() == device;
    let is_own = match *steps {
        [SPOOL | LOG | STATE] => is_directory,
        [LOG, lane] => is_directory && is_number(lane),
        [IDENTITY | NEW_IDENTITY] => metadata.is_file(),
        [LOG, _, name] => metadata.is_file() && is_lane_file(name),
        [STATE, name] => metadata.is_file() && is_state_file(name),
        [SPOOL, name] => {
            metadata.is_file() && name.strip_suffix(SEGMENT_EXTENSION).is_some_and(is_number)
        }
        _ => false,
    };
    if !is_own {
        return Ok(Some(path));
    }
    for name in if is_directory { names(&path)? } else { Vec::new() } {
        if let Some(found) = search(root, &[steps, &[&name]].concat(), device)? {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// Whether `name` is one that the log gives to its files of this kind.
pub(crate) fn is_log_file(name: &str, extension: &str) -> bool {
    name.split_once('.').is_some_and(|(stem, rest)| {
        rest == extension && stem.len() == 16 && stem.bytes().all(|byte| byte.is_ascii_hexdigit())
    })
}

pub(crate) fn is_lane_file(name: &str) -> bool {
    matches!(name, SYNCED_MARKER | DISCARDED)
        || name.starts_with(MARKER)
        || is_log_file(name, LOG_EXTENSION)
        || is_earlier_log_file(name)
}

pub(crate) fn is_earlier_log_file(name: &str) -> bool {
    name == "LOCK" || ["raftlog", "rewrite", "spare"].iter().any(|kind| is_log_file(name, kind))
}

pub(crate) fn is_state_file(name: &str) -> bool {
    matches!(name, "CURRENT" | "IDENTITY" | "LOCK" | "LOG")
        || [MARKER, INCOMING, SPARE, "MANIFEST-", "OPTIONS-", "LOG.old."]
            .iter()
            .any(|start| name.starts_with(start))
        || matches!(name.split_once('.'), Some((stem, "sst" | "log" | "dbtmp")) if is_number(stem))
}

pub(crate) fn is_number(text: &str) -> bool {
    text.parse::<u64>().is_ok()
}

/// Locks a directory, unless another process has.
pub(crate) fn lock(path: &Path) -> io::Result<Option<File>> {
    let directory = File::open(path)?;
    match directory.try_lock() {
        Ok(()) => Ok(Some(directory)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Drawn at random for each store, and written into its log and its state store.
pub(crate) type StoreId = u64;
