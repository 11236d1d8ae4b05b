//! The last resort of a full disk: to delete a copy that lags, so that a snapshot can replace it.
//!
//! Deletes reach such a copy only in a snapshot, and what they have left of a large group may not fit
//! beside it. If another node can take the group, it moves there instead. Otherwise the replica keeps
//! its log and its vote, like any whose copy is condemned.

use super::frame;
use crate::{Node, integrity::spare};
use quillmark_placement::Command;
use quillmark_replica::SnapshotOrder;
use quillmark_runtime::snapshots::Header;
use quillmark_store::SnapshotReader;
use quillmark_transport::Bulk;
use std::{io, sync::Arc};
use tokio::{sync::Mutex, task::block_in_place, time::Instant};

const CHUNK_BYTES: usize = 256 << 10;

/// One snapshot is measured at a time, and for at most half of the time. It holds when the next may be.
#[derive(Default)]
pub(super) struct Measuring(Mutex<Option<Instant>>);

/// Takes the rest of a snapshot that did not fit, of which `received` has come, and stores none of it.
/// Returns whether the copy that it would replace has been surrendered.
pub(super) async fn make_room(
    node: &Arc<Node>,
    header: &Header,
    received: Received,
    stream: &mut Bulk,
) -> io::Result<bool> {
    let (group, began) = (header.group, Instant::now());
    let Ok(mut next) = node.snapshots.measuring.0.try_lock() else { return Ok(false) };
    // Only a snapshot that a leader has ordered replaces a copy.
    if next.is_some_and(|next| began < next) || header.term == SnapshotOrder::NO_TERM {
        return Ok(false);
    }
    let is_older = |own: &SnapshotReader| {
        let own = own.applied();
        own.replica == header.to && own.position.index < header.applied.position.index
    };
    let Some(own) = block_in_place(|| node.state.snapshot(group)).filter(is_older) else {
        return Ok(false);
    };
    let applied = own.applied().clone();
    let measured = measure_if_smaller(node, header, own, received, stream).await;
    *next = Some(Instant::now() + began.elapsed());
    drop(next);
    // A smaller one was only crowded out by others, and will fit beside the copy in its turn.
    let is_needed = |bytes| bytes as u64 > node.state.disk_space().replacement_bytes() / 2;
    let surrender = spare::surrender(node, group, &applied, &header.applied);
    Ok(measured?.is_some_and(is_needed) && has_nowhere_to_go(node, header).await && surrender.await)
}

/// Asks for the group to be moved off this node, and returns whether it cannot be.
async fn has_nowhere_to_go(node: &Node, header: &Header) -> bool {
    let Some(view) = node.view.load_full() else { return false };
    let others = view
        .map()
        .nodes()
        .iter()
        .filter(|&(&id, it)| id != header.to.node() && it.stays_for_data());
    let evict = Command::Evict(header.group, header.to);
    others.count() < view.map().replicas()
        || node.control.command(evict).await.is_ok_and(|verdict| verdict.is_err())
}

/// How much of a snapshot has been read from its stream.
pub(super) struct Received {
    pub(super) bytes: usize,
    pub(super) is_all: bool,
}

/// The size of the snapshot, if that is smaller than the `own` copy by an eighth. Neither is read
/// further than it takes to tell.
async fn measure_if_smaller(
    node: &Node,
    header: &Header,
    mut own: SnapshotReader,
    mut received: Received,
    stream: &mut Bulk,
) -> io::Result<Option<usize>> {
    let (pacer, mut own_bytes) =
        (node.snapshots.receiving.of(node, header.group, header.is_urgent), 0);
    loop {
        while own_bytes / 8 * 7 < received.bytes {
            let read = block_in_place(|| own.next_chunk(CHUNK_BYTES));
            let Some(chunk) = read.map_err(io::Error::other)? else { return Ok(None) };
            own_bytes += chunk.len();
        }
        if received.is_all {
            return Ok(Some(received.bytes));
        }
        let chunk = stream.receive().await?;
        pacer.spend_on(&chunk, received.bytes).await;
        received = Received { bytes: received.bytes + chunk.len(), is_all: chunk == frame::END };
    }
}
