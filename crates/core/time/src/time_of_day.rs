//! The cluster clock, as the rest of the node reads it.

use crate::{WallTime, offset::Offset};
use quillmark_model::Moment;

/// What this node takes the time to be. It changes only when some clock steps, and runs on by the monotonic clock.
///
/// Where the machine's `own` wall clock is within a second of the cluster's, that is used, since it is the more exact.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct TimeOfDay {
    pub(crate) agreed: Option<Offset>,
    pub(crate) write_time: Option<Offset>,
    /// What its own clock was when it was last compared with others.
    pub(crate) compared: Option<Offset>,
    pub(crate) is_overdue: bool,
    pub(crate) trouble: Option<ClockTrouble>,
}

/// A disagreement that has lasted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClockTrouble {
    /// This node's clock is later than the cluster's.
    Ahead,
    /// It is earlier.
    Behind,
    /// Nothing says which of the clocks is right.
    Disputed,
}

impl TimeOfDay {
    /// The time by which deadlines are set and judged.
    #[inline]
    pub fn for_deadlines(self, now: Moment, own: WallTime) -> WallTime {
        let offset = Offset::of(own, now);
        let Some(agreed) = self.agreed.filter(|it| !it.agrees_with(offset)) else { return own };
        // A machine that wakes must run nothing late. So a step ahead is believed until it has been compared.
        let step = self.compared.and_then(|it| offset.step_since(it)).unwrap_or(0);
        Offset(agreed.0.saturating_add(step)).min(offset).max(agreed).at(now)
    }

    /// The time by which writes are dated. There is none until the node has the cluster clock.
    #[inline]
    pub fn write_time(self, now: Moment, own: WallTime) -> Option<WallTime> {
        self.write_time
            .map(|it| if it.agrees_with(Offset::of(own, now)) { own } else { it.at(now) })
    }

    /// A time that the cluster clock has reached in both senses, whatever this machine's own shows.
    pub fn reached(self, now: Moment) -> Option<WallTime> {
        Some(self.agreed?.min(self.write_time?).at(now))
    }

    /// Whether no other clock has yet borne this node's out, or overruled it.
    pub fn is_unchecked(self) -> bool {
        self.agreed.is_none()
    }

    /// Whether there is a [`write_time`](Self::write_time).
    pub fn has_write_time(self) -> bool {
        self.write_time.is_some()
    }

    /// Why this node dates no write, once that has lasted.
    pub fn write_refusal(self) -> Option<&'static str> {
        self.is_overdue.then_some(
            "it refuses writes, since too few clocks agree to date them; \
             set any wrong ones, or start more nodes",
        )
    }

    /// What an operator should be told.
    pub fn trouble(self) -> Option<ClockTrouble> {
        self.trouble
    }
}

impl ClockTrouble {
    /// In words.
    pub fn complaint(self) -> &'static str {
        match self {
            ClockTrouble::Ahead => {
                "its clock is ahead of the cluster's, so it goes by that; set it"
            }
            ClockTrouble::Behind => "its clock is behind the cluster's, so it goes by that; set it",
            ClockTrouble::Disputed => {
                "its clock differs from others, and no majority agrees; set them"
            }
        }
    }
}
