//! Disks arriving, going missing and coming back.
//!
//! Nothing here takes a replica out of a group. The most that it does is to start a move, which the
//! group can complete only with a majority of the members that it has now.

use crate::{
    DiskState, Location, NodeRecord, NodeState, Refused, Span,
    map::{
        copyset::Copyset,
        edit::{MapEdit, wanted_on},
        quorum::has_majority,
        validate::is_admissible,
    },
    rebalance::topology::Topology,
};
use quillmark_model::{Assignment, Disk, DiskId, MapVersion, NodeId, ReplicaId};

/// Counting the retired, whose records stay.
const MAX_NODES: usize = 1 << 16;
/// Every node applies an edit on the thread that sends its heartbeats. This many take about 30 ms.
pub(crate) const MAX_SPANS_PER_EDIT: usize = 2_000;

impl MapEdit<'_> {
    pub(crate) fn join(
        &mut self,
        node: NodeId,
        location: &Location,
        disk: DiskId,
        replaces: Option<MapVersion>,
    ) -> Result<(), Refused> {
        let (known, version) = (self.map.node(node).cloned(), self.map.version);
        if !is_admissible(node, location) || known.is_none() && self.map.nodes.len() >= MAX_NODES {
            return Err(Refused::Inadmissible);
        }
        let Some(mut record) = known else {
            let mut record = NodeRecord::admitted(location.clone(), disk, version);
            record.moved = self.map.was_listed_elsewhere(node, location);
            self.set_node(node, record);
            self.map.rebalancer.has_work = true;
            return Ok(());
        };
        let is_other_disk = record.disk() != disk;
        if record.standing == NodeState::Retired {
            return Err(Refused::WrongNodeState { node, standing: record.standing });
        } else if record.state(disk) == Some(DiskState::Destroyed) {
            return Err(Refused::Destroyed(node));
        } else if record.location.witness != location.witness {
            return Err(Refused::ChangesRole(node));
        } else if is_other_disk && (replaces != Some(record.since()) || self.is_disk_pinned(node)) {
            return Err(Refused::WrongDisk(node));
        }

        let is_back = is_other_disk || record.is_missing() || record.given_up;
        if is_other_disk {
            record.states.entry(record.disk()).or_insert(DiskState::Suspect);
            record.disks.push((version, disk));
        }
        record.states.remove(&disk);
        let is_rezoned = record.location.zone != location.zone;
        record.location = location.clone();
        let was_given_up = std::mem::take(&mut record.given_up);
        self.map.rebalancer.has_work |= was_given_up || is_rezoned;
        self.set_node(node, record);
        if was_given_up {
            self.cancel_repairs(node);
        }
        if is_other_disk {
            self.rebuild_in_place(node, u64::MAX);
        }
        if is_back {
            self.mend_metadata();
        }
        Ok(())
    }

    pub(crate) fn unfence(&mut self, Disk { node, id }: Disk) -> Result<(), Refused> {
        let record = self.map.node(node).ok_or(Refused::UnknownNode(node))?;
        if record.standing == NodeState::Retired {
            return Err(Refused::WrongNodeState { node, standing: record.standing });
        } else if record.state(id) == Some(DiskState::Destroyed) {
            return Err(Refused::Destroyed(node));
        } else if record.disk() != id {
            return Err(Refused::WrongDisk(node));
        }
        self.edit_node(node, |record| record.states.retain(|&disk, _| disk != id));
        self.mend_metadata();
        Ok(())
    }

    /// Whether this edit has given `node` a disk or a replica. Another disk would inherit that
    /// replica, and may already hold one of the same group.
    fn is_disk_pinned(&self, node: NodeId) -> bool {
        let (map, added) = (&self.map, ReplicaId::new(node, self.map.version));
        let moving = map.moving_spans().map(|span| &span.assignment);
        map.nodes[&node].since() == map.version
            || moving.chain([&map.metadata]).any(|it| it.wanted.contains(&added))
    }

    /// Moves up to `room` groups from other disks of `node` to its current one, and leaves to the
    /// rebalancer what is too much for one edit. Returns whether there was any to move.
    ///
    /// A group that would so gain a second provisional replica goes elsewhere if it can: as an
    /// ordinary repair if that would take it, and otherwise at once.
    pub(crate) fn rebuild_in_place(&mut self, node: NodeId, mut room: u64) -> bool {
        let rebuilt = |assignment: &Assignment| {
            let stranded = wanted_on(assignment, node).filter(|&id| !self.map.is_current(id));
            stranded.map(|_| self.replacing(assignment, node, node))
        };
        let (mut edits, mut is_needed, mut is_diverted) = (Vec::new(), false, false);
        let mut topology = None;
        for span in self.map.spans_of(node) {
            let Some(assignment) = rebuilt(&span.assignment) else { continue };
            let is_risky = self.leaving_on(&span.assignment, node).is_none()
                && self
                    .provisional_beside(node, Copyset::of(&span.assignment).without(node))
                    .is_some();
            let topology = is_risky.then(|| topology.get_or_insert_with(|| Topology::of(self)));
            let diverting = topology.filter(|it| {
                it.has_sound_successor(span, node) || it.sound_way_back(span, node).is_some()
            });
            is_diverted |= diverting.is_some();
            if diverting.is_some()
                && span.assignment.moving.is_none()
                && has_majority(&span.assignment, |id| self.is_sound(id))
            {
                continue;
            }
            is_needed = true;
            if room == 0 || edits.len() >= MAX_SPANS_PER_EDIT {
                break;
            }
            if let Some(topology) = diverting {
                edits.extend(topology.redirect(span, node));
                continue;
            }
            let edit = Span { assignment, ..span.clone().take_front(room) };
            room -= edit.count();
            edits.push(edit);
        }
        if let Some(metadata) = rebuilt(&self.map.metadata) {
            self.map.metadata = metadata;
        }
        self.map.rebalancer.has_work |= is_diverted || edits.len() >= MAX_SPANS_PER_EDIT;
        self.overwrite(edits);
        is_needed
    }

    /// Takes the first step towards fencing the current disk of `node`.
    pub(crate) fn suspect(&mut self, node: NodeId) -> Result<(), Refused> {
        if self.standing(node)? != NodeState::Retired {
            let disk = self.map.nodes[&node].disk();
            self.edit_node(node, |record| {
                record.states.entry(disk).or_insert(DiskState::Suspect);
            });
            self.mend_metadata();
        }
        Ok(())
    }

    /// Fences each suspect disk that the metadata group no longer lists. So no fence ever keeps the
    /// metadata group from the majority that it needs in order to lift one.
    pub(crate) fn raise_fences(&mut self) {
        let map = &self.map;
        let is_listed = |disk| map.metadata.replicas().any(|id| map.disk_of(id) == Some(disk));
        let is_ripe = |&(disk, state): &_| state == DiskState::Suspect && !is_listed(disk);
        let ripe: Vec<_> = map.inactive_disks().filter(is_ripe).collect();
        let fenced = DiskState::Fenced(map.version);
        for (disk, _) in ripe {
            self.edit_node(disk.node, |record| {
                record.states.insert(disk.id, fenced);
            });
        }
    }

    pub(crate) fn give_up(&mut self, node: NodeId) -> Result<(), Refused> {
        self.standing(node)?;
        if !self.map.nodes[&node].is_gone() {
            self.suspect(node)?;
            self.start_repair(node);
            self.check_enough_stay()?;
        }
        Ok(())
    }

    pub(crate) fn destroy(&mut self, node: NodeId, disk: DiskId) -> Result<(), Refused> {
        let record = self.map.node(node).ok_or(Refused::UnknownNode(node))?;
        record.state(disk).ok_or(Refused::WrongDisk(node))?;
        let needs_repair = record.disk() == disk && !record.is_gone();
        self.edit_node(node, |record| {
            record.states.insert(disk, DiskState::Destroyed);
        });
        if needs_repair {
            self.start_repair(node);
        }
        Ok(())
    }

    /// Moves in flight are redirected at once. The rebalancer repairs the rest, at its own pace.
    fn start_repair(&mut self, node: NodeId) {
        self.edit_node(node, |record| record.given_up = true);
        self.map.rebalancer.has_work = true;
        self.mend_metadata();

        let mut topology = Topology::of(self);
        let mut edits = Vec::new();
        let moving = self.map.moving_spans();
        for span in moving.filter(|span| wanted_on(&span.assignment, node).is_some()) {
            edits.extend(topology.redirect(span, node));
        }
        self.overwrite(edits);
    }
}
