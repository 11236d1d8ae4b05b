//! Paces the elections, leadership transfers and moves that one event can ask of every group at
//! once.

use super::{Budget, rate_limiter::RateLimiter};
use crate::budget::permits::{Permit, Permits, Purpose};
use quillmark_model::{GroupId, Moment};
use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

/// Work that no client waits for, and that one event can ask of every group at once. Each kind has
/// a queue of time slots, so that it runs at a steady rate instead of in a wave. Work that is to go
/// as fast as it can needs only a [`Permit`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum BackgroundTask {
    /// Handing the lead away from a node that should not have it.
    Relieve,
    /// Handing the lead back to the preferred node.
    HandBack,
    /// Beginning a move.
    Move,
}

impl BackgroundTask {
    /// The length of its slots. Several nodes hand back to the same one at once:
    /// six give it 20,000 leaderships a second, which take about two thirds of a core.
    fn micros(self) -> u64 {
        match self {
            BackgroundTask::Relieve => 65,
            BackgroundTask::HandBack => 300,
            BackgroundTask::Move => 3_000,
        }
    }

    /// Slots that were booked and never used must not push later ones away for ever.
    fn horizon(self) -> Duration {
        Duration::from_micros(self.micros() * 200_000)
    }
}

/// The time slots and the permits for such work.
#[derive(Debug, Default)]
pub(super) struct Background {
    slots: [RateLimiter; 3],
    is_hurried: AtomicBool,
    permits: Permits,
}

impl Budget {
    /// A full node leads 80,000 groups, which it hands over in under 3 s at this pace.
    const HURRIED_MICROS: u64 = 35;

    /// Hands the lead away faster from now on, since the node has only seconds left.
    pub fn hurry(&self) {
        self.background.is_hurried.store(true, Relaxed);
    }

    /// A permit, or else `group` is sent one when its time has come.
    pub(crate) fn request_permit(&self, purpose: Purpose, group: GroupId) -> Option<Permit> {
        self.background.permits.request(purpose, group, self.window(purpose))
    }

    /// Whether any group waits for a permit.
    #[inline]
    pub fn owes_permits(&self) -> bool {
        self.background.permits.has_waiters()
    }

    /// Whether any does so for an election.
    pub fn owes_elections(&self) -> bool {
        self.background.permits.has_waiters_for(Purpose::Elect)
    }

    /// Whether none is out, and none is waited for. That holds in an idle cluster.
    pub fn are_permits_unused(&self) -> bool {
        self.background.permits.are_unused()
    }

    /// Those that can be sent by now, as [`Input::Permit`](crate::Input::Permit). Call it after any
    /// turns.
    pub fn grant_permits(&self) -> Vec<(GroupId, Permit)> {
        self.background.permits.grant(|purpose| self.window(purpose))
    }

    /// How many tasks must be under way for one to end every so many microseconds, by Little's law.
    /// Each takes some rounds of a sync and a round trip, and may wait in queues for so many
    /// milliseconds before the pace falls.
    fn window(&self, purpose: Purpose) -> usize {
        let (micros, rounds, queued_millis) = match purpose {
            Purpose::Elect => (25, 3, 4),
            Purpose::Relieve => (self.slot_micros(BackgroundTask::Relieve), 2, 20),
            Purpose::HandBack => (self.slot_micros(BackgroundTask::HandBack), 2, 8),
            Purpose::CatchUp(_) => (75, 2, 20),
        };
        let round = self.recent_sync() + self.stalls.longest_round_trip();
        let time = round * rounds + Duration::from_millis(queued_millis);
        (time.as_micros() as usize / micros as usize).min(self.limits.permits)
    }

    fn slot_micros(&self, background_task: BackgroundTask) -> u64 {
        match background_task {
            BackgroundTask::Relieve if self.background.is_hurried.load(Relaxed) => {
                Self::HURRIED_MICROS
            }
            _ => background_task.micros(),
        }
    }

    /// When a group may do `background_task`. That is now, unless many others want to.
    pub(crate) fn book_background_task(
        &self,
        background_task: BackgroundTask,
        now: Moment,
    ) -> Moment {
        let micros = self.slot_micros(background_task);
        self.background.slots[background_task as usize].book(
            micros,
            now,
            now + background_task.horizon(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_slow_syncs_nor_distance_lower_the_pace_of_handovers() {
        let budget = Budget::default();
        let at_once = |purpose| budget.window(purpose);
        assert_eq!(at_once(Purpose::HandBack), 26);
        budget.set_recent_sync(Duration::from_millis(11));
        assert_eq!(at_once(Purpose::HandBack), 100);
        budget.stalls.set_round_trips([(2, Duration::from_millis(30))].into());
        assert_eq!(at_once(Purpose::HandBack), 300);
        budget.set_recent_sync(Duration::from_secs(9));
        assert_eq!(at_once(Purpose::Elect), budget.limits.permits);
    }
}
