//! A reply's way out.

pub(crate) mod answer;
pub(crate) mod queue;
pub(crate) mod ticket;
