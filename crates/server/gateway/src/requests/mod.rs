//! A request's way in, from its frame to the node.

pub(crate) mod deadline;
pub(crate) mod execute;
mod fates;
pub(crate) mod ingress;
pub(crate) mod outline;
pub(crate) mod pipeline;
pub(crate) mod redirect_policy;
mod routes;
mod search_room;
pub(crate) mod service;
mod stalls;
pub(crate) mod wire;
