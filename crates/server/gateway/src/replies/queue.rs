//! The replies that one `Pipeline` stream has not sent yet.
//!
//! They hold no credits, so a client that stops reading costs the others nothing. It is bounded by
//! no longer reading that client's requests. All streams together are bounded in `shared/unsent.rs`.

use crate::{
    replies::{
        answer::Answer,
        batch::{self, Queued},
    },
    shared::{Shared, unsent::Holder},
};
use bytes::Bytes;
use parking_lot::Mutex;
use quillmark_proto::{Refusal, Reply, limits::BATCH_BYTES, refusal::Reason};
use quillmark_telemetry::Gauge;
use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Waker},
    time::Instant,
};
use tokio::sync::Notify;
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
/// The same for the replies of its next batch.
const IDLE_LEAVING: usize = 16;

pub(crate) struct ReplyQueue {
    pub(super) shared: Arc<Shared>,
    contents: Arc<Mutex<Contents>>,
    drained: Notify,
    /// Whether the stream has ended, so that nobody waits for its replies.
    has_ended: AtomicBool,
}

/// The stream's end of its queue. The stream has ended when this is dropped.
pub(crate) struct Outflow {
    queue: Arc<ReplyQueue>,
    /// Empty between batches.
    leaving: Vec<Queued>,
}

#[derive(Default)]
struct Contents {
    /// Quiet, then hot.
    queues: [VecDeque<Queued>; 2],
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
        ReplyQueue { shared, contents, drained: Notify::new(), has_ended: false.into() }
    }

    pub(crate) fn outflow(self: Arc<Self>) -> Outflow {
        Outflow { queue: self, leaving: Vec::new() }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended.load(SeqCst)
    }

    /// Keeps the stream open until this many more answers have come through [`ReplyQueue::fulfil`].
    pub(crate) fn expect_replies(&self, count: usize) {
        self.contents.lock().expected += count;
    }

    /// Returns the task that sends them, if it is to be woken.
    #[must_use]
    pub(crate) fn fulfil(&self, answers: impl Iterator<Item = Answer>) -> Option<Waker> {
        self.change(|contents| {
            let mut count = 0;
            self.queue(contents, answers.inspect(|_| count += 1));
            contents.expected -= count;
        })
    }

    /// Answers requests that were not let in.
    pub(crate) fn refuse(&self, answers: impl Iterator<Item = Answer>) {
        self.change(|contents| self.queue(contents, answers)).into_iter().for_each(Waker::wake);
    }

    /// Ends the stream this way, once everything has been answered.
    pub(crate) fn finish(&self, end: Result<(), Status>) {
        self.change(|contents| contents.end = Some(end)).into_iter().for_each(Waker::wake);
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

    fn queue(&self, contents: &mut Contents, answers: impl Iterator<Item = Answer>) {
        let mut bytes = contents.bytes;
        let reasons = answers.filter_map(|answer| {
            let queued = make_fit(answer, bytes as u64 > self.shared.unsent.limit / PARTS);
            let reason = queued.answer.reply.refusal().map(Refusal::reason);
            if !contents.abandoned {
                bytes += queued.size_in_batch() + size_of::<Answer>();
                contents.queues[usize::from(queued.answer.hot)].push_back(queued);
            }
            reason
        });
        self.shared.counters.refused(reasons);
        if bytes > 0 {
            contents.unread_since.get_or_insert_with(Instant::now);
        }
        contents.set_bytes(bytes);
    }

    #[must_use]
    fn change(&self, change: impl FnOnce(&mut Contents)) -> Option<Waker> {
        let mut contents = self.contents.lock();
        change(&mut contents);
        let sender = contents.sender.take();
        drop(contents);
        self.shared.unsent.enforce_limit();
        sender
    }
}

impl Outflow {
    /// Whatever is ready, quiet replies first. It never waits for a batch to fill.
    pub(crate) fn poll_batch(&mut self, cx: &Context<'_>) -> Poll<Option<Result<Bytes, Status>>> {
        let Outflow { queue, leaving } = self;
        let mut contents = queue.contents.lock();
        if contents.abandoned {
            return Poll::Ready(Some(Err(Status::unavailable(
                "its replies went unread for too long",
            ))));
        }
        if contents.bytes == 0 {
            if contents.expected == 0
                && let Some(end) = &mut contents.end
            {
                return Poll::Ready(std::mem::replace(end, Ok(())).err().map(Err));
            }
            contents.sender = Some(cx.waker().clone());
            return Poll::Pending;
        }
        let (was_full, now) = (contents.bytes > PAUSE_BYTES, Instant::now());
        contents.take_batch(leaving);
        contents.unread_since = (contents.bytes > 0).then_some(now);
        drop(contents);
        if was_full {
            queue.drained.notify_one();
        }
        batch::depart(leaving, &queue.shared.telemetry, now);
        let message = batch::encode(leaving);
        leaving.clear();
        leaving.shrink_to(IDLE_LEAVING);
        Poll::Ready(Some(Ok(message)))
    }
}

impl Drop for Outflow {
    fn drop(&mut self) {
        self.queue.has_ended.store(true, SeqCst);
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

    fn take_batch(&mut self, batch: &mut Vec<Queued>) {
        let mut batch_bytes = 0;
        for queue in &mut self.queues {
            let fitting = queue.iter().map(Queued::size_in_batch).take_while(|size| {
                let fits = batch_bytes == 0 || batch_bytes + size <= FULL_BATCH_BYTES;
                batch_bytes += if fits { *size } else { 0 };
                fits
            });
            let count = fitting.count();
            batch.extend(queue.drain(..count));
            if queue.is_empty() {
                queue.shrink_to(IDLE_CAPACITY);
            }
        }
        self.set_bytes(self.bytes - batch_bytes - batch.len() * size_of::<Answer>());
    }
}

/// Refuses a reply that cannot be sent, or is large and finds the queue full.
fn make_fit(answer: Answer, is_full: bool) -> Queued {
    let mut queued = Queued::new(answer);
    let size = queued.size_in_batch();
    let no_room = is_full && size > SMALL_REPLY_BYTES;
    if size > FULL_BATCH_BYTES {
        queued.answer.window = None; // It may need the whole of its batch.
    }
    if size <= BATCH_BYTES && !no_room {
        return queued;
    }
    let mut answer = queued.answer;
    // Only a read can truthfully be refused after it has run.
    let refusal = match (answer.writes, no_room) {
        (true, _) => Refusal::new(Reason::OutcomeUnknown, "no room for its results"),
        (false, true) => Refusal::busy(100_000),
        (false, false) => Refusal::new(Reason::Invalid, "its results exceed a batch"),
    };
    answer.reply = Reply { tag: answer.reply.tag, ..refusal.into() };
    Queued::new(answer)
}
