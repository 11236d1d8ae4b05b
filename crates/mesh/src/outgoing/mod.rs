//! The sending side of a link.
//!
//! Each connection has one [`Writer`](writer::Writer), and whoever holds it may write. While there
//! is a backlog, or the socket is full, that is the link's task. Otherwise the writer lies in the
//! [`Link`]. A caller that finds the link idle writes a frame itself, which saves waking a thread.

mod alarm;
mod link;
mod task;
mod writer;

pub(crate) use link::Link;
