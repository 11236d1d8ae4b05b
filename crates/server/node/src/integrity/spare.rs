//! Asking whether a group can do without a copy that this node would delete for lack of room.

use super::{report, survey::Survey};
use crate::Node;
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_integrity::{
    CopyReport,
    spare::{is_held_elsewhere, may_surrender},
};
use quillmark_model::{Applied, Assignment, Data, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_runtime::snapshots;
use std::{sync::Arc, time::Duration};
use tokio::{sync::oneshot, task::block_in_place, time::sleep};

const GROUPS_AT_ONCE: usize = 32;
/// How long the followers of a busy group are given to get where its leader was.
const CATCHING_UP: Duration = Duration::from_millis(500);

/// While this lives, the node's reports say that its copy yields.
struct Yielding<'a>(&'a Node, GroupId);

impl Drop for Yielding<'_> {
    fn drop(&mut self) {
        let mut groups = self.0.copies.yielding.lock();
        let place = groups.iter().position(|&it| it == self.1).expect("it was listed");
        groups.swap_remove(place);
    }
}

/// Deletes the copy that `applied` describes, if its group, which has got as far as
/// `snapshot`, can do without it. Returns whether it did.
pub(crate) async fn surrender(
    node: &Node,
    group: GroupId,
    applied: &Applied,
    snapshot: &Applied,
) -> bool {
    let snapshot = quillmark_integrity::describe(snapshot);
    node.copies.yielding.lock().push(group);
    let _yielding = Yielding(node, group);
    let Some(mut survey) = Survey::take(node, group).await else { return false };
    if survey.decide(node, |own, others| may_surrender(own, &snapshot, others)).await != Some(true)
    {
        return false;
    }
    // The verifications have taken time, in which this replica may have got further.
    let current = block_in_place(|| node.state.applied(group)).filter(|it| it.copy == applied.copy);
    let is_spare = |own: &Applied| {
        let report = report::describe_copy(node, group, own).filter(|it| it.logged > 0);
        report.is_some_and(|it| may_surrender(&it, &snapshot, &survey.others) == Ok(true))
    };
    let Some(own) = block_in_place(|| current.filter(is_spare)) else { return false };
    let (stored, is_stored) = oneshot::channel();
    if block_in_place(|| node.state.marks().surrender(group, &own, || _ = stored.send(()))) {
        tracing::warn!(group, "this node's copy lags, and is deleted to make room for a snapshot");
    }
    snapshots::quarantine(node, group, own.replica);
    is_stored.await.is_ok()
}

/// Asks about every group on this node's earlier disks, beginning with `first`, and fails with one that
/// cannot do without the data of those disks.
pub(crate) async fn holds_all_of_old_disks(
    node: Arc<Node>,
    first: Option<GroupId>,
) -> Result<(), GroupId> {
    let view = node.view.load_full().ok_or(METADATA_GROUP)?;
    let (map, own) = (view.map(), view.node());
    let is_old = |id: ReplicaId| id.node() == own && !map.is_current(id);
    let lists_old = |assignment: &Assignment| assignment.replicas().any(is_old);
    let spans = map.spans_of(own).filter(|span| lists_old(&span.assignment));
    let mut groups = Vec::from_iter(lists_old(map.metadata()).then_some(METADATA_GROUP));
    groups.extend(spans.flat_map(|span| span.groups.clone()));
    // Nothing is read until every group may pass, and then the last obstacle first.
    for (groups, is_proved) in
        [(Vec::from_iter(first), true), (groups.clone(), false), (groups, true)]
    {
        let checks = stream::iter(groups).map(|group| check(node.clone(), group, is_proved));
        checks.buffer_unordered(GROUPS_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(())
}

async fn check(node: Arc<Node>, group: GroupId, is_proved: bool) -> Result<(), GroupId> {
    let mut newest = None;
    for pause in [Duration::ZERO, CATCHING_UP] {
        sleep(pause).await;
        let own = block_in_place(|| report::describe(&node, group)).unwrap_or_default();
        let mut survey = Survey::beside(&node, group, own).await;
        let furthest = survey.others.iter().chain([&survey.own]).max_by_key(|it| it.index).cloned();
        let newest = &*newest.get_or_insert(furthest.unwrap_or_default());
        let rule = |own: &CopyReport, others: &[CopyReport]| {
            let ruling = is_held_elsewhere(newest, &[others, std::slice::from_ref(own)].concat());
            ruling.or_else(|unproved| if is_proved { Err(unproved) } else { Ok(true) })
        };
        if survey.decide(&node, rule).await == Some(true) {
            return Ok(());
        }
    }
    Err(group)
}
