//! Copies that go bad, or that the scrubber condemns.

use crate::{scenario::VICTIM, simulation::Simulation};
use quillmark_model::{Applied, Data, GroupId, Position, ReplicaId};
use quillmark_runtime::snapshots::quarantine;

impl Simulation {
    pub(crate) fn damage_some_copy(&mut self) {
        let group = self.rng.pick_from(self.scenario.all_groups()).expect("there are groups");
        if !self.is_awake(VICTIM) {
            return;
        }
        let Some(applied) = self.process(VICTIM).data.applied(group) else { return };
        trace!(self, "node {VICTIM} has a bad copy of group {}", group as i64);
        if self.rng.percent(50) {
            self.counts.note("copies: made unreadable");
            self.oracle.copies.note_damage(group, &applied);
            self.process(VICTIM).data.damage(group);
        }
        if self.rng.percent(50) && self.view_of(applied.replica).is_some() {
            self.counts.note("copies: condemned");
            self.process(VICTIM).data.quarantine(group, applied.copy);
            self.wire(VICTIM, |io| quarantine(io, group, applied.replica));
        }
    }

    /// Whether a bad copy was given an entry that the `logs` of the other voters lack. Its replica need
    /// not have kept that entry, and the copy may go to nobody.
    pub(crate) fn is_left_in_bad_copy(
        &self,
        group: GroupId,
        mut logs: impl Iterator<Item = (ReplicaId, Position)>,
    ) -> bool {
        let Some(bad) = self.bad_copy(group) else { return false };
        let seat = self.running(VICTIM).and_then(|process| process.replicas.get(&group));
        let entrusted = seat.map_or(bad.position, |seat| seat.entrusted);
        let lacks = |last: Position| last.is_behind(bad.position) || last.is_behind(entrusted);
        let memberships = self.oracle.memberships(group);
        let is_voter = |id| memberships.iter().all(|it| it.votes(id));
        logs.all(|(id, last)| id == bad.replica || !is_voter(id) || lacks(last))
    }

    /// The groups that are in that state for good, since another of their disks has lost what it had,
    /// and none is left to come back.
    pub(crate) fn groups_lost_to_bad_copies(&self) -> Vec<GroupId> {
        let is_lost = |&group: &GroupId| {
            let is_another = |&(of, disk): &_| of == group && Some(disk) != self.mounted(VICTIM);
            let members = self.members(group);
            let log_of = |&id: &ReplicaId| {
                let replica = self.view_of(id).and(self.replica(id.node(), group))?;
                Some((id, replica.summary().filter(|_| replica.status().id == Some(id))?.last))
            };
            let is_accounted_for = |&id: &ReplicaId| match self.view_of(id) {
                Some(_) => self.replica(id.node(), group).is_some(),
                None => self.disk_of(id).is_none_or(|disk| self.is_lost(disk)),
            };
            // A surrender is no fault, so the group must still get over the loss of any one disk.
            !self.scenario.has_surrenders
                && self.bad_copy(group).is_some_and(|bad| members.contains(&bad.replica))
                && members.iter().all(is_accounted_for)
                && self.rescue.blamed.iter().any(is_another)
                && self.is_left_in_bad_copy(group, members.iter().filter_map(log_of))
        };
        self.scenario.all_groups().filter(is_lost).collect()
    }

    fn bad_copy(&self, group: GroupId) -> Option<Applied> {
        let data = &self.running(VICTIM)?.data;
        // A copy that has only been stopped can resume, and so excuses nothing.
        let is_for_good = !self.scenario.has_damage() || data.has_verdict(group);
        data.applied(group).filter(|it| is_for_good && data.is_quarantined(group, it.copy))
    }
}
