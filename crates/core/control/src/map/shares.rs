//! One node's part of the map.

use quillmark_model::{Assignment, GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::Map;
use std::ops::Range;

/// The assignments that list `node`, on any of its disks, with their groups. The first may be
/// the [`METADATA_GROUP`]'s, which has no range.
pub(crate) fn shares(
    map: &Map,
    node: NodeId,
) -> impl Iterator<Item = (Option<Range<GroupId>>, &Assignment)> {
    let metadata =
        map.assignment(METADATA_GROUP).filter(|it| it.replicas().any(|id| id.node() == node));
    let spans = map.spans_of(node).map(|span| (Some(span.groups.clone()), &span.assignment));
    metadata.map(|assignment| (None, assignment)).into_iter().chain(spans)
}
