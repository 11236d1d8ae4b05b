//! Which clocks count, and what most of them say.
//!
//! The clocks that a node hears may be a few that are wrong alike. So those that it does not hear count too, until they are excused.

use super::agree;
use quillmark_model::Moment;
use std::time::Duration;

/// Once a node hears one clock, it hears within this time all others that run and can reach it.
pub(super) const ROLL_CALL: Duration = Duration::from_secs(5);
/// How often it looks at whom it can do without, from then on.
const REVIEW: Duration = Duration::from_secs(1);

/// The unheard clocks that do not count.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Excused {
    /// So many are of disks that the cluster has shut out.
    pub shut_out: usize,
    /// Whether some group could serve without any of them. A boot then takes its first present from the others.
    pub all_at_first: bool,
}

/// The origins between which the true one lies, if most clocks are right.
#[derive(Debug, Clone, Copy)]
pub(super) struct Interval {
    /// Most clocks have reached this.
    pub(super) earliest: i64,
    /// Most have not passed this.
    pub(super) latest: i64,
}

impl Interval {
    /// That of the sorted `clocks`, beside so many that are `unheard`. It takes most of them all, and two at least.
    pub(super) fn of_most(clocks: &[i64], unheard: usize) -> Option<Interval> {
        Interval::of(clocks, 2.max((clocks.len() + unheard) / 2 + 1))
    }

    /// The same, if so many make a `quorum`.
    pub(super) fn of(clocks: &[i64], quorum: usize) -> Option<Interval> {
        let earliest = *clocks.get(clocks.len().checked_sub(quorum)?)?;
        Some(Interval { earliest, latest: clocks[quorum - 1] })
    }

    /// It begins at `origin`, if that is no further ahead than clocks which agree may be.
    pub(super) fn favour(self, origin: i64) -> Interval {
        match agree(self.earliest, origin) {
            true => {
                Interval { earliest: self.earliest.max(origin), latest: self.latest.max(origin) }
            }
            false => self,
        }
    }

    pub(super) fn is_narrow(self) -> bool {
        agree(self.earliest, self.latest)
    }

    pub(super) fn nearest(self, origin: i64) -> i64 {
        origin.clamp(self.earliest, self.latest)
    }
}

/// The wait for further clocks, while those that are heard leave the time open.
#[derive(Debug, Default)]
pub(super) struct RollCall {
    /// `None` until it is over.
    pub(super) excused: Option<Excused>,
    most_heard: usize,
    last_heard: usize,
    review_at: Option<Moment>,
}

impl RollCall {
    pub(super) fn hear(&mut self, clocks: usize, is_open: bool, now: Moment) {
        if clocks > self.most_heard || !is_open {
            *self = RollCall { most_heard: clocks, ..RollCall::default() };
        }
        // The clocks that are unheard now may not be those that were shut out at the last review.
        if let Some(excused) = self.excused.as_mut().filter(|_| clocks != self.last_heard) {
            excused.shut_out = 0;
        }
        self.last_heard = clocks;
        if is_open {
            self.review_at.get_or_insert(now + ROLL_CALL);
        }
    }

    pub(super) fn review(&mut self, now: Moment, excused: impl FnOnce() -> Excused) {
        if self.review_at.is_some_and(|at| at <= now) {
            (self.excused, self.review_at) = (Some(excused()), Some(now + REVIEW));
        }
    }
}
