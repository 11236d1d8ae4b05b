//! Everything that can happen, in families. Each family says when its steps are enabled, what they
//! do, and how they read in a counterexample.

mod elections;
mod faults;
mod fence;
mod moves;
mod raft;
mod recovery;
mod shutdown_fence;
mod trust;
mod twins;
mod verdict;

pub(crate) use elections::Election;
pub(crate) use faults::Fault;
pub(crate) use fence::{Fence, valid_mark};
pub(crate) use moves::Move;
pub(crate) use raft::Raft;
pub(crate) use recovery::Recovery;
pub(crate) use shutdown_fence::Part;
pub(crate) use trust::Trust;
pub(crate) use twins::{Twin, Twins};

use crate::{
    Failure,
    disks::{Set, each},
    model::Model,
    state::State,
};

#[derive(Clone, Copy)]
pub(crate) enum Step {
    Election(Election),
    Raft(Raft),
    Move(Move),
    Recovery(Recovery),
    Twin(Twin),
    Fence(Fence),
    Part(Part),
    Trust(Trust),
    Fault(Fault),
}

impl Step {
    pub(crate) fn all(model: &Model) -> Vec<Step> {
        let mut all: Vec<_> = Raft::all(model).into_iter().map(Step::Raft).collect();
        all.extend(Election::all(model).into_iter().map(Step::Election));
        all.extend(Fence::all(model).into_iter().map(Step::Fence));
        all.extend(Part::all(model).into_iter().map(Step::Part));
        all.extend(Twin::all(model).into_iter().map(Step::Twin));
        all.extend(Move::all(model).into_iter().map(Step::Move));
        all.extend(Recovery::all(model).into_iter().map(Step::Recovery));
        all.extend(Trust::all(model).into_iter().map(Step::Trust));
        all.extend(Fault::all(model).into_iter().map(Step::Fault));
        all
    }

    /// Whether it can happen while only the disks that are `up` take steps.
    pub(crate) fn is_enabled(self, model: &Model, state: &State, up: Set) -> bool {
        match self {
            Step::Election(step) => step.is_enabled(model, state, up),
            Step::Raft(step) => step.is_enabled(model, state, up),
            Step::Twin(step) => step.is_enabled(model, state),
            Step::Move(step) => step.is_enabled(model, state, up),
            Step::Recovery(step) => step.is_enabled(model, state, up),
            Step::Fence(step) => step.is_enabled(model, state, up),
            Step::Part(step) => step.is_enabled(model, state, up),
            Step::Trust(step) => step.is_enabled(model, state, up),
            Step::Fault(step) => step.is_enabled(model, state, up),
        }
    }

    /// Whether a search takes it. The check of progress goes beyond the bounds.
    pub(crate) fn is_explored(self, model: &Model, state: &State) -> bool {
        let up = !state.destroyed & !Twins::exited(state);
        self.is_enabled(model, state, up) && self.is_in_bounds(model, state)
    }

    fn is_in_bounds(self, model: &Model, state: &State) -> bool {
        match self {
            Step::Election(step) => step.is_in_bounds(model, state),
            Step::Fence(step) => step.is_in_bounds(model, state),
            Step::Raft(step) => step.is_in_bounds(model, state),
            Step::Twin(_) => true,
            Step::Move(step) => step.is_in_bounds(model, state),
            Step::Recovery(_) | Step::Part(_) | Step::Trust(_) | Step::Fault(_) => true,
        }
    }

    /// Takes the step, and then does whatever needs no further message.
    pub(crate) fn take(self, model: &Model, state: &mut State) -> Result<(), Failure> {
        twins::spread(model, state, self);
        match self {
            Step::Twin(step) => step.take(model, state),
            Step::Election(step) => step.take(model, state)?,
            Step::Raft(step) => step.take(model, state)?,
            Step::Move(step) => step.take(model, state),
            Step::Recovery(step) => step.take(model, state),
            Step::Fence(step) => step.take(model, state),
            Step::Part(step) => step.take(model, state),
            Step::Trust(step) => step.take(state),
            Step::Fault(step) => step.take(model, state),
        }
        for disk in each(model.disks()) {
            raft::commit(model, state, disk)?;
            fence::apply_marks(model, state, disk);
            shutdown_fence::apply(model, state, disk);
            verdict::settle(model, state, disk)?;
            if !matches!(self, Step::Move(Move::Apply(applier)) if applier == disk) {
                moves::forget_commit(state, disk);
            }
        }
        faults::settle(model, state);
        Ok(())
    }

    /// Takes the step, and says what happened.
    pub(crate) fn narrate(self, model: &Model, state: &mut State) -> String {
        let (line, committed) = (self.describe(model, state), state.committed);
        let is_sound = self.take(model, state).is_ok();
        line + if is_sound && state.committed != committed { " (committed)" } else { "" }
    }

    pub(crate) fn describe(self, model: &Model, state: &State) -> String {
        match self {
            Step::Election(step) => step.describe(state),
            Step::Raft(step) => step.describe(),
            Step::Twin(step) => step.describe(state),
            Step::Move(step) => step.describe(model, state),
            Step::Recovery(step) => step.describe(),
            Step::Fence(step) => step.describe(state),
            Step::Part(step) => step.describe(),
            Step::Trust(step) => step.describe(),
            Step::Fault(step) => step.describe(state),
        }
    }
}
