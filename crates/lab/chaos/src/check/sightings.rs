//! What an account's answers show of each of its states, and which orders that rules out.
//!
//! Every write signs the account, so a state that has been left never returns. The search would find
//! that out only when an answer is overdue, after it had tried every order of what overlaps that.
//! These rules only refuse steps. Whatever order the search then finds is valid without them too.

use super::terms::Invocation;
use crate::{account::State, history::Found};
use std::collections::HashMap;

/// Stands for the signature of any write that no answer shows, since nothing can tell those apart.
const UNSEEN: u64 = u64::MAX;

/// By the write that led to each state.
#[derive(Debug, Default)]
pub(super) struct Sightings(HashMap<u64, Sighting>);

#[derive(Debug)]
struct Sighting {
    state: State,
    reads: usize,
    /// Whether a write that was answered found it, and so came next.
    has_successor: bool,
}

/// How far the search has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Place {
    pub(super) state: State,
    /// How many of the reads that found this state it has passed.
    pub(super) reads: usize,
}

impl Sightings {
    /// Notes an answer, and returns how many reads that found the same state were noted before.
    pub(super) fn note(&mut self, call: Invocation, found: Option<Found>) -> usize {
        let Some(Found::Done(state)) = found else { return 0 };
        let first = Sighting { state, reads: 0, has_successor: false };
        let sighting = self.0.entry(state.last).or_insert(first);
        let earlier = sighting.reads;
        match call.action.writes() {
            true => sighting.has_successor = true,
            false => sighting.reads += 1,
        }
        earlier
    }

    /// Where a write leads that turns the state at `place` into `next`. `None` if that would leave
    /// some answer unexplained for good.
    pub(super) fn advance(&self, place: Place, next: State, is_answered: bool) -> Option<Place> {
        let is_done = |it: &Sighting| place.reads == it.reads && is_answered == it.has_successor;
        let state = match self.0.get(&next.last) {
            Some(sighting) => Some(next).filter(|&next| next == sighting.state)?,
            // An answer that shows that very signature is false, and must not come to fit.
            None if self.0.contains_key(&UNSEEN) => next,
            None => State { last: UNSEEN, ..next },
        };
        self.0.get(&place.state.last).is_none_or(is_done).then_some(Place { state, reads: 0 })
    }
}
