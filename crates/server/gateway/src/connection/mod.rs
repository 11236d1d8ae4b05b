//! Accepting connections, and choosing the thread that serves each.

mod absence;
pub(crate) mod backlog;
pub(crate) mod caller;
pub(crate) mod cross_site;
mod frames;
pub(crate) mod listener;
pub(crate) mod roll_call;
pub(crate) mod round_trip;
pub(crate) mod seat;

pub(crate) const EXECUTE_PATH: &str = "/quillmark.v1.Ledger/Execute";
pub(crate) const PIPELINE_PATH: &str = "/quillmark.v1.Ledger/Pipeline";
