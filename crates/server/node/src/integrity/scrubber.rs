//! The scrubber: slowly verifies each of this node's copies. It needs no other node for that.
//!
//! On its way it finds the balances that are not stored where they would stay in memory, and has them moved.

use super::verification::{self, Pace};
use crate::{Node, feed::run_history_rpc};
use quillmark_feed::Answer;
use quillmark_integrity::Finding;
use quillmark_ledger::ColdNumbers;
use quillmark_model::{GroupId, METADATA_GROUP, World};
use quillmark_replica::Role;
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep_until},
};

/// What one promotion counts as in the scrubber's pace. That allows 250 a second at most.
const PROMOTION_BYTES: usize = 64 << 10;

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
        if is_here && !node.state.marks().holds_quarantined(group) {
            scrub(&node, group, Pace::Scrubbing { until: Instant::now() + period }).await;
        }
    }
}

/// Whatever is not promoted now is found again by the next pass.
async fn scrub(node: &Node, group: GroupId, pace: Pace) -> Option<()> {
    let mut copy = block_in_place(|| node.state.snapshot(group))?;
    let mut cold = ColdNumbers::of(copy.applied());
    let report =
        verification::read(node, group, &mut copy, pace, |key, it| cold.add(key, it)).await?;
    let is_sound =
        verification::note(node, group, copy.applied(), report).finding() == Finding::Sound;
    drop(copy);
    let leads = || node.replicas.inspect(group, |it| it.status().role) == Some(Role::Leader);
    for history_rpc in cold.into_history_rpcs().filter(|_| is_sound && group != METADATA_GROUP) {
        (leads() && !node.state.disk_space().is_short()).then_some(())?;
        matches!(run_history_rpc(node, group, history_rpc, 0).await?, Answer::Done(_))
            .then_some(())?;
        node.snapshots.pace_scrubbing(PROMOTION_BYTES).await;
    }
    Some(())
}
