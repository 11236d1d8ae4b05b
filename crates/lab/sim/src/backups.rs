//! A backup of one group: one reading of a frozen copy, which is confirmed if it adds up.

use crate::{simulation::Simulation, world::Cargo};
use quillmark_integrity::ChecksumBuilder;
use quillmark_integrity::compat::adoption::is_adopted;
use quillmark_model::NodeId;

impl Simulation {
    pub(crate) fn take_backup(&mut self, node: NodeId) {
        let group = self.rng.within(0..self.scenario.groups);
        let copy = self.describe_copy(node, group).and_then(|_| self.read_copy(node, group));
        let Some((mut applied, mut contents)) = copy.filter(|it| is_adopted(&it.0)) else { return };
        if self.strikes(node, Cargo::Snapshot) {
            self.damage_reading(node, group, &mut applied, &mut contents);
        }
        let is_confirmed = ChecksumBuilder::from_iter(&contents).is_fit(&applied, None);
        self.counts.note(if is_confirmed { "backups: confirmed" } else { "backups: refused" });
        if is_confirmed {
            self.oracle.check_proved("backup", group, &applied, contents);
        }
    }
}
