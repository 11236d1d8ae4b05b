//! Sending a copy by `Execute`, so that the node forwards it to a leader that this process cannot reach.

use crate::{NodeConnection, wire::Tagged};
use futures::{Stream, StreamExt, stream};
use prost::Message;
use quillmark_proto::{RELAY_HEADER, Refusal, Reply, Request};
use tokio::sync::mpsc;
use tonic::{Response, metadata::MetadataValue};

/// Well within the calls that a node allows a connection, so that probes get through.
pub(crate) const AT_ONCE: usize = 128;

/// One reply for each copy, with that copy's tag.
pub(crate) fn replies(
    node: &NodeConnection,
    mut queued: mpsc::Receiver<Tagged>,
) -> impl Stream<Item = Reply> {
    let copies = stream::poll_fn(move |context| queued.poll_recv(context));
    copies.map(move |copy| relay(node, copy)).buffer_unordered(AT_ONCE)
}

async fn relay(node: &NodeConnection, Tagged { tag, untagged, .. }: Tagged) -> Reply {
    let mut call = tonic::Request::new(Request::decode(untagged).expect("it was encoded here"));
    call.metadata_mut().insert(RELAY_HEADER, MetadataValue::from_static("1"));
    let answer = node.ledger().execute(call).await;
    Reply { tag, ..answer.map_or_else(|status| Refusal::from(status).into(), Response::into_inner) }
}
