//! Finds the groups that a cut can read without a barrier.

use super::{answers::answer, decode, encode};
use crate::{Node, integrity::peers};
use futures::future::join_all;
use quillmark_feed::{Answer, Question, Report, is_closed};
use quillmark_model::{Data, GroupId, ReplicaId, World};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};
use tokio::{task::block_in_place, time::timeout};
use tokio_util::task::AbortOnDropHandle;

/// After this, barriers are the quicker way.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Those of `groups` whose copies here are members', and have all that they will ever have up to `time`.
pub(crate) async fn closed(
    node: &Node,
    mut groups: BTreeSet<GroupId>,
    time: u64,
) -> BTreeSet<GroupId> {
    let Some(view) = node.view.load_full().filter(|_| node.loaded.load(SeqCst)) else {
        return BTreeSet::new();
    };
    groups.retain(|&group| group < view.map().groups() && view.own_replica(group).is_some());
    let mut holders = BTreeMap::new();
    for &group in &groups {
        for id in view.assignment(group).into_iter().flat_map(|it| it.replicas()) {
            holders.entry(id.node()).or_insert((id, Vec::new())).1.push(group);
        }
    }
    // A node that is silent would cost every batch its whole timeout.
    holders.retain(|&holder, (id, _)| holder == node.settings.id || view.hears(*id));
    let asked = holders.into_values().map(|(id, groups)| async move {
        let report = timeout(TIMEOUT, ask(node, id, groups, time)).await;
        Some((id.node(), report.ok()??))
    });
    let reports = join_all(asked).await.into_iter().flatten().collect();
    block_in_place(|| {
        groups.retain(|&group| {
            let copy =
                node.state.applied(group).filter(|it| Some(it.replica) == view.own_replica(group));
            copy.is_some_and(|copy| is_closed(&reports, group, &copy, time))
        });
    });
    groups
}

async fn ask(node: &Node, holder: ReplicaId, groups: Vec<GroupId>, heard: u64) -> Option<Report> {
    let question = Question::Close { groups, heard };
    let answer = if holder.node() == node.settings.id {
        // A report holds replicas' locks, so it must not be made at the caller's bulk priority.
        let shared = node.this.upgrade()?;
        let task = node.feed.runtime.spawn(async move { answer(&shared, question).await });
        AbortOnDropHandle::new(task).await.ok()?
    } else {
        decode(&peers::ask(node, holder, encode(&question)).await?)?
    };
    if let Answer::Report(report) = answer { Some(report) } else { None }
}

/// Waits for a while until the node's stored timestamp bound is past `time`.
pub(super) async fn await_closed_timestamp(node: &Node, time: u64) {
    crate::ledger_time::store(node, time, TIMEOUT).await;
}
