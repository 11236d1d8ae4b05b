//! The sending side of a link. Callers fill its outbox, and its task, in `dialer`, does all the writing.

mod link;
mod return_path;
mod writer;

pub(crate) use link::Link;
pub(crate) use return_path::{ReturnPath, ReturnPaths};
pub(crate) use writer::Writer;
