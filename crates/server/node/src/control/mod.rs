//! The control plane's thread, and the other threads' handle on it.

mod client_ports;
mod driver;
mod handle;
mod map_freshness;
mod set_aside;

pub(crate) use client_ports::ClientPorts;
pub(crate) use driver::{Driver, MIN_LEADING_HEADROOM_BYTES};
pub(crate) use handle::{Control, Mailbox, Report};
