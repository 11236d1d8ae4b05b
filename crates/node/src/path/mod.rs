//! The way of a write, one file per stop:
//!
//! ```text
//! door -> workers -+-> synced (the log's thread) -+-> workers -> appliers -> reply
//!                  +-> peers  (the mesh)         -+
//! ```

mod appliers;
mod door;
mod peers;
mod synced;
mod workers;

pub(crate) use appliers::{Appliers, ApplyWorker};
pub(crate) use door::Waiter;
pub(crate) use peers::Peers;
pub(crate) use synced::{AfterSync, Synced};
pub(crate) use workers::{Replicas, Worker};
