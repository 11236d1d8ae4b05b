//! A breadth-first search of every reachable state, so a counterexample is a shortest one.
//!
//! States are remembered by 64-bit fingerprints. Among 100 million of them, the chance that any
//! two collide, which would hide a state, is about 1 in 4,000.

use crate::{Failure, model::Model, state::State, steps::Step};
use dashmap::{DashMap, Entry};
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;
use std::{iter, sync::OnceLock};

/// How many states a thread expands at a time.
const BLOCK_STATES: usize = 1024;

/// What a search found.
#[derive(Debug)]
pub struct Outcome {
    /// How many states it reached. Random walks count a state each time they pass it.
    pub states: usize,
    /// The failure that ended it early, if any.
    pub failure: Option<Failure>,
    /// The steps that lead to that failure, in words.
    pub trace: Vec<String>,
}

struct Counterexample {
    failure: Failure,
    /// The fingerprint of the last sound state.
    state: u64,
    ending: String,
}

struct Search<'a> {
    model: &'a Model,
    start: State,
    steps: Vec<Step>,
    sought: Option<Failure>,
    /// From the fingerprint of each state to that of the state it was first reached from.
    parents: DashMap<u64, u64, FxBuildHasher>,
    found: OnceLock<Counterexample>,
}

/// Looks for `sought`, or for any failure.
pub(crate) fn search(model: &Model, start: State, sought: Option<Failure>) -> Outcome {
    let (parents, found) = Default::default();
    let search = Search { model, start, steps: Step::all(model), sought, parents, found };
    search.parents.insert(start.fingerprint(), start.fingerprint());
    let mut level = vec![vec![start]];
    while !level.is_empty() {
        level = level.into_par_iter().flat_map_iter(|block| search.expand(&block)).collect();
    }
    let found = search.found.get();
    Outcome {
        states: search.parents.len(),
        failure: found.map(|found| found.failure),
        trace: found.map_or(Vec::new(), |found| search.trace(found)),
    }
}

impl Search<'_> {
    /// The states that follow those of `block` and are new, in blocks.
    fn expand(&self, block: &[State]) -> Vec<Vec<State>> {
        let mut fresh = Vec::new();
        for state in block.iter().take_while(|_| self.found.get().is_none()) {
            let key = state.fingerprint();
            let report = |failure, ending| {
                self.found.get_or_init(|| Counterexample { failure, state: key, ending });
            };
            if self.seeks(Failure::Stranded)
                && self.model.checks_progress
                && let Some(ending) = self.model.stranding(state, &self.steps)
            {
                report(Failure::Stranded, ending);
            }
            for step in self.enabled(state) {
                let mut next = *state;
                match step.take(self.model, &mut next) {
                    Ok(()) if self.is_new(&next, key) => fresh.push(next),
                    Err(failure) if self.seeks(failure) => {
                        report(failure, step.describe(self.model, state));
                    }
                    _ => {}
                }
            }
        }
        fresh.chunks(BLOCK_STATES).map(<[State]>::to_vec).collect()
    }

    fn seeks(&self, failure: Failure) -> bool {
        self.sought.is_none_or(|sought| sought == failure)
    }

    fn enabled(&self, state: &State) -> impl Iterator<Item = Step> {
        self.steps.iter().copied().filter(move |step| step.is_explored(self.model, state))
    }

    fn is_new(&self, state: &State, parent: u64) -> bool {
        let Entry::Vacant(entry) = self.parents.entry(state.fingerprint()) else { return false };
        entry.insert(parent);
        true
    }

    /// Finds the steps again, from the chain of fingerprints.
    fn trace(&self, found: &Counterexample) -> Vec<String> {
        let parent = |key: &u64| self.parents.get(key).map(|it| *it).filter(|it| it != key);
        let keys: Vec<_> = iter::successors(Some(found.state), parent).collect();
        let (mut state, mut lines) = (self.start, Vec::new());
        for &key in keys.iter().rev().skip(1) {
            let leads_there = |step: &Step| {
                let mut next = state;
                step.take(self.model, &mut next).is_ok() && next.fingerprint() == key
            };
            let step = self.enabled(&state).find(leads_there).expect("it was reached");
            lines.push(step.narrate(self.model, &mut state));
        }
        lines.push(found.ending.clone());
        lines
    }
}
