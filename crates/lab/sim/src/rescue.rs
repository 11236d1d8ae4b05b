//! What an operator does once the faults have ended: only what the guarantees say is needed.

use crate::{
    event_queue::{Micros, SECOND},
    simulation::Simulation,
};
use quillmark_model::{Disk, NodeId};
use quillmark_placement::{Change, Command, NodeState};

/// How long a wait must have lasted, and how long each remedy is given.
const REACTION_TIME: Micros = 6 * SECOND;
/// How often disks are swapped for a group that has two of them at fault.
const MAX_SWAPS: u32 = 6;

/// Why some group is promised no service.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stranded {
    /// A group needs two disks that share a machine, and neither may be declared destroyed, since
    /// another of its disks is at fault. Nothing is lost.
    TwoDisks,
    /// A group's last entries are in a bad copy, and every other disk that had them has lost them.
    BadCopy,
    /// Every copy of a group is damaged, or lacks writes that only damaged ones have.
    NoSoundCopy,
    /// A disaster has left a group no copy.
    NoCopy,
}

impl Simulation {
    pub(crate) fn help_where_needed(&mut self) -> Result<(), Stranded> {
        self.end_maintenance();
        self.replace_needed_machines();
        self.correct_useless_files();
        self.review_accidents();
        let (awaited, now) = (self.disks_rightly_awaited(), self.event_queue.now());
        if awaited.is_empty() {
            self.rescue.next_action = None;
            return Ok(());
        }
        if now < *self.rescue.next_action.get_or_insert(now + REACTION_TIME) {
            return Ok(());
        }
        (self.rescue.next_action, self.rescue.has_acted) = (None, true);
        let (lost, shelved): (Vec<_>, Vec<_>) = awaited.iter().partition(|&&it| self.is_lost(it));
        for disk in lost {
            self.counts.note("rescues: a lost disk declared destroyed");
            self.declare_destroyed(disk);
        }
        self.rng.pick_from(shelved.into_iter()).map_or(Ok(()), |disk| self.mount_or_destroy(disk))
    }

    /// `quillmark cluster destroyed`, which goes to every node.
    pub(crate) fn declare_destroyed(&mut self, disk: Disk) {
        assert!(self.is_lost(disk), "an operator is as good as their word");
        self.oracle.restarts.destroyed.insert(disk);
        self.oracle.note_loss();
        for node in self.nodes() {
            if self.is_awake(node) {
                self.command_at(node, Command::Destroy(vec![disk]));
            }
        }
    }

    fn mount_or_destroy(&mut self, disk: Disk) -> Result<(), Stranded> {
        if (self.rescue.swaps > 0 || self.rng.percent(50)) && self.blame(disk) {
            self.counts.note("rescues: an unmounted disk destroyed");
            self.machine(disk.node).shelf.retain(|it| it.id != Some(disk.id));
            self.declare_destroyed(disk);
        } else if self.rescue.swaps < MAX_SWAPS {
            self.counts.note("rescues: an unmounted disk brought back");
            self.rescue.swaps += 1;
            self.mount(disk.node, disk.id);
        } else {
            return Err(Stranded::TwoDisks);
        }
        Ok(())
    }

    /// Undoes the operator's own drains.
    fn end_maintenance(&mut self) {
        for node in self.nodes() {
            let record = self.oracle.maps.latest().and_then(|map| map.node(node));
            if record.is_some_and(|record| record.standing == NodeState::Drained) {
                self.command("commands: resume", Change::Resume(node).into());
            }
        }
    }

    /// Each replica of a group needs a machine. The new one comes with an empty disk.
    fn replace_needed_machines(&mut self) {
        let is_dead = |node: &NodeId| self.machines[*node as usize - 1].is_dead;
        let Some(map) = self.oracle.maps.latest() else { return };
        let living = map.nodes().iter().filter(|(node, record)| {
            matches!(record.standing, NodeState::Active | NodeState::Drained)
                && !is_dead(node)
                && !record.location.witness
        });
        if let Some(dead) = self.nodes().find(is_dead).filter(|_| living.count() < map.replicas()) {
            self.counts.note("rescues: a dead machine replaced");
            self.machine(dead).is_dead = false;
            self.start(dead);
        }
    }
}
