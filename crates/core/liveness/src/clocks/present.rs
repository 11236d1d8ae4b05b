//! The *present*: the time by which a node dates writes, and which ledger time follows.
//!
//! A date cannot be taken back, and the clocks that a node hears may be a few that are wrong alike. So a time becomes the
//! present only if most of the clocks that count bear it out. Those are the node's own and its neighbours', heard or not.
//! Failing that, the last present goes on by the monotonic clock. A boot that has had none dates no write.

use super::{TOLERANCE_MICROS, origin};
use quillmark_model::{FAR_AHEAD, Moment};
use std::time::Duration;

/// Once a node hears one neighbour, it hears within this time all others that run and can reach it.
pub(super) const ROLL_CALL: Duration = Duration::from_secs(5);
/// How often it looks at whom it can do without, from then on.
const REVIEW: Duration = Duration::from_secs(1);
const FAR_MICROS: i64 = FAR_AHEAD.as_micros() as i64;

/// The unheard clocks that do not count.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Excused {
    /// So many are of disks that the cluster has shut out.
    pub shut_out: usize,
    /// Whether some group could serve without any of them. A boot then takes its first present from the others.
    pub all_at_first: bool,
}

/// The origins of the clocks that a node hears.
pub(super) struct Heard {
    /// Its own is among them.
    pub(super) all: Vec<i64>,
    /// Those of neighbours that have kept to a present.
    pub(super) borne_out: Vec<i64>,
    /// The last that most of them have agreed on.
    pub(super) agreed: Option<i64>,
    /// Whether they have all just started, and have differed ever since.
    pub(super) are_deadlocked: bool,
}

#[derive(Debug, Default)]
pub(super) struct Present {
    origin: Option<i64>,
    /// Until there is one, what most clocks have reached, however far beyond it some are.
    reached: Option<i64>,
    /// The latest ledger time that this boot was told of as it began.
    ledger_unix_micros: u64,
    /// `None` until the roll call is over.
    excused: Option<Excused>,
    most_heard: usize,
    /// When to look at who is excused, while too few clocks would bear out the time if none were.
    review_at: Option<Moment>,
}

impl Present {
    /// The latest origin that ledger time may follow.
    pub(super) fn limit(&self) -> Option<i64> {
        self.origin.or(self.reached)
    }

    pub(super) fn exists(&self) -> bool {
        self.origin.is_some()
    }

    /// Whether there is none, though every clock in reach has been heard.
    pub(super) fn is_overdue(&self) -> bool {
        self.origin.is_none() && self.excused.is_some()
    }

    /// Whether there is a present, and a write that is dated by `origin` would not be far before it.
    pub(super) fn allows(&self, origin: i64) -> bool {
        self.origin.is_some_and(|it| it.saturating_sub(origin) <= FAR_MICROS)
    }

    /// Whether there is a present, and it is that of `origin`.
    pub(super) fn is(&self, origin: i64) -> bool {
        self.allows(origin) && self.origin >= Some(origin.saturating_sub(TOLERANCE_MICROS as i64))
    }

    /// Whether a clock is far behind ledger time, as after a dead battery. That casts a vote against it.
    pub(super) fn is_past(&self, clock: i64, now: Moment) -> bool {
        clock < origin(self.ledger_unix_micros, now) - FAR_MICROS
    }

    pub(super) fn hear_of_ledger_time(&mut self, time: u64) {
        self.ledger_unix_micros = self.ledger_unix_micros.max(time / 1_000);
    }

    pub(super) fn review(&mut self, now: Moment, excused: impl FnOnce() -> Excused) {
        if self.review_at.is_some_and(|at| at <= now) {
            (self.excused, self.review_at) = (Some(excused()), Some(now + REVIEW));
        }
    }

    /// No other clock is left, so nothing could bear out a later step of this one. A write still takes a second.
    ///
    /// A time that is far behind ledger time is known to be wrong, so the clock is taken anew until it is not.
    pub(super) fn go_on_alone(&mut self, own: i64, now: Moment) {
        self.reached = self.reached.filter(|&it| !self.is_past(it, now)).or(Some(own));
    }

    pub(super) fn judge(&mut self, mut heard: Heard, neighbours: usize, now: Moment) {
        heard.all.sort_unstable();
        if heard.all.len() > self.most_heard {
            self.most_heard = heard.all.len();
            (self.excused, self.review_at) = Default::default();
        }
        let unheard = (neighbours + 1).saturating_sub(heard.all.len());
        if heard.all.len() == 2 && heard.are_deadlocked {
            self.break_tie(&mut heard.all, now);
        }
        let Heard { all, borne_out, agreed, .. } = heard;
        let median = all[(all.len() - 1) / 2];
        let time = agreed.map_or(median, |it| it.max(median));
        let is_most = |votes: usize, unheard| votes > 1 && 2 * votes > all.len() + unheard;

        let votes = votes_for(time, &all);
        if is_most(votes, unheard) {
            (self.excused, self.review_at) = Default::default();
        } else {
            self.review_at.get_or_insert(now + ROLL_CALL);
        }
        let excused = self.excused.unwrap_or_default();
        let counted = unheard.saturating_sub(excused.shut_out);
        // A neighbour that has kept to a present speaks for the clocks that bore that out.
        let is_first = self.origin.is_none()
            && match borne_out.is_empty() {
                true => excused.all_at_first && is_most(votes, 0),
                false => borne_out.iter().all(|&it| bears_out(it, time)),
            };
        if is_most(votes, counted) || is_first {
            self.origin = Some(time);
        } else if is_most(all.iter().filter(|&&it| has_reached(it, time)).count(), counted) {
            self.reached = Some(time);
        }
        // No further clock is to be expected, so the latest time that most bear out will do.
        if self.origin.is_none() && (unheard == 0 || self.is_overdue()) {
            let mut clocks = all.clone();
            if self.is_overdue() && borne_out.is_empty() {
                self.break_tie(&mut clocks, now);
            }
            let mut times = clocks[..clocks.len().div_ceil(2)].iter().copied();
            self.origin = times.rfind(|&it| is_most(votes_for(it, &clocks), counted));
        }
    }

    /// If just half of the sorted `clocks` are far behind ledger time, they side with the earliest of the rest.
    fn break_tie(&self, clocks: &mut [i64], now: Moment) {
        let (past, rest) = clocks.split_at_mut(clocks.partition_point(|&it| self.is_past(it, now)));
        if past.len() == rest.len() {
            past.fill(rest[0]);
        }
    }
}

fn has_reached(clock: i64, time: i64) -> bool {
    time.saturating_sub(clock) <= TOLERANCE_MICROS as i64
}

fn bears_out(clock: i64, time: i64) -> bool {
    has_reached(clock, time) && clock.saturating_sub(time) <= FAR_MICROS
}

fn votes_for(time: i64, clocks: &[i64]) -> usize {
    clocks.iter().filter(|&&it| bears_out(it, time)).count()
}
