//! The verdict on the clocks, as the rest of the node reads it.

use super::TOLERANCE_MICROS;
use quillmark_model::Moment;

/// What this node takes the time of day to be.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct TimeOfDay {
    /// The origin that most clocks agree on.
    pub(super) agreed: Option<i64>,
    /// Whether its own clock is not among those.
    pub(super) is_overruled: bool,
    /// That of the present, or until there is one, the latest that most clocks have reached.
    pub(super) steady: Option<i64>,
    /// The origin that it goes by, while a majority of it and all its neighbours are heard to agree with that.
    pub(super) of_majority: Option<i64>,
    pub(super) has_present: bool,
    pub(super) is_present_overdue: bool,
    pub(super) is_doubtful: bool,
    pub(super) trouble: Option<ClockTrouble>,
}

/// A disagreement that has lasted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClockTrouble {
    /// This node's clock is later than most.
    Ahead,
    /// It is earlier than most.
    Behind,
    /// Nothing says which of the clocks is right.
    Disputed,
}

impl TimeOfDay {
    /// The time by which deadlines are judged, given both of the node's own clocks.
    pub fn unix_micros(self, now: Moment, own: u64) -> u64 {
        match self.agreed.map(|origin| now.0.saturating_add_signed(origin)) {
            // A clock that has just gone back must run nothing late before that is noticed.
            Some(agreed) if self.is_overruled || own < agreed.saturating_sub(TOLERANCE_MICROS) => {
                agreed
            }
            _ => own,
        }
    }

    /// The time that ledger time follows, given that of [`Self::unix_micros`].
    ///
    /// That cannot be undone. So it goes no further than most clocks have, and is 0 until this boot has heard enough of them.
    /// It follows a step ahead only after [`STEP_PROBATION`](quillmark_model::STEP_PROBATION).
    pub fn steady_unix_micros(self, now: Moment, unix_micros: u64) -> u64 {
        let steady = self.steady.map_or(0, |origin| now.0.saturating_add_signed(origin));
        if unix_micros.abs_diff(steady) > TOLERANCE_MICROS { steady } else { unix_micros }
    }

    /// The time that a majority of this node and all its neighbours agree on at present, without a step ahead that is
    /// on probation. `None` while clocks are unmeasured or disputed, or no majority is heard.
    ///
    /// It rests on the monotonic clock alone, so no step that has yet to be noticed moves it.
    pub fn agreed_unix_micros(self, now: Moment) -> Option<u64> {
        let agreed = now.0.saturating_add_signed(self.of_majority?);
        Some(self.steady_unix_micros(now, agreed).min(agreed))
    }

    /// Whether this boot has yet to hear a clock that bears out its own or overrules it, though it should.
    pub fn is_doubtful(self) -> bool {
        self.is_doubtful
    }

    /// Whether enough clocks have borne out the [steady time](Self::steady_unix_micros) for writes to be dated by it.
    pub fn has_present(self) -> bool {
        self.has_present
    }

    /// Why this node dates no write, once it has heard every clock in reach, and those are not enough.
    pub fn want_of_present(self) -> Option<&'static str> {
        self.is_present_overdue.then_some(match self.trouble {
            Some(_) => "it refuses writes, since the clocks are too far apart to date them; set the wrong ones, or start another node",
            None => "it refuses writes, since too few of the cluster's clocks agree to date them; set any wrong ones, or start more nodes",
        })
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
                "its clock is ahead of most others, so it goes by theirs; set it"
            }
            ClockTrouble::Behind => "its clock is behind most others, so it goes by theirs; set it",
            ClockTrouble::Disputed => {
                "its clock differs from others, and no majority agrees; set them"
            }
        }
    }
}
