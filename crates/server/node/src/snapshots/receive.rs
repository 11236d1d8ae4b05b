//! The follower's side. A snapshot is written under a fresh name, and the replica hears of it only
//! once it is whole and durable.

use super::{
    entries,
    frame::{self, LastKey, Opening},
    partials::Claim,
    replacement::Replacement,
};
use crate::Node;
use quillmark_model::{METADATA_GROUP, NodeId};
use quillmark_transport::Bulk;
use quillmark_wiring::snapshots::Header;
use std::{io, sync::Arc};
use tokio::task::block_in_place;

/// Takes transfers from `stream` until it ends, or until one must be refused.
pub(crate) fn receive(node: Arc<Node>, peer: NodeId, mut stream: Bulk) {
    node.snapshots.runtime.clone().spawn(async move {
        loop {
            if let Err(error) = receive_one(&node, peer, &mut stream).await {
                return tracing::debug!(peer, %error, "a stream of transfers ended");
            }
        }
    });
}

async fn receive_one(node: &Arc<Node>, peer: NodeId, stream: &mut Bulk) -> io::Result<()> {
    match frame::decode(&stream.receive().await?)? {
        Opening::Snapshot { header, .. } if !header.is_expected(&**node, peer) => {
            return Err(io::Error::other("it was not expected"));
        }
        Opening::Snapshot { header, is_resuming } => {
            receive_snapshot(node, header, is_resuming, stream).await?;
        }
        Opening::Entries { stamp, is_urgent } => {
            entries::receive(node, (peer, stamp), is_urgent, stream).await?;
        }
    }
    stream.send(frame::RECEIVED).await
}

async fn receive_snapshot(
    node: &Arc<Node>,
    header: Header,
    is_resuming: bool,
    stream: &mut Bulk,
) -> io::Result<()> {
    let pacer = node.snapshots.receiving.of(header.is_urgent);
    pacer.begin().await;
    let claim = block_in_place(|| Claim::new(node, &header, is_resuming))?;
    if is_resuming {
        let last_key: LastKey = claim.with(|staging| staging.last_key().map(Vec::from))?;
        stream.send(frame::encode(&last_key)).await?;
    }
    let (mut received, mut replacement) = (0, Replacement::new(node));
    loop {
        let chunk = stream.receive().await?;
        let bytes = if chunk == frame::END { 0 } else { chunk.len() as u64 };
        // The metadata group is small, and it is needed to move groups away. A group with no data
        // is refused like any other, since a voter here would keep it from ever taking any.
        if node.state.room().is_full
            && header.group != METADATA_GROUP
            && !replacement.take(&header, bytes)
        {
            block_in_place(|| claim.take().map(drop))?;
            replacement.abandon();
            return Err(io::Error::other("the disk is full"));
        }
        if chunk == frame::END {
            break;
        }
        pacer.spend(super::cost_of(&chunk, received)).await;
        received += chunk.len();
        claim.with(|staging| staging.write_chunk(&chunk))?.map_err(io::Error::other)?;
    }
    let mut staging = claim.take()?;
    if header.is_urgent {
        staging.hurry();
    }
    let (copy, receiver) = (staging.copy(), node.clone());
    let then = move || {
        header.deliver(&*receiver, copy);
        drop(replacement);
    };
    block_in_place(|| staging.finish(then));
    node.metrics.snapshots_received.add(1);
    Ok(())
}
