//! Splits batches into requests without decoding them.
//!
//! Decoding a batch whole would let 1 MiB of empty requests take 50 MiB and hold a thread for many
//! milliseconds. It would also let one small request keep its whole batch in memory.

use prost::encoding::{self, DecodeContext, WireType};
use tonic::Status;

/// The number of the field `RequestBatch.requests`.
const REQUESTS: u32 = 1;

/// The value of a field of an encoded message.
pub(crate) enum Field<'a> {
    Number(u64),
    Bytes(&'a [u8]),
    Other,
}

/// Takes the next field from an encoded message, with its number. `None` if it is malformed.
pub(crate) fn take_field<'a>(message: &mut &'a [u8]) -> Option<(u32, Field<'a>)> {
    let (number, wire_type) = encoding::decode_key(message).ok()?;
    let value = match wire_type {
        WireType::Varint => Field::Number(encoding::decode_varint(message).ok()?),
        WireType::LengthDelimited => {
            let length = encoding::decode_varint(message).ok()?.try_into().ok()?;
            Field::Bytes(message.split_off(..length)?)
        }
        _ => {
            encoding::skip_field(wire_type, number, message, DecodeContext::default()).ok()?;
            Field::Other
        }
    };
    Some((number, value))
}

/// Takes the next field from an encoded batch: a request, or `None` for a field of a later version.
pub(crate) fn take_request<'a>(batch: &mut &'a [u8]) -> Result<Option<&'a [u8]>, Status> {
    match take_field(batch) {
        Some((REQUESTS, Field::Bytes(request))) => Ok(Some(request)),
        Some((REQUESTS, _)) | None => {
            Err(Status::invalid_argument("a batch is not a well-formed message"))
        }
        Some(_) => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use prost::Message;
    use quillmark_proto::{Op, Request, RequestBatch};

    fn decode_one_at_a_time(mut batch: &[u8]) -> Option<Vec<Request>> {
        let mut requests = Vec::new();
        while !batch.is_empty() {
            if let Some(encoded) = take_request(&mut batch).ok()? {
                requests.push(Request::decode(encoded).ok()?);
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
            prop_assert_eq!(decode_one_at_a_time(&bytes), whole);
        }
    }
}
