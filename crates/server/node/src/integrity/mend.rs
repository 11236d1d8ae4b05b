//! `Admin.Mend`: an operator's way out for a group that has no sound copy.

use super::{
    check_group,
    compat::adoption,
    in_background, peers, proposal, quarantine, record_repair, refusal, report,
    survey::{self, Survey},
    undecodable,
    verification::{self, Pace},
};
use crate::Node;
use bytes::Bytes;
use futures::future::join_all;
use quillmark_control::holds_map;
use quillmark_integrity::{
    CopyReport, Finding, Standing, adoption_in, encode_adoption, has_failed,
    mend::{acceptance, objection},
};
use quillmark_ledger::{Adoption, Cursor};
use quillmark_model::{Data, GroupId, METADATA_GROUP, ReplicaId};
use quillmark_proto::{MendReply, MendRequest, mend_request::Step};
use quillmark_store::SnapshotReader;
use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep, timeout},
};
use tonic::Status;

/// Ample time to see that a copy is catching up.
const OBSERVATION: Duration = Duration::from_secs(3);
/// How long the group is given to find a leader, and to take an adoption.
const TIMEOUT: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(500);

pub(crate) async fn answer(node: &Arc<Node>, request: MendRequest) -> Result<MendReply, Status> {
    let (group, shared) = (request.group, node.clone());
    check_group(node, group)?;
    match Step::try_from(request.step).map_err(|_| Status::invalid_argument("no such step"))? {
        Step::Propose => {
            let adoption = adoption_in(&request.adoption);
            let adoption = adoption.ok_or_else(|| Status::invalid_argument("no such adoption"))?;
            in_background(node, async move { proposal::propose(&shared, group, adoption).await })
                .await?;
            Ok(MendReply::default())
        }
        step => {
            in_background(node, async move { mend_and_record(&shared, group, step).await }).await
        }
    }
}

async fn mend_and_record(node: &Node, group: GroupId, step: Step) -> Result<MendReply, Status> {
    let reply = mend(node, group, step).await?;
    if step == Step::Accept && reply.copy.as_ref().is_some_and(|it| it.finding() == Finding::Sound)
    {
        super::acceptance::end_earlier(node, group).await?;
    }
    Ok(reply)
}

async fn mend(node: &Node, group: GroupId, step: Step) -> Result<MendReply, Status> {
    let prove = async || {
        let proof = verification::prove(node, group, Pace::Awaited).await;
        proof.ok_or_else(|| refusal(group, "this node has no copy, or has just replaced it"))
    };
    let own = prove().await?;
    if own.finding() == Finding::Sound {
        if step == Step::Accept && own.standing() != Standing::Serving {
            block_in_place(|| quarantine::resume(node, group, &own, false));
        }
        return Ok(MendReply { copy: Some(own), ..MendReply::default() });
    }
    let earlier = Survey::beside(node, group, own).await;
    if let record_repair::Outcome::Mended(records) =
        record_repair::mend(node, group, &earlier.others).await
    {
        let copy = block_in_place(|| report::describe(node, group));
        let copy = copy.map(|it| CopyReport { finding: Finding::Sound.into(), ..it });
        return Ok(MendReply { copy, borrowed: records as u64, is_accepted: false });
    } else if step == Step::Borrow {
        return Ok(MendReply { copy: Some(earlier.own), ..MendReply::default() });
    }

    sleep(OBSERVATION).await;
    let began = Instant::now();
    let mut survey = Survey::beside(node, group, prove().await?).await;
    if survey.own.finding() == Finding::Sound {
        return Ok(MendReply { copy: Some(survey.own), ..MendReply::default() });
    }
    let awaited = awaited(node, group, &survey.own);
    let rule = |own: &_, others: &[_]| objection(own, others, &earlier.others, &awaited);
    if let Some(objection) = survey.decide(node, rule).await.flatten() {
        return Err(refusal(group, objection));
    }
    let deletions = undecodable::find(node, group).await?;
    super::acceptance::begin(node, group).await?;
    tracing::warn!(group, "an operator has this node's copy accepted as it is");
    let (mut before, mut own) = (earlier.own, survey.own.clone());
    if !deletions.is_empty() {
        undecodable::clear(node, group, &own, &deletions).await?;
        (before, own) = (prove().await?, prove().await?);
    }
    // The leader has the copies verified once more.
    let until = Instant::now() + TIMEOUT + 2 * began.elapsed();
    let has_taken = own.copy == survey.own.copy && accept(node, group, before, own, until).await;
    let own = prove().await?;
    let is_accepted = has_taken && own.copy == survey.own.copy && own.finding() == Finding::Sound;
    survey::expose(node, group, survey.others.iter().map(|it| ReplicaId(it.replica)).collect());
    if has_taken {
        super::acceptance::end(node, group).await?;
    }
    Ok(MendReply { copy: Some(own), borrowed: 0, is_accepted })
}

/// The other voters whose disks are not destroyed.
pub(super) fn awaited(node: &Node, group: GroupId, own: &CopyReport) -> Vec<ReplicaId> {
    let (view, mut members) = (node.view.load(), survey::members(node, group));
    let exists = |id| view.as_ref().is_none_or(|view| !peers::is_destroyed(view, id));
    members.retain(|&id| id.0 != own.replica && own.voters.contains(&id.0) && exists(id));
    members
}

/// Puts the copy that was verified `before`, and then as `own`, in service, and has its group take
/// its sums. Returns whether it did.
async fn accept(
    node: &Node,
    group: GroupId,
    mut before: CopyReport,
    mut own: CopyReport,
    until: Instant,
) -> bool {
    if matches!(own.standing(), Standing::Stopped | Standing::Condemned) {
        block_in_place(|| quarantine::resume(node, group, &own, has_failed(&own)));
    }
    let prove = async || verification::prove(node, group, Pace::Awaited).await.unwrap_or_default();
    let (replica, copy) = (ReplicaId(own.replica), own.copy);
    while Instant::now() < until && own.copy == copy {
        if own.finding() == Finding::Sound {
            return true;
        }
        let Some(adoption) = acceptance(&before, &own) else {
            before = mem::replace(&mut own, prove().await);
            continue;
        };
        node.copies.confirmed.accept(group, adoption);
        let others = survey::members(node, group).into_iter().filter(|&id| id != replica);
        join_all(others.map(|id| timeout(RETRY, propose_at(node, group, id, adoption)))).await;
        if adoption::propose(node, group, adoption, RETRY).await {
            return true;
        }
        if !own.has_receipt
            && block_in_place(|| report::describe(node, group)).is_some_and(|it| it.has_receipt)
        {
            own = prove().await;
        }
    }
    false
}

async fn propose_at(node: &Node, group: GroupId, replica: ReplicaId, adoption: Adoption) {
    let (step, adoption) = (Step::Propose.into(), encode_adoption(adoption));
    let request = MendRequest { group, step, adoption };
    peers::ask(node, replica, request).await;
}

/// Accepts the copy of the metadata group's only voter, once it holds just this node's map again.
///
/// The control plane writes the nodes' map over a damaged one, but that leaves the damage in the
/// sums, and no newcomer would take the copy.
pub(super) async fn accept_if_written_over(node: &Node, group: GroupId) {
    let is_alone = || node.state.applied(group).is_some_and(|it| it.membership.has_sole_voter());
    let copy = block_in_place(|| {
        (group == METADATA_GROUP && is_alone()).then(|| node.state.snapshot(group))
    });
    let Some(mut copy) = copy.flatten().filter(|it| block_in_place(|| has_own_map(node, it)))
    else {
        return;
    };
    let Some(own) = verification::read(node, group, &mut copy, Pace::Awaited, |_, _| ()).await
    else {
        return;
    };
    let is_wanted = own.finding() == Finding::Unsound && own.voters == [own.replica];
    let Some(adoption) = adoption_in(&own.adoption).filter(|_| is_wanted) else { return };
    let adoption = Adoption { trusted: Some(ReplicaId(own.replica)), ..adoption };
    if adoption::propose(node, group, adoption, OBSERVATION).await {
        tracing::warn!("the metadata group's last copy has been written over, and is accepted");
        survey::expose(node, group, survey::members(node, group));
    }
}

/// May block.
fn has_own_map(node: &Node, copy: &SnapshotReader) -> bool {
    let (mut cursor, mut records) = (Cursor::at(0), BTreeMap::new());
    // A read that fails will fail again in the verification.
    cursor.visit(&|start, end, visit| _ = copy.scan(start, end, visit), |_, key, value| {
        records.insert(String::from_utf8_lossy(key).into(), Bytes::copy_from_slice(value));
        true
    });
    let view = node.view.load_full().filter(|_| !cursor.has_met_damage());
    view.is_some_and(|view| holds_map(&records, view.map()))
}
