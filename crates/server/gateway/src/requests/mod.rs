//! A request's way in, from its frame to the node.

pub(crate) mod deadline;
pub(crate) mod execute;
mod forwarding_queue;
pub(crate) mod ingress;
pub(crate) mod outline;
pub(crate) mod pipeline;
pub(crate) mod redirect_policy;
mod replica_set_quota;
mod routes;
pub(crate) mod service;
mod stalls;
pub(crate) mod wire;
