//! Which groups must serve, and which may wait, by the guarantees and the history of faults.
//!
//! A group with a connected majority must serve. A member counts towards that majority unless:
//!
//! 1. It restarted, and has not yet spoken, while another member is away. (`lulls` checks that a mark
//!    spares it this wait whenever one is owed.)
//! 2. Another member set it a floor that no present log reaches.
//! 3. It is fenced, and the metadata group has no majority with which to let it in, or is out of the
//!    reach of the members that need it.
//! 4. It has no copy, as its disk went back to before its snapshot.
//! 5. It restarted, and has not yet spoken, while its group lists a majority of destroyed disks, and so may have
//!    been revived. It then waits for newcomers too, and for a majority of the metadata group.
//!
//! Nor need it serve while its last entries are in a bad copy alone, among the members that count.
//!
//! What a node says that it waits for is never consulted.

use crate::simulation::Simulation;
use quillmark_control::View;
use quillmark_model::{
    Disk, GroupId, METADATA_GROUP, Membership, NodeId, PeerLogPosition, ReplicaId, World,
};
use quillmark_placement::NodeState;
use std::collections::BTreeSet;

/// Nodes that all reach one another.
type Clique = Vec<NodeId>;

impl Simulation {
    /// Whether `node` runs, and no lasting fault keeps it from acting.
    pub(crate) fn is_awake(&self, node: NodeId) -> bool {
        self.running(node).is_some() && !self.is_frozen(node)
    }

    pub(crate) fn reaches(&self, one: NodeId, other: NodeId) -> bool {
        let is_cut = one != other && (self.is_severed(one, other) || self.is_severed(other, one));
        self.is_awake(one) && self.is_awake(other) && !is_cut
    }

    /// The view of the process that runs on the very disk of `replica`.
    pub(crate) fn view_of(&self, replica: ReplicaId) -> Option<&View> {
        let view = self.running(replica.node())?.view.as_deref()?;
        (Some(view.disk()) == self.disk_of(replica)).then_some(view)
    }

    pub(crate) fn disk_of(&self, replica: ReplicaId) -> Option<Disk> {
        self.oracle.maps.latest()?.disk_of(replica)
    }

    /// The replicas that the latest map lists, or a membership that may be in force.
    pub(crate) fn members(&self, group: GroupId) -> BTreeSet<ReplicaId> {
        let listed = self.oracle.maps.latest().and_then(|map| map.assignment(group));
        let in_force = self.oracle.memberships(group);
        let listed = listed.into_iter().flat_map(|assignment| assignment.replicas());
        listed.chain(in_force.iter().flat_map(Membership::members)).collect()
    }

    /// The groups that must serve, now that only lasting faults are left.
    pub(crate) fn groups_owed_service(&self) -> Vec<GroupId> {
        let cliques = self.cliques();
        let must_serve = |&group: &GroupId| {
            let memberships = self.oracle.memberships(group);
            let can_serve =
                |it| self.has_majority(group, it, &memberships) && self.can_date(group, it);
            cliques.iter().any(can_serve)
        };
        self.scenario.all_groups().filter(must_serve).collect()
    }

    /// Whether one of the group's nodes in `clique` has had the cluster clock, or must get it.
    /// It must if it reaches a neighbour or a node of the metadata group that has had it, or most of those nodes.
    /// In a cluster of five or more that takes three nodes in all, since two may be the two whose clocks are wrong.
    fn can_date(&self, group: GroupId, clique: &Clique) -> bool {
        // The nodes that have a later map may all be away.
        let maps = self.views(clique).map(View::map);
        let Some(map) = maps.max_by_key(|it| it.version()) else { return true };
        let voters = &map.metadata().wanted;
        let unretired = map.nodes().iter().filter(|(_, it)| it.standing != NodeState::Retired);
        let nodes = Vec::from_iter(unretired.map(|(&node, _)| node));
        let has_enough_clocks = |node| {
            nodes.len() < 5 || nodes.iter().filter(|&&it| self.reaches(node, it)).count() >= 3
        };
        let has_had = |node| self.running(node).is_some_and(|it| it.has_had_write_time);
        let can_date = |node: NodeId| {
            let is_reached =
                |id: &&ReplicaId| self.view_of(**id).is_some() && self.reaches(node, id.node());
            let reached = voters.iter().filter(is_reached).count();
            let mut sources =
                map.neighbours(node).into_iter().chain(voters.iter().map(|it| it.node()));
            let inherits = sources.any(|it| has_had(it) && self.reaches(node, it));
            has_had(node) || inherits || 2 * reached > voters.len() && has_enough_clocks(node)
        };
        let nodes = self.members(group).into_iter().map(ReplicaId::node);
        group == METADATA_GROUP || nodes.filter(|it| clique.contains(it)).any(can_date)
    }

    /// The absent disks without which some group may be unable to serve, or to finish its move.
    pub(crate) fn disks_rightly_awaited(&self) -> BTreeSet<Disk> {
        let Some(map) = self.oracle.maps.latest() else { return BTreeSet::new() };
        let clique: Clique = self.nodes().filter(|&node| self.is_awake(node)).collect();
        let may_wait = |&group: &GroupId| {
            let mut memberships = self.oracle.memberships(group);
            let is_voter = |id: &ReplicaId| self.oracle.may_have_voted(group, *id);
            let wanted = &map.assignment(group).expect("the map has every group").wanted;
            // A wanted replica that is silent cannot catch up, and so cannot be made a voter.
            // One that was a voter before need only be present, if it takes the place of an absent one.
            // One that an earlier swap has dropped has no place left to take, once that swap is committed.
            let outgoing = |it: &Membership| {
                Vec::from_iter(it.voters.iter().copied().filter(|id| !wanted.contains(id)))
            };
            let is_absent = |id| self.view_of(id).is_none();
            let current =
                &memberships[memberships.len() - 1 - self.oracle.proposed_memberships(group)..];
            let drops_only_present = (current.iter().map(outgoing))
                .all(|left| !left.is_empty() && !left.into_iter().any(is_absent));
            let drops_absent =
                !drops_only_present && memberships.iter().flat_map(outgoing).any(is_absent);
            let is_stuck = wanted.iter().any(|id| {
                (group == METADATA_GROUP
                    || !drops_absent
                    || memberships.iter().any(|it| id.version() > it.newest_voter))
                    && !memberships.iter().all(|it| it.voters.contains(id))
                    && self.view_of(*id).is_some()
                    && self.awaits_absent_member(group, *id, &clique)
            });
            if wanted.iter().all(is_voter) {
                memberships.push(Membership::bootstrap(wanted.clone()));
            }
            is_stuck || !self.has_majority(group, &clique, &memberships)
        };
        let waiting = self.scenario.all_groups().filter(may_wait);
        let members = waiting.flat_map(|group| self.members_known_to(group, &clique));
        let disks = members.filter_map(|member| self.disk_of(member));
        disks.filter(|&disk| self.mounted(disk.node) != Some(disk)).collect()
    }

    fn cliques(&self) -> Vec<Clique> {
        let mut cliques: Vec<Clique> = vec![Vec::new()];
        for node in self.nodes().filter(|&node| self.is_awake(node)) {
            for index in 0..cliques.len() {
                let peers = cliques[index].iter().copied().filter(|&it| self.reaches(node, it));
                let grown: Clique = peers.chain([node]).collect();
                match grown.len() > cliques[index].len() {
                    true => cliques[index] = grown,
                    false => cliques.push(grown),
                }
            }
        }
        cliques
    }

    fn has_majority(&self, group: GroupId, clique: &Clique, memberships: &[Membership]) -> bool {
        let members = self.members(group);
        let log_of = |id: ReplicaId| {
            let replica = self.replica(id.node(), group).filter(|it| it.status().id == Some(id))?;
            let may_speak = clique.contains(&id.node())
                && self.view_of(id).is_some()
                && !self.awaits_absent_member(group, id, clique)
                && !self.stays_shut_out(group, id, clique);
            Some((id, replica.summary().filter(|_| may_speak)?.peer_position))
        };
        let present: Vec<_> = members.iter().copied().filter_map(log_of).collect();
        let electable: Vec<_> =
            present.iter().filter(|(id, _)| memberships.iter().all(|it| it.votes(*id))).collect();
        let best = electable
            .iter()
            .map(|(_, log)| *log)
            .fold(PeerLogPosition::default(), PeerLogPosition::max)
            .last;
        let counts = |id: ReplicaId| {
            let is_out_of_reach = |&other: &ReplicaId| {
                !electable.iter().any(|(present, _)| *present == other)
                    && !self.has_word_of_destruction(id, other)
                    && best.is_behind(self.oracle.highest_floor(group, id, other))
            };
            present.iter().any(|(present, _)| *present == id)
                && !members.iter().any(is_out_of_reach)
        };
        let logs: Vec<_> = present.iter().map(|(id, log)| (*id, log.last)).collect();
        !memberships.is_empty()
            && memberships.iter().all(|it| it.has_quorum(counts))
            && !self.is_left_in_bad_copy(group, logs.iter().copied())
            && !self.lacks_sound_copy(group, &logs)
            && !self.awaits_confirmation(group, &logs)
    }

    pub(crate) fn awaits_absent_member(
        &self,
        group: GroupId,
        own: ReplicaId,
        clique: &[NodeId],
    ) -> bool {
        let Some(view) = self.view_of(own) else { return true };
        let has_spoken = self.replica(own.node(), group).is_some_and(|it| it.is_vouched());
        let listed = view.assignment(group).into_iter().flat_map(|it| it.replicas());
        let may_be_revived = group != METADATA_GROUP
            && listed.filter(|&id| self.has_word_of_destruction(own, id)).count()
                > self.scenario.replicas / 2;
        let lacks_metadata = || {
            let memberships = self.oracle.memberships(METADATA_GROUP);
            !self.has_majority(METADATA_GROUP, &clique.to_vec(), &memberships)
        };
        let is_away = |&other: &ReplicaId| {
            !(self.reaches(own.node(), other.node()) && self.view_of(other).is_some())
                && (may_be_revived || self.oracle.seems_to_have_voted(group, other))
                && !self.has_word_of_destruction(own, other)
        };
        self.oracle.restarts.has_past(own.node())
            && !(has_spoken || view.vouched(group))
            && (self.members_known_to(group, clique).iter().any(is_away)
                || may_be_revived && lacks_metadata())
    }

    /// Whoever has the latest map may be away too, or may have forgotten it.
    fn members_known_to(&self, group: GroupId, clique: &[NodeId]) -> BTreeSet<ReplicaId> {
        let newest = self.views(clique).max_by_key(|view| view.map().version());
        let listed = newest.and_then(|view| view.assignment(group));
        let mut members = self.members(group);
        members.extend(listed.into_iter().flat_map(|assignment| assignment.replicas()));
        members
    }

    fn stays_shut_out(&self, group: GroupId, id: ReplicaId, clique: &Clique) -> bool {
        let is_side =
            |node| clique.iter().all(|&it| self.reaches(node, it) == clique.contains(&node));
        let has_metadata = |nodes: &Clique| {
            self.has_majority(METADATA_GROUP, nodes, &self.oracle.memberships(METADATA_GROUP))
        };
        // Whichever member leads the metadata group, another member of this group can tell it of the need.
        let has_advocate = || {
            let keepers = self.members(METADATA_GROUP).into_iter().map(ReplicaId::node);
            let keepers: Clique = keepers.filter(|&it| self.is_awake(it)).collect();
            let reaches_all = |node| keepers.iter().all(|&it| self.reaches(node, it));
            let is_advocate = |other: ReplicaId| {
                other.node() != id.node()
                    && clique.contains(&other.node())
                    && self.view_of(other).is_some()
                    && reaches_all(other.node())
            };
            self.members(group).into_iter().any(is_advocate)
                && keepers.iter().all(|&it| reaches_all(it))
                && has_metadata(&keepers)
        };
        let can_join = || {
            group != METADATA_GROUP
                && (self.nodes().all(is_side) && has_metadata(clique) || has_advocate())
        };
        self.views(clique).any(|view| view.is_out_of_bounds(id)) && !can_join()
    }

    fn has_word_of_destruction(&self, own: ReplicaId, other: ReplicaId) -> bool {
        self.view_of(own).zip(self.disk_of(other)).is_some_and(|(view, it)| view.is_destroyed(it))
    }

    fn views(&self, nodes: &[NodeId]) -> impl Iterator<Item = &View> {
        nodes.iter().filter_map(|&node| self.running(node)?.view.as_deref())
    }
}
