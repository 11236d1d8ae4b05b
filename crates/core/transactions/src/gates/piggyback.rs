//! Lets a commit's `Resolve` wait for the group's next step, so that both share an entry.
//!
//! An entry costs several times what a further step in it does. The client has had its answer, and posts share their
//! key, so in a merchant's group that is paid a few times a second the intent is usually in nobody's way.
//! Whatever does meet it has the `Resolve` submitted at once.

use super::Passage;
use crate::timers::Timers;
use quillmark_model::{GroupId, Moment};
use rustc_hash::FxHashMap;
use std::{mem, time::Duration};

/// It delays the feed by as much. A caller takes a node that is silent for 150 ms to be out of reach.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// Waiting is worth it in a group that has been asked for so many votes in this period and the last.
const LEAST_VOTES: u8 = 3;
const PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Piggybacks<T> {
    /// With when they must go.
    waiting: FxHashMap<GroupId, (Moment, Vec<Passage<T>>)>,
    votes: [FxHashMap<GroupId, u8>; 2],
    period_began: Moment,
    pub(crate) timers: Timers,
}

impl<T> Default for Piggybacks<T> {
    fn default() -> Self {
        let (waiting, votes, period_began, timers) = Default::default();
        Piggybacks { waiting, votes, period_began, timers }
    }
}

impl<T> Piggybacks<T> {
    pub(super) fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn note_vote(&mut self, group: GroupId, now: Moment) {
        let age = now - self.period_began;
        if age >= PERIOD {
            let last = mem::take(&mut self.votes[0]);
            self.votes[1] = if age < 2 * PERIOD { last } else { FxHashMap::default() };
            self.period_began = now;
        }
        let count = self.votes[0].entry(group).or_default();
        *count = LEAST_VOTES.min(*count + 1);
    }

    /// Gives a `Resolve` back unless it is to wait.
    pub(super) fn offer(&mut self, resolve: Passage<T>, now: Moment) -> Option<Passage<T>> {
        let group = resolve.group;
        if self.votes.iter().filter_map(|it| it.get(&group)).sum::<u8>() < LEAST_VOTES {
            return Some(resolve);
        }
        let (_, waiting) = self.waiting.entry(group).or_insert_with(|| {
            self.timers.set(group, now + LONGEST_WAIT);
            (now + LONGEST_WAIT, Vec::new())
        });
        waiting.push(resolve);
        None
    }

    pub(super) fn take(&mut self, group: GroupId) -> Vec<Passage<T>> {
        self.waiting.remove(&group).map_or_else(Vec::new, |it| it.1)
    }

    /// A group whose steps can wait no longer.
    pub(crate) fn next_due(&mut self, now: Moment) -> Option<GroupId> {
        let mut rung = std::iter::from_fn(|| self.timers.take_due(now));
        rung.find(|group| self.waiting.get(group).is_some_and(|it| it.0 <= now))
    }
}
