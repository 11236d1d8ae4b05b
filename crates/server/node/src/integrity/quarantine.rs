//! Takes this node's copy out of service, and puts it back.

use super::{check_group, in_background, refusal, survey::Survey};
use crate::Node;
use quillmark_integrity::repair_policy::has_successor;
use quillmark_integrity::{CopyReport, Standing, has_failed};
use quillmark_model::{CopyId, Data, GroupId, ReplicaId};
use quillmark_proto::{CondemnRequest, condemn_request::Step};
use quillmark_runtime::snapshots;
use quillmark_store::Mark;
use std::sync::Arc;
use tokio::{sync::oneshot, task::block_in_place};
use tonic::Status;

/// It never waits.
pub(crate) fn standing(node: &Node, group: GroupId, copy: CopyId) -> Standing {
    match node.state.marks().mark(group, copy) {
        Some(Mark::Surrendered) => Standing::Surrendered,
        Some(Mark::Condemned) => Standing::Condemned,
        _ if node.state.is_quarantined(group, copy) => Standing::Stopped,
        Some(_) => Standing::Damaged,
        None => Standing::Serving,
    }
}

/// Marks a copy that is in service as damaged. May block.
pub(crate) fn note_damage(node: &Node, group: GroupId, copy: CopyId) {
    if node.state.marks().amend_mark(group, copy, |mark| mark.or(Some(Mark::Damaged))) {
        tracing::error!(group, "this node's copy fails its proof: check the memory and the disk");
        // Or a crash would leave it to the scrubber to find that again.
        node.state.engine().after_logged_flush(|| ());
    }
}

/// Sets or lifts that mark by the verification in `report`, and brings its standing up to date. May
/// block.
pub(super) fn note_verification(node: &Node, group: GroupId, report: &mut CopyReport) {
    let copy = CopyId(report.copy);
    if has_failed(report) {
        note_damage(node, group, copy);
    } else if node.state.marks().mark(group, copy) == Some(Mark::Damaged) {
        node.state.marks().amend_mark(group, copy, |mark| mark.filter(|&it| it != Mark::Damaged));
    }
    report.set_standing(standing(node, group, copy));
}

/// Has the copy replaced. May block.
pub(super) fn stop(node: &Node, group: GroupId, own: &CopyReport) {
    if node.state.marks().amend_mark(group, CopyId(own.copy), |mark| mark.max(Some(Mark::Stopped)))
    {
        tracing::error!(group, "this node's copy is damaged, and is being replaced");
        snapshots::quarantine(node, group, ReplicaId(own.replica));
    }
}

/// Has the copy's replica start afresh from what the store holds, whatever has stopped it. May block.
pub(super) fn resume(node: &Node, group: GroupId, own: &CopyReport, is_damaged: bool) {
    let (replica, copy) = (ReplicaId(own.replica), CopyId(own.copy));
    node.state.marks().amend_mark(group, copy, |_| is_damaged.then_some(Mark::Damaged));
    if node.state.applied(group).is_some_and(|it| it.copy == copy) {
        tracing::warn!(group, is_damaged, "this node's copy goes back in service");
        // The replica may not know that it was out of service.
        snapshots::quarantine(node, group, replica);
        snapshots::resume(node, group, replica);
    }
}

/// Waits until a restart would find all that has been written to the store by now.
pub(super) async fn await_stored(node: &Node) -> Result<(), Status> {
    let (stored, is_stored) = oneshot::channel();
    node.state.engine().after_logged_flush(|| _ = stored.send(()));
    is_stored.await.map_err(|_| Status::unavailable("the node is stopping"))
}

/// `Admin.Condemn`
pub(crate) async fn condemn(node: &Arc<Node>, request: CondemnRequest) -> Result<(), Status> {
    let CondemnRequest { group, replica, copy, step } = request;
    let step = Step::try_from(step).map_err(|_| Status::invalid_argument("no such step"))?;
    check_group(node, group)?;
    if ReplicaId(replica).node() != node.settings.id {
        return Err(Status::unavailable("that replica is another node's"));
    }
    let shared = node.clone();
    in_background(node, async move {
        let node = &*shared;
        if step == Step::DiscardShelved {
            tracing::warn!("an operator has this node's shelved copies deleted");
            block_in_place(|| node.state.legacy().discard_shelved());
            return await_stored(node).await;
        } else if node.view.load().is_none() {
            return Err(Status::unavailable("it has no map yet"));
        }
        let is_meant = |Survey { own, .. }: &Survey| {
            own.standing() != Standing::Empty
                && (own.replica, own.copy) == (replica, copy.unwrap_or(own.copy))
        };
        let Some(mut survey) = Survey::take(node, group).await.filter(is_meant) else {
            return Ok(());
        };
        if survey.decide(node, has_successor).await != Some(true) {
            return Err(refusal(
                group,
                "no other voter shows a sound copy to replace this one with",
            ));
        }
        block_in_place(|| stop(node, group, &survey.own));
        await_stored(node).await
    })
    .await
}
