//! An actor scheduler, like TiKV's batch system: very many small state machines, called groups,
//! share a few threads fairly.
//!
//! Each group has a key, a state and a mailbox. A [`Router`] delivers mail; a [`Pool`] of workers
//! takes ready groups in batches and gives each a bounded turn with a [`Handler`].
//!
//! - One worker owns a group at a time, and mail is read in the order it was sent.
//! - Groups that have used little lately go first. Hot ones share the rest evenly, and are
//!   guaranteed a part.
//! - A group that has used up its turn goes back to the shared queue. It never stays with its worker.
//! - Some workers may be [`Lane`]s, which also do the I/O, and run quiet groups with no hand-off.
//! - A group with no mail and no timer costs no time, and an idle pool never wakes.

mod buffers;
mod busy_time;
mod config;
mod delivery;
mod dispatcher;
mod inbox;
mod lane;
mod lane_queue;
mod mail_priority;
mod mailbox;
#[cfg(test)]
mod model_check;
mod pool;
mod ready;
mod router;
mod shared;
mod slot;
mod sync;
mod table;
mod time;
mod timers;
mod usage;
mod worker;
mod worker_role;

pub use busy_time::BusyTime;
pub use config::Config;
pub use delivery::Delivery;
pub use inbox::Inbox;
pub use lane::{Lane, current_lane};
pub use mail_priority::MailPriority;
pub use pool::Pool;
pub use router::Router;
pub use table::{prefetch, prefetch_from};
pub use worker::Handler;
pub use worker_role::WorkerRole;
