//! Clears a copy that is being accepted of its [`UndecodableRecords`].

use super::{
    quarantine, record_repair, refusal,
    verification::{self, Pace},
};
use crate::Node;
use quillmark_integrity::{
    CopyReport, Finding, UndecodableRecords,
    mend::{Loan, Objection},
};
use quillmark_ledger::Head;
use quillmark_model::GroupId;
use tokio::task::block_in_place;
use tonic::Status;

/// What to delete, unless the copy is refused. It changes nothing.
pub(super) async fn find(node: &Node, group: GroupId) -> Result<Vec<Loan>, Status> {
    let unusable = || refusal(group, Objection::Unusable);
    let mut copy = block_in_place(|| node.state.snapshot(group)).ok_or_else(unusable)?;
    let mut debris = UndecodableRecords::new(Head::of(copy.applied()).ok_or_else(unusable)?);
    let read =
        verification::read(node, group, &mut copy, Pace::Awaited, |key, it| debris.add(key, it));
    read.await.filter(|it| it.finding() != Finding::Unreadable).ok_or_else(unusable)?;
    debris.deletions().map_err(|objection| refusal(group, objection))
}

/// Makes those `deletions` durably, and demands that no more are needed.
pub(super) async fn clear(
    node: &Node,
    group: GroupId,
    own: &CopyReport,
    deletions: &[Loan],
) -> Result<(), Status> {
    tracing::warn!(group, records = deletions.len(), "illegible records are deleted from the copy");
    record_repair::write(node, group, own, deletions);
    quarantine::await_stored(node).await?;
    match find(node, group).await?.is_empty() {
        true => Ok(()),
        false => {
            Err(Status::unavailable("the copy has changed meanwhile. Give this command again"))
        }
    }
}
