//! Decodes requests one at a time.
//!
//! Decoding a batch whole would let 1 MiB of empty requests take 50 MiB and hold a thread for many
//! milliseconds. It would also let one small request keep its whole batch in memory.

use bytes::{Buf, Bytes};
use prost::{
    DecodeError, Message,
    encoding::{self, DecodeContext},
};
use quillmark_proto::{
    Request,
    limits::{Invalid, OPERATIONS, REQUEST_BYTES},
};
use std::marker::PhantomData;
use tonic::{
    Status,
    codec::{BufferSettings, Codec, DecodeBuf, Decoder},
    server::Grpc,
};
use tonic_prost::ProstEncoder;

/// The number of the field `RequestBatch.requests`.
const REQUESTS: u32 = 1;
/// A shorter request cannot hold enough operations to be costly to decode.
const HARMLESS_BYTES: usize = 1 << 10;

/// A gRPC codec that encodes `Out`, and leaves what comes in as bytes.
pub(crate) struct Undecoded<Out>(PhantomData<Out>);

impl<Out: Message + 'static> Undecoded<Out> {
    pub(crate) fn grpc(most_bytes: usize) -> Grpc<Self> {
        Grpc::new(Undecoded(PhantomData)).max_decoding_message_size(most_bytes)
    }
}

impl<Out: Message + 'static> Codec for Undecoded<Out> {
    type Encode = Out;
    type Decode = Bytes;
    type Encoder = ProstEncoder<Out>;
    type Decoder = Self;

    fn encoder(&mut self) -> ProstEncoder<Out> {
        ProstEncoder::new(BufferSettings::default())
    }

    fn decoder(&mut self) -> Self {
        Undecoded(PhantomData)
    }
}

impl<Out> Decoder for Undecoded<Out> {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, source: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(source.copy_to_bytes(source.remaining())))
    }
}

/// A request that has been split from its batch, but not decoded.
pub(crate) struct Encoded(pub(crate) Bytes);

/// Takes the next field from an encoded batch: a request, or `None` for a field of a later version.
pub(crate) fn take_field(batch: &mut Bytes) -> Result<Option<Encoded>, DecodeError> {
    let (field, wire_type) = encoding::decode_key(batch)?;
    if field != REQUESTS {
        encoding::skip_field(wire_type, field, batch, DecodeContext::default())?;
        return Ok(None);
    }
    let mut request = Bytes::new();
    encoding::bytes::merge(wire_type, &mut request, batch, DecodeContext::default())?;
    Ok(Some(Encoded(request)))
}

/// As much of a request as can be decoded without allocating.
#[derive(Message)]
struct Outline {
    #[prost(uint64, tag = "1")]
    tag: u64,
    #[prost(message, repeated, tag = "3")]
    ops: Vec<()>,
}

/// Why a request could not be decoded.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Undecodable {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl Encoded {
    /// The request gets a buffer of its own, since it may long outlive its batch.
    pub(crate) fn decode(&self) -> Result<Request, Undecodable> {
        if self.0.len() > REQUEST_BYTES {
            return Err(Invalid::TooLarge.into());
        }
        if self.0.len() > HARMLESS_BYTES && Outline::decode(&self.0[..])?.ops.len() > OPERATIONS {
            return Err(Invalid::OperationCount.into());
        }
        Ok(Request::decode(Bytes::copy_from_slice(&self.0))?)
    }

    /// The tag to refuse it under when [`Encoded::decode`] fails: 0 if even that cannot be read.
    pub(crate) fn tag(&self) -> u64 {
        let mut outline = Outline::default();
        _ = outline.merge(&self.0[..]);
        outline.tag
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use quillmark_proto::{Op, RequestBatch};

    fn decode_one_at_a_time(mut batch: Bytes) -> Option<Vec<Request>> {
        let mut requests = Vec::new();
        while !batch.is_empty() {
            if let Some(encoded) = take_field(&mut batch).ok()? {
                requests.push(encoded.decode().ok()?);
            }
        }
        Some(requests)
    }

    proptest! {
        #[test]
        fn it_agrees_with_the_generated_decoder_on_damaged_batches(
            damage in prop::collection::vec((0..60usize, any::<u8>()), 0..4),
        ) {
            let ops = vec![Op::put("key", "value"), Op::add("sum", -3, Some(0))];
            let request = Request { tag: 9, account: "a".into(), ops, ..Request::default() };
            let mut bytes = RequestBatch { requests: vec![request; 3] }.encode_to_vec();
            damage.into_iter().for_each(|(index, byte)| bytes[index] = byte);
            let whole = RequestBatch::decode(&bytes[..]).ok().map(|batch| batch.requests);
            prop_assert_eq!(decode_one_at_a_time(bytes.into()), whole);
        }
    }

    #[test]
    fn too_many_operations_are_refused_before_they_are_decoded() {
        let request = Request { tag: 7, ops: vec![Op::default(); 100_000], ..Request::default() };
        let encoded = Encoded(request.encode_to_vec().into());
        assert!(matches!(encoded.decode(), Err(Undecodable::Invalid(Invalid::OperationCount))));
        assert_eq!(encoded.tag(), 7);
    }
}
