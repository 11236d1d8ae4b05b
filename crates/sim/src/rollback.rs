//! Disks that come back empty or old, one at a time.
//!
//! Most rollbacks are given away by a peer's witness. A disk that forgets only its last sync may not
//! be, and its node then carries on with it.

use crate::{
    agenda::MILLISECOND,
    disk::Disk,
    faults::Fault,
    node::age_of,
    simulation::{Event, Simulation},
};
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
    /// The disk will forget the next sync that a replica waits for.
    Doomed,
    /// The node is down, or soon will be, and comes back with this.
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
        let backup = self.copy_disk(node);
        self.machine(node).backups.push(backup);
    }

    fn copy_disk(&mut self, node: NodeId) -> Backup {
        Backup { age: age_of(self.stamp(node)), disk: self.machine(node).disk.clone() }
    }

    /// The newest map's version, if the cluster can bear to lose a disk now.
    fn may_lose_disk(&self) -> Option<MapVersion> {
        // Until a second node has the map, wiping the first would undo the founding itself.
        let map = self.oracle.maps.latest().filter(|_| self.oracle.maps.has_spread())?;
        self.accident.as_ref().is_none_or(|it| self.is_over(it, map)).then(|| map.version())
    }

    pub(crate) fn cause_accident(&mut self, node: NodeId) {
        let Some(version) = self.may_lose_disk() else { return };
        let disk = self.machine(node).disk.id;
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

    /// Has `node` forget its next sync. A peer is cut off first, so that it misses what was synced.
    pub(crate) fn doom(&mut self, node: NodeId) {
        let Some(version) = self.may_lose_disk() else { return };
        let disk = self.machine(node).disk.id;
        self.accident = Some(Accident { node, disk, version, kind: Kind::Doomed });
        let laggard = self.any_node();
        if laggard != node {
            self.network.cut(node, laggard, self.agenda.now() + 300 * MILLISECOND);
        }
    }

    /// Called as `node` completes a sync of replicas' writes. A doomed node has just long enough
    /// left to act on it, and may take a witness down with it.
    pub(crate) fn meet_doom(&mut self, node: NodeId) {
        let is_due = |it: &mut Accident| it.node == node && matches!(it.kind, Kind::Doomed);
        let Some(accident) = self.accident.take_if(is_due).filter(|_| self.is_raging()) else {
            return;
        };
        let kind = Kind::Restoring(Box::new(self.copy_disk(node)));
        self.accident = Some(Accident { kind, ..accident });
        let delay = self.dice.duration(100..10 * MILLISECOND);
        for victim in [node, self.any_node()] {
            self.agenda.after(delay, Event::Fault(Fault::Crash, victim));
        }
    }

    /// Called as `node` is vouched for. If it has forgotten something, the peer that remembers may
    /// go missing just then.
    pub(crate) fn ambush_voucher(&mut self, node: NodeId) {
        if matches!(self.accident, Some(Accident { node: it, kind: Kind::RolledBack { .. }, .. }) if it == node)
        {
            let (fault, peer) = (self.dice.pick(&[Fault::Crash, Fault::Isolate]), self.any_node());
            self.agenda.after(0, Event::Fault(fault, peer));
        }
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
        trace!(self, "node {node} is rolled back to boot {} sync {}", age.0, age.1);
        let is_witnessed = self.nodes().any(|peer| self.has_witnessed(peer, node, age));
        self.counts.note(if is_witnessed { "faults: rollback" } else { "faults: unseen rollback" });
        let kind = Kind::RolledBack { age, last_boot: self.machine(node).boots, disk: restored.id };
        self.accident = Some(Accident { node, disk, version, kind });
        self.oracle.rolled_back(node);
        if !is_witnessed {
            let (_, found) = restored.clone().recover(self.scenario.all_groups());
            self.oracle.went_unseen(node, &found);
        }
        self.machine(node).disk = restored;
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
        let had_accident = (self.accident.as_ref())
            .is_some_and(|it| it.node == node && !matches!(it.kind, Kind::Doomed));
        let was_lost = self.oracle.maps.was_lost(node) || *reason == RebuildReason::Lost;
        assert!(had_accident || was_lost, "node {node} gave up a sound disk: {reason}");
    }

    /// Whether the node has a new disk, and no group needs the old one any more.
    fn is_over(&self, accident: &Accident, map: &Map) -> bool {
        let disk = self.machines[accident.node as usize - 1].disk.id;
        let is_new = match accident.kind {
            Kind::Wiped => true,
            Kind::Doomed | Kind::Restoring(_) => false,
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

    fn has_witnessed(&self, peer: NodeId, node: NodeId, age: (u64, u64)) -> bool {
        let stored = self.machines[peer as usize - 1].disk.witnesses.get(&node).map(|it| &it.stamp);
        let admitted = self.running(peer).and_then(|process| process.admitted.get(&node));
        stored.into_iter().chain(admitted).any(|&stamp| age_of(stamp) > age)
    }
}
