//! Which disks the groups depend on, given those that the nodes run on now.
//!
//! After failed mounts a node has two disks, and groups may list both. This is what an operator is
//! told to go by: which may be taken out, which must go in next, and which may be written off.

use crate::{
    Map,
    commands::replacement_disks::{first_voters, most},
    map::quorum::{has_majority, metadata_has_majority},
};
use quillmark_model::{Assignment, Disk, ReplicaId};
use std::ptr;

/// A map, and what one node can tell of its disks. Each question costs a look at one node's spans.
pub struct Mounts<'a> {
    /// The map.
    pub map: &'a Map,
    /// Whether a disk's node runs on it, or may for all that is known.
    pub is_running: &'a dyn Fn(Disk) -> bool,
    /// Whether a disk's node is known to run on another.
    pub is_unmounted: &'a dyn Fn(Disk) -> bool,
    /// Whether a disk has been declared destroyed, which the map may not say yet.
    pub is_destroyed: &'a dyn Fn(Disk) -> bool,
}

impl Mounts<'_> {
    /// How many groups that list `disk` may have no majority of running disks without it. If there are
    /// none, each of their writes has a copy on another disk that runs.
    pub fn groups_short_without(&self, disk: Disk) -> u64 {
        self.map.count_groups_on(disk, |it| !self.has_majority(it, Some(disk)))
    }

    /// How many of those need it: they have a majority with it, or have stopped and it is one of their
    /// voters. To take it out would then leave them one more disk to wait for.
    pub fn groups_resting_on(&self, disk: Disk) -> u64 {
        let votes = |it: &_| first_voters(it).iter().any(|&id| self.map.disk_of(id) == Some(disk));
        let rests = |it: &_| {
            !self.has_majority(it, Some(disk)) && (self.has_majority(it, None) || votes(it))
        };
        self.map.count_groups_on(disk, rests)
    }

    /// How many groups may have a majority that is made of `disk` and others that are unmounted or destroyed.
    pub fn groups_shelved_with(&self, disk: Disk) -> u64 {
        let is_out = |id| self.is(id, self.is_unmounted) || self.is(id, self.is_destroyed);
        let is_shelved = |voters: &[ReplicaId]| {
            voters.iter().any(|&id| self.map.disk_of(id) == Some(disk)) && most(voters, is_out)
        };
        self.map.count_groups_on(disk, |it| is_shelved(&first_voters(it)) || is_shelved(&it.wanted))
    }

    /// If groups that list `disk` have their majority on unmounted disks: how many, and which disk should
    /// go in next. The metadata group comes first, since only it can let a disk in or end a move.
    pub fn next_to_mount(&self, disk: Disk) -> Option<(u64, Disk)> {
        let lists = |it: &&Assignment| it.replicas().any(|id| self.map.disk_of(id) == Some(disk));
        let data = self.map.spans_of(disk.node).map(|span| &span.assignment).filter(lists);
        let next =
            [self.map.metadata()].into_iter().chain(data).find_map(|it| self.first_to_mount(it))?;
        let groups = self.map.count_groups_on(disk, |it| self.first_to_mount(it).is_some());
        (groups > 0).then_some((groups, next))
    }

    /// A voter that stays counts however far the move has got, so it comes first. To change both
    /// nodes at once would only trade one missing majority for another.
    fn first_to_mount(&self, assignment: &Assignment) -> Option<Disk> {
        let (first, wanted) = (first_voters(assignment), &assignment.wanted[..]);
        let is_unmounted = |id| self.is(id, self.is_unmounted) && !self.is(id, self.is_destroyed);
        let is_out = |id| self.is(id, self.is_unmounted) || self.is(id, self.is_destroyed);
        let voters = [&first[..], wanted].into_iter().find(|voters| most(voters, is_out))?;
        let candidates = voters.iter().copied().filter(|&id| is_unmounted(id));
        let best = candidates.min_by_key(|id| (!first.contains(id) || !wanted.contains(id), *id));
        self.map.disk_of(best?)
    }

    fn has_majority(&self, assignment: &Assignment, without: Option<Disk>) -> bool {
        let counts = |id| {
            self.is(id, &|disk| {
                Some(disk) != without && (self.is_running)(disk) && !(self.is_destroyed)(disk)
            })
        };
        match ptr::eq(assignment, self.map.metadata()) {
            true => metadata_has_majority(assignment, counts),
            false => has_majority(assignment, counts),
        }
    }

    fn is(&self, replica: ReplicaId, so: &dyn Fn(Disk) -> bool) -> bool {
        self.map.disk_of(replica).is_some_and(so)
    }
}
