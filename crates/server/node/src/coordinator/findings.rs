//! The memory for what this node has found for other nodes' reads and failed conditions, until that has left it.

use bytes::Bytes;
use prost::Message;
use quillmark_proto::{
    Reply,
    limits::{BATCH_BYTES, LEGS},
};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A link has room for the largest pass, however slow it is. If it stalls, the others still share half as much.
const LINK_BYTES: usize = LEGS * BATCH_BYTES;
const NODE_BYTES: usize = LINK_BYTES / 2 * 3;

pub(super) type LinkAllowance = Allowance<LINK_BYTES>;
pub(super) type NodeAllowance = Allowance<NODE_BYTES>;

#[derive(Clone)]
pub(super) struct Allowance<const BYTES: usize>(Arc<Semaphore>);

impl<const BYTES: usize> Default for Allowance<BYTES> {
    fn default() -> Self {
        Allowance(Arc::new(Semaphore::new(BYTES)))
    }
}

impl<const BYTES: usize> Allowance<BYTES> {
    fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }
}

struct ChargedFrame {
    frame: Vec<u8>,
    _charges: [OwnedSemaphorePermit; 2],
}

impl AsRef<[u8]> for ChargedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

/// A frame of just `reply`, if there is room. It is charged until it is dropped.
pub(super) fn frame(reply: &Reply, link: &LinkAllowance, node: &NodeAllowance) -> Option<Bytes> {
    let bytes = reply.encoded_len();
    let _charges = [link.take(bytes)?, node.take(bytes)?];
    let frame = reply.encode_length_delimited_to_vec();
    Some(Bytes::from_owner(ChargedFrame { frame, _charges }))
}
