//! A look at every replica that the map places on this node.

use quillmark_control::{Notice, View, Warnings, notices};
use quillmark_model::{Condition, GroupId, METADATA_GROUP, NodeId, World};
use quillmark_proto::{Advice, Census, DiskName};
use std::ops::RangeInclusive;

/// `condition_of` looks at a replica between its turns, and gives `None` if it has had none. It must
/// leave out the same nodes that are `stopping`.
pub fn census(
    view: &View,
    stopping: &[NodeId],
    condition_of: impl Fn(GroupId) -> Option<Condition>,
) -> Census {
    let own = || {
        groups_of(view, view.node()).flatten().filter(|&group| view.own_replica(group).is_some())
    };
    let look_at = |group| match condition_of(group).unwrap_or(Condition::Recovering) {
        Condition::Leading(_) | Condition::LeadingShort(_) | Condition::Leaderless(_)
            if !view.time_of_day().has_write_time() && group != METADATA_GROUP =>
        {
            (group, Condition::Stalled)
        }
        Condition::Leading(others) if is_moving_onto(view, group, stopping) => {
            (group, Condition::LeadingShort(others))
        }
        condition => (group, condition),
    };
    let (conditions, on_full_disk) =
        (own().map(look_at), own().take_while(|_| view.is_disk_full()));
    let Warnings { groups_exposed, lines: warnings } = Warnings::of(view.map());
    let nodes = view.map().nodes().keys().filter(|node| stopping.contains(node));
    let concerned = nodes.flat_map(|&node| groups_of(view, node));
    let (sure, unsure): (Vec<_>, _) =
        notices(view).into_iter().partition(|it| it.presumed.is_empty());
    Census {
        groups_exposed,
        warnings,
        without_room: quillmark_health::without_room(on_full_disk.map(look_at)),
        awaited: view.awaited().iter().copied().collect(),
        notices: sure.into_iter().map(|it| it.text).collect(),
        advice: unsure.into_iter().map(advice).collect(),
        disk: view.disk().id.0,
        unheard: view.unheard().collect(),
        stopping: stopping.to_vec(),
        concerned: quillmark_health::set_of_ranges(concerned),
        replicas: view.map().replicas() as u32,
        map_version: view.map().version(),
        ..quillmark_health::census(conditions)
    }
}

fn advice(Notice { text, presumed, otherwise }: Notice) -> Advice {
    let presumed = presumed.iter().map(|it| DiskName { node: it.node, id: it.id.0 }).collect();
    Advice { presumed, if_running: text, otherwise }
}

/// Those that list `node`, the metadata group among them.
fn groups_of(view: &View, node: NodeId) -> impl Iterator<Item = RangeInclusive<GroupId>> {
    let keeps_map = view.map().metadata().replicas().any(|id| id.node() == node);
    let spans = view.map().spans_of(node).map(|span| span.groups.start..=span.groups.end - 1);
    spans.chain(keeps_map.then_some(METADATA_GROUP..=METADATA_GROUP))
}

/// Whether `group` will need some of `nodes` for its majority, once it is where the map wants it.
fn is_moving_onto(view: &View, group: GroupId, nodes: &[NodeId]) -> bool {
    !nodes.is_empty()
        && view.assignment(group).is_some_and(|it| {
            it.wanted.iter().filter(|id| nodes.contains(&id.node())).count() * 2 >= it.wanted.len()
        })
}
