//! Whether the groups on this node's earlier disks can do without the data of those disks.
//!
//! That their other members run is not enough. Those may have damaged copies, or have missed writes
//! that an earlier disk helped to commit.

use super::peers;
use crate::Node;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use quillmark_model::{Assignment, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_proto::Digest;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const GROUPS_AT_ONCE: usize = 32;
/// How long the followers of a busy group are given to get where its leader was.
const CATCHING_UP: Duration = Duration::from_millis(500);

/// Asks about every such group, beginning with `first`, and fails with one that cannot.
pub(crate) async fn holds_all_of_old_disks(
    node: Arc<Node>,
    first: Option<GroupId>,
) -> Result<(), GroupId> {
    let view = node.view.load_full().ok_or(METADATA_GROUP)?;
    let (map, own) = (view.map(), view.node());
    let is_old = |id: ReplicaId| id.node() == own && !map.is_current(id);
    let lists_old = |assignment: &Assignment| assignment.replicas().any(is_old);
    let spans = map.spans_of(own).filter(|span| lists_old(&span.assignment));
    let mut groups = Vec::from_iter(first);
    groups.extend(lists_old(map.metadata()).then_some(METADATA_GROUP));
    groups.extend(spans.flat_map(|span| span.groups.clone()));
    let checks = stream::iter(groups).map(|group| check(node.clone(), group));
    checks.buffer_unordered(GROUPS_AT_ONCE).try_collect().await
}

async fn check(node: Arc<Node>, group: GroupId) -> Result<(), GroupId> {
    let copies = describe_all(&node, group).await;
    let newest = copies.iter().max_by_key(|copy| copy.index).ok_or(group)?;
    if is_held(newest, &copies) {
        return Ok(());
    }
    sleep(CATCHING_UP).await;
    is_held(newest, &describe_all(&node, group).await).then_some(()).ok_or(group)
}

async fn describe_all(node: &Node, group: GroupId) -> Vec<Digest> {
    let Some(view) = node.view.load_full() else { return Vec::new() };
    let replicas = view.assignment(group).into_iter().flat_map(|it| it.replicas());
    let current: Vec<_> = replicas.filter(|&id| view.map().is_current(id)).collect();
    let described = join_all(current.into_iter().map(|id| peers::describe(node, group, id))).await;
    described.into_iter().flatten().collect()
}

/// Whether two voters have sound `copies` that have come as far as the `newest`.
fn is_held(newest: &Digest, copies: &[Digest]) -> bool {
    let is_good = |copy: &&Digest| {
        newest.voters.contains(&copy.replica)
            && copy.index >= newest.index
            && !(copy.is_condemned || copy.is_doubted)
    };
    copies.iter().filter(is_good).count() >= 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_is_behind_or_damaged_or_has_no_vote_does_not_count() {
        let copy =
            |replica| Digest { replica, index: 9, voters: vec![1, 2, 3], ..Digest::default() };
        let is_held_with = |other| is_held(&copy(1), &[copy(1), other]);
        assert!(is_held_with(copy(2)));
        assert!(!is_held_with(Digest { index: 8, ..copy(2) }));
        assert!(!is_held_with(Digest { is_condemned: true, ..copy(2) }));
        assert!(!is_held_with(Digest { is_doubted: true, ..copy(2) }));
        assert!(!is_held_with(copy(4)));
    }
}
