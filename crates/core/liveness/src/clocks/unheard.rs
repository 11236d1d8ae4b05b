//! The say of the clocks that a node does not hear. Those that it hears may be a few that are wrong alike.

use quillmark_model::{Moment, STEP_PROBATION};
use std::time::Duration;

/// Once a node is in touch with the cluster, it hears every neighbour that runs within this time.
const ROLL_CALL: Duration = Duration::from_secs(5);

/// Whom a node is in touch with, which says how long a new boot may wait for more clocks.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Contact {
    /// Nobody with whom it could serve a group. It needs no present, and waits for good.
    #[default]
    Nobody,
    /// Another replica of some data group.
    Replica,
    /// The metadata group.
    Cluster,
    /// It keeps the metadata, and all its neighbours' disks are destroyed.
    SoleSurvivor,
}

#[derive(Debug, Default)]
pub(super) struct Unheard {
    /// How many neighbours will never be heard.
    destroyed: usize,
    /// The steady origin, when a majority of all clocks last agreed.
    of_majority: Option<i64>,
    /// Whether two clocks have been too few since then. What they agreed on gains nothing by a change of neighbours.
    were_two_too_few: bool,
    /// When a boot that has heard no such majority makes do with fewer.
    awaited_until: Option<Moment>,
}

impl Unheard {
    pub(super) fn set_contact(&mut self, contact: Contact, destroyed: usize, now: Moment) {
        let until = match contact {
            Contact::Nobody => None,
            Contact::Replica => Some(now + STEP_PROBATION),
            Contact::Cluster => Some(now + ROLL_CALL),
            Contact::SoleSurvivor => Some(now),
        };
        self.awaited_until = until.map(|new| self.awaited_until.map_or(new, |old| old.min(new)));
        self.destroyed = destroyed;
    }

    pub(super) fn note_majority(&mut self, steady: Option<i64>) {
        (self.of_majority, self.were_two_too_few) = (steady, false);
    }

    /// The latest origin that ledger time may follow, if any, given the `origins` that are heard.
    ///
    /// It takes half of all clocks to go beyond what a majority last agreed on.
    pub(super) fn limit(
        &mut self,
        origins: &mut [i64],
        neighbours: usize,
        now: Moment,
    ) -> Option<i64> {
        let half = (1 + neighbours.saturating_sub(self.destroyed)).div_ceil(2);
        let makes_do = self.of_majority.is_none() && self.awaited_until.is_some_and(|it| it <= now);
        self.were_two_too_few |= half > 2;
        if !self.were_two_too_few || makes_do {
            return Some(i64::MAX);
        }
        origins.sort_unstable();
        self.of_majority.max(origins.iter().copied().nth_back(half.max(2) - 1))
    }
}
