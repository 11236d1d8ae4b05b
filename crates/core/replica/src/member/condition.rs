//! A member's health, judged from its last turn, the current view and the time. It wakes nothing.

use super::Member;
use crate::Role;
use quillmark_model::{Condition, GroupId, METADATA_GROUP, Moment, NodeId, ReplicaId, World};

impl<T> Member<T> {
    pub(crate) fn condition(
        &self,
        group: GroupId,
        world: &dyn World,
        stopping: &[NodeId],
        now: Moment,
    ) -> Condition {
        let Member { consensus, kept, .. } = self;
        // One that has yet to wake after a restart will go by this as soon as it does.
        let has_unapplied = !self.is_awake() && consensus.handed() < consensus.committed();
        let committed = has_unapplied.then(|| consensus.summary().committed);
        let membership = committed.as_ref().unwrap_or(consensus.membership());
        let (status, last) = (consensus.status(), consensus.last());
        let is_present = |id| world.presence(id).is_some();
        if status.role == Role::Learner {
            return Condition::Joining;
        }
        if !status.id.is_some_and(is_present) {
            return Condition::NoQuorum;
        }
        if kept.is_quarantined && status.role == Role::Leader {
            return Condition::Recovering;
        }
        let others =
            || membership.members().filter(|&id| membership.votes(id) && Some(id) != status.id);
        if status.role == Role::Leader {
            let followers = &kept.followers;
            let is_caught_up = |id| is_present(id) && followers.is_caught_up(id, now);
            let is_responsive = |id| is_present(id) && followers.is_responsive(id, now);
            // No write is acknowledged while the copies that answer keep differing.
            if kept.cross_check.as_ref().and_then(|it| it.redraft).is_some_and(|it| it.count > 0) {
                return Condition::NoQuorum;
            }
            if kept.stall.as_ref().is_some_and(|it| it.is_overdue(now)) {
                return Condition::Stalled;
            }
            let stays = |id: ReplicaId| !stopping.contains(&id.node());
            let staying = || others().filter(|&id| stays(id));
            let are_enough = !membership.has_sole_voter() && membership.has_quorum(stays);
            return if are_enough && staying().all(is_caught_up) {
                Condition::Leading(staying().collect())
            } else if membership.has_quorum(is_responsive) {
                Condition::LeadingShort(others().filter(|&id| is_responsive(id)).collect())
            } else {
                Condition::NoQuorum
            };
        }
        if last.is_behind(world.peer_position(group).last) {
            Condition::Recovering
        } else if let Some(leader) = kept.election.live_leader(world) {
            Condition::Following(leader.node())
        } else if membership.has_quorum(is_present) && !kept.election.keeps_failing() {
            // In joint consensus it takes more than any two. Among five, the survey asks for a third.
            let is_counted = group != METADATA_GROUP
                && membership.voters.len() > 3
                && membership.outgoing.is_empty();
            let is_enough = |&other: &ReplicaId| {
                is_present(other)
                    && (is_counted
                        || membership.has_quorum(|id| id == other || Some(id) == status.id))
            };
            Condition::Leaderless(others().filter(is_enough).collect())
        } else {
            Condition::NoQuorum
        }
    }
}
