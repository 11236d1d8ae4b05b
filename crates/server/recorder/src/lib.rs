//! The flight recorder. It is always on, and says where each slow request spent its time, and why.
//!
//! It is tail-based tracing, except that no trace context goes between nodes. A request carries only a few
//! times of its own, in a [`Trace`]. Each thread that requests wait for has a [`Meter`], which records its
//! *stalls*: the spans of its work that took far too long. So a fast request costs next to nothing.
//!
//! ```text
//! Meter -> stalls -+
//! Trace -> slow ---+-> Analyst <-> the analysts of the groups' other nodes
//! bulk ------------+      +-> Findings -> `quillmark slow`, metrics, the status page
//! ```
//!
//! The [`Analyst`] has a thread of its own. It fetches the peers' stalls, and lays them over the slow requests.

mod analyst;
mod baseline;
mod bulk;
mod exchange;
mod explain;
mod findings;
mod history;
mod inbox;
mod kernel;
mod meter;
mod pause;
mod stall;
mod time;
mod trace;

pub use analyst::{Analyst, Surroundings};
pub use bulk::{Bulk, note_bulk};
pub use exchange::is_recorder_note;
pub use explain::Members;
pub use findings::Findings;
pub use kernel::{ThreadClock, ThreadTimes};
pub use meter::Meter;
pub use stall::{Cause, Stage};
pub use trace::{Class, Kind, Outcome, SLOW, Trace};

use bytes::Bytes;
use inbox::Inbox;
use pause::PauseDetector;
use quillmark_proto::Reply;
use std::time::{Duration, Instant};

/// What a node's threads tell their recorder. No method blocks, and all that it keeps is bounded.
#[derive(Default)]
pub struct Recorder {
    inbox: Inbox,
    pauses: PauseDetector,
    findings: Findings,
}

impl Recorder {
    /// The longest that requests which this thread read at `arrived` can have lain in their socket,
    /// since it or the whole process was stalled just before.
    pub fn unread_before(&self, arrived: Instant) -> Duration {
        meter::stalled_before(arrived).max(self.pauses.paused_before(arrived))
    }

    /// Notes that a turn of `group` has taken requests, and yet sent nothing to its other members.
    pub fn note_held(&self, group: u64, now: Instant) {
        self.inbox.note_held(group, now);
    }

    /// Takes a request that [is slow](Trace::is_slow) as its `reply` leaves, `now`.
    #[cold]
    pub fn note_slow(&self, trace: Trace, reply: &Reply, now: Instant) {
        self.inbox.add_slow(trace, reply, now);
    }

    /// Takes a note from another node, for which [`is_recorder_note`] holds.
    pub fn hear(&self, from: u32, note: Bytes) {
        self.inbox.add_note(from, note, Instant::now());
    }

    /// What the analyst has made of it all.
    pub fn findings(&self) -> &Findings {
        &self.findings
    }
}
