//! Replies that wait until a second replica has computed the same result.

use crate::budget::{Budget, HeldBytes, Holder};
use quillmark_ledger::{EncodedReply, Oversized, Write};
use quillmark_proto::{Reply, Request};

/// Replies up to this size were paid for on the way in.
pub(crate) const PREPAID_REPLY_BYTES: usize = 4 << 10;

/// One for each request of an entry or of a round of reads.
#[derive(Default)]
pub(crate) struct Answers {
    pub(crate) each: Vec<Answer>,
    /// The size of their replies, and of the results that were read for them in vain.
    pub(crate) bytes: usize,
    large_replies: Vec<HeldBytes>,
}

#[derive(Default)]
pub(crate) enum Answer {
    Reply(Reply),
    /// A write that has had no effect, and is to be proposed again.
    Oversized(Box<Request>, Oversized),
    /// A write that an intent is in the way of, and the reply that says so.
    Held(Box<(Request, Reply)>),
    /// A read whose deadline had passed.
    Expired,
    /// There was no room to hold its reply.
    #[default]
    Dropped,
}

impl Answers {
    /// Returns roughly the memory that it holds.
    #[inline]
    pub(super) fn clear(&mut self) -> usize {
        if !self.each.is_empty() {
            self.each.clear();
        }
        if !self.large_replies.is_empty() {
            self.large_replies = Vec::new();
        }
        self.bytes = 0;
        self.each.capacity() * size_of::<Answer>()
    }

    /// Adds the next write's result.
    pub(super) fn push_write(
        &mut self,
        write: &Write<'_>,
        result: Result<EncodedReply<'_>, Oversized>,
        budget: &Budget,
    ) {
        match result {
            Ok(reply) if reply.is_refusal() && reply.decode().is_held() => {
                self.each.push(Answer::Held(Box::new((write.to_request(), reply.decode()))));
            }
            Ok(reply) => self.push(reply, Holder::Write, budget),
            Err(by) => {
                self.each.push(Answer::Oversized(Box::new(write.to_request()), by));
                self.bytes += by.reply_bytes;
            }
        }
    }

    /// Adds the next request's reply.
    pub(super) fn push(&mut self, reply: EncodedReply<'_>, holder: Holder, budget: &Budget) {
        let bytes = reply.bytes();
        let has_room = bytes <= PREPAID_REPLY_BYTES
            || budget.hold_reply(holder, bytes).map(|held| self.large_replies.push(held)).is_some();
        self.each.push(if has_room { Answer::Reply(reply.decode()) } else { Answer::Dropped });
        self.bytes += bytes;
    }
}
