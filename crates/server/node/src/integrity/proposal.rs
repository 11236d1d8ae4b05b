//! Proposes the acceptance of another node's copy, once the group's copies bear that out.

use super::{mend::awaited, refusal, survey::Survey};
use crate::Node;
use parking_lot::Mutex;
use quillmark_integrity::{CopyReport, mend::bears_out};
use quillmark_ledger::Adoption;
use quillmark_model::GroupId;
use quillmark_runtime::snapshots;
use std::{collections::BTreeSet, slice};
use tonic::Status;

/// The groups whose copies are being verified for that. The other node asks again and again
/// meanwhile.
#[derive(Default)]
pub(super) struct Checks(Mutex<BTreeSet<GroupId>>);

/// It must run to its end.
pub(super) async fn propose(node: &Node, group: GroupId, adoption: Adoption) -> Result<(), Status> {
    if !node.copies.checks.0.lock().insert(group) {
        return Err(refusal(group, "its copies are being proved"));
    }
    let is_borne_out = is_borne_out(node, group, adoption).await;
    node.copies.checks.0.lock().remove(&group);
    if is_borne_out != Some(true) {
        return Err(refusal(group, "its copies do not bear that adoption out"));
    }
    node.copies.confirmed.accept(group, adoption);
    snapshots::adopt(node, group, adoption);
    Ok(())
}

async fn is_borne_out(node: &Node, group: GroupId, adoption: Adoption) -> Option<bool> {
    let (trusted, mut survey) = (adoption.trusted?, Survey::take(node, group).await?);
    let awaited = awaited(node, group, survey.others.iter().find(|it| it.replica == trusted.0)?);
    let rule = |own: &CopyReport, others: &[CopyReport]| {
        bears_out(adoption, &[slice::from_ref(own), others].concat(), &awaited)
    };
    survey.decide(node, rule).await
}
