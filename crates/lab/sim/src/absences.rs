//! Faults that last: past the repair time, through a lull, and often through the next storm too.
//!
//! Chance alone decides when each ends. No disk loses anything by them.

use crate::{
    disk::Disk,
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{Absence, Event},
};
use quillmark_model::{self as model, DiskId, NodeId};
use std::mem;

impl Simulation {
    pub(crate) fn is_absent(&self, node: NodeId) -> bool {
        self.absences.iter().any(|absence| absence.node() == Some(node))
    }

    pub(crate) fn is_frozen(&self, node: NodeId) -> bool {
        self.absences.contains(&Absence::Paused(node))
    }

    pub(crate) fn stays_down(&self, node: NodeId) -> bool {
        self.machines[node as usize - 1].is_dead || self.absences.contains(&Absence::Down(node))
    }

    pub(crate) fn is_severed(&self, from: NodeId, to: NodeId) -> bool {
        (self.absences.iter())
            .any(|absence| matches!(absence, Absence::Cut(links) if links.contains(&(from, to))))
    }

    pub(crate) fn begin_some_absence(&mut self, node: NodeId) {
        // With more, few groups would have a majority of which to demand anything.
        if self.is_absent(node) || self.absences.len() >= self.scenario.max_absences {
            return;
        }
        let zones = self.scenario.zones.filter(|_| self.scenario.is_large());
        let absence = match self.rng.within(0..if zones.is_some() { 13 } else { 10 }) {
            10.. => {
                self.counts.note("absences: a link between zones");
                let zones = zones.expect("there are zones");
                let zone = |of: NodeId| self.nodes().filter(move |it| it % zones == of % zones);
                Absence::partition(&zone(node).collect::<Vec<_>>(), zone(node + 1))
            }
            0..4 => Absence::Down(node),
            4..6 => Absence::Paused(node),
            6..8 => Absence::partition(&[node], self.nodes()),
            8 => Absence::partition(&self.some_nodes(), self.nodes()),
            _ => {
                let (other, ways) = (self.any_node(), self.rng.pick(&[1, 2]));
                Absence::Cut([(node, other), (other, node)][..ways].to_vec())
            }
        };
        self.counts.note("absences: long");
        self.begin_absence(absence.clone());
        self.maybe_end_in_this_storm(absence, 25);
    }

    pub(crate) fn begin_absence(&mut self, absence: Absence) {
        trace!(self, "absence begins: {absence:?}");
        if let Absence::Down(node) = absence {
            self.crash(node);
        }
        self.absences.push(absence);
    }

    /// The node starts on an empty directory, on the one that it used the last time that this
    /// happened, or on a copy of a disk that was replaced.
    pub(crate) fn fail_some_mount(&mut self, node: NodeId) {
        let Some(original) = self.mounted(node) else { return };
        if self.is_absent(node) || self.running(node).is_none() || !self.oracle.maps.has_spread() {
            return;
        }
        let machine = &self.machines[node as usize - 1];
        let shelved = self.rng.pick_from(machine.shelf.iter().filter_map(|disk| disk.id));
        let is_replaced = |copy: &&Disk| {
            let disk = model::Disk { node, id: copy.id.expect("it was used") };
            self.accidents.is_empty() && self.is_lost(disk)
        };
        let replaced: Vec<_> = machine.backups.iter().filter(is_replaced).collect();
        let replaced = self.rng.pick_from(replaced.into_iter()).cloned();
        self.fail_mount(node);
        if let Some(copy) = replaced {
            self.counts.note("absences: failed mount, onto a replaced disk");
            self.mount_copy(node, copy);
        } else if let Some(id) = shelved.filter(|_| self.rng.percent(50)) {
            self.mount(node, id);
        }
        self.maybe_end_in_this_storm(Absence::Unmounted(node, original.id), 70);
    }

    pub(crate) fn fail_mount(&mut self, node: NodeId) -> Absence {
        let absence = Absence::Unmounted(node, self.mounted(node).expect("it has run").id);
        self.counts.note("absences: failed mount");
        let is_second = self.absences.iter().any(|it| matches!(it, Absence::Unmounted(..)));
        self.counts.add("absences: failed mount, beside another", u64::from(is_second));
        self.begin_absence(absence.clone());
        self.unmount(node);
        absence
    }

    /// Restarts `node` on a disk from its shelf.
    pub(crate) fn mount(&mut self, node: NodeId, id: DiskId) {
        trace!(self, "node {node} mounts disk {id}");
        self.unmount(node);
        let machine = self.machine(node);
        let place = machine.shelf.iter().position(|disk| disk.id == Some(id));
        machine.disk = machine.shelf.remove(place.expect("it is on the shelf"));
        machine.is_dead = false;
        self.event_queue.at(self.storm_until, Event::Start(node));
    }

    fn unmount(&mut self, node: NodeId) {
        self.crash(node);
        let machine = self.machine(node);
        machine.shelf.extend(Some(mem::take(&mut machine.disk)).filter(|disk| !disk.is_empty()));
    }

    pub(crate) fn maybe_end_in_this_storm(&mut self, absence: Absence, chance: u64) {
        if self.rng.percent(chance) {
            let left: Micros = self.storm_until.saturating_sub(self.event_queue.now());
            let delay = self.rng.within(0..left.clamp(MILLISECOND, 20 * SECOND));
            self.event_queue.after(delay, Event::Return(absence));
        }
    }

    pub(crate) fn end_absence(&mut self, absence: &Absence) {
        let Some(place) = self.absences.iter().position(|it| it == absence) else { return };
        trace!(self, "absence ends: {absence:?}");
        match self.absences.remove(place) {
            Absence::Down(node) => self.start(node),
            Absence::Paused(node) => {
                let held = mem::take(&mut self.machine(node).held);
                held.into_iter().for_each(|event| self.event_queue.after(0, event));
            }
            Absence::Cut(_) => {}
            Absence::Unmounted(node, id) => self.mount(node, id),
        }
    }
}
