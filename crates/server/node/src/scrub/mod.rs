//! The scrubber: slowly reads every replica, compares a group's copies at one position in its log,
//! and has a damaged one replaced.
//!
//! It stands outside consensus: it proposes nothing, and wakes no group. Each group is compared
//! from one of its nodes (`compare`), which asks all of them for a `digest` and draws a `verdict`.
//! The node with the damaged copy is asked to `condemn` it. A snapshot may `spread` a leader's copy
//! only if that cannot cost the group its last sound one. One that cannot be checked leaves `caveats`,
//! which the nodes `settle` later, if need be by what a copy was at their `landmarks`.
//! A copy that failed a read, and that none can replace, gets a `reread`.
//! A group whose copies give a write different outcomes does not wait for its turn (`contradictions`).

pub(crate) mod caveats;
mod compare;
pub(crate) mod condemn;
pub(crate) mod contradictions;
pub(crate) mod digest;
pub(crate) mod elsewhere;
mod gather;
pub(crate) mod landmarks;
pub(crate) mod peers;
pub(crate) mod reread;
mod retirement;
pub(crate) mod settle;
pub(crate) mod spread;
pub(crate) mod vacate;
mod verdict;

use crate::Node;
use quillmark_model::{GroupId, METADATA_GROUP};
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep_until};

/// What the comparisons of one node share.
#[derive(Default)]
pub(crate) struct Scrubber {
    peers: peers::Peers,
    pub(crate) doubts: condemn::Doubts,
    pub(crate) contradictions: contradictions::Contradictions,
    findings: spread::Findings,
    unread: Arc<landmarks::Unread>,
}

/// Goes round all groups once in every `period`. The time of day says where to begin, so a node
/// that restarts goes on about where it left off.
pub(crate) async fn run(node: Arc<Node>, period: Duration) {
    let groups = node.settings.cluster.groups;
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let first = (now.div_duration_f64(period).fract() * groups as f64) as GroupId;
    let mut due = Instant::now();
    let pass = [METADATA_GROUP].into_iter().chain(0..groups);
    for group in (first..groups).chain(pass.cycle()) {
        // What is lost to a busy spell is made up for, but no more than one pass.
        due = due.max(Instant::now() - period.min(due.elapsed()))
            + period.div_f64(groups as f64 + 1.0);
        if let Some(replicas) = compare::replicas_if_ours(&node, group) {
            sleep_until(due).await;
            compare::scrub(&node, group, &replicas, digest::Pace::Scrubbing).await;
        } else if group % 1024 == 0 {
            sleep_until(due).await;
        }
    }
}
