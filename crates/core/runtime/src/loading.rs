//! Once the first view is published, every group on the disk or in the map gets a first turn.
//!
//! That finishes removals that a crash interrupted, and makes the node's counts true. Peer log
//! positions are measured only afterwards, since a replica has none until it is loaded.

use crate::Io;
use quillmark_control::Event;
use quillmark_model::{GroupId, LogSummary, METADATA_GROUP, NodeId, World};

/// The groups that are owed a first turn on `node`, in ascending order.
pub fn groups(io: &impl Io, node: NodeId, on_disk: impl Iterator<Item = GroupId>) -> Vec<GroupId> {
    let view = io.view().expect("a view has been published");
    let mapped =
        view.map().spans_of(node).flat_map(|span| span.groups.clone()).chain([METADATA_GROUP]);
    let own = mapped.filter(|&group| view.own_replica(group).is_some());
    let mut groups: Vec<_> = on_disk.chain(own).collect();
    groups.sort_unstable();
    groups.dedup();
    groups
}

/// Tells the control plane about the logs of `groups`, which `summary_of` reads between replicas'
/// turns.
pub fn measure(
    io: &impl Io,
    requester: NodeId,
    groups: Vec<GroupId>,
    summary_of: impl Fn(GroupId) -> Option<LogSummary>,
) {
    let summaries =
        groups.into_iter().filter_map(|group| Some((group, summary_of(group)?))).collect();
    io.tell(Event::Measured {
        requester,
        summaries,
        latest_observed: io.budget().clock.latest_observed(),
    });
}
