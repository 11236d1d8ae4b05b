//! `Ledger.Pipeline`: a task reads requests, while the connection drains the queue of replies.

use crate::{
    Backend,
    admission::Refused,
    calls::messages::{Messages, PREFIX_BYTES},
    connection::{
        caller::Caller,
        thread_assignment::{HEAVY_STAY, ThreadAssignment},
    },
    replies::{answer::Answer, queue::ReplyQueue, ticket::Destination},
    requests::{
        deadline::CallDeadline,
        ingress::{self, Few, Now, expired, invalid},
        outline::Outline,
        service::LedgerService,
        stalls::Stalls,
        wire,
    },
    shared::reserved_part::ReservedPart,
};
use axum::body::Body;
use bytes::Bytes;
use futures::{Stream, stream};
use quillmark_proto::{
    Refusal,
    limits::{BATCH_BYTES, Invalid},
};
use std::{
    future::poll_fn,
    mem,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::Status;

/// A batch beyond its limit is still read up to this size, so that its requests can be refused.
/// It is also what gRPC takes by default.
const MAX_READ_BYTES: usize = 4 << 20;
/// What every call is counted as covers so much of a batch.
const COVERED_BATCH_BYTES: usize = 4 << 10;
/// A reader lets other tasks run after this much work, which takes under 100 µs.
const SLICE_BYTES: usize = 128 << 10;
/// The work of a request apart from its bytes.
const REQUEST_OVERHEAD_BYTES: usize = 1 << 9;

/// After this, a client that has not answered a cancellation check is taken to have filled its
/// window.
const PROMPT_ANSWER: Duration = Duration::from_millis(100);

pub(crate) fn open<B: Backend>(
    ledger: Arc<LedgerService<B>>,
    call: tonic::Request<Body>,
) -> Result<impl Stream<Item = Result<Bytes, Status>>, Status> {
    let (caller, evicted) = (Caller::of(&call).clone(), CancellationToken::new());
    let assignment: ThreadAssignment =
        call.extensions().get().cloned().expect("the listener names the seat");
    let claim: &Arc<ReservedPart> = call.extensions().get().expect("every call is counted");
    let place = ledger.pipelines.reserve(caller.owner(), &evicted);
    if !place.try_grow(1) {
        assignment.go_home(HEAVY_STAY);
        let message = "this node has too many pipelines open".into();
        return Err(ledger.shared.refuse(Refusal { message, ..Refusal::busy(1_000_000) }));
    };
    let replies = Arc::new(ReplyQueue::new(ledger.shared.clone()));
    let reader = Reader {
        caller: caller.clone(),
        assignment: assignment.clone(),
        arrived: Instant::now(),
        is_oversized: false,
        deadline: CallDeadline::of(&call),
        replies: replies.clone(),
        ledger,
        work: 0,
        stalls: Stalls::default(),
        refusals: Vec::new(),
        batch: claim.another(),
        backlog: claim.another(),
    };
    let reading = assignment
        .spawn(reader.run(Messages::new(call.into_inner(), caller.cancellation_check), evicted));
    let mut outflow = replies.outflow();
    Ok(stream::poll_fn(move |cx| {
        let _kept_while_the_client_listens = (&place, &reading);
        outflow.poll_batch(cx)
    }))
}

struct Reader<B> {
    ledger: Arc<LedgerService<B>>,
    replies: Arc<ReplyQueue>,
    caller: Caller,
    assignment: ThreadAssignment,
    /// Of the batch being read.
    arrived: Instant,
    is_oversized: bool,
    deadline: CallDeadline,
    /// Since it last let others run.
    work: usize,
    stalls: Stalls,
    /// Gathered for a slice, so that a flood does not wake the sender for each one.
    refusals: Vec<Answer>,
    /// The memory of the batch being read, and of what HTTP/2 holds behind it.
    batch: ReservedPart,
    backlog: ReservedPart,
}

impl<B: Backend> Reader<B> {
    /// Whatever ends it, the requests that it has started are still answered.
    async fn run(mut self, batches: Messages, evicted: CancellationToken) {
        let closing = self.ledger.closing.clone();
        let end = tokio::select! {
            biased;
            () = closing.cancelled() => Err(Status::unavailable("the node is stopping")),
            () = evicted.cancelled() => Err(Status::unavailable("its caller has too many pipelines")),
            end = self.read(batches) => end,
        };
        self.replies.finish(end);
    }

    /// An error here is no refusal: it says nothing about the requests of the stream.
    async fn read(&mut self, mut batches: Messages) -> Result<(), Status> {
        if matches!(self.deadline, CallDeadline::Relative(_)) {
            let mut answered = pin!(self.caller.cancellation_check.take());
            if timeout(PROMPT_ANSWER, &mut answered).await.is_err() {
                self.backlog.set(self.ledger.shared.stream_window);
                answered.await;
            }
            tokio::task::yield_now().await;
        }
        // What came last, such as that answer, must not make what has waited look fresh.
        let waiting = batches.unread(self.ledger.shared.stream_window);
        self.stalls.note(self.caller.arrived_unix_micros, waiting);
        let of_call = self.deadline;
        while let Some(batch) = self.next_batch(&mut batches).await? {
            self.arrived = Instant::now();
            let now = self.ledger.backend.unix_micros();
            let arrival = self.caller.cancellation_check.last_arrival(now);
            let stalled = self.stalls.take(PREFIX_BYTES + batch.len());
            self.stalls.note_backlog(arrival, batches.unread(self.ledger.shared.stream_window));
            self.deadline = of_call.or_default(stalled.map_or(arrival, |it| it.min(arrival)));
            let_cancellation_be_seen().await;
            self.is_oversized = batch.len() > BATCH_BYTES;
            self.work += REQUEST_OVERHEAD_BYTES;
            let mut rest = &batch[..];
            loop {
                self.take_slice(&mut rest)?;
                if self.work >= SLICE_BYTES {
                    self.rest(&mut batches).await;
                }
                if rest.is_empty() {
                    break;
                }
            }
        }
        Ok(())
    }

    async fn next_batch(&mut self, batches: &mut Messages) -> Result<Option<Bytes>, Status> {
        self.batch.set(0);
        let mut next = pin!(async {
            let Some(length) = batches.next_length().await? else { return Ok(None) };
            if length > MAX_READ_BYTES {
                return Err(Status::invalid_argument(Invalid::Batch.to_string()));
            }
            self.batch.set(length.saturating_sub(COVERED_BATCH_BYTES));
            batches.read(length).await.map(Some)
        });
        poll_fn(|cx| {
            let next = next.as_mut().poll(cx);
            if next.is_pending() {
                self.backlog.set(0);
                self.stalls.clear();
                // Waiting lets others run too, but is no reason to overlook a full queue.
                self.work = if self.replies.is_full() { self.work } else { 0 };
            }
            next
        })
        .await
    }

    /// Starts or refuses requests from the front of `batch`, until it is time to let others run.
    fn take_slice(&mut self, batch: &mut &[u8]) -> Result<(), Status> {
        let (mut requests, now) = (Few::new(), Now::of(&*self.ledger.backend));
        let split = self.split(batch, &mut requests, now);
        self.submit(&requests, now);
        if !self.refusals.is_empty() {
            self.replies.refuse(self.refusals.drain(..));
        }
        split
    }

    fn split<'a>(
        &mut self,
        batch: &mut &'a [u8],
        requests: &mut Few<Outline<'a>>,
        now: Now,
    ) -> Result<(), Status> {
        while !batch.is_empty() && self.work < SLICE_BYTES {
            let before = batch.len();
            match wire::take_request(batch)?.map(Outline::of) {
                Some(Ok(Outline { tag, .. })) if self.is_oversized => {
                    self.refusals.push(Answer::turned_away(tag, invalid(Invalid::Batch), None));
                }
                Some(Ok(late)) if (1..=now.unix_micros).contains(&late.deadline_unix_micros) => {
                    self.refusals.push(Answer::turned_away(late.tag, now.refuse(expired()), None));
                }
                Some(Ok(request)) => requests.push(request),
                Some(Err((tag, why))) => {
                    self.refusals.push(Answer::turned_away(tag, invalid(why), None))
                }
                None => {}
            }
            self.work += before - batch.len() + REQUEST_OVERHEAD_BYTES;
        }
        Ok(())
    }

    /// Only what is let in is decoded, and quiet requests go on their way before the others are.
    fn submit(&mut self, requests: &[Outline<'_>], now: Now) {
        let mut classes = [Few::new(), Few::new()];
        let verdicts = self.ledger.admit(&self.caller, requests, Instant::now());
        for (request, verdict) in requests.iter().zip(verdicts) {
            match verdict {
                Ok(grant) => classes[usize::from(grant.hot)].push((grant, request)),
                Err(Refused { limit, window }) => {
                    let busy = Refusal::busy(limit.retry_after_micros());
                    self.refusals.push(Answer::turned_away(request.tag, busy, window));
                }
            }
        }
        if classes[0].len() == requests.len() {
            self.assignment.note_quiet(requests.len() * REQUEST_OVERHEAD_BYTES, self.arrived);
        } else {
            self.assignment.go_home(HEAVY_STAY);
        }
        for class in classes.iter_mut().filter(|class| !class.is_empty()) {
            let valid = class.drain(..).filter_map(|(grant, request)| {
                match ingress::check(
                    request,
                    &self.caller,
                    self.deadline,
                    now,
                    self.ledger.allows_writes_without_id,
                ) {
                    Ok(request) => Some((grant, request)),
                    Err(refusal) => {
                        self.ledger.shared.admission.lock().release(grant, None);
                        self.refusals.push(Answer::turned_away(request.tag, refusal, None));
                        None
                    }
                }
            });
            self.ledger.submit(valid, self.arrived, || Destination::Pipeline(self.replies.clone()));
        }
    }

    async fn rest(&mut self, batches: &mut Messages) {
        let window = self.ledger.shared.stream_window;
        self.work = 0;
        self.backlog.set(batches.backlog().min(window));
        tokio::task::yield_now().await;
        let arrival =
            self.caller.cancellation_check.last_arrival(self.ledger.backend.unix_micros());
        self.stalls.note_backlog(arrival, batches.unread(window));
        while self.replies.is_full() {
            self.backlog.set(window);
            let since = self.ledger.backend.unix_micros();
            self.replies.drained().await;
            self.stalls.note(since, batches.unread(window));
            // This wait was the client's doing, and must not pass for the node's own delay.
            self.arrived = Instant::now();
        }
    }
}

/// Goes behind the tasks that are ready. If the stream's cancellation has been read too, one of them
/// drops the reader. Unlike Tokio's own yield, this does not wait for the sockets to be polled.
async fn let_cancellation_be_seen() {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
