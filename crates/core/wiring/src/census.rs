//! A look at every replica that the map places on this node.

use quillmark_coordinator::{View, Warnings, notices};
use quillmark_model::{Condition, GroupId, METADATA_GROUP, World};
use quillmark_proto::Census;

/// `condition_of` looks at a replica between its turns, and gives `None` if it has had none.
pub fn census(view: &View, condition_of: impl Fn(GroupId) -> Option<Condition>) -> Census {
    let own = || {
        let mapped = view.map().spans_of(view.node()).flat_map(|span| span.groups.clone());
        mapped.chain([METADATA_GROUP]).filter(|&group| view.own_replica(group).is_some())
    };
    let look_at = |group| (group, condition_of(group).unwrap_or(Condition::Recovering));
    let (conditions, on_full_disk) =
        (own().map(look_at), own().take_while(|_| view.is_disk_full()));
    let Warnings { groups_exposed, lines: warnings } = Warnings::of(view.map());
    Census {
        groups_exposed,
        warnings,
        without_room: quillmark_health::without_room(on_full_disk.map(look_at)),
        awaited: view.awaited().iter().copied().collect(),
        notices: notices(view),
        map_version: view.map().version(),
        ..quillmark_health::census(conditions)
    }
}
