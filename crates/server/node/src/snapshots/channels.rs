//! The streams that transfers go by.

use crate::Node;
use bytes::Bytes;
use quillmark_model::NodeId;
use quillmark_transport::Bulk;
use std::io;

/// A channel's stream to its peer, which is kept from one transfer to the next.
pub(super) struct Channel {
    pub(super) peer: NodeId,
    idle: Option<Bulk>,
}

impl Channel {
    pub(super) fn new(peer: NodeId) -> Channel {
        Channel { peer, idle: None }
    }

    pub(super) async fn take_stream(&mut self, node: &Node) -> io::Result<Bulk> {
        match self.idle.take() {
            Some(stream) => Ok(stream),
            None => node.transport.open_bulk(self.peer).await,
        }
    }

    /// Ends a transfer, and waits until the receiver has it all. Returns its answer.
    pub(super) async fn finish(&mut self, mut stream: Bulk) -> io::Result<Bytes> {
        stream.send(super::frame::END).await?;
        let answer = stream.receive().await?;
        self.idle = Some(stream);
        Ok(answer)
    }
}
