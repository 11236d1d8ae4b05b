//! A group that loses B and C for good, is revived on A, and is repaired onto D and E.
//!
//! The map has two histories here, which the register of `metadata.rs` cannot hold, so this part has a
//! state and steps of its own. B and C may have gone on without A before the loss, and may start again
//! after it. A *bystander*, a node that is not destroyed and was away, may return with their map.
//! Once the group is revived, A's disk may be replaced by any earlier state of itself.
//!
//! The rule is that of the crate, with these clauses added:
//!
//! - The map *leaps* before the group is revived, and no note is taken from a destroyed disk.
//! - A restarted member whose map lists two destroyed disks is silent until the metadata group has
//!   called its map current, and then until every living member has answered, newcomers included.
//! - A sole voter takes no write, and is not elected below its floor.
//!
//! The metadata group cannot wait for itself in that way. `metadata.rs` has its own clause.

pub(crate) mod metadata;
mod raft;
mod state;
mod steps;

use crate::{Failure, Outcome};
use rustc_hash::FxHashMap;
use state::State;
use std::{
    collections::{VecDeque, hash_map::Entry},
    iter,
};
use steps::Step;
use zerocopy::{Immutable, IntoBytes};

#[derive(Clone, Copy)]
pub(crate) struct Model {
    /// The highest term. The bootstrap's is 1, and the revival's 2.
    pub(crate) terms: u8,
    /// How many edits the lost members may make, beginning from version 0.
    pub(crate) lost_edits: u8,
    pub(crate) has_bystander: bool,
    /// Whether A's disk may go back, once.
    pub(crate) has_rollback: bool,
    pub(crate) restarts: u8,
    pub(crate) departures: &'static [Departure],
}

/// A departure from the rule, for a control.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Departure {
    /// The revived metadata group counts on from the survivor's version.
    NoLeap,
    /// A destroyed disk's notes are taken, and it learns of its fate only from an edit of the map.
    HearsDestroyed,
    /// A restarted member that has only destroyed members to ask speaks at once.
    LoneSurvivorSpeaks,
    /// A copy in which the metadata group has one voter calls its own map current.
    SoleVoterConfirms,
    /// Even with a current map, newcomers are asked only if some log makes them voters.
    NewcomersUnasked,
    /// A sole voter's floor does not keep it from being elected.
    SoleVoterIgnoresFloor,
    /// A sole voter takes writes.
    SoleVoterWrites,
}

impl Model {
    fn is(&self, departure: Departure) -> bool {
        self.departures.contains(&departure)
    }

    pub(crate) fn search(&self, sought: Option<Failure>) -> Outcome {
        let take = |step: Step, state: &mut State| {
            step.is_enabled(self, state).then(|| step.take(self, state))
        };
        explore(State::bootstrapped(), &Step::all(), take, Step::describe, sought)
    }
}

/// A breadth-first search for `sought`, or for any failure. `take` gives nothing for a step that is not enabled.
fn explore<S: Copy + IntoBytes + Immutable, T: Copy>(
    start: S,
    steps: &[T],
    take: impl Fn(T, &mut S) -> Option<Result<(), Failure>>,
    describe: fn(T) -> String,
    sought: Option<Failure>,
) -> Outcome {
    let fingerprint = |state: &S| xxhash_rust::xxh3::xxh3_64(state.as_bytes());
    // From the fingerprint of each state to that of the one before it, and the step between.
    let mut parents = FxHashMap::from_iter([(fingerprint(&start), None)]);
    let mut queue = VecDeque::from([start]);
    while let Some(state) = queue.pop_front() {
        let key = fingerprint(&state);
        for &step in steps {
            let mut next = state;
            match take(step, &mut next) {
                Some(Ok(())) => {
                    if let Entry::Vacant(entry) = parents.entry(fingerprint(&next)) {
                        entry.insert(Some((key, step)));
                        queue.push_back(next);
                    }
                }
                Some(Err(failure)) if sought.is_none_or(|sought| sought == failure) => {
                    let path = iter::successors(Some((key, step)), |(key, _)| parents[key]);
                    let mut trace: Vec<_> = path.map(|(_, step)| describe(step)).collect();
                    trace.reverse();
                    return Outcome { states: parents.len(), failure: Some(failure), trace };
                }
                _ => {}
            }
        }
    }
    Outcome { states: parents.len(), failure: None, trace: Vec::new() }
}
