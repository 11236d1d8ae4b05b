//! What can go wrong: a refusal at start-up, or the end of the process after it.

use quillmark_model::NodeId;
use std::{
    fmt::Display,
    io::{self, Write},
};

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
    #[error("the data directory holds {found:?} and is not Quillmark's: choose an empty directory")]
    Foreign { found: String },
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
        OpenError::Damaged(how.to_string())
    }
}

impl From<rocksdb::Error> for OpenError {
    fn from(error: rocksdb::Error) -> OpenError {
        use rocksdb::ErrorKind::{Corruption, InvalidArgument, NotFound};
        let missing_file = error.as_ref().contains("No such file");
        if missing_file || matches!(error.kind(), Corruption | InvalidArgument | NotFound) {
            return OpenError::damaged(format_args!("state store: {error}"));
        }
        OpenError::Io(io::Error::other(error))
    }
}

impl From<raft_engine::Error> for OpenError {
    fn from(error: raft_engine::Error) -> OpenError {
        match error {
            raft_engine::Error::Io(error) if error.kind() != io::ErrorKind::InvalidData => {
                OpenError::Io(error)
            }
            raft_engine::Error::Other(error) => OpenError::Io(io::Error::other(error)),
            error => OpenError::damaged(format_args!("log: {error}")),
        }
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

/// Stops the process. After a failed sync the kernel may have dropped the dirty pages, so trying
/// again could acknowledge data that is gone.
pub(crate) fn fatal(action: &str, error: impl Display) -> ! {
    // Standard error may be on the very disk that failed.
    let _ = writeln!(
        io::stderr(),
        "fatal: could not {action}: {error}. The node is stopping, and its peers carry on. If the \
         disk is full, free some space and start the node again. If the disk or its data is \
         damaged, start the node on an empty directory, and its peers will rebuild it."
    );
    // SAFETY: `_exit` has no preconditions. Unlike `exit`, it does not destroy RocksDB's globals
    // under threads that still use them.
    #[allow(unsafe_code)]
    unsafe {
        libc::_exit(FATAL_EXIT_CODE)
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
