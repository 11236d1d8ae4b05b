//! Whether a group can count on a majority, as far as the map can tell.

use crate::{
    MIN_VOTERS, Map, Refused,
    map::{edit::MapEdit, totals::is_arriving},
};
use quillmark_model::{Assignment, METADATA_GROUP, NodeId, ReplicaId, Replicas};
use std::collections::BTreeSet;

/// Whether a majority of a data group's voters are `sound`. In mid-move the map cannot know who
/// the voters are, so this must hold for every set that they may have passed through.
pub(crate) fn has_majority(assignment: &Assignment, sound: impl Fn(ReplicaId) -> bool) -> bool {
    let sound_throughout =
        assignment.wanted.iter().filter(|&&id| sound(id) && !is_arriving(assignment, id));
    (sound_throughout.count() * 2 > assignment.wanted.len() && !may_have_cancelled(assignment))
        || unsound_nodes(assignment, &sound) <= assignment.tolerated_failures()
}

/// Whether the last change added no replica. It may then have called back one that was leaving,
/// which looks as if it had been a voter all along.
fn may_have_cancelled(assignment: &Assignment) -> bool {
    assignment.moving.is_some_and(|epoch| assignment.wanted.iter().all(|id| id.version() != epoch))
}

fn unsound_nodes(assignment: &Assignment, sound: impl Fn(ReplicaId) -> bool) -> usize {
    let unsound = assignment.replicas().filter(|&id| !sound(id));
    BTreeSet::from_iter(unsound.map(ReplicaId::node)).len()
}

/// The same for the metadata group, which has three voters or five. Committing the delta proves nothing,
/// since the voters that commit it may be the very ones that are about to stop.
pub(crate) fn metadata_has_majority(
    metadata: &Assignment,
    sound: impl Fn(ReplicaId) -> bool,
) -> bool {
    if may_have_cancelled(metadata) {
        return unsound_nodes(metadata, sound) <= 1;
    }
    // The voters as of `version` were the wanted replicas of that age, and some that now leave.
    let held_at = |version| {
        let tally = |replicas: &Replicas| {
            let existing = || replicas.iter().filter(|id| id.version() <= version);
            (existing().count(), existing().filter(|&&id| !sound(id)).count())
        };
        let (wanted, unsound_wanted) = tally(&metadata.wanted);
        let (leaving, unsound_leaving) = tally(&metadata.leaving);
        let mut sizes =
            [MIN_VOTERS, 5].into_iter().filter(|size| (wanted..=wanted + leaving).contains(size));
        sizes.all(|size| (unsound_wanted + unsound_leaving.min(size - wanted)) * 2 < size)
    };
    wants_majority(metadata, &sound)
        && (metadata.moving.is_none() || metadata.replicas().map(ReplicaId::version).all(held_at))
}

/// Whether a majority of the wanted replicas are `sound`.
pub(crate) fn wants_majority(assignment: &Assignment, sound: impl Fn(ReplicaId) -> bool) -> bool {
    assignment.wanted.iter().filter(|&&id| sound(id)).count() * 2 > assignment.wanted.len()
}

impl MapEdit<'_> {
    /// Refuses if a group needs `node` for its majority, given which others are `sound`.
    pub(crate) fn check_spare(
        &self,
        node: NodeId,
        sound: impl Fn(ReplicaId) -> bool,
    ) -> Result<(), Refused> {
        let sound = |id: ReplicaId| id.node() != node && sound(id);
        for (group, assignment) in self.map.assignments() {
            let safe = !holds(&self.map, assignment, node)
                || match group {
                    METADATA_GROUP => metadata_has_majority(assignment, sound),
                    _ => has_majority(assignment, sound),
                };
            if !safe {
                let other = assignment.replicas().find(|&id| id.node() != node && !sound(id));
                return Err(Refused::CostsMajority {
                    group,
                    other: other.map_or(node, ReplicaId::node),
                });
            }
        }
        Ok(())
    }
}

fn holds(map: &Map, assignment: &Assignment, node: NodeId) -> bool {
    assignment.replicas().any(|id| id.node() == node && !map.needs_repair(id))
}
