//! Which peers are alive, and on which disks.
//!
//! Liveness is judged once per pair of nodes, so that no group needs a tick. The same heartbeats
//! carry the handshake that tells a peer's present boot from its earlier ones, and show which
//! node limps. Nothing here reads a clock or does I/O.

mod backoff;
mod client_port;
mod fitness;
mod flaps;
mod frame_filter;
mod heartbeat;
mod limp;
mod liveness_snapshot;
mod monitor;
mod peer;
mod redials;
mod round_trips;
mod strain;

pub use fitness::{DiskReport, Duty, Fitness};
pub use frame_filter::FrameFilter;
pub use heartbeat::Heartbeat;
pub use limp::Symptom;
pub use liveness_snapshot::{Health, LinkQuality, LivenessSnapshot, Sighting};
pub use monitor::Monitor;
pub use redials::Redials;
pub use strain::{ReadTimes, StoreReport, StrainGauge};

use std::time::Duration;

/// The time between heartbeats whose content has not changed, give or take a tenth.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// How long a peer may be silent before it is suspected.
pub const SUSPICION: Duration = Duration::from_millis(500);
/// How long a node that has come back is handed no leaderships.
pub const SETTLING: Duration = Duration::from_secs(3);
