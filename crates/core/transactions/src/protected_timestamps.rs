//! Protected timestamps: they keep the history that running backups and other cuts still need from
//! expiring.
//!
//! The API calls one a hold on history, which has nothing to do with a hold on funds. Unlike
//! CockroachDB's, ours are not stored. A hold counts once a majority of the metadata group's nodes
//! have taken it. Before a node expires anything, it hears from a majority that cannot have
//! forgotten a hold.

use quillmark_model::Moment;
use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

/// The holds that one node has taken.
#[derive(Debug)]
pub struct ProtectedTimestamps {
    /// A hold that is not renewed lasts for one to two of these.
    period: Duration,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    holds: [Option<Protection>; 2],
    /// Nothing is known of those that were taken before this.
    gap_until: Option<Moment>,
}

/// The earliest time that was held during one period.
#[derive(Debug, Clone, Copy)]
struct Protection {
    period: u64,
    after: u64,
}

/// What a node says of its holds.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Protected {
    /// The time beyond which no change should expire, if any is held.
    pub after: Option<u64>,
    /// Whether an earlier one may still count though this node does not know it, as after a restart.
    pub is_incomplete: bool,
}

impl Default for ProtectedTimestamps {
    fn default() -> ProtectedTimestamps {
        ProtectedTimestamps::lasting(Duration::from_secs(60))
    }
}

impl ProtectedTimestamps {
    /// Each will last for at least `period`.
    pub fn lasting(period: Duration) -> ProtectedTimestamps {
        ProtectedTimestamps { period, known: Mutex::default() }
    }

    /// Keeps every change with a time beyond `after`, for at least another period.
    pub fn renew(&self, after: u64, now: Moment) {
        let (period, mut known) = (self.period_at(now), self.known());
        let hold = &mut known.holds[period as usize % 2];
        let earlier = hold.filter(|it| it.period == period);
        *hold = Some(Protection { period, after: earlier.map_or(after, |it| it.after.min(after)) });
    }

    /// This node cannot answer for the holds that were taken before then.
    pub fn note_gap(&self, until: Moment) {
        let gap_until = &mut self.known().gap_until;
        *gap_until = Some(until).max(*gap_until);
    }

    /// What counts at present.
    pub fn held(&self, now: Moment) -> Protected {
        let known = self.known();
        let lasting =
            known.holds.iter().flatten().filter(|it| it.period + 1 >= self.period_at(now));
        Protected {
            after: lasting.map(|it| it.after).min(),
            is_incomplete: known.gap_until.is_some_and(|until| now - until < self.period),
        }
    }

    fn period_at(&self, now: Moment) -> u64 {
        now.0 / self.period.as_micros() as u64
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_lapses_though_a_later_one_is_renewed() {
        let (holds, at) =
            (ProtectedTimestamps::default(), |seconds: u64| Moment(seconds * 1_000_000));
        holds.renew(5, at(59));
        let earliest = [59, 100, 119, 120].map(|second| {
            holds.renew(9, at(second));
            holds.held(at(second)).after
        });
        assert_eq!(earliest, [5, 5, 5, 9].map(Some));
        assert_eq!(holds.held(at(240)), Protected::default());
    }
}
