//! A node's part in finding a time for a cut.

use crate::Node;
use quillmark_ledger::Head;
use quillmark_model::{Data, Disk, DiskId, Horizon};
use quillmark_proto::{DiskName, GetHorizonRequest, NodeHorizon, NowReply};
use quillmark_wiring::{
    Io,
    expiry::{Held, is_hold_taken},
    transactions,
};
use std::sync::atomic::Ordering::SeqCst;
use tonic::Status;

pub(crate) fn horizon(node: &Node, request: GetHorizonRequest) -> Option<NodeHorizon> {
    request.hold_after.inspect(|&after| node.budget.holds.renew(after, node.now()));
    let is_bad = |group| node.state.applied(group).is_some_and(|it| Head::of(&it).is_none());
    let has_read_heads =
        node.loaded.load(SeqCst) && !node.state.marks().troubled_groups().into_iter().any(is_bad);
    let (disk, Horizon { time, map_version, kept_after }) =
        transactions::horizon(node, request.heard)?;
    let disk = Some(DiskName { node: disk.node, id: disk.id.0 });
    let Held { after: held_after, is_incomplete: may_lack_holds } =
        node.budget.holds.held(node.now());
    has_read_heads.then_some(NodeHorizon {
        disk,
        time,
        map_version,
        kept_after,
        held_after,
        may_lack_holds,
    })
}

pub(crate) fn conclude(node: &Node, answers: &[NodeHorizon]) -> Result<NowReply, Status> {
    let kept_after = answers.iter().map(|it| it.kept_after).max().unwrap_or(0);
    let answers = answers.iter().filter_map(
        |&NodeHorizon { disk, time, map_version, kept_after, .. }| {
            Some((
                Disk { node: disk?.node, id: DiskId(disk?.id) },
                Horizon { time, map_version, kept_after },
            ))
        },
    );
    let time = transactions::now(node, &answers.collect());
    let time = time.map_err(|refusal| Status::unavailable(refusal.message))?;
    Ok(NowReply { time, kept_after })
}

pub(crate) fn confirms_hold(node: &Node, answers: &[NodeHorizon]) -> bool {
    let disks = answers.iter().filter_map(|it| it.disk);
    let disks = Vec::from_iter(disks.map(|it| Disk { node: it.node, id: DiskId(it.id) }));
    node.view.load().as_ref().is_some_and(|view| is_hold_taken(view, &disks))
}
