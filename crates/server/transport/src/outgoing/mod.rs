//! The sending side of a link. Callers fill its outbox, and a flush or its task, in `dialer`, writes the frames.

mod direct_writer;
mod link;
mod return_path;
mod writer;

pub(crate) use link::Link;
pub(crate) use return_path::{ReturnPath, ReturnPaths};
pub(crate) use writer::Writer;
