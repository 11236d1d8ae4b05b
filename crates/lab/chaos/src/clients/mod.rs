//! The clients. They use the bare gRPC stubs, so that no retry or redirect goes unrecorded.

mod conversation;
pub(crate) mod load;
mod names;
pub(crate) mod nodes;
mod pipeline;
pub(crate) mod routing;
pub(crate) mod sweeps;
pub(crate) mod wire;

pub(crate) use conversation::{Plan, converse};
pub(crate) use names::Names;
