//! The requests in one log entry.

use bytes::Bytes;
use prost::Message;
use quillmark_proto::Request;

/// Requests that a leader proposed together.
#[derive(Clone, PartialEq, Message)]
pub struct Batch {
    /// The leader's wall clock: the only clock that applying may read.
    #[prost(fixed64, tag = "1")]
    pub unix_micros: u64,
    /// In the order they run.
    #[prost(message, repeated, tag = "2")]
    pub requests: Vec<Request>,
}

impl Batch {
    /// The data of its entry.
    pub fn to_bytes(&self) -> Bytes {
        self.encode_to_vec().into()
    }

    /// The reverse. Bytes that are no batch count as an empty one, on every replica alike.
    pub fn from_bytes(bytes: Bytes) -> Batch {
        Batch::decode(bytes).unwrap_or_default()
    }
}
