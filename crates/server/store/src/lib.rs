//! Everything a node keeps under its data directory.
//!
//! The [`Log`] is one write-ahead log for all groups, with one batch and one sync for each group
//! commit. It is read only at start-up. The [`State`] store holds what committed entries were
//! applied to, and has no log of its own. In the background, a checkpointer folds the log into one
//! record per group, drops what has been applied, and saves the rest in the state store. Once that
//! is flushed, the log is truncated. Starting up is reading the checkpoint and replaying the rest
//! of the log.
//!
//! The two halves are checked against each other. Each log batch says how far the state store had
//! got, by flushes and incoming copies alike, and each flush says how far the log had been synced.
//! So neither can go back in time without the other showing it.
//!
//! Apart from both, the [`Spool`] keeps committed entries for members that lag.
//!
//! The log and the state store's catalogue each have a module `compat`, with the code for earlier
//! releases' data.

mod checkpoint;
mod descriptors;
mod directory;
mod directory_handle;
mod error;
mod files;
mod first_start;
mod log;
mod log_erasure;
mod options;
mod ownership;
mod recovery;
mod signal;
mod space;
mod spool;
mod start_over;
mod state;
mod store;

pub use descriptors::Descriptors;
pub use directory::AUDIT_LOG;
pub use directory_handle::DirectoryHandle;
pub use error::{BadChunk, FATAL_EXIT_CODE, OpenError, Unreadable, exit_at_once};
pub use log::{Health, Job, Log, Sink, Write};
pub use options::{Options, Shelving};
pub use recovery::Recovered;
pub use space::DiskSpace;
pub use spool::Spool;
pub use start_over::set_aside;
pub use state::{
    AccountUsage, Arrivals, Borrowed, ChunkBuilder, Cleanup, Engine, Fault, Legacy, Mark, Marks,
    Origin, Shelved, SnapshotReader, Staging, State, Tables, Usage, Warming, decode_chunk,
    deletions_passed, disk_reads::reads_under_way,
};
pub use store::Store;
