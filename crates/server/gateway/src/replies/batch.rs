//! Replies that leave together, as one message of their stream.

use crate::{
    calls::messages::{PREFIX_BYTES, prefix},
    replies::answer::Answer,
};
use bytes::Bytes;
use prost::{
    Message,
    encoding::{self, WireType},
};
use quillmark_proto::GroupWindow;
use quillmark_telemetry::Telemetry;
use smallvec::SmallVec;

/// The numbers of the fields of `ReplyBatch`.
const REPLIES: u32 = 1;
const WINDOWS: u32 = 2;

/// An answer in a queue.
pub(super) struct Queued {
    pub(super) answer: Answer,
    /// Of its encoded reply.
    pub(super) length: usize,
}

impl Queued {
    pub(super) fn new(answer: Answer) -> Queued {
        Queued { length: answer.reply.encoded_len(), answer }
    }

    pub(super) fn size_in_batch(&self) -> usize {
        encoding::key_len(REPLIES) + prost::length_delimiter_len(self.length) + self.length
    }
}

/// A `ReplyBatch`, behind gRPC's prefix.
pub(super) fn encode(batch: &[Queued]) -> Bytes {
    let windows = latest_windows(batch);
    let length = batch.iter().map(Queued::size_in_batch).sum::<usize>()
        + encoding::message::encoded_len_repeated(WINDOWS, &windows);
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.extend(prefix(length));
    for Queued { answer, length } in batch {
        encoding::encode_key(REPLIES, WireType::LengthDelimited, &mut bytes);
        encoding::encode_varint(*length as u64, &mut bytes);
        answer.reply.encode_raw(&mut bytes);
    }
    encoding::message::encode_repeated(WINDOWS, &windows, &mut bytes);
    bytes.into()
}

/// Notes how long they took. Those that came together were mostly answered together.
pub(super) fn depart(batch: &mut [Queued], telemetry: &Telemetry, now: std::time::Instant) {
    let kind =
        |Queued { answer: it, .. }: &Queued| (it.hot, it.is_paced, it.times, it.payment_arrived);
    for alike in batch.chunk_by(|one, other| kind(one) == kind(other)) {
        alike[0].answer.depart(alike.len() as u64, telemetry, now);
    }
    batch.iter_mut().for_each(|it| it.answer.note_if_slow(&telemetry.recorder, now));
}

fn latest_windows(batch: &[Queued]) -> SmallVec<[GroupWindow; 8]> {
    let mut last = None;
    let windows = batch.iter().rev().filter_map(|it| it.answer.window);
    let mut windows: SmallVec<[GroupWindow; 8]> =
        windows.filter(|it| last.replace(it.group) != Some(it.group)).collect();
    windows.sort_by_key(|it| it.group);
    windows.dedup_by_key(|it| it.group);
    windows
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::{Refusal, ReplyBatch};

    #[test]
    fn a_batch_is_what_the_generated_encoder_makes_with_each_groups_last_window() {
        let window = |(group, requests)| GroupWindow { group, requests };
        let batch = [(7, 1), (7, 2), (3, 300), (7, 4)].map(|given| {
            let refusal = Refusal { message: "x".repeat(given.1 as usize), ..Refusal::busy(9) };
            Queued::new(Answer::turned_away(given.0, refusal, Some(window(given))))
        });
        let replies = batch.iter().map(|it| it.answer.reply.clone()).collect();
        let whole = ReplyBatch { replies, windows: [(3, 300), (7, 4)].map(window).into() };
        assert_eq!(
            encode(&batch),
            [&prefix(whole.encoded_len()), &*whole.encode_to_vec()].concat()
        );
    }
}
