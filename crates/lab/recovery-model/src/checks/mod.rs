//! The checks, which must hold, and their controls, which must fail.
//!
//! A control leaves one clause out of the rule, within the same bounds as its check. So it shows
//! both that the clause is needed, and that those bounds are wide enough to see the difference.

mod five;
mod large;
mod newcomers;
mod partings;
mod relays;
mod revival;
mod small;
mod trust;
mod twins;

pub use large::large_checks;
pub use small::small_checks;

use crate::{
    Failure, Outcome,
    disks::{A, ALL, B, C, D, E, Set, bit},
    model::{ANY, Model, Variant},
    search::search,
    state::State,
    steps::Step,
    walk::walk,
};

const ONLY_A: Set = bit(A);
const ONLY_B: Set = bit(B);
const ONLY_C: Set = bit(C);
const ONLY_D: Set = bit(D);
const ABC: Set = bit(A) | bit(B) | bit(C);
const ACD: Set = bit(A) | bit(C) | bit(D);
const BCD: Set = bit(B) | bit(C) | bit(D);
const BCE: Set = bit(B) | bit(C) | bit(E);
const CDE: Set = bit(C) | bit(D) | bit(E);

/// One write in the bootstrap term, and nothing else. Each check adds what it is about.
const LEAST: Model = Model {
    terms: 1,
    initial: ABC,
    faults: 1,
    first_leader: A,
    writes: 1,
    moves: &[],
    changes: ANY,
    restarts: 0,
    restartable: ALL,
    rollbacks: &[],
    twins: false,
    destructible: 0,
    fenceable: 0,
    fence_edits: 0,
    laggards: 0,
    answers_cross_fences: false,
    relays_answers: false,
    parter: None,
    partable: 0,
    partings: 0,
    trustable: 0,
    is_metadata: false,
    leaver_hands_over: false,
    promotes_empty: false,
    separate_votes: false,
    unsynced_leaders: false,
    late_appends: false,
    checks_progress: false,
    variants: 0,
};

/// D replaces A, under B. The changes of membership are entries too, and must not be lost either.
const MOVE: Model = Model { first_leader: B, writes: 0, moves: &[BCD], ..LEAST };

/// A model to explore, and what must come of it.
pub struct Check {
    /// What it is about. A control adds the clause that it leaves out, after a colon.
    pub name: String,
    /// `None` unless it is a control.
    pub expected: Option<Failure>,
    model: Model,
    /// If this is present, it is explored in place of all the rest.
    revival: Option<revival::Search>,
    /// Steps that are taken before the search begins, so that it reaches further. The leader syncs
    /// after each.
    opening: &'static [Step],
    /// How many random walks to take, in place of a full search.
    walks: Option<u64>,
}

impl Check {
    /// Explores the model on all threads of the current `rayon` pool.
    pub fn run(&self) -> Outcome {
        if let Some(revival) = &self.revival {
            return revival(self.expected);
        }
        match self.walks {
            None => search(&self.model, self.start(), self.expected),
            Some(walks) => walk(&self.model, self.start(), self.expected, walks),
        }
    }

    fn start(&self) -> State {
        let (model, mut state) =
            (&self.model, State::bootstrapped(self.model.initial, self.model.first_leader));
        for step in self.opening {
            assert!(step.is_explored(model, &state), "the opening has a step that is not enabled");
            step.take(model, &mut state).expect("the opening is sound");
            state.members[model.first_leader].unsynced = 0;
        }
        state
    }
}

/// The same checks, begun where `opening` ends.
fn after(opening: &'static [Step], checks: Vec<Check>) -> Vec<Check> {
    checks.into_iter().map(|check| Check { opening, ..check }).collect()
}

/// A check of `model`, followed by its controls.
fn check(name: &str, model: Model, controls: &[(Variant, Failure)]) -> Vec<Check> {
    let control = |&(variant, failure): &(Variant, Failure)| Check {
        name: format!("{name}: {variant:?}"),
        expected: Some(failure),
        model: Model { checks_progress: failure == Failure::Stranded, ..model.with(variant) },
        revival: None,
        opening: &[],
        walks: None,
    };
    let check = Check {
        name: name.into(),
        expected: None,
        model,
        revival: None,
        opening: &[],
        walks: None,
    };
    [check].into_iter().chain(controls.iter().map(control)).collect()
}
