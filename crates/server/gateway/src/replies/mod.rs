//! A reply's way out.

pub(crate) mod answer;
mod batch;
pub(crate) mod queue;
pub(crate) mod ticket;
