//! Disks that come back empty or old, one at a time.
//!
//! Only a peer's witness can give a rollback away. So a backup is restored only if some peer holds
//! a witness that is later than the backup, on its disk or on the way there.

use crate::{disk::Disk, node::age_of, simulation::Simulation};
use quillmark_coordinator::RebuildReason;
use quillmark_model::{DiskId, GroupId, MapVersion, NodeId, ReplicaId, World};
use quillmark_placement::Map;

#[derive(Clone)]
pub(crate) struct Backup {
    /// Comparable with [`age_of`] a stamp.
    age: (u64, u64),
    disk: Disk,
}

pub(crate) struct Accident {
    node: NodeId,
    /// The disk that it happened to, and the newest map at the time.
    disk: Option<DiskId>,
    version: MapVersion,
    kind: Kind,
}

enum Kind {
    Wiped,
    /// The node is down, and may come back with this.
    Restoring(Box<Backup>),
    /// All from `age` to the end of `last_boot` is forgotten.
    RolledBack {
        age: (u64, u64),
        last_boot: u64,
        disk: Option<DiskId>,
    },
}

impl Simulation {
    pub(crate) fn back_up(&mut self, node: NodeId) {
        let age = age_of(self.stamp(node));
        let machine = self.machine(node);
        machine.backups.push(Backup { age, disk: machine.disk.clone() });
    }

    pub(crate) fn cause_accident(&mut self, node: NodeId) {
        // Until a second node has the map, wiping the first would undo the founding itself.
        let Some(map) = self.oracle.maps.latest().filter(|_| self.oracle.maps.has_spread()) else {
            return;
        };
        if !self.accident.as_ref().is_none_or(|accident| self.is_over(accident, map)) {
            return;
        }
        let (version, disk) = (map.version(), self.machine(node).disk.id);
        self.accident = None;
        self.crash(node);
        let backups = &self.machines[node as usize - 1].backups;
        let backup = self.dice.pick_from(backups.iter().chain(backups.last()));
        let kind = match backup.filter(|_| self.dice.percent(65)) {
            Some(backup) => Kind::Restoring(Box::new(backup.clone())),
            None => {
                trace!(self, "node {node} is wiped");
                self.counts.note("faults: wipe");
                self.machine(node).disk = Disk::default();
                Kind::Wiped
            }
        };
        self.accident = Some(Accident { node, disk, version, kind });
    }

    /// Called as `node` starts.
    pub(crate) fn restore_backup(&mut self, node: NodeId) {
        let is_due = |it: &mut Accident| it.node == node && matches!(it.kind, Kind::Restoring(_));
        let Some(Accident { kind: Kind::Restoring(backup), disk, version, .. }) =
            self.accident.take_if(is_due)
        else {
            return;
        };
        let Backup { age, disk: restored } = *backup;
        if !self.nodes().any(|peer| {
            self.has_stored_witness(peer, node, age) || self.has_admitted(peer, node, age)
        }) {
            return self.counts.note("faults: rollback left out for want of a witness");
        }
        trace!(self, "node {node} is rolled back to boot {} sync {}", age.0, age.1);
        self.counts.note("faults: rollback");
        let kind = Kind::RolledBack { age, last_boot: self.machine(node).boots, disk: restored.id };
        self.accident = Some(Accident { node, disk, version, kind });
        self.machine(node).disk = restored;
        self.oracle.rolled_back(node);
    }

    /// Whether a crash of `peer` could destroy the only evidence of a rollback.
    pub(crate) fn is_only_witness(&self, peer: NodeId) -> bool {
        let Some(Accident { node, kind: Kind::RolledBack { age, .. }, .. }) = self.accident else {
            return false;
        };
        self.has_admitted(peer, node, age)
            && !self.nodes().any(|any| self.has_stored_witness(any, node, age))
    }

    /// A replica must stay silent if any of its fellow members can tell that it has forgotten.
    pub(crate) fn check_not_rolled_back(&self, speaker: NodeId, group: GroupId) {
        let Some(Accident {
            node, version, kind: Kind::RolledBack { age, last_boot, disk }, ..
        }) = self.accident
        else {
            return;
        };
        let machine = &self.machines[node as usize - 1];
        let view = machine.process.as_ref().and_then(|process| process.view.as_ref());
        let Some(view) = view.filter(|_| speaker == node && machine.disk.id == disk) else {
            return;
        };
        let is_old = |id: &ReplicaId| id.version() <= version && !view.map().is_void(*id);
        if view.own_replica(group).filter(is_old).is_none() {
            return;
        }
        let members = view.assignment(group).into_iter().flat_map(|it| it.replicas());
        for member in members.filter(is_old) {
            let witness = self.machines[member.node() as usize - 1].disk.witnesses.get(&node);
            assert!(
                !witness.is_some_and(|it| {
                    let seen = age_of(it.stamp);
                    Some(it.disk) == disk && seen > age && seen.0 <= last_boot
                }),
                "node {node} spoke in group {group} from a rolled-back disk"
            );
        }
    }

    /// A sound disk must never be thrown away for a rollback that did not happen.
    pub(crate) fn check_rebuild_is_called_for(&self, node: NodeId, reason: &RebuildReason) {
        let had_accident = self.accident.as_ref().is_some_and(|accident| accident.node == node);
        let was_lost = self.oracle.maps.was_lost(node) || *reason == RebuildReason::Lost;
        assert!(had_accident || was_lost, "node {node} gave up a sound disk: {reason}");
    }

    /// Whether the node has a new disk, and no group needs the old one any more.
    fn is_over(&self, accident: &Accident, map: &Map) -> bool {
        let disk = self.machines[accident.node as usize - 1].disk.id;
        let is_new = match accident.kind {
            Kind::Wiped => true,
            Kind::Restoring(_) => false,
            Kind::RolledBack { disk: restored, .. } => disk != restored,
        };
        is_new
            && disk != accident.disk
            && map.node(accident.node).is_some_and(|record| Some(record.disk) == disk)
            && self.void_replicas(map).next().is_none()
    }

    pub(crate) fn void_replicas(&self, map: &Map) -> impl Iterator<Item = ReplicaId> {
        let assignments = self.scenario.all_groups().filter_map(|group| map.assignment(group));
        assignments.flat_map(|it| it.replicas()).filter(|&replica| map.is_void(replica))
    }

    fn has_stored_witness(&self, peer: NodeId, node: NodeId, age: (u64, u64)) -> bool {
        let machine = &self.machines[peer as usize - 1];
        !machine.retired
            && machine.disk.witnesses.get(&node).is_some_and(|it| age_of(it.stamp) > age)
    }

    fn has_admitted(&self, peer: NodeId, node: NodeId, age: (u64, u64)) -> bool {
        let stamp = self.running(peer).and_then(|process| process.admitted.get(&node));
        stamp.is_some_and(|&stamp| age_of(stamp) > age)
    }
}
