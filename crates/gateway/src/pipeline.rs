//! `Ledger.Pipeline`: a task reads requests, while the connection drains the outbox.

use crate::{
    Backend,
    caller::Caller,
    deadline::CallDeadline,
    door::{Arrival, Checked},
    ledger::Ledger,
    outbox::Outbox,
    ticket::Destination,
    wire::{self, Encoded},
};
use bytes::Bytes;
use futures::{Stream, stream};
use quillmark_proto::{Refusal, ReplyBatch, unix_micros};
use std::{sync::Arc, time::Instant};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

/// A reader lets other tasks run after this much work, which takes about 100 µs.
const SLICE_BYTES: usize = 128 << 10;
/// The work of a request apart from its bytes.
const REQUEST_OVERHEAD_BYTES: usize = 1 << 10;

pub(crate) fn open<B: Backend>(
    ledger: Arc<Ledger<B>>,
    call: tonic::Request<Streaming<Bytes>>,
) -> Result<impl Stream<Item = Result<ReplyBatch, Status>>, Status> {
    let Ok(permit) = ledger.pipelines.clone().try_acquire_owned() else {
        let message = "this node has too many pipelines open".into();
        return Err(ledger.door.refuse(Refusal { message, ..Refusal::busy(1_000_000) }));
    };
    let outbox = Arc::new(Outbox::new(ledger.door.clone()));
    let reader = Reader {
        arrival: Arrival { connection: Caller::of(&call).connection, at: Instant::now() },
        deadline: CallDeadline::new(call.metadata(), unix_micros()),
        outbox: outbox.clone(),
        ledger,
        work: 0,
        refusals: Vec::new(),
    };
    let reading = AbortOnDropHandle::new(tokio::spawn(reader.run(call.into_inner())));
    Ok(stream::poll_fn(move |cx| {
        let _kept_while_the_client_listens = (&permit, &reading);
        outbox.poll_batch(cx)
    }))
}

struct Reader<B> {
    ledger: Arc<Ledger<B>>,
    outbox: Arc<Outbox>,
    /// Of the batch being read.
    arrival: Arrival,
    deadline: CallDeadline,
    /// Since it last let others run.
    work: usize,
    /// Gathered for a slice, so that a flood does not wake the sender for each one.
    refusals: Vec<(u64, Refusal)>,
}

impl<B: Backend> Reader<B> {
    async fn run(mut self, batches: Streaming<Bytes>) {
        let closing = self.ledger.closing.clone();
        let end = closing.run_until_cancelled(self.read(batches)).await;
        self.send_refusals();
        self.outbox.finish(end.unwrap_or_else(|| Err(Status::unavailable("the node is stopping"))));
    }

    /// An error here is no refusal: it says nothing about the requests of the stream.
    async fn read(&mut self, mut batches: Streaming<Bytes>) -> Result<(), Status> {
        while let Some(mut batch) = batches.message().await? {
            self.arrival.at = Instant::now();
            while !batch.is_empty() {
                let before = batch.len();
                let field = wire::take_field(&mut batch)
                    .map_err(|error| Status::invalid_argument(error.to_string()))?;
                if let Some(encoded) = field {
                    self.submit(&encoded);
                }
                self.pace(before - batch.len()).await;
            }
            self.send_refusals();
            self.pace(0).await;
        }
        Ok(())
    }

    fn submit(&mut self, encoded: &Encoded) {
        let checked = match Checked::new(encoded, self.deadline, unix_micros()) {
            Ok(checked) => checked,
            Err(refusal) => return self.refusals.push((encoded.tag(), refusal)),
        };
        let tag = checked.request.tag;
        let destination = || {
            self.outbox.expect_reply();
            Destination::Pipeline(self.outbox.clone())
        };
        let Ledger { door, backend, .. } = &*self.ledger;
        if let Err(limit) = door.enter(&**backend, checked, self.arrival, destination) {
            self.refusals.push((tag, Refusal::busy(limit.retry_after_micros())));
        }
    }

    fn send_refusals(&mut self) {
        if !self.refusals.is_empty() {
            self.outbox.refuse(self.refusals.drain(..));
        }
    }

    async fn pace(&mut self, bytes: usize) {
        self.work += bytes + REQUEST_OVERHEAD_BYTES;
        if self.work >= SLICE_BYTES {
            self.work = 0;
            self.send_refusals();
            tokio::task::yield_now().await;
            while self.outbox.is_full() {
                self.outbox.drained().await;
                // This wait was the client's doing, and must not pass for the node's own delay.
                self.arrival.at = Instant::now();
            }
        }
    }
}
