//! The failure detector: which peers are alive, and on which disks.
//!
//! Liveness is judged once per pair of nodes, so that no group needs a tick. The same heartbeats
//! carry the handshake that tells a peer's present incarnation from its earlier ones, and show
//! which node limps. Nothing here reads a clock or does I/O.

mod backoff;
mod backpressure;
mod client_port;
mod eligibility;
mod flaps;
mod frame_filter;
mod gray_failure;
mod heartbeat;
mod liveness_snapshot;
mod monitor;
mod peer;
mod redials;
mod round_trips;

pub use backpressure::{BackpressureGauge, ReadTimes, StoreReport};
pub use eligibility::{DiskReport, Duty, ReportedEligibility};
pub use frame_filter::FrameFilter;
pub use gray_failure::GrayFailureReason;
pub use heartbeat::Heartbeat;
pub use liveness_snapshot::{Health, LinkQuality, LivenessSnapshot, PeerStatus};
pub use monitor::Monitor;
pub use redials::Redials;

use std::time::Duration;

/// The time between heartbeats whose content has not changed, give or take a tenth.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// How long a peer may be silent before it is suspected.
pub const SUSPICION: Duration = Duration::from_millis(500);
/// How many times the peers' median a slow sync takes. If all disks are slow, none gives way.
const SLOW_FACTOR: u32 = 3;

/// How long a node that has come back is handed no leaderships.
pub const SETTLING: Duration = Duration::from_secs(3);
