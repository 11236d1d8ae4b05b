//! The scrubber: slowly proves each of this node's copies. It needs no other node for that.

use super::proof::{Pace, prove};
use crate::Node;
use quillmark_model::{GroupId, METADATA_GROUP, World};
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep_until};

/// Goes round all groups once in every `period`. The time of day says where to begin, so a node
/// that restarts goes on about where it left off.
pub(super) async fn run(node: Arc<Node>, period: Duration) {
    let groups = node.settings.cluster.groups;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let first = (now.div_duration_f64(period).fract() * groups as f64) as GroupId;
    let mut due = Instant::now();
    let pass = [METADATA_GROUP].into_iter().chain(0..groups);
    for group in (first..groups).chain(pass.cycle()) {
        // What is lost to a busy spell is made up for, but no more than one pass.
        due = due.max(Instant::now() - period.min(due.elapsed()))
            + period.div_f64(groups as f64 + 1.0);
        let is_here = node.view.load().as_ref().is_some_and(|it| it.own_replica(group).is_some());
        if is_here || group % 1024 == 0 {
            sleep_until(due).await;
        }
        if is_here && !node.state.marks().holds_condemned(group) {
            prove(&node, group, Pace::Scrubbing { until: Instant::now() + period }).await;
        }
    }
}
