//! Random walks, for bounds that are too wide to search in full. They prove nothing, but they
//! reach combinations of faults that no search does.
//!
//! Each walk draws its own weight for every step. So some members lag for a whole walk and some
//! faults come late, which an even choice would almost never arrange.

use crate::{Failure, model::Model, search::Outcome, state::State, steps::Step};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rayon::prelude::*;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const MAX_STEPS: usize = 120;

/// Looks for `sought`, or for any failure, on `walks` walks. They are the same on every run.
pub(crate) fn walk(model: &Model, start: State, sought: Option<Failure>, walks: u64) -> Outcome {
    let (steps, states) = (Step::all(model), AtomicUsize::new(0));
    let found = (0..walks).into_par_iter().find_map_any(|seed| {
        let (path, failure) = walk_once(model, start, &steps, seed);
        states.fetch_add(path.len(), Relaxed);
        failure.filter(|&failure| sought.is_none_or(|it| it == failure)).zip(Some(path))
    });
    let (failure, path) = found.unzip();
    let mut state = start;
    let trace = path.into_iter().flatten().map(|step| step.narrate(model, &mut state)).collect();
    Outcome { states: states.into_inner(), failure, trace }
}

fn walk_once(
    model: &Model,
    start: State,
    steps: &[Step],
    seed: u64,
) -> (Vec<Step>, Option<Failure>) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let weigh = |&step: &Step| {
        // Elections and faults soon use up their bounds, so they are the rarer.
        let doublings =
            if matches!(step, Step::Election(_) | Step::Fault(_)) { 0..8 } else { 2..12 };
        (step, 1u32 << rng.random_range(doublings))
    };
    let weighted: Vec<_> = steps.iter().map(weigh).collect();
    let (mut state, mut path, mut choices) = (start, Vec::new(), Vec::new());
    while path.len() < MAX_STEPS {
        choices.clear();
        for &(step, weight) in weighted.iter().filter(|it| it.0.is_explored(model, &state)) {
            let mut next = state;
            if let Err(failure) = step.take(model, &mut next) {
                path.push(step);
                return (path, Some(failure));
            }
            if next.fingerprint() != state.fingerprint() {
                choices.push((step, weight, next));
            }
        }
        let Ok(&(step, _, next)) = choices.choose_weighted(&mut rng, |it| it.1) else { break };
        path.push(step);
        state = next;
    }
    (path, None)
}
