//! Accepting connections, and choosing the thread that serves each.

mod absence;
mod answers;
pub(crate) mod backlog;
pub(crate) mod caller;
pub(crate) mod cross_site;
mod directness;
mod frames;
mod http1;
mod http2;
mod inflow;
pub(crate) mod listener;
pub(crate) mod places;
pub(crate) mod roll_call;
pub(crate) mod round_trip;
pub(crate) mod seat;

type Failure = Box<dyn std::error::Error + Send + Sync>;

const STREAMS_PER_CONNECTION: u32 = 1_024;
pub(crate) const EXECUTE_PATH: &str = "/quillmark.v1.Ledger/Execute";
pub(crate) const PIPELINE_PATH: &str = "/quillmark.v1.Ledger/Pipeline";
