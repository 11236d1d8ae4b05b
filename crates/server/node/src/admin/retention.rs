//! What the map says of history and of restores, and the cuts that an unfinished restore rules out.

use crate::Node;
use futures::{StreamExt, TryStreamExt, stream};
use quillmark_gateway::{Pieces, Room};
use quillmark_ledger::NEAR_MICROS;
use quillmark_placement::Map;
use quillmark_proto::{Piece, ReadGroupsRequest, Retention, piece::Kind};
use std::sync::Arc;
use tonic::Status;

pub(crate) fn describe(map: &Map) -> Retention {
    let retention = map.retention();
    Retention {
        history_begins: 0,
        keep_history_seconds: retention.keep_for().as_secs(),
        is_in_doubt: retention.is_in_doubt(),
        expired_through: retention.expired_through,
        restore_edits: map.restore_edits(),
        restored_through: map.restored_through(),
    }
}

/// `Archive.ReadGroups`. A restore may begin during a cut, so the map is asked again after each group.
pub(crate) fn read_groups(
    node: &Arc<Node>,
    request: ReadGroupsRequest,
    room: Room,
) -> Result<Pieces, Status> {
    let must_be_whole = request.cut.is_some() && !request.checks_restore;
    let (pieces, node) = (node.archive.read_groups(node.clone(), request, room)?, node.clone());
    if !must_be_whole {
        return Ok(pieces);
    }
    let checked = async move {
        restores_if_whole(&node).await?;
        Ok::<_, Status>(pieces.and_then(move |piece| stamp(node.clone(), piece)))
    };
    Ok(stream::once(checked).try_flatten().boxed())
}

async fn stamp(node: Arc<Node>, mut piece: Piece) -> Result<Piece, Status> {
    if let Some(Kind::End(it) | Kind::Unchanged(it) | Kind::Refuted(it)) = &mut piece.kind {
        let (edits, until) = restores_if_whole(&node).await?;
        it.restore_edits = edits;
        // No group knows the deadlines of restored writes. Once they are past, a backup may leave unused groups out again.
        if it.version > 0 || until.saturating_add(NEAR_MICROS) > node.agreed_unix_micros() {
            it.resendable_until_unix_micros = it.resendable_until_unix_micros.max(until);
        }
    }
    Ok(piece)
}

/// How often a restore has begun or ended, and the latest deadline of a write that came with one.
async fn restores_if_whole(node: &Node) -> Result<(u32, u64), Status> {
    // A restore's entries may get here before the map that allows them, but they name its version.
    let heard_of = node.budget.clock.latest_observed().map_version;
    let view = match node.view.load_full() {
        Some(view) if view.map().version() >= heard_of && !view.map().is_restoring() => view,
        _ => node.current_view().await?,
    };
    if view.map().is_restoring() {
        return Err(Status::out_of_range(
            "the cluster is being restored, so it holds only part of the ledger. Finish that with \
             `quillmark restore` first",
        ));
    }
    Ok((view.map().restore_edits(), view.map().resendable_until_unix_micros()))
}
