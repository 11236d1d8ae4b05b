//! Finds the groups whose history is due to expire, by their heads, and has them expire it. It wakes no other.

use super::{answers::answer, permits::Permits};
use crate::Node;
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_feed::Question;
use quillmark_ledger::{Expiry, Head, HistoryBounds, HistoryRpc, Thresholds};
use quillmark_model::{Data, GroupId};
use quillmark_replica::Role;
use quillmark_runtime::expiry::Schedule;
use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};
use tokio::{task::spawn_blocking, time::sleep};

const TICK: Duration = Duration::from_secs(1);
/// Nothing is freed until the cutoffs are flushed.
const FLUSH_WITHIN: Duration = Duration::from_secs(10);
/// That makes 400 entries a second at most.
const GROUPS_AT_ONCE: usize = 4;
const STEP_PAUSE: Duration = Duration::from_millis(10);
const HEADS_AT_ONCE: usize = 512;

#[derive(PartialEq)]
enum Outcome {
    Untouched,
    Touched,
}

struct NoPermit;

pub(super) async fn run(node: Arc<Node>) {
    let mut schedule = Schedule::default();
    loop {
        sleep(TICK).await;
        node.budget.poll_state.rest(node.clock.now());
        if node.loaded.load(SeqCst)
            && let Some(through) = schedule.tick(&*node)
        {
            match go_round(&node, through).await {
                Ok(is_partial) => schedule.end_round(is_partial, node.clock.now()),
                Err(NoPermit) => schedule.break_off_round(node.clock.now()),
            }
        }
    }
}

/// Returns whether any group was due.
async fn go_round(node: &Arc<Node>, through: Thresholds) -> Result<bool, NoPermit> {
    let (permits, mut is_partial) = (Permits::default(), false);
    for groups in own_groups(node).chunks(HEADS_AT_ONCE).map(Vec::from) {
        let shared = node.clone();
        let read = move || {
            Vec::from_iter(groups.into_iter().filter_map(|it| Some((it, extent_of(&shared, it)?))))
        };
        let mut extents = spawn_blocking(read).await.unwrap_or_default();
        extents.retain(|(_, bounds)| bounds.is_due(through));
        let expiries = stream::iter(extents).map(|due| expire(node, due, through, &permits));
        let outcomes: Vec<_> = expiries.buffer_unordered(GROUPS_AT_ONCE).try_collect().await?;
        // Even a group that is done may yet commit a transaction at a time that has expired.
        is_partial |= !outcomes.is_empty();
        if outcomes.contains(&Outcome::Touched) {
            node.state.engine().after_flush(FLUSH_WITHIN, || ());
        }
        sleep(STEP_PAUSE).await;
    }
    Ok(is_partial)
}

fn own_groups(node: &Node) -> Vec<GroupId> {
    let Some(view) = node.view.load_full() else { return Vec::new() };
    view.map().spans_of(node.settings.id).flat_map(|span| span.groups.clone()).collect()
}

fn extent_of(node: &Node, group: GroupId) -> Option<HistoryBounds> {
    Head::of(&node.state.applied(group)?).filter(|head| !head.is_loading).map(|head| head.bounds)
}

/// Goes as far towards `wanted` as it is permitted to, if this node leads the group.
async fn expire(
    node: &Arc<Node>,
    (group, bounds): (GroupId, HistoryBounds),
    wanted: Thresholds,
    permits: &Permits,
) -> Result<Outcome, NoPermit> {
    if node.replicas.inspect(group, |it| it.status().role) != Some(Role::Leader) {
        return Ok(Outcome::Untouched);
    }
    let through = permits.limit(node).await.ok_or(NoPermit)?.min(wanted);
    if !bounds.is_due(through) {
        return Ok(Outcome::Untouched);
    }
    let mut step = Expiry::through(through);
    loop {
        let question =
            Question::HistoryRpc { group, history_rpc: HistoryRpc::Expire(step), heard: 0 };
        let result = answer(node, question).await.result();
        sleep(STEP_PAUSE).await;
        step = match result {
            Some(Some(next)) => next,
            _ => return Ok(Outcome::Touched),
        };
        if permits.limit(node).await.ok_or(NoPermit)?.min(through) != through {
            return Ok(Outcome::Touched);
        }
    }
}
