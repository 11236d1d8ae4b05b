//! Replies as the ledger makes, compares and stores them: already encoded, just as prost would.

use crate::encoding::{OpenField, Reader, Writer, string_key, varint_key};
use bytes::Bytes;
use prost::Message;
use quillmark_proto::{Done, OpResult, Reply, reply::Outcome};

/// Fields of a reply.
pub(crate) const DONE: u8 = 2;
const REFUSAL: u8 = string_key(4);
const VERSION: u8 = varint_key(5);
const TIME: u8 = 6 << 3 | 1;

/// A reply without a tag, which is decoded only where a client waits for it.
#[derive(Clone, Copy)]
pub struct EncodedReply<'a>(pub(crate) &'a [u8]);

impl EncodedReply<'_> {
    /// Its size.
    pub fn bytes(self) -> usize {
        self.0.len()
    }

    /// The reply itself.
    pub fn decode(self) -> Reply {
        let generally = || Reply::decode(Bytes::copy_from_slice(self.0)).ok();
        self.decode_values().or_else(generally).expect("the ledger has made or checked it")
    }

    /// Whether it is a refusal.
    pub fn is_refusal(self) -> bool {
        self.0.first() == Some(&REFUSAL)
    }

    /// Whether its operations have run.
    pub(crate) fn is_done(self) -> bool {
        self.0.first() == Some(&string_key(DONE))
    }

    /// Decodes one that is done, and whose results are only values, at a third of prost's cost.
    fn decode_values(self) -> Option<Reply> {
        let mut reply = Reader(self.0);
        let mut done = Reader(reply.skip(string_key(DONE)).then(|| reply.string())??);
        let mut results = Vec::new();
        while done.skip(string_key(1)) {
            let mut result = Reader(done.string()?);
            let value = if result.skip(string_key(1)) { Some(result.string()?) } else { None };
            let value = result.0.is_empty().then(|| value.map(Bytes::copy_from_slice))?;
            results.push(OpResult { value, ..OpResult::default() });
        }
        let version = if reply.skip(VERSION) { reply.varint()? } else { 0 };
        let time = if reply.skip(TIME) { reply.word()? } else { 0 };
        let outcome = Some(Outcome::Done(Done { results }));
        (done.0.is_empty() && reply.0.is_empty()).then_some(Reply {
            tag: 0,
            outcome,
            version,
            time,
        })
    }
}

/// Makes a reply of an encoded outcome.
#[inline]
pub(crate) fn finish(outcome: &mut Vec<u8>, version: u64, time: u64) {
    if version != 0 {
        outcome.push(VERSION);
        outcome.varint(version);
    }
    if time != 0 && !EncodedReply(outcome).is_refusal() {
        outcome.push(TIME);
        outcome.word(time);
    }
}

/// Has `out` hold just this reply.
pub(crate) fn replace(out: &mut Vec<u8>, reply: impl Into<Reply>) {
    encode(&reply.into(), out);
}

/// The same, from a borrowed one. One that is done, and whose results are only values, takes a fifth of prost's cost.
pub(crate) fn encode(reply: &Reply, out: &mut Vec<u8>) {
    out.clear();
    let is_value = |it: &OpResult| matches!(it, OpResult { value: _, entries, more: false, legs, statement: None, account: None } if entries.is_empty() && legs.is_empty());
    match reply {
        &Reply { tag: 0, outcome: Some(Outcome::Done(Done { ref results })), version, time }
            if results.iter().all(is_value) =>
        {
            let done = OpenField::new(out, DONE);
            for OpResult { value, .. } in results {
                let result = OpenField::new(out, 1);
                value.iter().for_each(|value| put_value(out, value));
                result.close(out);
            }
            done.close(out);
            finish(out, version, time);
        }
        _ => reply.encode_raw(out),
    }
}

/// Appends the field of a result that holds its value.
#[inline]
pub(crate) fn put_value(result: &mut Vec<u8>, value: &[u8]) {
    result.push(string_key(1));
    result.string(value);
}

/// What a read or an abort says of its group's `time`. Until its first date, ledger time only counts, and no call may name such a time.
/// No write has one either, so 0 says the same.
pub(crate) fn told(time: u64) -> u64 {
    if quillmark_proto::limits::check_time(time).is_ok() { time } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, option, prelude::*};

    proptest! {
        #[test]
        fn a_reply_is_encoded_as_prost_would(
            values in vec((option::of(vec(any::<u8>(), 0..200)), prop::bool::weighted(0.1)), 0..4),
            [tag, version, time] in [0..2_u64, 0..3_u64, 0..3_u64],
        ) {
            let result = |(value, more): (Option<Vec<u8>>, _)| {
                OpResult { value: value.map(Bytes::from), more, ..OpResult::default() }
            };
            let outcome = Some(Outcome::Done(Done { results: values.into_iter().map(result).collect() }));
            let (reply, mut out) = (Reply { tag, outcome, version, time }, vec![1]);
            encode(&reply, &mut out);
            prop_assert_eq!(out, reply.encode_to_vec());
        }
    }
}
