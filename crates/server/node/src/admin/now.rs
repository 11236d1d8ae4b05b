//! A node's part in finding a time for a cut.

use crate::Node;
use quillmark_ledger::Head;
use quillmark_model::{Data, Disk, DiskId, LatestObserved, ReplicaId};
use quillmark_proto::{DiskName, GetHorizonRequest, NodeHorizon, NowReply, ReplicaVoters};
use quillmark_runtime::expiry::{Protected, is_hold_taken};
use quillmark_runtime::forced_recovery::Log;
use quillmark_runtime::time::Leadership;
use quillmark_runtime::{Io, time, transactions};
use quillmark_time::Purpose;
use quillmark_transactions::MAX_ASKED_GROUPS;
use std::sync::atomic::Ordering::SeqCst;

pub(crate) fn latest_observed(node: &Node, request: GetHorizonRequest) -> Option<NodeHorizon> {
    if request.only_time {
        return Some(NodeHorizon { time: time::latest(node), ..<_>::default() });
    }
    request.hold_after.inspect(|&after| node.budget.protected_timestamps.renew(after, node.now()));
    let is_bad = |group| node.state.applied(group).is_some_and(|it| Head::of(&it).is_none());
    let is_loaded = node.loaded.load(SeqCst);
    let mut bad_heads = Vec::from_iter(node.state.marks().troubled_groups());
    bad_heads.retain(|&group| is_bad(group));
    let (disk, LatestObserved { time, map_version, kept_after }) =
        transactions::latest_observed(node)?;
    let disk = Some(DiskName { node: disk.node, id: disk.id.0 });
    let Protected { after: held_after, is_incomplete } =
        node.budget.protected_timestamps.held(node.now());
    let leadership_of =
        |group| node.replicas.inspect(group, Leadership::of).unwrap_or(Leadership::Vacant);
    let vouches = || {
        request.silent.is_empty()
            || time::vouches(node, request.heard.into(), &request.silent, leadership_of)
    };
    (is_loaded && bad_heads.len() <= MAX_ASKED_GROUPS && vouches()).then(|| NodeHorizon {
        bad_heads,
        voters: voters(node, &request.voters_of),
        disk,
        time,
        map_version,
        kept_after,
        held_after,
        has_all_holds: !is_incomplete,
    })
}

fn voters(node: &Node, groups: &[u64]) -> Vec<ReplicaVoters> {
    let log_of = |group| node.replicas.inspect(group, Log::of).flatten();
    let known = transactions::known_voters(node, groups, log_of).into_iter();
    known
        .map(|((group, id), it)| ReplicaVoters { group, replica: id.0, voters: Some(it) })
        .collect()
}

pub(crate) fn conclude(
    node: &Node,
    answers: &[NodeHorizon],
    purpose: Purpose,
) -> Result<NowReply, Vec<u64>> {
    let kept_after = answers.iter().map(|it| it.kept_after).max().unwrap_or(0);
    let latest_observed = |&NodeHorizon { disk, time, map_version, kept_after, .. }| {
        Some((
            Disk { node: disk?.node, id: DiskId(disk?.id) },
            LatestObserved { time, map_version, kept_after },
        ))
    };
    let voters = answers.iter().flat_map(|it| &it.voters);
    let voters =
        voters.filter_map(|it| Some(((it.group, ReplicaId(it.replica)), it.voters.clone()?)));
    let bad_heads = answers
        .iter()
        .flat_map(|it| it.bad_heads.iter().filter_map(|&group| Some((group, it.disk?.node))));
    let (observations, voters) =
        (answers.iter().filter_map(latest_observed).collect(), voters.collect());
    let time = transactions::check_bad_heads(node, &observations, &bad_heads.collect())
        .and_then(|()| transactions::now(node, &observations, &voters, purpose));
    Ok(NowReply { time: time.map_err(|it| it.moving)?, kept_after })
}

pub(crate) fn confirms_hold(node: &Node, answers: &[NodeHorizon]) -> bool {
    let disks = answers.iter().filter_map(|it| it.disk);
    let disks = Vec::from_iter(disks.map(|it| Disk { node: it.node, id: DiskId(it.id) }));
    node.view.load().as_ref().is_some_and(|view| is_hold_taken(view, &disks))
}
