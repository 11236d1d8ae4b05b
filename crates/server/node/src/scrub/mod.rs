//! The scrubber: slowly reads every replica, compares a group's copies at one position in its log,
//! and has a damaged one replaced.
//!
//! It stands outside consensus: it proposes nothing, and wakes no group. Each group is compared
//! from one of its nodes (`compare`), which asks all of them for a `digest` and draws a `verdict`.

mod compare;
pub(crate) mod digest;
mod verdict;

use crate::Node;
use compare::Comparer;
use quillmark_model::{GroupId, ReplicaId, World};
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep_until};

/// Goes round all groups once in every `period`. The time of day says where to begin, so a node
/// that restarts goes on about where it left off.
pub(crate) async fn run(node: Arc<Node>, period: Duration) {
    let groups = node.settings.cluster.groups;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let first = (now.div_duration_f64(period).fract() * groups as f64) as GroupId;
    let (mut comparer, mut due) = (Comparer::new(node), Instant::now());
    for group in (first..groups).chain((0..groups).cycle()) {
        // What is lost to a busy spell is made up for, but no more than one pass.
        due = due.max(Instant::now() - period.min(due.elapsed())) + period.div_f64(groups as f64);
        if let Some(replicas) = comparer.replicas_if_ours(group) {
            sleep_until(due).await;
            comparer.scrub(group, &replicas).await;
        } else if group % 1024 == 0 {
            sleep_until(due).await;
        }
    }
}

/// Has the copy of this node's `replica` replaced by its leader's.
pub(crate) fn condemn(node: &Node, group: GroupId, replica: ReplicaId) {
    if node.view.load().as_ref().and_then(|view| view.own_replica(group)) == Some(replica) {
        node.metrics.scrub.damaged.add(1);
        tracing::error!(group, "this node's copy is damaged, and is being replaced");
        quillmark_wiring::snapshots::condemn(node, group, replica);
    }
}
