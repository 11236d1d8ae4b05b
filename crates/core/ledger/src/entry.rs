//! The entries of a group's log: how they are built, checked, and read where they lie.

mod batch;
mod command;
mod op;
mod write;

pub(crate) use batch::Writes;
pub use batch::{Batch, Oversized};
pub(crate) use command::{Body, Opened};
pub use command::{Command, Decoded, EntryHeader};
pub(crate) use op::OpRef;
pub use write::Write;
