//! Replies as the ledger makes, compares and stores them: already encoded, just as prost would.

use crate::encoding::{Reader, Writer, string_key, varint_key};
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
    out.clear();
    reply.into().encode_raw(out);
}
