//! Disks that lose what they had synced: wipes, deaths and rollbacks.
//!
//! The guarantees hold while at most one disk of a group is at fault, or two of five. That is the only limit here,
//! and it is judged from what the disks really hold.

use crate::{
    disk::Disk,
    event_queue::MILLISECOND,
    simulation::Simulation,
    world::{Event, Fault},
};
use quillmark_model::{self as model, GroupId, NodeId, ReplicaId, World};
use std::collections::BTreeSet;

impl Simulation {
    pub(crate) fn back_up(&mut self, node: NodeId) {
        let machine = self.machine(node);
        if !machine.disk.is_empty() {
            machine.backups.push(machine.disk.clone());
        }
    }

    /// The disk that `node` runs on, or would start on.
    pub(crate) fn mounted(&self, node: NodeId) -> Option<model::Disk> {
        let disk = &self.machines[node as usize - 1].disk;
        Some(model::Disk { node, id: disk.id.filter(|_| !disk.is_empty())? })
    }

    /// Whether `disk` is neither mounted nor on the shelf.
    pub(crate) fn is_lost(&self, disk: model::Disk) -> bool {
        let mut shelf = self.machines[disk.node as usize - 1].shelf.iter();
        self.mounted(disk.node) != Some(disk) && !shelf.any(|it| it.id == Some(disk.id))
    }

    /// Puts `disk` at fault, unless one of its groups has yet to get over another.
    pub(crate) fn blame(&mut self, disk: model::Disk) -> bool {
        self.review_accidents();
        let groups: BTreeSet<_> = self.oracle.maps.groups_ever_on(disk).collect();
        let is_bearable = |&group: &GroupId| {
            self.accidents.of(group).filter(|&it| it != disk).count() < self.bearable_faults(group)
        };
        // Unless another node has the map, losing this disk would undo the bootstrap itself.
        let mut others = self.nodes().zip(&self.machines).filter(|(node, _)| *node != disk.node);
        let is_spare = others.any(|(_, machine)| machine.disk.has_map());
        let has_other_twin = self.twin.as_ref().is_some_and(|twin| twin.identity != disk);
        let is_bearable = is_spare && !has_other_twin && groups.iter().all(is_bearable);
        if !self.oracle.maps.has_spread() || !is_bearable {
            return false;
        }
        self.oracle.restarts.note_fault(disk);
        self.rescue.blamed.extend(groups.iter().map(|&group| (group, disk)));
        for group in groups {
            let is_second = self.accidents.add(group, disk);
            self.counts.add("disks: at fault beside another of their group", u64::from(is_second));
        }
        true
    }

    /// The metadata group has only three voters while a small cluster lacks a node.
    fn bearable_faults(&self, group: GroupId) -> usize {
        let Some(map) = self.oracle.maps.latest().filter(|it| it.replicas() == 5) else { return 1 };
        let has_five = map.assignment(group).is_some_and(|it| it.wanted.len() == 5)
            && self
                .oracle
                .memberships(group)
                .iter()
                .all(|it| it.voters.len() == 5 && [0, 5].contains(&it.outgoing.len()));
        if has_five && self.twin.is_none() { 2 } else { 1 }
    }

    /// Blames the disk of `node`, if it may be, and then cuts the power.
    fn strike(&mut self, node: NodeId) -> bool {
        let is_struck = self.mounted(node).is_some_and(|disk| self.blame(disk));
        if is_struck {
            self.crash(node);
        }
        is_struck
    }

    pub(crate) fn wipe(&mut self, node: NodeId) -> bool {
        let is_struck = self.strike(node);
        if is_struck {
            trace!(self, "node {node} is wiped");
            self.counts.note("disks: wiped");
            self.machine(node).disk = Disk::default();
        }
        is_struck
    }

    /// The machine is gone for good, and its disk with it.
    pub(crate) fn kill_for_good(&mut self, node: NodeId) {
        if !self.is_absent(node) && self.wipe(node) {
            self.counts.note("disks: died with their machines");
            self.machine(node).is_dead = true;
        }
    }

    /// Restores the latest copy, one with a mark, or any.
    pub(crate) fn restore_some_backup(&mut self, node: NodeId) {
        let machine = &self.machines[node as usize - 1];
        let copies = machine.backups.iter().filter(|copy| copy.id == machine.disk.id);
        let latest = copies.clone().next_back();
        let marked = self.rng.pick_from(copies.clone().filter(|copy| !copy.marks().is_empty()));
        let any = self.rng.pick_from(copies);
        if let Some(copy) = self.rng.pick(&[latest, marked.or(any), any]).cloned() {
            self.roll_back(node, copy);
        }
    }

    /// Some groups lose the ends of their logs, and the rest of the disk stays as it is.
    pub(crate) fn forget_in_part(&mut self, node: NodeId) {
        let mut copy = self.machine(node).disk.clone();
        for group in self.scenario.all_groups() {
            copy.forget(group, self.rng.pick(&[0, 1, 1, 2, 10]));
        }
        let is_done = self.roll_back(node, copy);
        self.counts.add("disks: rolled back in part", u64::from(is_done));
    }

    /// Puts an older `copy` in the place of the disk that it was taken from.
    pub(crate) fn roll_back(&mut self, node: NodeId, copy: Disk) -> bool {
        let is_struck = copy.id == self.machine(node).disk.id && self.strike(node);
        if is_struck {
            trace!(self, "node {node} is rolled back, to marks {:?}", copy.marks());
            self.counts.note("disks: rolled back");
            self.counts.add("disks: rolled back to a mark", u64::from(!copy.marks().is_empty()));
            self.mount_copy(node, copy);
        }
        is_struck
    }

    pub(crate) fn mount_copy(&mut self, node: NodeId, copy: Disk) {
        let (_, found) = copy.clone().recover(self.scenario.all_groups());
        let disk = model::Disk { node, id: copy.id.expect("it was used") };
        self.oracle.rolled_back(disk, &found);
        self.rescue.gone_back.push(disk);
        self.machine(node).disk = copy;
    }

    /// Has `node` forget its next sync. A peer is cut off first, so that it misses what was synced.
    pub(crate) fn doom(&mut self, node: NodeId) {
        self.machine(node).is_doomed = true;
        let laggard = self.any_node();
        if laggard != node {
            self.network.cut(node, laggard, self.event_queue.now() + 300 * MILLISECOND);
        }
    }

    /// Called as `node` completes a sync of replicas' writes. A doomed node has just long enough
    /// left to act on it, and may take a peer down with it.
    pub(crate) fn meet_doom(&mut self, node: NodeId) {
        if std::mem::take(&mut self.machine(node).is_doomed) {
            let copy = Box::new(self.machine(node).disk.clone());
            let (delay, peer) = (self.rng.duration(100..10 * MILLISECOND), self.any_node());
            self.event_queue.after(delay, Event::RollBack(node, copy));
            self.event_queue.after(delay, Event::Fault(Fault::Crash, peer));
        }
    }

    /// Called as `node` is vouched for. If it has forgotten something, the peer that remembers may
    /// go missing just then.
    pub(crate) fn ambush_voucher(&mut self, node: NodeId) {
        if self.accidents.disks().any(|&disk| Some(disk) == self.mounted(node)) {
            let fault = self.rng.pick(&[Fault::Crash, Fault::Isolate, Fault::LongAbsence]);
            let peer = self.any_node();
            self.event_queue.after(0, Event::Fault(fault, peer));
        }
    }

    /// Closes the accidents that their groups have got over.
    pub(crate) fn review_accidents(&mut self) {
        if self.twin.is_some() {
            return;
        }
        let mut accidents = std::mem::take(&mut self.accidents);
        accidents.retain(|group| {
            !self.members(group).into_iter().all(|member| self.has_recovered(group, member))
        });
        self.accidents = accidents;
    }

    /// Whether `member` runs, knows who the members are, and has stored all that its peer log
    /// position calls for.
    fn has_recovered(&self, group: GroupId, member: ReplicaId) -> bool {
        let Some(view) = self.view_of(member) else { return false };
        let latest = self.oracle.maps.latest().and_then(|map| map.assignment(group));
        view.assignment(group) == latest
            && view.vouched(group)
            && self.oracle.has_stored(group, member, view.peer_position(group))
    }
}
