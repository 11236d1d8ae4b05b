//! Records in the map that a damaged copy is being accepted, which changes the ledger with no change in the feed.

use super::comes_true;
use crate::{Node, admin::changes::commit};
use quillmark_control::Event;
use quillmark_model::{GroupId, METADATA_GROUP};
use quillmark_placement::Change;
use std::time::Duration;
use tonic::Status;

const LEAP_TIMEOUT: Duration = Duration::from_secs(10);

/// Voids the feed's cursors. Only then may the copy be accepted.
pub(super) async fn begin(node: &Node, group: GroupId) -> Result<(), Status> {
    record(node, group, Change::BeginAcceptance(group)).await.map_err(|status| {
        Status::failed_precondition(format!(
            "nothing was accepted, since the feed's cursors could not be voided first: {}. If the \
             metadata group has lost its majority, run `quillmark cluster recover`",
            status.message()
        ))
    })
}

/// Lets the feed have the group again.
pub(super) async fn end(node: &Node, group: GroupId) -> Result<(), Status> {
    record(node, group, Change::EndAcceptance(group)).await.map_err(|status| {
        Status::unavailable(format!(
            "the copy is sound, but the map does not say so yet: {}. Give this command again",
            status.message()
        ))
    })
}

/// Ends an acceptance that was interrupted, if there is one. This node's copy must be sound.
pub(super) async fn end_earlier(node: &Node, group: GroupId) -> Result<(), Status> {
    let Some(next) = group.checked_add(1) else { return Ok(()) };
    // A sound copy is put back in service even without a metadata group.
    let view = node.current_view().await.ok().or_else(|| node.view.load_full());
    let is_open = view.is_some_and(|it| it.map().accepting(group..next).count() > 0);
    if is_open { end(node, group).await } else { Ok(()) }
}

async fn record(node: &Node, group: GroupId, change: Change) -> Result<(), Status> {
    if group == METADATA_GROUP {
        return Ok(());
    }
    let map = node.current_view().await?.map().clone();
    if map.is_metadata_destroyed() {
        node.control.tell(Event::Leap { from: map.version(), is_last: true });
        let counted = || node.view.load().as_ref().map(|it| it.map().retention().recoveries);
        let has_risen = comes_true(LEAP_TIMEOUT, || counted() > Some(map.retention().recoveries));
        return has_risen
            .await
            .then_some(())
            .ok_or_else(|| Status::unavailable("no map was stored"));
    }
    commit(node, change.into()).await?;
    node.current_view().await.map(drop)
}
