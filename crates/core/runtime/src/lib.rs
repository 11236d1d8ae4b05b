//! What connects a node's replicas, log, appliers, peers and control plane.
//!
//! These are plain functions over the trait [`Io`], which the server and the simulator each
//! implement, so the simulator runs the code that ships. They hold no state and start no threads.
//! Whoever calls them decides on which thread each runs, and when.
//!
//! A write passes through them in this order:
//!
//! ```text
//! submit -> take_turn, flush -+-> (the log)  -> synced  -+-> take_turn, flush -> reply
//!                             +-> (the peers) -> receive -+
//! ```
//!
//! Beside the sync, each entry is drafted in [`apply`], and comes back as mail. So does a read that needs the disk.
//!
//! Off to the side are the control plane's [`control`], the [`loading`] of replicas at start-up,
//! ledger [`time`], [`transactions`], [`cuts`], the [`feed`], [`snapshots`], and the
//! [`export_check`] on copies.

mod appliers;
mod census;
mod clients;
pub mod control;
pub mod cuts;
pub mod expiry;
pub mod export_check;
pub mod feed;
pub mod forced_recovery;
mod io;
pub mod loading;
mod log;
mod payments;
mod peers;
mod replicas;
pub mod snapshots;
pub mod spool;
pub mod time;
pub mod transactions;
mod waiting;

pub use appliers::apply;
pub use census::census;
pub use clients::submit;
pub use io::{Handling, Io, Mail};
pub use log::synced;
pub use payments::Payments;
pub use peers::receive;
pub use replicas::{flush, take_turn};
pub use waiting::{AfterSync, Job, Waiter, Write};
