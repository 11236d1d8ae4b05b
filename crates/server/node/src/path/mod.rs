//! The threads that a write passes through. Each calls the runtime crate, which reaches the next by
//! `io`.
//!
//! ```text
//! lane -+-> the log's thread -> synced -+-> lane (-> appliers, if it must wait)
//!       +-> peers (their lanes)        -+
//! ```
//!
//! A hot group's turns are on the other `workers`.

mod appliers;
mod core_migration;
mod crowding;
mod deferred_turns;
mod io;
pub(crate) mod lane;
mod lanes;
mod mailboxes;
mod output;
mod peers;
mod poll_interval;
mod port;
mod priority;
mod synced;
mod workers;

pub(crate) use appliers::ApplyWorker;
pub(crate) use lanes::{Lanes, lanes_among};
pub(crate) use mailboxes::{Appliers, Mailboxes, Waiter};
pub(crate) use peers::Peers;
pub(crate) use synced::{Awaited, Synced};
pub(crate) use workers::Worker;
