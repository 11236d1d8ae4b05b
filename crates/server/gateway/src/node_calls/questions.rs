//! The methods of `Admin` that one node calls on another, and so the only ones that are relayed.

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use quillmark_proto as proto;
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

/// The request of such a method.
pub trait Question: Message {
    /// The method's path.
    const PATH: &'static str;
    /// Its reply.
    type Answer: Message + Default;
}

macro_rules! questions {
    ($($method:ident($request:ident) -> $reply:ident,)*) => {
        $(impl Question for proto::$request {
            const PATH: &'static str = concat!("/quillmark.v1.Admin/", stringify!($method));
            type Answer = proto::$reply;
        })*
        pub(super) const PATHS: &[&str] = &[$(proto::$request::PATH),*];
    };
}

questions! {
    AskFeed(FeedMessage) -> FeedMessage,
    GetBeginning(GetBeginningRequest) -> HistoryBeginning,
    GetCensus(GetCensusRequest) -> Census,
    GetFigures(GetFiguresRequest) -> Figures,
    GetHealth(GetHealthRequest) -> ClusterHealth,
    GetHorizon(GetHorizonRequest) -> NodeHorizon,
    GetRemovalAck(GetRemovalAckRequest) -> RemovalAck,
    InspectCopy(InspectCopyRequest) -> CopyReport,
    Mend(MendRequest) -> MendReply,
    ReadMembership(ReadMembershipRequest) -> ReadMembershipReply,
    ReadRecords(ReadRecordsRequest) -> Records,
}

/// Sends and receives messages as their bytes, so that a relay drops no field that it does not know.
pub(super) struct Encoded;

impl Codec for Encoded {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Encoded;
    type Decoder = Encoded;

    fn encoder(&mut self) -> Encoded {
        Encoded
    }

    fn decoder(&mut self) -> Encoded {
        Encoded
    }
}

impl Encoder for Encoded {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put(message);
        Ok(())
    }
}

impl Decoder for Encoded {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}
