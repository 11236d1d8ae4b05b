//! The mesh over real sockets.

mod bulk;
mod delivery;
mod failures;
mod harness;
mod refusals;
