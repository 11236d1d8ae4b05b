//! Puts a copy back in service that failed a read, if no other can replace it and it can be read again.
//!
//! A failed read takes a copy out of service at once, without a look at the others. So a passing fault of
//! storage that several nodes share can take all of a group's. A restart forgets a failed read too, and
//! so this trusts a copy no further than that does. It never lifts a verdict.
//!
//! The same goes for a copy that was suspended for a verdict that did not follow.

use super::{
    condemn::has_replacement,
    digest::{self, Pace},
};
use crate::Node;
use futures::{StreamExt, stream};
use quillmark_model::{Applied, Data, GroupId};
use quillmark_wiring::snapshots;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

const INTERVAL: Duration = Duration::from_secs(1);
/// The wait between two looks at a copy doubles up to this, since a bad block stays bad.
const MAX_WAIT: Duration = Duration::from_secs(30);
const AT_ONCE: usize = 8;

/// Has the copy that `applied` describes replaced, since a frozen one of it failed a read. May block.
pub(crate) fn mark_unreadable(node: &Node, group: GroupId, applied: &Applied) {
    if node.state.applied(group).is_some_and(|it| it.copy == applied.copy) {
        if !node.state.is_condemned(group, applied.copy) {
            node.metrics.scrub.damaged.add(1);
            tracing::error!(group, "this node's copy is damaged, and is being replaced");
        }
        node.state.set_unreadable(group, true);
        snapshots::condemn(node, group, applied.replica);
    }
}

pub(crate) async fn run(node: Arc<Node>) {
    // When each copy was first seen to be unreadable, and when it is to be looked at next.
    let mut watched = BTreeMap::<GroupId, (Instant, Instant)>::new();
    loop {
        sleep(INTERVAL).await;
        let (now, mut due) = (Instant::now(), Vec::new());
        let watch = |group| {
            let (since, mut next) = watched.get(&group).copied().unwrap_or((now, now + INTERVAL));
            if next <= now {
                due.push(group);
                next = now + (now - since).min(MAX_WAIT);
            }
            (group, (since, next))
        };
        watched = node.state.resumable_groups().into_iter().map(watch).collect();
        stream::iter(due).for_each_concurrent(AT_ONCE, |group| reread(&node, group)).await;
    }
}

async fn reread(node: &Node, group: GroupId) {
    let status = block_in_place(|| node.replicas.inspect(group, |it| it.status()));
    let Some((replica, index)) = status.and_then(|it| Some((it.id?, it.applied))) else { return };
    // A copy that lags behind this replica can neither lead nor send it a snapshot.
    if has_replacement(node, group, replica, None, index).await
        || !node.state.holds_resumable(group)
    {
        return;
    }
    let Some(mut copy) = block_in_place(|| node.state.snapshot(group)) else { return };
    if digest::checksum(node, &mut copy, Some(Pace::Awaited), &|| ()).await.is_ok() {
        tracing::warn!(group, "this node's copy can be read again, and goes back in service");
        snapshots::resume(node, group, replica);
    }
}
