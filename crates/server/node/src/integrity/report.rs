//! What this node says of its copy of a group.

use super::{
    check_group, quarantine,
    verification::{self, Pace},
};
use crate::Node;
use quillmark_integrity::{CopyReport, Standing};
use quillmark_model::{Applied, Data, GroupId, World};
use quillmark_proto::{CopyName, InspectCopyRequest, inspect_copy_request::Depth};
use quillmark_replica::{Replica, Role};
use quillmark_runtime::export_check::ExportRefusal;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    task::{JoinSet, block_in_place},
    time::timeout,
};
use tonic::Status;
use xxhash_rust::xxh3::Xxh3;

/// A reading that gets no further in this time has met a disk that hangs.
const HANG: Duration = Duration::from_secs(600);

/// `Admin.InspectCopy`. It reads for as long as that advances, and its caller stays.
pub(crate) async fn answer(
    node: &Arc<Node>,
    request: InspectCopyRequest,
) -> Result<CopyReport, Status> {
    let depth =
        Depth::try_from(request.depth).map_err(|_| Status::invalid_argument("no such depth"))?;
    check_group(node, request.group)?;
    let (mut task, has_advanced) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
    let (shared, advance) = (node.clone(), has_advanced.clone());
    let inspection =
        async move { inspect(&shared, request.group, depth, &advance).await.unwrap_or_default() };
    task.spawn_on(inspection, node.snapshots.runtime());
    while_advancing(task, &has_advanced).await
}

async fn inspect(
    node: &Node,
    group: GroupId,
    depth: Depth,
    has_advanced: &AtomicBool,
) -> Option<CopyReport> {
    let described = block_in_place(|| is_shown(node, group).then(|| describe(node, group)))??;
    if depth == Depth::Describe
        || matches!(described.standing(), Standing::Empty | Standing::Surrendered)
    {
        return Some(described);
    }
    let (mut copy, mut hasher) = (block_in_place(|| node.state.snapshot(group))?, Xxh3::new());
    let head = copy.applied().summary.clone();
    let watch = |key: &[u8], value: &[u8]| {
        has_advanced.store(true, Relaxed);
        for part in [key, value].into_iter().filter(|_| depth == Depth::Hash) {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part);
        }
    };
    let report = verification::read(node, group, &mut copy, Pace::Awaited, watch).await?;
    Some(match depth {
        Depth::Hash => {
            CopyReport { hash: hasher.digest128().to_le_bytes().to_vec().into(), head, ..report }
        }
        _ => verification::note(node, group, copy.applied(), report),
    })
}

pub(super) async fn while_advancing<T: 'static>(
    mut task: JoinSet<T>,
    has_advanced: &AtomicBool,
) -> Result<T, Status> {
    loop {
        match timeout(HANG, task.join_next()).await {
            Ok(Some(Ok(report))) => return Ok(report),
            Ok(_) => return Err(Status::unavailable("the node is stopping")),
            Err(_) if has_advanced.swap(false, Relaxed) => {}
            Err(_) => return Err(Status::unavailable("the reading gets no further")),
        }
    }
}

/// Whether this node is sure that its group still has its replica, or has no copy to show. May block.
pub(super) fn is_shown(node: &Node, group: GroupId) -> bool {
    let reason = node.state.applied(group).and_then(|it| node.may_show(group, &it).err());
    !matches!(reason, Some(ExportRefusal::Removed | ExportRefusal::OutOfTouch))
}

/// `None` if the map has no replica of the group here. May block.
pub(super) fn describe(node: &Node, group: GroupId) -> Option<CopyReport> {
    let replica = node.view.load().as_ref()?.own_replica(group)?;
    match node.state.applied(group).filter(|it| it.replica == replica) {
        Some(applied) => describe_copy(node, group, &applied),
        None => Some(CopyReport {
            replica: replica.0,
            standing: Standing::Empty.into(),
            ..CopyReport::default()
        }),
    }
}

/// The copy as it was when `applied` headed it, and as it stands now, if it is still current. May block.
pub(crate) fn describe_copy(node: &Node, group: GroupId, applied: &Applied) -> Option<CopyReport> {
    // In this order, as a copy yields until it is marked, and is marked until it is replaced.
    let is_yielding = node.copies.yielding.lock().contains(&group);
    let standing = quarantine::standing(node, group, applied.copy);
    node.state
        .applied(group)
        .filter(|it| (it.replica, it.copy) == (applied.replica, applied.copy))?;
    // A replica that has not been loaded since the start has no id.
    let look =
        |it: &Replica<_>| Some((it.status().id.and_then(|_| it.summary())?, it.status().role));
    let (logged, role) = node
        .replicas
        .inspect(group, look)
        .flatten()
        .map(|(log, role)| (log.last.index, role))
        .unzip();
    let mut report = CopyReport {
        logged: logged.unwrap_or(0),
        standing: standing.into(),
        is_yielding,
        leads: role == Some(Role::Leader),
        shelved: node.state.legacy().shelved(group).len() as u32,
        ..quillmark_integrity::describe(applied)
    };
    if !report.is_adopted {
        let agreed = node.state.legacy().agreed_copies(group).into_iter();
        report.agreed = agreed.map(|it| CopyName { replica: it.0.0, copy: it.1.0 }).collect();
        report.bears_caveat = node.state.legacy().bears_caveat(group, applied.copy);
    }
    Some(report)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::integrity::peers::{GRACE, while_heard};
    use futures::FutureExt;
    use tokio::time::{Instant, sleep};

    const MINUTE: u64 = 60;
    const HOUR: u64 = 60 * MINUTE;

    /// Whether another node's verification arrives, and after how many seconds that is known. It is
    /// read in `steps` of `step` seconds, and `is_heard` says at which seconds its node is heard.
    async fn proof(steps: u64, step: u64, is_heard: fn(u64) -> bool) -> (bool, u64) {
        let began = Instant::now();
        let (mut task, has_advanced) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
        let advance = has_advanced.clone();
        task.spawn(async move {
            for _ in 0..steps {
                sleep(Duration::from_secs(step)).await;
                advance.store(true, Relaxed);
            }
        });
        let answer = while_advancing(task, &has_advanced).map(Result::ok);
        let answer = while_heard(|| is_heard(began.elapsed().as_secs()), GRACE, answer).await;
        (answer.is_some(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn readings_that_advance_are_waited_for_all_day_though_heartbeats_are_missed() {
        let is_heard = |second| second % HOUR != 1;
        assert_eq!(proof(24 * 60, MINUTE, is_heard).await, (true, 24 * HOUR));
    }

    #[tokio::test(start_paused = true)]
    async fn readings_end_once_they_stand_still_or_their_nodes_fall_silent() {
        assert_eq!(proof(1, HOUR, |_| true).await, (false, 10 * MINUTE));
        let is_heard = |second| second < 2 * HOUR;
        assert_eq!(proof(24 * 60, MINUTE, is_heard).await, (false, 2 * HOUR + 4));
    }
}
