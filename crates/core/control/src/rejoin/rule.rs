//! Whose answers a restarted replica needs before it may *speak*, that is, send any Raft message or
//! reply.
//!
//! A majority would not do: the member that is missing may be the only one that knows what was
//! forgotten. `crates/lab/recovery-model` checks this rule, and what goes wrong without each part of it.

use super::{Answer, fence_record::FenceRecord, shutdown_fence::ShutdownFence};
use quillmark_model::{
    Assignment, Disk, GroupId, METADATA_GROUP, MapVersion, Membership, ReplicaId, Replicas,
};
use quillmark_placement::{DiskState, MIN_VOTERS, Map};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The most voters that the metadata group has.
const METADATA_REPLICAS: usize = 5;

/// What this incarnation has learnt about the past of its disk.
#[derive(Debug, Clone)]
pub(super) struct Evidence {
    pub(super) disk: Disk,
    /// A disk in its first incarnation has nothing to forget.
    pub(super) has_past: bool,
    /// A version that was current at some time in this incarnation. No later replica has a past.
    pub(super) confirmed: Option<MapVersion>,
    /// The latest that each disk has given to this incarnation, this disk's own among them.
    pub(super) answers: BTreeMap<Disk, Arc<Answer>>,
    /// Those of earlier incarnations whose fences were found to be still standing.
    pub(super) fence_records: BTreeMap<Disk, FenceRecord>,
    /// That of an earlier incarnation.
    pub(super) shutdown_fence: Option<Arc<ShutdownFence>>,
    /// The disks that met no incarnation of this node between that one and this.
    pub(super) confirming_peers: BTreeSet<Disk>,
    /// The disks that this incarnation has parted from.
    pub(super) parted: BTreeSet<Disk>,
    /// The fences that stood once the map was current, and the versions that raised them.
    pub(super) fences: BTreeMap<Disk, MapVersion>,
    /// The operator's word, which the map may not have yet.
    pub(super) destroyed: BTreeSet<Disk>,
    /// The disks that were absent when an operator said that this one has not gone back in time. It
    /// is never stored, or an old copy would have it too.
    pub(super) waived: BTreeSet<Disk>,
    /// The last membership that this disk's replica of the metadata group knows to be committed.
    pub(super) metadata_voters: Option<Membership>,
}

/// What a silent replica waits for.
#[derive(Debug, Default)]
pub(super) struct Wait {
    /// The disks that have yet to answer. If there are none, it waits for a newer map.
    pub(super) awaited: Vec<Disk>,
}

/// One group, or all those of a span that no answer has anything particular to say about.
#[derive(Clone, Copy)]
pub(super) struct Subject<'a> {
    pub(super) assignment: &'a Assignment,
    pub(super) group: Option<GroupId>,
}

impl Evidence {
    pub(super) fn new(
        disk: Disk,
        has_past: bool,
        shutdown_fence: Option<ShutdownFence>,
    ) -> Evidence {
        let (confirming_peers, parted) = Default::default();
        let (answers, fence_records, fences, destroyed, metadata_voters) = Default::default();
        Evidence {
            disk,
            has_past,
            confirmed: None,
            answers,
            fence_records,
            shutdown_fence: shutdown_fence.map(Arc::new),
            confirming_peers,
            parted,
            fences,
            destroyed,
            waived: BTreeSet::new(),
            metadata_voters,
        }
    }

    /// Whether `map` shows every edit that was made before this incarnation.
    pub(super) fn is_map_current(&self, map: &Map) -> bool {
        !self.has_past || self.confirmed.is_some_and(|confirmed| confirmed <= map.version())
    }

    pub(super) fn is_destroyed(&self, map: &Map, disk: Disk) -> bool {
        self.destroyed.contains(&disk) || map.state_of(disk) == Some(DiskState::Destroyed)
    }

    /// What `disk` has told this incarnation, or else an earlier one.
    pub(super) fn answer_of(&self, disk: Disk) -> Option<&Arc<Answer>> {
        self.answers.get(&disk).or_else(|| {
            let marked = self.fence_records.get(&disk).map(|record| &record.answer);
            let parted = self.confirmed_shutdown_fence().and_then(|it| it.answer_of(disk));
            // A fence record may be from an earlier incarnation than the shutdown fence, and lack
            // what that one was told.
            marked.into_iter().chain(parted).max_by_key(|answer| answer.covers)
        })
    }

    pub(super) fn confirmed_shutdown_fence(&self) -> Option<&ShutdownFence> {
        self.shutdown_fence.as_deref().filter(|_| !self.confirming_peers.is_empty())
    }

    /// Whether an operator's trust can stand in for the answer of `disk`. A confirming peer must
    /// meet every incarnation that speaks, or it would later vouch for an old copy that has the
    /// shutdown fence.
    pub(super) fn may_waive(&self, disk: Disk) -> bool {
        disk != self.disk
            && self.shutdown_fence.as_ref().is_none_or(|it| it.answer_of(disk).is_some())
    }

    /// This disk's replica, unless it has no past.
    pub(super) fn own_in(&self, map: &Map, assignment: &Assignment) -> Option<ReplicaId> {
        assignment.replicas().find(|&id| map.disk_of(id) == Some(self.disk) && self.has_past(id))
    }

    /// The members that this disk's earlier incarnations could have dealt with, and their disks.
    pub(super) fn members<'a>(
        &'a self,
        map: &'a Map,
        assignment: &'a Assignment,
    ) -> impl Iterator<Item = (ReplicaId, Disk)> + 'a {
        let old = assignment.replicas().filter(|&id| self.has_past(id));
        old.filter_map(|id| Some((id, map.disk_of(id)?)))
    }

    /// What keeps this disk's replica of `subject` silent, if anything.
    pub(super) fn wait(&self, map: &Map, subject: Subject) -> Option<Wait> {
        let Subject { assignment, group } = subject;
        let own = self.own_in(map, assignment)?;
        let members = || self.members(map, assignment);
        let changes = || {
            let living = members().filter(|&(_, disk)| !self.is_destroyed(map, disk));
            living.filter_map(|(_, disk)| self.answer_of(disk)?.change(group?))
        };

        // A newcomer that no log has made a voter was promised nothing. It may never come back.
        let voters_until =
            changes().map(|it| it.newest_voter).fold(settled_until(subject), u64::max);
        // A revived replica promotes newcomers by itself, so no older member need know of them.
        let may_be_revived = self.may_be_revived(map, subject);
        let is_needed = |id: ReplicaId| id == own || may_be_revived || id.version() <= voters_until;
        let needed = members().filter(|&(id, _)| is_needed(id));
        let has_answered = |&(id, disk): &(ReplicaId, Disk)| {
            let covers_both = |it: &Arc<Answer>| it.covers >= id.version().max(own.version());
            self.answers.get(&disk).is_some_and(covers_both)
        };
        let mut awaited: Vec<_> = needed.filter(|it| !has_answered(it)).map(|it| it.1).collect();

        // Nor has such a newcomer promised anything, and no single member could have promoted it.
        let is_untried = own.version() > voters_until && !may_be_revived;
        if is_untried && awaited.len() == 1 && awaited[0] != self.disk {
            awaited.clear();
        }
        awaited.retain(|&disk| !self.is_excused(map, assignment, disk));
        // A replica that no other has answered would gain nothing by speaking.
        let is_alone = || !members().any(|it| it.0 != own && has_answered(&it));
        awaited.retain(|disk| !self.waived.contains(disk) || is_alone());

        // The map may lack a voter. Or it may still list this replica, whose removal was acknowledged.
        let may_be_stale = voters_until > map.version() || changes().any(|it| it.is_voted_out);
        (!awaited.is_empty() || (may_be_stale || may_be_revived) && !self.is_map_current(map))
            .then_some(Wait { awaited })
    }

    /// Whether no copy of this disk could speak in a data group without an answer from one of the `chosen`
    /// disks that has not gone back in time. Every copy needs the settled voters, though a newcomer may lack one
    /// of them. Among five, one more disk than this may be at fault.
    pub(super) fn must_ask_one_of(
        &self,
        map: &Map,
        assignment: &Assignment,
        chosen: impl Fn(Disk) -> bool,
    ) -> bool {
        let until = settled_until(Subject { assignment, group: None });
        let settled = assignment.replicas().filter(|id| id.version() <= until);
        let settled: Vec<_> = settled.filter_map(|id| map.disk_of(id)).collect();
        let is_asked = |disk: Disk| disk != self.disk && !self.is_destroyed(map, disk);
        let asked = settled.iter().filter(|&&disk| is_asked(disk) && chosen(disk));
        asked.count()
            >= assignment.tolerated_failures() + usize::from(!settled.contains(&self.disk))
    }

    /// Whether the group may have lost its majority, and gone on from this very replica. The members
    /// that it had then can tell nothing of what followed, so only a current map says whom to ask.
    fn may_be_revived(&self, map: &Map, Subject { assignment, group }: Subject) -> bool {
        let is_destroyed = |id| map.disk_of(id).is_some_and(|disk| self.is_destroyed(map, disk));
        match &self.metadata_voters {
            // This group must not wait for its own word while it has a majority, which a log that
            // lags may not show. But it is revived only once every living node has stored a leap,
            // and an answer brings its sender's map. So any one answer tells whether it may have been.
            Some(known) if group == Some(METADATA_GROUP) => {
                let is_own = |id| map.disk_of(id) == Some(self.disk);
                let confirms = |id: ReplicaId| {
                    let has_answered = |disk| self.answers.contains_key(&disk);
                    !is_own(id) && !is_destroyed(id) && map.disk_of(id).is_some_and(has_answered)
                };
                known.has_quorum(is_own)
                    || known.predates_leap(map.version())
                    || !known.has_quorum(|id| !is_destroyed(id))
                        && !assignment.replicas().any(confirms)
            }
            _ => {
                let is_metadata = group == Some(METADATA_GROUP);
                let tolerated = if is_metadata { 1 } else { assignment.tolerated_failures() };
                assignment.replicas().filter(|&id| is_destroyed(id)).count() > tolerated
            }
        }
    }

    /// Whether that keeps this disk's replica of `subject` silent, for want of a current map.
    pub(super) fn awaits_forced_recovery(&self, map: &Map, subject: Subject) -> bool {
        !self.is_map_current(map) && self.may_be_revived(map, subject)
    }

    fn is_excused(&self, map: &Map, assignment: &Assignment, disk: Disk) -> bool {
        let applies = |record: &FenceRecord| {
            !self.members(map, assignment).any(|(_, member)| record.exceptions.contains(&member))
        };
        // Every map that has listed such a replica had the fence, so it never dealt with that disk.
        let came_after = |&fence: &MapVersion| {
            self.own_in(map, assignment).is_some_and(|own| fence <= own.version())
        };
        self.is_destroyed(map, disk)
            || self.fence_records.get(&disk).is_some_and(applies)
            || self.fences.get(&disk).is_some_and(came_after)
            || self.has_parted_from(map, assignment, disk)
    }

    /// Only a current map shows that the confirming peer has been a member all along.
    fn has_parted_from(&self, map: &Map, assignment: &Assignment, disk: Disk) -> bool {
        let Some(shutdown_fence) = self.confirmed_shutdown_fence() else { return false };
        let confirms = |(id, member): (ReplicaId, Disk)| {
            self.confirming_peers.contains(&member)
                && shutdown_fence.was_settled(id)
                && shutdown_fence.answer_of(member).is_none()
                && !self.is_destroyed(map, member)
        };
        shutdown_fence.answer_of(disk).is_some()
            && self.is_map_current(map)
            && self.own_in(map, assignment).is_some_and(|own| shutdown_fence.was_settled(own))
            && self.members(map, assignment).any(confirms)
    }

    fn has_past(&self, replica: ReplicaId) -> bool {
        self.has_past && self.confirmed.is_none_or(|confirmed| replica.version() <= confirmed)
    }
}

/// A version no older than any voter that the group had when it last completed a move. Those are
/// all still listed, and are older than whatever was added since.
fn settled_until(Subject { assignment, group }: Subject) -> MapVersion {
    let voters = match group {
        Some(METADATA_GROUP) if assignment.replicas().count() >= METADATA_REPLICAS => {
            METADATA_REPLICAS
        }
        Some(METADATA_GROUP) => MIN_VOTERS,
        _ => assignment.wanted.len(),
    };
    oldest_until(assignment, voters)
}

/// The version of the youngest among the `count` oldest replicas.
pub(super) fn oldest_until(assignment: &Assignment, count: usize) -> MapVersion {
    let mut listed: Replicas = assignment.replicas().collect();
    listed.sort_unstable();
    listed[count - 1].version()
}
