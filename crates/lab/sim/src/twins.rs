//! Two processes of one node, on copies of one disk, as when a machine is cloned.
//!
//! They take turns: one runs at the node's address, and gets whatever is sent there, while the other
//! is paused. The disk is at fault until only one is left.

use crate::{
    disk::Disk,
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Event, Twin},
};
use quillmark_model::NodeId;
use std::mem;

impl Simulation {
    /// Clones `node` from its disk as it is or from a backup, and lets the two take turns.
    pub(crate) fn clone_somehow(&mut self, node: NodeId) {
        let machine = &self.machines[node as usize - 1];
        let backups = machine.backups.iter().filter(|copy| copy.id == machine.disk.id);
        let backup = self.rng.pick_from(backups).filter(|_| self.rng.percent(50));
        if self.start_twin(node, backup.unwrap_or(&machine.disk).clone()) {
            self.alternate_later();
        }
    }

    /// Pauses `node`, and starts a second process on `copy`.
    pub(crate) fn start_twin(&mut self, node: NodeId, copy: Disk) -> bool {
        let Some(identity) = self.mounted(node) else { return false };
        let is_alone = self.twin.is_none() && self.accidents.disks().all(|&it| it == identity);
        if !is_alone || self.is_absent(node) || !self.blame(identity) {
            return false;
        }
        trace!(self, "node {node} is cloned");
        self.counts.note("twins: started");
        self.oracle.cloned(identity);
        let machine = self.machine(node);
        let (disk, process) = (machine.disk.clone(), machine.process.take());
        self.twin = Some(Twin { identity, disk, process, held: Vec::new() });
        self.mount_copy(node, copy);
        self.start(node);
        true
    }

    pub(crate) fn alternate(&mut self) {
        if self.twin.is_some() {
            self.swap_twins();
            self.alternate_later();
        }
    }

    fn alternate_later(&mut self) {
        let longest = self.rng.pick(&[20 * MILLISECOND, SECOND, 4 * SECOND]);
        self.event_queue.after(self.rng.duration(MILLISECOND..longest), Event::Alternate);
    }

    /// Pauses the one, and resumes the other. If that has exited, its supervisor starts it again.
    pub(crate) fn swap_twins(&mut self) {
        let identity = self.twin.as_ref().expect("a node was cloned").identity;
        let node = identity.node;
        if self.mounted(node) != Some(identity) || self.is_absent(node) {
            return;
        }
        trace!(self, "the twins of node {node} change places");
        let (twin, machine) = (self.twin.as_mut().unwrap(), &mut self.machines[node as usize - 1]);
        mem::swap(&mut twin.disk, &mut machine.disk);
        mem::swap(&mut twin.process, &mut machine.process);
        mem::take(&mut twin.held).into_iter().for_each(|event| self.event_queue.after(0, event));
        self.oracle.swap_twins(identity);
        self.start(node);
    }

    /// Deletes the paused machine. If it had the later incarnation, the other is restarted.
    pub(crate) fn delete_twin(&mut self) {
        let Some(Twin { identity, .. }) = self.twin.take() else { return };
        trace!(self, "a twin of node {} is deleted", identity.node);
        self.oracle.twin_deleted();
        self.accidents.replace(self.oracle.maps.groups_ever_on(identity).map(|it| (it, identity)));
        if self.is_superseded(identity.node) {
            self.crash(identity.node);
        }
    }

    /// Whether `node` runs, and has had a later incarnation than this.
    pub(crate) fn is_superseded(&self, node: NodeId) -> bool {
        let latest = self.machines[node as usize - 1].latest_incarnation;
        self.running(node).is_some_and(|process| Some(process.incarnation) != latest)
    }
}
