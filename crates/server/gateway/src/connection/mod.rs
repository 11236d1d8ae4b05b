//! Accepting connections, and choosing the thread that serves each.

pub(crate) mod backlog;
pub(crate) mod caller;
pub(crate) mod cancellation_check;
pub(crate) mod cross_site;
mod frames;
mod http1;
mod http2;
mod inflow;
pub(crate) mod listener;
mod ping_ack;
mod proxy_detection;
pub(crate) mod round_trip;
pub(crate) mod slots;
pub(crate) mod thread_assignment;
mod unread_time;

type Failure = Box<dyn std::error::Error + Send + Sync>;

const STREAMS_PER_CONNECTION: u32 = 1_024;
pub(crate) const EXECUTE_PATH: &str = "/quillmark.v1.Ledger/Execute";
pub(crate) const PIPELINE_PATH: &str = "/quillmark.v1.Ledger/Pipeline";
