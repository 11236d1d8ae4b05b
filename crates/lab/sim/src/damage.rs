//! Copies that go bad, or that the scrubber condemns.

use crate::{scenario::VICTIM, simulation::Simulation};
use quillmark_model::Data;
use quillmark_wiring::snapshots::condemn;

impl Simulation {
    pub(crate) fn damage_some_copy(&mut self) {
        let group = self.rng.pick_from(self.scenario.all_groups()).expect("there are groups");
        if !self.is_awake(VICTIM) {
            return;
        }
        let Some(applied) = self.process(VICTIM).data.applied(group) else { return };
        trace!(self, "node {VICTIM} has a bad copy of group {}", group as i64);
        if self.rng.percent(50) {
            self.counts.note("copies: made unreadable");
            self.process(VICTIM).data.damage(group);
        }
        if self.rng.percent(50) && self.view_of(applied.replica).is_some() {
            self.counts.note("copies: condemned");
            self.process(VICTIM).data.condemn(group, applied.copy);
            self.wire(VICTIM, |io| condemn(io, group, applied.replica));
        }
    }
}
