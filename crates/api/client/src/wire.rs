//! Requests, encoded once, by the thread that submits them.
//!
//! One task serves a whole connection, and under overload it is the first thing to run out of time.
//! All that is left for it here is to copy bytes.

use bytes::{Buf, BufMut, Bytes};
use prost::{
    DecodeError, Message,
    encoding::{self, DecodeContext, WireType},
};
use quillmark_proto::Request;

/// The number of the field `RequestBatch.requests`.
const REQUESTS: u32 = 1;
/// The number of the field `Request.tag`.
const TAG: u32 = 1;

/// A request's fields, but for its tag.
pub(crate) fn encode_untagged(request: Request) -> Bytes {
    Request { tag: 0, ..request }.encode_to_vec().into()
}

/// The same under another id.
pub(crate) fn with_id(untagged: Bytes, request_id: Bytes) -> Bytes {
    let request = Request::decode(untagged).expect("it was encoded here");
    encode_untagged(Request { request_id, ..request })
}

/// One copy of a request.
#[derive(Debug)]
pub(crate) struct Tagged {
    pub(crate) tag: u64,
    pub(crate) untagged: Bytes,
    /// Whether it will queue behind so many of its own group that a short wait here is no loss.
    pub(crate) is_unhurried: bool,
}

impl Tagged {
    fn length(&self) -> usize {
        encoding::uint64::encoded_len(TAG, &self.tag) + self.untagged.len()
    }

    pub(crate) fn length_in_batch(&self) -> usize {
        let length = self.length();
        encoding::key_len(REQUESTS) + prost::length_delimiter_len(length) + length
    }
}

/// On the wire, a `RequestBatch`.
#[derive(Debug)]
pub(crate) struct Batch(pub(crate) Vec<Tagged>);

impl Message for Batch {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        for request in &self.0 {
            encoding::encode_key(REQUESTS, WireType::LengthDelimited, buffer);
            encoding::encode_varint(request.length() as u64, buffer);
            encoding::uint64::encode(TAG, &request.tag, buffer);
            buffer.put_slice(&request.untagged);
        }
    }

    fn encoded_len(&self) -> usize {
        self.0.iter().map(Tagged::length_in_batch).sum()
    }

    /// It is only ever sent.
    fn merge_field(
        &mut self,
        field: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        encoding::skip_field(wire_type, field, buffer, context)
    }

    fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::{Op, RequestBatch};

    #[test]
    fn a_batch_is_what_the_generated_encoder_makes() {
        let request = |(tag, bytes)| {
            let ops = vec![Op::put("key", vec![7; bytes])];
            Request { tag, account: "account".into(), ops, ..Request::default() }
        };
        let requests = [(1, 0), (300, 200), (u64::MAX, 60_000)].map(request).to_vec();
        let tagged = |request: &Request| Tagged {
            is_unhurried: false,
            tag: request.tag,
            untagged: encode_untagged(request.clone()),
        };
        let batch = Batch(requests.iter().map(tagged).collect());
        let expected = RequestBatch { requests }.encode_to_vec();
        assert_eq!((batch.encoded_len(), batch.encode_to_vec()), (expected.len(), expected));
    }
}
