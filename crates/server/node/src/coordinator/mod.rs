//! The thread of the transaction coordinator.
//!
//! It reads and writes the *step links* itself, so a step meets no other thread between two
//! coordinators. They are connections to the peer port, where no client has a place. Where none
//! works, steps take the main link.

mod driver;
mod findings;
mod frames;
mod handle;
mod links;
mod main_link;
mod outbox;
mod step_link;

pub(crate) use driver::run;
pub(crate) use frames::Label;
pub(crate) use handle::{Handle, Mail};
