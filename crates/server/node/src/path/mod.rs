//! The threads that a write passes through. Each calls the wiring, which reaches the next by `io`.
//!
//! ```text
//! poller -+-> synced (the log's thread) -+-> poller (-> appliers, if it must wait)
//!         +-> peers  (second pollers)   -+
//! ```
//!
//! For a hot group, read "the other `workers`" for "poller".

mod appliers;
mod beat;
mod cores;
mod io;
mod mailboxes;
mod peers;
pub(crate) mod poller;
mod priority;
mod synced;
mod wakeup;
mod workers;

pub(crate) use appliers::ApplyWorker;
pub(crate) use mailboxes::{Appliers, Mailboxes, Waiter};
pub(crate) use peers::Peers;
pub(crate) use synced::Synced;
pub(crate) use wakeup::Wakeup;
pub(crate) use workers::Worker;
