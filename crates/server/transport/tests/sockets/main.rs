//! The transport over real sockets.

mod both_ways;
mod bulk;
mod delivery;
mod failures;
mod harness;
mod refusals;
mod side_links;
