//! The coordinator's thread, and the other threads' handle on it.

mod driver;
mod handle;
mod set_aside;

pub(crate) use driver::Driver;
pub(crate) use handle::{Control, Mailbox, Report};
