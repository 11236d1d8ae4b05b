//! A fair batch system: very many small state machines, called groups, on a few threads.
//!
//! Each group has a key, a state and a mailbox. A [`Router`] delivers mail; a [`Pool`] of workers
//! takes ready groups in batches and gives each a bounded turn with a [`Handler`].
//!
//! - One worker owns a group at a time, and mail is read in the order it was sent.
//! - Groups that have used little lately go first. Hot ones share the rest evenly, and are
//!   guaranteed a part.
//! - A group with mail left goes back to the shared queue. It never stays with its worker.
//! - One worker may be a [`Poller`], which also does the I/O, and runs quiet groups with no hand-off.
//! - A group with no mail and no timer costs no time, and an idle pool never wakes.

mod busy_time;
mod config;
mod delivery;
mod dispatcher;
mod duty;
mod haste;
mod inbox;
mod mailbox;
#[cfg(test)]
mod model_check;
mod poller;
mod pool;
mod ready;
mod router;
mod seat;
mod shared;
mod sync;
mod table;
mod timers;
mod usage;
mod worker;

pub use busy_time::BusyTime;
pub use config::Config;
pub use delivery::Delivery;
pub use duty::Duty;
pub use haste::Haste;
pub use inbox::Inbox;
pub use poller::Poller;
pub use pool::Pool;
pub use router::Router;
pub use table::prefetch;
pub use worker::Handler;
