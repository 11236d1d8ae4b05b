//! What came of an entry's writes, in the forms in which two copies' outcomes are compared.

use crate::budget::{Budget, HeldBytes};
use prost::Message;
use quillmark_ledger::Oversized;
use quillmark_model::{Body, Envelope, GroupId, Position, ReplicaId};
use quillmark_proto::{Reply, Request};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// How many entries' checksums a follower keeps. A leader has no more entries of writes unanswered.
pub(crate) const REMEMBERED: usize = 16;

/// Who waits for an entry to be applied.
pub enum Audience<T> {
    /// Nobody, as yet.
    Nobody,
    /// On the leader that proposed it, whoever still waits for each of its requests. They get this
    /// copy's word alone. That is for the metadata group, whose records have checksums of their own.
    Callers(Vec<Option<T>>),
    /// This replica, which proposed it, and holds its [`Outcomes`] until they are corroborated.
    Proposer,
    /// A leader, whose [`Question`] follows.
    Leader,
}

/// What came of an entry on the copy of the leader that proposed it.
pub struct Outcomes {
    pub(crate) position: Position,
    pub(crate) checksum: u64,
    /// One for each request.
    pub(crate) answers: Vec<Answer>,
    large_replies: Vec<HeldBytes>,
}

pub(crate) enum Answer {
    Reply(Reply),
    /// It has had no effect, and is to be proposed again.
    Oversized(Box<Request>, Oversized),
    /// There was no room to hold its reply.
    Dropped,
}

impl Outcomes {
    pub(super) fn new(position: Position) -> Outcomes {
        Outcomes { position, checksum: 0, answers: Vec::new(), large_replies: Vec::new() }
    }

    /// Adds the next request's result, and returns what its reply costs.
    pub(super) fn push(
        &mut self,
        request: &Request,
        result: Result<Reply, Oversized>,
        budget: &Budget,
    ) -> usize {
        let (bytes, answer) = match result {
            Err(by) => (by.reply_bytes, Answer::Oversized(Box::new(request.clone()), by)),
            Ok(reply) => match reply.encoded_len() {
                bytes @ ..=super::run::PREPAID_REPLY_BYTES => (bytes, Answer::Reply(reply)),
                bytes => match budget.hold_reply(bytes) {
                    Some(held) => {
                        self.large_replies.push(held);
                        (bytes, Answer::Reply(reply))
                    }
                    None => (bytes, Answer::Dropped),
                },
            },
        };
        self.answers.push(answer);
        bytes
    }
}

/// Of all that an entry's clients would be told. It is part of the peer protocol.
pub(super) struct Checksum {
    pub(super) sum: u64,
    encoded: SmallVec<[u8; 128]>,
}

impl Checksum {
    pub(super) fn new(Position { index, term }: Position) -> Checksum {
        Checksum { sum: xxh3_64_with_seed(&index.to_le_bytes(), term), encoded: SmallVec::new() }
    }

    pub(super) fn add(&mut self, result: &Result<Reply, Oversized>) {
        self.encoded.clear();
        match result.as_ref().map(|reply| (reply, reply.refusal())) {
            Err(_) => {}
            // Another build may word it differently.
            Ok((_, Some(refusal))) => self.encoded.extend([0, refusal.reason as u8]),
            Ok((reply, None)) => {
                self.encoded.resize(reply.encoded_len(), 0);
                reply.encode_raw(&mut &mut self.encoded[..]);
            }
        }
        self.sum = xxh3_64_with_seed(&self.encoded, self.sum);
    }
}

/// A leader's [`Body::AskOutcomes`].
#[derive(PartialEq, Eq)]
pub struct Question {
    pub(crate) from: ReplicaId,
    pub(crate) to: ReplicaId,
    pub(crate) term: u64,
    pub(crate) index: u64,
    pub(crate) oldest: u64,
}

/// The index and checksum of each recent entry of writes that a leader may ask about, oldest first.
#[derive(Default)]
pub(super) struct Checksums(SmallVec<[(u64, u64); 1]>);

impl Checksums {
    pub(super) fn remember(&mut self, index: u64, checksum: u64) {
        if self.0.len() == REMEMBERED {
            self.0.remove(0);
        }
        self.0.push((index, checksum));
    }

    pub(super) fn answer(&mut self, group: GroupId, question: &Question) -> Envelope {
        let &Question { from, to, term, index, oldest } = question;
        self.0.retain(|&mut (at, _)| at >= oldest);
        if self.0.len() <= self.0.inline_size() {
            self.0.shrink_to_fit();
        }
        let checksum = self.0.iter().find(|&&(at, _)| at == index).map(|&(_, sum)| sum);
        Envelope { group, from: to, to: from, term, body: Body::Outcomes { index, checksum } }
    }
}
