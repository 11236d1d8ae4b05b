//! Replicas have no ticks. This decides which of them must look at a change, and when.

pub(crate) mod changes;
pub(crate) mod publisher;
pub(crate) mod scan;
pub(crate) mod sweep;
