//! The excuses that damage gives a group: no sound copy at hand can get its writes, or before its adoption,
//! no second one can confirm it.
//!
//! Soundness is judged by the oracle's own ledger, and never by a proof.

use crate::simulation::Simulation;
use quillmark_integrity::compat::adoption::is_adopted;
use quillmark_integrity::describe;
use quillmark_model::{Applied, Data, GroupId, NodeId, Position, ReplicaId};

impl Simulation {
    /// Whether no sound copy among the `logs` can be brought up to date. What a member has stored may
    /// have left every log, so a sound one must have a log that goes as far.
    pub(crate) fn lacks_sound_copy(&self, group: GroupId, logs: &[(ReplicaId, Position)]) -> bool {
        if !self.scenario.has_damage() {
            return false;
        }
        let stored = logs.iter().filter_map(|&(id, _)| self.copy_of_replica(group, id));
        let stored = stored.map(|it| it.position).max_by_key(|it| it.index).unwrap_or_default();
        let memberships = self.oracle.memberships(group);
        !logs.iter().any(|&(id, last)| {
            memberships.iter().all(|it| it.votes(id))
                && self.is_sound(group, id)
                && !last.is_behind(stored)
        })
    }

    /// Whether the group is not adopted, and no two sound copies among the `logs` can be compared, while a voter
    /// is away or has a damaged copy.
    pub(crate) fn awaits_confirmation(
        &self,
        group: GroupId,
        logs: &[(ReplicaId, Position)],
    ) -> bool {
        if !self.scenario.has_heritage {
            return false;
        }
        let memberships = self.oracle.memberships(group);
        let votes = |id| memberships.iter().all(|it| it.votes(id));
        let copies = logs.iter().filter(|it| votes(it.0));
        let copies = Vec::from_iter(
            copies.filter_map(|&(id, last)| Some((self.copy_of_replica(group, id)?, last))),
        );
        let Some((newest, _)) = copies.iter().max_by_key(|it| it.0.position.index) else {
            return false;
        };
        let (sound, damaged): (Vec<_>, Vec<_>) =
            copies.iter().partition(|it| self.is_sound(group, it.0.replica));
        let comparable = sound
            .iter()
            .filter(|(it, last)| describe(it).has_receipt || !last.is_behind(newest.position));
        let is_away = |&id: &ReplicaId| votes(id) && logs.iter().all(|it| it.0 != id);
        !sound.iter().any(|it| is_adopted(&it.0))
            && comparable.count() < 2
            && (!damaged.is_empty() || self.members(group).iter().any(is_away))
    }

    /// The groups that lack a sound copy, with all their running members counted.
    pub(crate) fn groups_without_sound_copy(&self) -> Vec<GroupId> {
        let lacks = |&group: &GroupId| self.lacks_sound_copy(group, &self.logs_of(group));
        self.scenario.all_groups().filter(lacks).collect()
    }

    /// For the replay of a seed that is about to fail.
    pub(crate) fn trace_copies(&self) {
        for group in self.scenario.all_groups().filter(|_| self.tracing) {
            trace!(self, "group {} has {:?}", group as i64, self.oracle.memberships(group));
            for (id, last) in self.logs_of(group) {
                let status =
                    self.replica(id.node(), group).map(|it| (it.status().role, it.status().term));
                let copy = self
                    .describe_copy(id.node(), group)
                    .map(|it| (it.index, it.standing(), it.has_receipt, it.is_adopted));
                let is_sound = self.is_sound(group, id);
                trace!(
                    self,
                    "  {id:?} is {status:?} with {last:?} and {copy:?}, sound: {is_sound}"
                );
            }
        }
    }

    fn logs_of(&self, group: GroupId) -> Vec<(ReplicaId, Position)> {
        let log_of = |id: ReplicaId| {
            let replica = self.view_of(id).and(self.replica(id.node(), group))?;
            Some((
                id,
                replica.summary().filter(|_| replica.status().id == Some(id))?.peer_position.last,
            ))
        };
        self.members(group).into_iter().filter_map(log_of).collect()
    }

    pub(super) fn has_sound_copy_beside(&self, node: NodeId, group: GroupId) -> bool {
        let (committed, memberships) =
            (self.oracle.committed_position(group), self.oracle.memberships(group));
        self.logs_of(group).into_iter().any(|(id, last)| {
            id.node() != node
                && memberships.iter().all(|it| it.votes(id))
                && self.is_sound(group, id)
                && !last.is_behind(committed)
        })
    }

    pub(crate) fn is_sound(&self, group: GroupId, id: ReplicaId) -> bool {
        let copy = self.copy_of_replica(group, id).zip(self.running(id.node()));
        copy.is_some_and(|(applied, process)| self.oracle.is_right(group, &applied, &process.data))
    }

    fn copy_of_replica(&self, group: GroupId, id: ReplicaId) -> Option<Applied> {
        self.running(id.node())?.data.applied(group).filter(|it| it.replica == id)
    }
}
