//! A snapshot on the wire: a header, the store's chunks, and an empty frame. The receiver answers
//! with one frame, and the stream is then free for the next.

use bytes::Bytes;
use quillmark_model::{Applied, GroupId, ReplicaId, Stamp};
use serde::{Deserialize, Serialize};
use std::io;

pub(super) const END: Bytes = Bytes::new();
pub(super) const RECEIVED: Bytes = Bytes::from_static(b"received");

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub(super) stamp: Stamp,
    pub(super) group: GroupId,
    pub(super) to: ReplicaId,
    pub(super) term: u64,
    /// The sender's own record.
    pub(super) applied: Applied,
}

impl Header {
    pub(super) fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a header encodes").into()
    }

    pub(super) fn decode(frame: &[u8]) -> io::Result<Header> {
        postcard::from_bytes(frame).map_err(io::Error::other)
    }
}
