//! What can go wrong: a refusal at start-up, or the end of the process after it.

use crate::directory_handle::with_names;
use quillmark_model::NodeId;
use quillmark_telemetry::last_words;
use std::{fmt::Display, io, path::PathBuf};

/// The exit code of a node whose disk has failed it (`EX_IOERR`).
pub const FATAL_EXIT_CODE: i32 = 74;

/// Why a data directory could not be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum OpenError {
    #[error("the data directory is in use: stop the other process, or choose another directory")]
    InUse,
    #[error(
        "the data directory belongs to node {owner}: start it with --id {owner}, or choose \
         another directory"
    )]
    OtherNode { owner: NodeId },
    #[error(
        "the data directory has format {found}, which this release cannot read: run the release \
         that wrote it"
    )]
    UnknownFormat { found: u32 },
    #[error(
        "the data directory holds {found:?} but no Quillmark identity file, so it has been left \
         alone: choose an empty directory"
    )]
    Foreign { found: String },
    #[error(
        "{part} in the data directory is a link to nothing: check the mounts, or make its target"
    )]
    Dangling { part: String },
    #[error(
        "{part}/ in the data directory is missing or belongs to another store, so nothing has been \
         changed: check the mounts. If it is lost for good, start the node on an empty directory, \
         and its peers will rebuild it"
    )]
    Incomplete { part: String },
    #[error(
        "the data must be set aside, but {} is a link, a mount point or not Quillmark's: move it \
         away, or start the node on an empty directory", found.display()
    )]
    Entangled { found: PathBuf },
    #[error(
        "the limit on open files is {limit}, and this node needs {needed} at the least: raise it, \
         with `ulimit -n` or LimitNOFILE"
    )]
    FewDescriptors { limit: usize, needed: usize },
    /// Damaged or inconsistent. After [`set_aside`](crate::set_aside) the directory opens as empty.
    #[error(
        "the data directory is damaged ({0}): check the disk, move the directory's contents away \
         and start the node again, and its peers will rebuild it"
    )]
    Damaged(String),
    #[error("the data directory cannot be used ({0}): check its permissions, disk and free space")]
    Io(#[from] io::Error),
}

impl OpenError {
    pub(crate) fn damaged(how: impl Display) -> OpenError {
        OpenError::Damaged(with_names(how))
    }
}

impl From<rocksdb::Error> for OpenError {
    fn from(error: rocksdb::Error) -> OpenError {
        // RocksDB reports some failures to read as corruption, with their cause in the text.
        let text = error.as_ref();
        let lacks_file = text.contains("No such file") || text.contains("does not exist");
        let is_corrupt =
            error.kind() == rocksdb::ErrorKind::Corruption && !text.contains("IO error");
        if lacks_file || is_corrupt {
            return OpenError::damaged(format_args!("state store: {error}"));
        }
        OpenError::Io(io::Error::other(with_names(error)))
    }
}

impl From<postcard::Error> for OpenError {
    fn from(error: postcard::Error) -> OpenError {
        OpenError::damaged(format_args!("unreadable record: {error}"))
    }
}

/// A piece of a snapshot that is not as it was sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a snapshot chunk is damaged")]
pub struct BadChunk;

/// Part of a copy cannot be read, or fails its checksum.
#[derive(Debug, thiserror::Error)]
#[error("{}", with_names(.0))]
pub struct Unreadable(pub(crate) rocksdb::Error);

/// Stops the process. After a failed sync the kernel may have dropped the dirty pages, so trying
/// again could acknowledge data that is gone.
pub(crate) fn fatal(action: &str, error: impl Display) -> ! {
    let error = with_names(error);
    last_words(&format!(
        "fatal: could not {action}: {error}. The node is stopping, and its peers carry on. If the \
         disk is full or was briefly away, put that right and start the node again. If its data is \
         damaged, start the node on an empty directory, and its peers will rebuild it.\n"
    ));
    exit_at_once(FATAL_EXIT_CODE)
}

/// Ends a process that has a store open. An ordinary exit would run RocksDB's exit handlers, which
/// wait for any compaction under way and destroy globals under threads that still use them.
pub fn exit_at_once(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    #[allow(unsafe_code)]
    unsafe {
        libc::_exit(code)
    }
}

/// For results whose failure leaves no right answer to give.
pub(crate) trait OrFatal<T> {
    fn or_fatal(self, action: &str) -> T;
}

impl<T, E: Display> OrFatal<T> for Result<T, E> {
    fn or_fatal(self, action: &str) -> T {
        self.unwrap_or_else(|error| fatal(action, error))
    }
}
