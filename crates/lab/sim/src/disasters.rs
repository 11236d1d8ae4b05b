//! Several disks are lost at once, and `quillmark cluster recover` is given amid the usual faults.
//!
//! The lost nodes may have gone on for a while without the others. Later their disks may be started
//! again, as *ghosts*, and so may a copy that was taken of a survivor.

use crate::{
    disk::Disk,
    event_queue::{MILLISECOND, Micros, SECOND},
    rescue::Stranded,
    simulation::Simulation,
    world::Fault,
};
use quillmark_model::{self as model, NodeId};
use std::mem;

/// A node with no neighbour left asks around much sooner, but one with other ghosts only every 10 s.
const GHOST_TIMEOUT: Micros = 90 * SECOND;

impl Simulation {
    pub(crate) fn run_disaster(&mut self) -> Result<(), Stranded> {
        let Some(victims) = self.choose_victims() else { return Ok(()) };
        let lead_up = self.rng.duration(20 * MILLISECOND..8 * SECOND);
        self.storm_until = self.event_queue.now() + lead_up + self.rng.pick(&[0, 3, 15]) * SECOND;
        if self.rng.percent(40) {
            let until = self.event_queue.now() + lead_up + self.rng.pick(&[0, 5 * SECOND]);
            let side = self.nodes().filter(|it| !victims.contains(it) && self.rng.percent(70));
            let side: Vec<_> = side.collect();
            self.separate(&side, until.min(self.storm_until));
        }
        self.run_for(lead_up);
        // The moments at which the members change are few, and are the ones that matter most.
        for _ in 0..self.rng.pick(&[0, 1, 3]) {
            self.move_groups();
            let pause = self.rng.duration(MILLISECOND..600 * MILLISECOND);
            self.run_for(pause);
        }
        self.lose(&victims);
        for node in self.nodes() {
            if self.rng.percent(15) {
                self.crash(node);
            }
        }
        if self.rng.percent(20) {
            self.declare_graves();
            self.haunt();
        }
        self.replace_victims(20);
        self.nodes().for_each(|node| self.back_up(node));
        self.run_recover()?;
        self.nodes().for_each(|node| self.back_up(node));
        if self.rng.percent(30) {
            self.haunt();
        }
        self.replace_victims(80);
        for _ in 0..4 {
            let pause = self.rng.duration(10 * MILLISECOND..2 * SECOND);
            self.storm_until = self.storm_until.max(self.event_queue.now() + pause);
            self.run_for(pause);
            self.nodes().for_each(|node| self.back_up(node));
        }
        self.await_repair()?;
        if self.rng.percent(30) {
            self.haunt();
        }
        self.restore_survivor(&victims);
        self.await_repair()
    }

    /// Lets the storm pass, and ends the absences that it has brought.
    pub(crate) fn await_calm(&mut self) {
        self.run_for(self.storm_until.saturating_sub(self.event_queue.now()));
        self.absences.clone().iter().for_each(|absence| self.end_absence(absence));
    }

    /// As many nodes as a group's majority, or one more, but not all that have the map.
    fn choose_victims(&mut self) -> Option<Vec<NodeId>> {
        let is_member = |node: &NodeId| {
            self.running(*node).is_some_and(|process| process.view.is_some() && !process.leaving)
        };
        let mut members: Vec<_> = self.nodes().filter(is_member).collect();
        let count = self.scenario.replicas / 2 + self.rng.pick(&[1, 1, 2]);
        let count = count.min(members.len().checked_sub(1)?);
        let mut draw = || members.swap_remove(self.rng.within(0..members.len() as u64) as usize);
        Some((0..count).map(|_| draw()).collect())
    }

    pub(crate) fn lose(&mut self, victims: &[NodeId]) {
        for &node in victims {
            let Some(disk) = self.mounted(node) else { continue };
            trace!(self, "node {node} is lost in the disaster");
            self.counts.note("disasters: disks lost");
            self.crash(node);
            self.oracle.restarts.note_fault(disk);
            self.accidents.replace(self.scenario.all_groups().map(|group| (group, disk)));
            let machine = self.machine(node);
            machine.is_dead = true;
            let grave = mem::take(&mut machine.disk);
            self.disaster.graves.insert(node, grave);
        }
    }

    fn graves(&self) -> Vec<model::Disk> {
        let name = |(&node, disk): (_, &Disk)| Some(model::Disk { node, id: disk.id? });
        self.disaster.graves.iter().filter_map(name).collect()
    }

    pub(crate) fn declare_graves(&mut self) {
        self.graves().into_iter().for_each(|disk| self.declare_destroyed(disk));
    }

    /// Starts each lost node on an empty disk, with that chance in a hundred.
    pub(crate) fn replace_victims(&mut self, chance: u64) {
        for node in self.nodes() {
            if self.machine(node).is_dead && self.rng.percent(chance) {
                self.machine(node).is_dead = false;
                self.start(node);
            }
        }
    }

    /// Whether `node` runs in a history that the cluster has left, and that the oracle does not follow.
    pub(crate) fn is_ghost(&self, node: NodeId) -> bool {
        self.disaster.ghosts.contains_key(&node)
    }

    /// Starts destroyed disks again. They must find out and stop, and must change nothing meanwhile.
    pub(crate) fn haunt(&mut self) {
        self.await_calm();
        self.run_for(SECOND);
        // Nothing can keep a ghost from a node that has not been told of it.
        let knows = |node| {
            let view = self.running(node).map(|process| process.view.as_deref());
            let graves = self.graves();
            view.is_none_or(|it| {
                it.is_some_and(|it| graves.iter().all(|&disk| it.is_destroyed(disk)))
            })
        };
        if !self.nodes().all(knows) {
            return;
        }
        for (node, grave) in self.disaster.graves.clone() {
            if self.rng.percent(80) {
                trace!(self, "node {node} starts on its destroyed disk");
                self.counts.note("disasters: destroyed disks started");
                self.crash(node);
                let machine = self.machine(node);
                let before =
                    (mem::replace(&mut machine.disk, grave), mem::take(&mut machine.is_dead));
                self.disaster.ghosts.insert(node, before);
                self.start(node);
            }
        }
        let is_over = self.run_until(GHOST_TIMEOUT, |it| it.disaster.ghosts.is_empty());
        // If every other node has retired or is dead, nobody is left to tell the ghosts.
        let mut machines = self.nodes().zip(&self.machines);
        let is_deserted =
            machines.all(|(node, it)| self.is_ghost(node) || it.retired || it.is_dead);
        let ghosts: Vec<_> = self.disaster.ghosts.keys().copied().collect();
        assert!(is_over || is_deserted, "the destroyed disks of {ghosts:?} run on");
        for node in ghosts {
            self.crash(node);
            self.lay_ghost(node);
        }
    }

    /// A ghost has stopped, and its node is as it was before.
    pub(crate) fn lay_ghost(&mut self, node: NodeId) {
        let before = self.disaster.ghosts.remove(&node).expect("it was a ghost");
        let machine = self.machine(node);
        (machine.disk, machine.is_dead) = before;
        self.event_queue.after(50 * MILLISECOND, crate::world::Event::Start(node));
    }

    /// Puts an old copy in the place of a survivor's disk, and cuts it off from some of the others.
    fn restore_survivor(&mut self, victims: &[NodeId]) {
        self.storm_until = self.event_queue.now() + 12 * SECOND;
        self.run_for(2 * SECOND);
        let Some(node) = self.rng.pick_from(self.nodes().filter(|it| !victims.contains(it))) else {
            return;
        };
        let machine = &self.machines[node as usize - 1];
        let copies = machine.backups.iter().filter(|copy| copy.id == machine.disk.id);
        if let Some(copy) = self.rng.pick_from(copies).cloned()
            && self.roll_back(node, copy)
        {
            self.counts.note("disasters: old copies of a survivor started");
            self.start(node);
            let fault = self.rng.pick(&[Fault::Isolate, Fault::Isolate, Fault::CutLinks]);
            self.inflict(fault, node);
        }
        self.run_for(10 * SECOND);
    }
}
