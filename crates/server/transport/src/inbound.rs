//! What the links need from the node.

use crate::Bulk;
use bytes::Bytes;
use quillmark_model::{DialFailure, Envelope, IncarnationStamp, NodeId};
use std::vec::Drain;

/// The node, as its links see it. No method may block.
pub trait Inbound: Send + Sync + 'static {
    /// This process's stamp. Each frame takes it once its messages have been chosen.
    fn stamp(&self) -> IncarnationStamp;

    /// The messages that one frame completed. All are from a replica on `from` to one on this node.
    fn messages(&self, from: NodeId, stamp: IncarnationStamp, messages: Drain<'_, Envelope>);

    /// What `from` passed to [`Transport::control_message`](crate::Transport::control_message).
    fn control_message(&self, from: NodeId, control_message: Bytes);

    /// Our connection to `peer` broke or was refused, and messages may be lost. Not called for an
    /// idle close, or for a dial that nobody answers.
    fn reset(&self, peer: NodeId);

    /// `peer` was not found at `address`. Not called if something there took the connection, and
    /// then kept silent.
    fn dial_failed(&self, _peer: NodeId, _address: &str, _failure: DialFailure) {}

    /// `from` called [`Transport::open_bulk`](crate::Transport::open_bulk). Drop the stream to
    /// refuse it.
    fn bulk(&self, from: NodeId, stream: Bulk);

    /// The same for [`Transport::open_steps`](crate::Transport::open_steps).
    fn steps(&self, _from: NodeId, _stream: Bulk) {}

    /// The same for [`Transport::open_feed`](crate::Transport::open_feed).
    fn feed(&self, _stream: Bulk) {}
}
