//! Keeps room for the quiet load that the node was serving promptly a moment ago.
//!
//! If the delay grows though that load has not, the cause is elsewhere, such as a disk's slow spell. Refusals would
//! not shorten it, and [trials](super::probing) of a larger window take too long to spare them.

use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(50);
/// The times in which the two averages forget all but 1/e.
const RECENT_MEMORY: Duration = Duration::from_millis(200);
const USUAL_MEMORY: Duration = Duration::from_secs(2);
/// A load that is more than so many times the usual one has grown.
const GROWN: f64 = 1.15;
/// The room carries the usual load at this delay.
const TOLERATED_DELAY: Duration = Duration::from_millis(100);
/// A longer delay shows that the node can no longer carry that load, and no room is kept.
const LONGEST_DELAY: Duration = Duration::from_millis(150);

pub(super) struct UsualLoad {
    since: Instant,
    /// Quiet requests since then, refused ones included.
    asked: u32,
    /// In requests a second.
    recent: f64,
    usual: f64,
    room: u64,
}

impl UsualLoad {
    pub(super) fn new(since: Instant) -> UsualLoad {
        UsualLoad { since, asked: 0, recent: 0.0, usual: 0.0, room: 0 }
    }

    /// Counts a quiet request. Returns how many requests such may fill the node to, whatever the window.
    pub(super) fn add(&mut self) -> u64 {
        self.asked = self.asked.saturating_add(1);
        self.room
    }

    /// While the node is not prompt, the usual load may only fall.
    pub(super) fn advance(&mut self, is_prompt: bool, delay: Duration, now: Instant) {
        let length = now - self.since;
        if length < INTERVAL {
            return;
        }
        let rate = f64::from(self.asked) / length.as_secs_f64();
        let averaged =
            |old: f64, memory| rate + (old - rate) * (-length.div_duration_f64(memory)).exp();
        self.recent = averaged(self.recent, RECENT_MEMORY);
        if is_prompt || self.recent * GROWN < self.usual {
            self.usual = averaged(self.usual, USUAL_MEMORY);
        }
        let is_kept = self.recent <= self.usual * GROWN && delay <= LONGEST_DELAY;
        self.room = if is_kept { (self.usual * TOLERATED_DELAY.as_secs_f64()) as u64 } else { 0 };
        (self.since, self.asked) = (now, 0);
    }
}
