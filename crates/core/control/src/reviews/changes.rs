//! Which groups a new view concerns.

use crate::{
    View,
    map::shares::shares,
    reviews::scan::{self, Scan},
    reviews::sweep::Sweeps,
};
use quillmark_model::{Assignment, GroupId, METADATA_GROUP, NodeId, ReplicaId, World};
use std::{ops::Range, sync::Arc};

/// Queues a review of every local group for which `old` and `new` may answer differently, and
/// returns the groups whose local replica has vanished.
pub(crate) fn compare(
    old: &View,
    new: &View,
    scan: &mut Scan,
    sweeps: &mut Sweeps,
) -> Vec<GroupId> {
    if new.is_retired() {
        let held = shares(old.map(), old.node()).filter(|(_, it)| old.own_in(it).is_some());
        let each = |groups: Option<Range<GroupId>>| {
            groups.map_or(METADATA_GROUP..=METADATA_GROUP, |it| it.start..=it.end - 1)
        };
        return held.flat_map(|(groups, _)| each(groups)).collect();
    }
    // Edits and changes of liveness are frequent, and must not cost a look at every local span.
    if old.map().nodes() == new.map().nodes() && old.verdict().agrees_with(new.verdict()) {
        scan.add(scan::differences(old, new));
    } else {
        for (groups, assignment) in shares(new.map(), new.node()) {
            if new.own_in(assignment).is_some() && members_differ(old, new, assignment) {
                sweeps.add_affected(groups, assignment, new);
            }
        }
    }
    let singled_out = [old, new].into_iter().flat_map(|view| view.verdict().singled_out.keys());
    for &group in singled_out.filter(|&&group| old.vouched(group) != new.vouched(group)) {
        sweeps.add((group != METADATA_GROUP).then(|| group..group + 1));
    }
    if Arc::ptr_eq(old.map(), new.map()) {
        return Vec::new();
    }
    let has_vanished = |before: &Assignment, after: &Assignment| {
        old.own_in(before).is_some_and(|own| new.own_in(after) != Some(own))
    };
    let mut vanished = Vec::new();
    let (before, after) = (old.map().metadata(), new.map().metadata());
    if before != after && new.own_in(after).is_some() {
        sweeps.add(None);
    }
    vanished.extend(has_vanished(before, after).then_some(METADATA_GROUP));
    for changed in new.map().changed_since(old.map()) {
        for after in new.map().spans_in(changed.clone()) {
            let groups = overlap(&changed, &after.groups);
            if new.own_in(&after.assignment).is_some() {
                sweeps.add_reassigned(groups.clone());
            }
            for before in old.map().spans_in(groups.clone()) {
                if has_vanished(&before.assignment, &after.assignment) {
                    vanished.extend(overlap(&groups, &before.groups));
                }
            }
        }
    }
    vanished
}

/// Whether the views differ in what they say about the members of `assignment`.
fn members_differ(old: &View, new: &View, assignment: &Assignment) -> bool {
    let members = || assignment.replicas();
    // A member that the old map lacked makes no news: its groups are reviewed as reassigned.
    let known = |member: &ReplicaId| member.version() <= old.map().version();
    let sight_differs = |observer: NodeId, subject: NodeId| {
        let sight = |view: &View| {
            let sees = &view.facts.liveness_snapshot.get(observer)?.sees;
            let &(_, incarnation) = sees.iter().find(|(node, _)| *node == subject)?;
            view.sees(observer, subject, incarnation).then_some(incarnation)
        };
        sight(old) != sight(new)
    };
    old.verdict().vouches_for_span(assignment) != new.verdict().vouches_for_span(assignment)
        || members().filter(known).any(|member| {
            old.presence(member) != new.presence(member)
                || assignment.moving.is_some()
                    && old.is_provisional(member) != new.is_provisional(member)
                || members().filter(known).any(|other| sight_differs(member.node(), other.node()))
        })
}

fn overlap(one: &Range<GroupId>, other: &Range<GroupId>) -> Range<GroupId> {
    one.start.max(other.start)..one.end.min(other.end)
}
