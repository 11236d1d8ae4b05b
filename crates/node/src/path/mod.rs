//! The way of a write, one file per stop:
//!
//! ```text
//! clients -> workers -+-> synced (the log's thread) -+-> workers -> appliers -> clients
//!                     +-> peers  (the mesh)         -+
//! ```

mod appliers;
mod clients;
mod peers;
mod synced;
mod workers;

pub(crate) use appliers::{Appliers, ApplyWorker};
pub(crate) use clients::Waiter;
pub(crate) use peers::Peers;
pub(crate) use synced::{AfterSync, Synced};
pub(crate) use workers::{Mailboxes, Worker};
