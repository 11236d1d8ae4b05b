//! A full node that deletes a copy which lags, to make room for the snapshot that replaces it.
//!
//! The rule is the node's own. Room itself is not simulated: chance says that a snapshot does not fit.

use crate::{scenario::VICTIM, simulation::Simulation};
use quillmark_integrity::spare::may_surrender;
use quillmark_model::{Applied, Data, GroupId, NodeId, PeerLogPosition, ReplicaId};
use quillmark_replica::SnapshotOrder;
use quillmark_runtime::snapshots::{Header, quarantine};

impl Simulation {
    /// Whether `node` drops this snapshot, having given up the copy that it would replace.
    pub(crate) fn surrenders_for(&mut self, node: NodeId, header: &Header) -> bool {
        let group = header.group;
        let is_full = self.scenario.has_surrenders && node == VICTIM && self.is_raging();
        if !is_full || header.term == SnapshotOrder::NO_TERM {
            return false;
        }
        let Some(own) = self.sound_copy(header.to, group) else { return false };
        let snapshot = quillmark_integrity::describe(&header.applied);
        if self.rule_on(node, group, |own, others| may_surrender(own, &snapshot, others))
            != Some(true)
        {
            return false;
        }
        trace!(self, "node {node} surrenders its copy of group {}", group as i64);
        self.counts.note("copies: surrendered");
        self.check_is_spare(group, &own);
        let sound = self
            .members(group)
            .into_iter()
            .filter(|&id| id != own.replica && self.is_sound(group, id));
        assert!(sound.count() >= 2, "a copy of group {group} was given up beside a damaged one");
        self.process(node).data.quarantine(group, own.copy);
        self.oracle.copies.note_damage(group, &own);
        self.process(node).data.damage(group);
        self.machine(node).disk.flushed = self.process(node).data.clone();
        self.wire(node, |io| quarantine(io, group, own.replica));
        // The group has two copies just then.
        self.tempt_fate(header.applied.replica.node());
        true
    }

    /// Unless the group has had its one fault already, two other disks must hold all that the copy was given.
    fn check_is_spare(&mut self, group: GroupId, own: &Applied) {
        let entrusted = self.process(VICTIM).replicas[&group].entrusted;
        let last = if own.position.is_behind(entrusted) { entrusted } else { own.position };
        let holds = |&id: &ReplicaId| {
            id != own.replica
                && self.oracle.has_stored(group, id, PeerLogPosition { term: 0, last })
        };
        assert!(
            self.accidents.of(group).next().is_some()
                || self.members(group).into_iter().filter(holds).count() >= 2,
            "group {group} has entries on one disk, once its copy is surrendered"
        );
    }

    fn sound_copy(&self, replica: ReplicaId, group: GroupId) -> Option<Applied> {
        let data = &self.running(replica.node())?.data;
        data.applied(group)
            .filter(|it| it.replica == replica && !data.is_quarantined(group, it.copy))
    }
}
