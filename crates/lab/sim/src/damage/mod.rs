//! Copies that go bad, on any node and in any group, and what the cluster may be excused for then.

mod excuses;
mod records;
mod transit;
mod verdicts;

use crate::{event_queue::Micros, simulation::Simulation, world::Damage};
use quillmark_integrity::describe;
use quillmark_ledger::Flaw;
use quillmark_model::{Data, GroupId, NodeId};
use quillmark_runtime::snapshots::{quarantine, resume};

impl Simulation {
    pub(crate) fn inflict_damage(&mut self, node: NodeId, until: Micros) {
        let reader = self.any_node();
        self.take_backup(reader);
        let damage = self.rng.pick(&self.scenario.damages);
        if let Damage::Transit(cargo) = damage {
            self.damages.in_transit.insert((node, cargo), until);
            return;
        }
        let data = &self.machines[node as usize - 1].process.as_ref().expect("it is awake").data;
        let held = self.scenario.all_groups().filter(|&group| data.applied(group).is_some());
        let Some(group) = self.rng.pick_from(held) else { return };
        let report = describe(&data.applied(group).expect("it is held"));
        let is_spared = match damage {
            Damage::Head => !self.scenario.adopts_late || !report.has_receipt,
            Damage::Record | Damage::Store(Flaw::OneWrite | Flaw::OneRead) => {
                !self.scenario.adopts_late
            }
            _ => false,
        };
        // A dispute needs an operator, so it has seeds of its own. Nothing covers a head that has
        // no state hash. An operator's word holds only for a copy as they saw it.
        if (is_spared || self.damages.accepted.contains_key(&group)) && !report.is_adopted {
            return;
        }
        // A group with no sound copy is excused from healing, so that must be rare.
        if self.has_sound_copy_beside(node, group) || self.rng.percent(self.scenario.ruin) {
            self.damage(node, group, damage);
        }
    }

    pub(crate) fn damage(&mut self, node: NodeId, group: GroupId, damage: Damage) {
        trace!(self, "damage: {damage:?} in group {} on node {node}", group as i64);
        self.counts.note(damage.name());
        let replica = self.process(node).data.applied(group).expect("it has a copy").replica;
        match damage {
            Damage::Record => self.damage_record(node, group, None),
            Damage::Store(flaw) => self.damage_record(node, group, Some(flaw)),
            Damage::Head => self.damage_head(node, group),
            Damage::Spool => self.damage_spool(node, group),
            Damage::Condemn | Damage::Resume if self.view_of(replica).is_none() => {}
            Damage::Condemn => {
                self.process(node).data.set_unreadable(group, true);
                self.wire(node, |io| quarantine(io, group, replica));
            }
            Damage::Resume => self.wire(node, |io| resume(io, group, replica)),
            Damage::Transit(_) => unreachable!("that is no damage to a copy"),
        }
    }
}
