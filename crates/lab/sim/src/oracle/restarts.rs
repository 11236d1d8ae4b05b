//! That a restarted replica keeps the promises which its disk may have forgotten.
//!
//! It is held to this whether or not the disk forgot anything, since it cannot know:
//!
//! 1. It is silent until every other voter has answered this incarnation, or is destroyed, or has a
//!    mark whose fence still stood at the start of the incarnation. A fence that is older than the
//!    replica needs no mark. A shutdown fence does as well, unless the replica has spoken in an
//!    incarnation between that one and this. So does an operator's trust in this incarnation, for a
//!    disk that it did not hear at that moment.
//! 2. It casts no new vote in a term that one of those voters had stored.
//! 3. It helps elect no log that lacks an entry which was committed before the incarnation.
//!
//! And if the map had dropped it before the incarnation, it never speaks at all, unless it is
//! trusted.

use super::{consensus::Group, maps::Maps};
use quillmark_model::{
    Disk, GroupId, HardState, IncarnationId, MapVersion, NodeId, Position, ReplicaId,
};
use quillmark_placement::{DiskState, Map};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub(crate) struct Restarts {
    /// The last vote that each replica has stored while it was free to: its term and its candidate.
    stored_votes: BTreeMap<(GroupId, ReplicaId), (u64, ReplicaId)>,
    /// The latest incarnation of each node, unless that was its disk's first.
    incarnations: BTreeMap<NodeId, Incarnation>,
    /// The same for the paused one of two twins.
    pub(super) twin: Option<(NodeId, Option<Incarnation>)>,
    /// The highest peer log position that the second disk has ever set the first. A mark may still
    /// carry it.
    positions: BTreeMap<(GroupId, Disk, Disk), Position>,
    /// The incarnations in which each replica has spoken after a restart.
    spoken: BTreeSet<(GroupId, ReplicaId, IncarnationId)>,
    /// What an operator has declared.
    pub(crate) destroyed: BTreeSet<Disk>,
}

/// The truth at the start of an incarnation.
pub(super) struct Incarnation {
    id: IncarnationId,
    disk: Disk,
    map: Option<Arc<Map>>,
    marked: BTreeSet<Disk>,
    shutdown_fence: Option<(IncarnationId, Vec<Disk>)>,
    /// Whether another disk has been at fault since. It may have forgotten who the members are.
    has_company: bool,
    /// Once it is trusted, the disks that it heard each time that it got the word.
    heard_when_trusted: Option<BTreeSet<Disk>>,
    groups: BTreeMap<GroupId, Past>,
}

struct Past {
    voters: Vec<ReplicaId>,
    committed: Position,
    /// The lowest term that each disk had stored when it answered this incarnation.
    answers: BTreeMap<Disk, u64>,
    /// The term through which the replica must abstain, once it has spoken.
    abstains_through: Option<u64>,
}

impl Restarts {
    pub(crate) fn has_past(&self, node: NodeId) -> bool {
        self.incarnations.contains_key(&node)
    }

    pub(crate) fn note_fault(&mut self, disk: Disk) {
        self.incarnations
            .values_mut()
            .for_each(|incarnation| incarnation.has_company |= incarnation.disk != disk);
    }

    pub(crate) fn trust(&mut self, node: NodeId, heard: BTreeSet<Disk>) {
        let Some(incarnation) = self.incarnations.get_mut(&node) else { return };
        let each_time = incarnation.heard_when_trusted.as_ref().map(|earlier| earlier & &heard);
        incarnation.heard_when_trusted = each_time.or(Some(heard));
    }

    pub(super) fn swap_twins(&mut self, node: NodeId) {
        let paused = self.twin.replace((node, self.incarnations.remove(&node)));
        self.incarnations.extend(paused.and_then(|(node, incarnation)| Some((node, incarnation?))));
    }

    /// A revival has left `group` with nothing committed after `last`.
    pub(super) fn forget_after(&mut self, group: GroupId, last: Position) {
        for past in self
            .incarnations
            .values_mut()
            .filter_map(|incarnation| incarnation.groups.get_mut(&group))
        {
            if past.committed.index > last.index {
                past.committed = last;
            }
        }
    }

    pub(super) fn first_incarnation(&mut self, node: NodeId) {
        self.incarnations.remove(&node);
    }

    pub(super) fn restarted(
        &mut self,
        (disk, marks): (Disk, BTreeMap<Disk, MapVersion>),
        has_company: bool,
        map: Option<Arc<Map>>,
        groups: &BTreeMap<GroupId, Group>,
    ) {
        let stands = |&(disk, fence): &_| {
            map.as_ref().and_then(|map| map.state_of(disk)) == Some(DiskState::Fenced(fence))
        };
        let marked = marks.into_iter().filter(stands).map(|(disk, _)| disk).collect();
        let past = |group: &Group| Past {
            voters: group
                .membership()
                .members()
                .filter(|&it| group.membership().votes(it))
                .collect(),
            committed: group.committed_position(),
            answers: BTreeMap::new(),
            abstains_through: None,
        };
        let groups = groups.iter().map(|(&id, group)| (id, past(group))).collect();
        let (id, shutdown_fence, heard_when_trusted) = (IncarnationId(0), None, None);
        let incarnation = Incarnation {
            id,
            disk,
            map,
            marked,
            shutdown_fence,
            has_company,
            heard_when_trusted,
            groups,
        };
        self.incarnations.insert(disk.node, incarnation);
    }

    /// `node` has begun the incarnation `id`, on a disk with this `shutdown_fence`.
    pub(crate) fn name_incarnation(
        &mut self,
        node: NodeId,
        id: IncarnationId,
        shutdown_fence: Option<(IncarnationId, Vec<Disk>)>,
    ) {
        self.incarnations.entry(node).and_modify(|incarnation| {
            (incarnation.id, incarnation.shutdown_fence) = (id, shutdown_fence)
        });
    }

    /// The disk `responder` answers `requester` about `group`, in which it has stored `term`.
    pub(super) fn answered(
        &mut self,
        group: GroupId,
        (requester, responder): (NodeId, Disk),
        term: u64,
        position: Position,
    ) {
        // An answer may be meant for either of two twins.
        let twin = self.twin.as_mut().filter(|(node, _)| *node == requester);
        let twin = twin.and_then(|(_, incarnation)| incarnation.as_mut());
        for incarnation in self.incarnations.get_mut(&requester).into_iter().chain(twin) {
            let highest = self.positions.entry((group, incarnation.disk, responder)).or_default();
            if highest.is_behind(position) {
                *highest = position;
            }
            if let Some(past) = incarnation.groups.get_mut(&group) {
                past.answers.entry(responder).and_modify(|it| *it = term.min(*it)).or_insert(term);
            }
        }
    }

    pub(super) fn highest_floor(
        &self,
        group: GroupId,
        requester: Disk,
        responder: Disk,
    ) -> Position {
        self.positions.get(&(group, requester, responder)).copied().unwrap_or_default()
    }

    pub(super) fn check_may_speak(
        &mut self,
        id: GroupId,
        group: &Group,
        own: ReplicaId,
        maps: &Maps,
    ) {
        let Some(incarnation) = self.incarnations.get_mut(&own.node()) else { return };
        let has_dropped = |map: &Arc<Map>| {
            let mut listed = map.assignment(id).into_iter().flat_map(|it| it.replicas());
            own.version() <= map.version() && !listed.any(|it| it == own)
        };
        assert!(
            incarnation.has_company
                || incarnation.heard_when_trusted.is_some()
                || !incarnation.map.as_ref().is_some_and(has_dropped),
            "{own:?} spoke in group {id}, though the map had dropped it before it restarted"
        );
        self.spoken.insert((id, own, incarnation.id));
        let Some(past) = incarnation.groups.get_mut(&id) else { return };
        if past.abstains_through.is_some() || !past.voters.contains(&own) {
            return;
        }
        let last =
            self.spoken.range((id, own, IncarnationId(0))..(id, own, incarnation.id)).next_back();
        let shutdown_fence =
            incarnation.shutdown_fence.as_ref().filter(|(at, _)| last.is_none_or(|it| it.2 <= *at));
        let mut term = 0;
        for &other in past.voters.iter().filter(|&&it| it != own && group.membership().votes(it)) {
            let disk = maps.latest().and_then(|map| map.disk_of(other)).expect("it was listed");
            let may_be_unknown = incarnation.has_company && other.version().max(own.version()) > 1;
            let state = incarnation.map.as_ref().and_then(|map| map.state_of(disk));
            let came_after_fence =
                matches!(state, Some(DiskState::Fenced(it)) if it <= own.version());
            if !(may_be_unknown
                || came_after_fence
                || incarnation
                    .heard_when_trusted
                    .as_ref()
                    .is_some_and(|heard| !heard.contains(&disk))
                || incarnation.marked.contains(&disk)
                || shutdown_fence.is_some_and(|(_, absent)| absent.contains(&disk))
                || self.destroyed.contains(&disk))
            {
                let Some(stored) = past.answers.get(&disk) else {
                    panic!(
                        "{own:?} spoke in group {id} after a restart, before {other:?} answered"
                    );
                };
                term = term.max(*stored);
            }
        }
        past.abstains_through = Some(term);
    }

    /// `voter` has synced its `state`. A crash may keep it from telling of that vote until a later
    /// incarnation.
    pub(super) fn note_vote(&mut self, group: GroupId, voter: ReplicaId, state: HardState) {
        let is_free =
            |past: &Past| past.abstains_through.is_some_and(|position| state.term > position);
        if let Some(candidate) = state.vote
            && self.past(group, voter).is_none_or(is_free)
        {
            self.stored_votes.insert((group, voter), (state.term, candidate));
        }
    }

    /// `voter` tells of a vote for the first time.
    pub(super) fn check_term(&self, group: GroupId, voter: ReplicaId, vote: (u64, ReplicaId)) {
        if self.stored_votes.get(&(group, voter)) == Some(&vote) {
            return;
        }
        let (position, term) =
            (self.past(group, voter).and_then(|past| past.abstains_through), vote.0);
        assert!(
            position.is_none_or(|position| term > position),
            "{voter:?} voted in term {term} of group {group}, which it may have forgotten"
        );
    }

    /// `voter` helps a log that ends at `last` to lead.
    pub(super) fn check_log(&self, group: GroupId, voter: ReplicaId, last: Position) {
        assert!(
            self.past(group, voter).is_none_or(|past| !last.is_behind(past.committed)),
            "{voter:?} helped elect a log of group {group} that lacks what it may have forgotten"
        );
    }

    fn past(&self, group: GroupId, voter: ReplicaId) -> Option<&Past> {
        self.incarnations
            .get(&voter.node())?
            .groups
            .get(&group)
            .filter(|it| it.voters.contains(&voter))
    }
}
