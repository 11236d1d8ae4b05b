//! The replies that one `Pipeline` stream has not sent yet.
//!
//! They hold no credits, so a client that stops reading costs the others nothing. It is bounded by
//! no longer reading that client's requests. All streams together are bounded in `shared/unsent.rs`.

use crate::{
    replies::answer::Answer,
    shared::{Shared, unsent::Holder},
};
use parking_lot::Mutex;
use prost::Message;
use quillmark_proto::{
    GroupWindow, Refusal, Reply, ReplyBatch, limits::BATCH_BYTES, refusal::Reason,
};
use quillmark_telemetry::Gauge;
use rustc_hash::FxHashMap;
use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Instant,
};
use tokio::sync::Notify;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::Status;

/// With this much unsent, the stream's requests are left unread.
const PAUSE_BYTES: usize = 4 << 20;
/// Requests already let in can still bring large results. Those are dropped once the stream holds
/// one such part of what all streams may.
const PARTS: u64 = 4;
pub(crate) const SMALL_REPLY_BYTES: usize = 1 << 10;
/// Batches stop growing here, so that a quiet reply never waits behind a long one.
const FULL_BATCH_BYTES: usize = 64 << 10;
/// An empty queue keeps room for this many replies, whatever it once held.
const IDLE_CAPACITY: usize = 256;

pub(crate) struct ReplyQueue {
    shared: Arc<Shared>,
    contents: Arc<Mutex<Contents>>,
    drained: Notify,
    /// Cancelled when the stream has ended, so that nobody waits for its replies.
    ended: CancellationToken,
}

#[derive(Default)]
struct Contents {
    /// Quiet, then hot; each reply with its size in a batch.
    queues: [VecDeque<(Answer, usize)>; 2],
    /// The memory that they take.
    bytes: usize,
    /// The same for the whole node.
    node_bytes: Gauge,
    /// Since when some have waited without any leaving.
    unread_since: Option<Instant>,
    /// Whether the node has given up on this client, and keeps no more replies for it.
    abandoned: bool,
    /// Tickets that are still out.
    expected: usize,
    /// Why no more requests will come.
    end: Option<Result<(), Status>>,
    sender: Option<Waker>,
}

impl ReplyQueue {
    pub(crate) fn new(shared: Arc<Shared>) -> ReplyQueue {
        let node_bytes = shared.unsent.bytes.clone();
        let contents = Arc::new(Mutex::new(Contents { node_bytes, ..Contents::default() }));
        shared.unsent.watch(Arc::<Mutex<Contents>>::downgrade(&contents));
        ReplyQueue { shared, contents, drained: Notify::new(), ended: CancellationToken::new() }
    }

    /// The stream has ended when this is dropped.
    pub(crate) fn listen(&self) -> DropGuard {
        self.ended.clone().drop_guard()
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    /// Keeps the stream open until this many more answers have come through [`ReplyQueue::fulfil`].
    pub(crate) fn expect_replies(&self, count: usize) {
        self.contents.lock().expected += count;
    }

    pub(crate) fn fulfil(&self, mut answers: Vec<Answer>) {
        self.change(|contents| {
            contents.expected -= answers.len();
            self.queue(contents, &mut answers);
        });
    }

    /// Answers requests that were not let in, and empties `answers`.
    pub(crate) fn refuse(&self, answers: &mut Vec<Answer>) {
        self.change(|contents| self.queue(contents, answers));
    }

    /// Ends the stream this way, once everything has been answered.
    pub(crate) fn finish(&self, end: Result<(), Status>) {
        self.change(|contents| contents.end = Some(end));
    }

    /// Whether the client must read some replies before it is heard again.
    pub(crate) fn is_full(&self) -> bool {
        let contents = self.contents.lock();
        contents.bytes > PAUSE_BYTES || contents.abandoned
    }

    /// Waits until replies have left a full queue.
    pub(crate) async fn drained(&self) {
        self.drained.notified().await;
    }

    /// Whatever is ready, quiet replies first. It never waits for a batch to fill.
    pub(crate) fn poll_batch(&self, cx: &Context<'_>) -> Poll<Option<Result<ReplyBatch, Status>>> {
        let mut contents = self.contents.lock();
        if contents.abandoned {
            return Poll::Ready(Some(Err(Status::unavailable(
                "its replies went unread for too long",
            ))));
        }
        let was_full = contents.bytes > PAUSE_BYTES;
        let answers = contents.take_batch();
        if answers.is_empty() {
            if contents.expected == 0
                && let Some(end) = &mut contents.end
            {
                return Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err));
            }
            contents.sender = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let now = Instant::now();
        contents.unread_since = (contents.bytes > 0).then_some(now);
        drop(contents);
        if was_full {
            self.drained.notify_one();
        }
        let windows = latest_windows(&answers);
        let replies = answers.into_iter().map(|answer| answer.depart(&self.shared.telemetry, now));
        Poll::Ready(Some(Ok(ReplyBatch { replies: replies.collect(), windows })))
    }

    fn queue(&self, contents: &mut Contents, answers: &mut Vec<Answer>) {
        let mut bytes = contents.bytes;
        let reasons = answers.drain(..).filter_map(|mut answer| {
            let size = make_fit(&mut answer, bytes as u64 > self.shared.unsent.limit / PARTS);
            let reason = answer.reply.refusal().map(Refusal::reason);
            if !contents.abandoned {
                bytes += size + size_of::<Answer>();
                contents.queues[usize::from(answer.hot)].push_back((answer, size));
            }
            reason
        });
        self.shared.tally.refused(reasons);
        if bytes > 0 {
            contents.unread_since.get_or_insert_with(Instant::now);
        }
        contents.set_bytes(bytes);
    }

    fn change(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.contents.lock();
        change(&mut contents);
        let sender = contents.sender.take();
        drop(contents);
        if let Some(sender) = sender {
            sender.wake();
        }
        self.shared.unsent.enforce_limit();
    }
}

impl Drop for ReplyQueue {
    fn drop(&mut self) {
        self.contents.abandon();
    }
}

impl Holder for Mutex<Contents> {
    fn unread_since(&self) -> Option<Instant> {
        self.lock().unread_since
    }

    fn abandon(&self) {
        let mut contents = self.lock();
        contents.set_bytes(0);
        (contents.queues, contents.unread_since, contents.abandoned) = (<_>::default(), None, true);
    }
}

impl Contents {
    fn set_bytes(&mut self, bytes: usize) {
        if bytes != self.bytes {
            self.node_bytes.add(bytes as i64 - self.bytes as i64);
            self.bytes = bytes;
        }
    }

    fn take_batch(&mut self) -> Vec<Answer> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for queue in &mut self.queues {
            while let Some((answer, size)) = queue.pop_front_if(|(_, size)| {
                batch.is_empty() || batch_bytes + *size <= FULL_BATCH_BYTES
            }) {
                batch_bytes += size;
                batch.push(answer);
            }
            if queue.is_empty() {
                queue.shrink_to(IDLE_CAPACITY);
            }
        }
        self.set_bytes(self.bytes - batch_bytes - batch.len() * size_of::<Answer>());
        batch
    }
}

/// Refuses a reply that cannot be sent, or is large and finds the queue full. Returns its size.
fn make_fit(answer: &mut Answer, is_full: bool) -> usize {
    let size = size_in_batch(answer);
    let no_room = is_full && size > SMALL_REPLY_BYTES;
    if size > FULL_BATCH_BYTES {
        answer.window = None; // It may need the whole of its batch.
    }
    if size <= BATCH_BYTES && !no_room {
        return size;
    }
    // Only a read can truthfully be refused after it has run.
    let refusal = match (answer.writes, no_room) {
        (true, _) => Refusal::new(Reason::OutcomeUnknown, "no room for its results"),
        (false, true) => Refusal::busy(100_000),
        (false, false) => Refusal::new(Reason::Invalid, "its results exceed a batch"),
    };
    answer.reply = Reply { tag: answer.reply.tag, ..refusal.into() };
    size_in_batch(answer)
}

fn latest_windows(answers: &[Answer]) -> Vec<GroupWindow> {
    let windows = answers.iter().filter_map(|answer| answer.window);
    FxHashMap::from_iter(windows.map(|window| (window.group, window))).into_values().collect()
}

fn size_in_batch(answer: &Answer) -> usize {
    let length = answer.reply.encoded_len();
    1 + prost::length_delimiter_len(length) + length
}
