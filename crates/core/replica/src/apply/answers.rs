//! Replies that wait until a second copy has worked out the same.

use crate::budget::{Budget, HeldBytes, Holder};
use prost::Message;
use quillmark_ledger::Oversized;
use quillmark_proto::{Reply, Request};

/// Replies up to this size were paid for on the way in.
pub(crate) const PREPAID_REPLY_BYTES: usize = 4 << 10;

/// One for each request of an entry or of a round of reads.
#[derive(Default)]
pub(crate) struct Answers {
    pub(crate) each: Vec<Answer>,
    /// The size of their replies.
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
    /// Adds the next request's result.
    pub(super) fn push(
        &mut self,
        request: &Request,
        result: Result<Reply, Oversized>,
        budget: &Budget,
    ) {
        let holder = if request.writes() { Holder::Write } else { Holder::Read };
        let (bytes, answer) = match result {
            Err(by) => (by.reply_bytes, Answer::Oversized(Box::new(request.clone()), by)),
            Ok(reply) if reply.is_held() && request.writes() => {
                (0, Answer::Held(Box::new((request.clone(), reply))))
            }
            Ok(reply) => match reply.encoded_len() {
                bytes @ ..=PREPAID_REPLY_BYTES => (bytes, Answer::Reply(reply)),
                bytes => match budget.hold_reply(holder, bytes) {
                    Some(held) => {
                        self.large_replies.push(held);
                        (bytes, Answer::Reply(reply))
                    }
                    None => (bytes, Answer::Dropped),
                },
            },
        };
        self.each.push(answer);
        self.bytes += bytes;
    }
}
