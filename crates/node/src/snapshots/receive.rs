//! The follower's side. A snapshot is written under a fresh name, and the replica hears of it only
//! once it is whole and durable.

use super::{
    BYTES_PER_SNAPSHOT,
    frame::{self, Header},
};
use crate::Node;
use quillmark_mesh::Bulk;
use quillmark_model::{Applied, NodeId, World};
use quillmark_replica::{Input, Snapshot};
use std::{io, sync::Arc};
use tokio::task::block_in_place;

/// Takes snapshots from `stream` until it ends, or until one must be refused.
pub(crate) fn receive(node: Arc<Node>, peer: NodeId, mut stream: Bulk) {
    node.snapshots.runtime.clone().spawn(async move {
        loop {
            if let Err(error) = receive_one(&node, peer, &mut stream).await {
                return tracing::debug!(peer, %error, "a stream of snapshots ended");
            }
        }
    });
}

async fn receive_one(node: &Node, peer: NodeId, stream: &mut Bulk) -> io::Result<()> {
    let Header { stamp, group, to, term, applied } = Header::decode(&stream.receive().await?)?;
    let expected =
        node.view.load().as_ref().is_some_and(|view| view.own_replica(group) == Some(to));
    if !(expected && applied.replica.node() == peer && node.gate.admit(peer, stamp)) {
        return Err(io::Error::other("it was not expected"));
    }
    node.snapshots.receiving.spend(BYTES_PER_SNAPSHOT).await;
    let mut staging = node.state.stage(group);
    while let chunk = stream.receive().await?
        && chunk != frame::END
    {
        node.snapshots.receiving.spend(chunk.len()).await;
        block_in_place(|| staging.write_chunk(&chunk)).map_err(io::Error::other)?;
    }
    let from = applied.replica;
    let snapshot =
        Snapshot { from, term, applied: Applied { replica: to, copy: staging.copy(), ..applied } };
    let replicas = node.replicas.clone();
    staging.finish(move || replicas.send(group, Input::Snapshot(Box::new(snapshot)), 0));
    node.metrics.snapshots_received.add(1);
    stream.send(frame::RECEIVED).await
}
