//! Builds frames and writes them to one connection.

use crate::{
    connection::Stream,
    metrics::Metrics,
    wire::{
        class::Class,
        frame::{Framer, HEADER},
        outbox::{MessageBatch, Outbox},
    },
};
use parking_lot::Mutex;
use quillmark_model::IncarnationStamp;
use quillmark_telemetry::Stage;
use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Instant,
};
use tokio::io::{AsyncWrite, WriteHalf};

/// Clones share the connection, and only one may use it at a time.
#[derive(Clone)]
pub(crate) struct Writer(Arc<Mutex<State>>);

struct State {
    stream: WriteHalf<Stream>,
    framer: Framer,
    /// The frame being written, or nothing.
    frame: Vec<u8>,
    /// How much of it the stream has taken.
    written: usize,
    batches: Vec<MessageBatch>,
    /// What [`Writer::try_write`] met, for the next write to report.
    failure: Option<io::Error>,
}

impl Writer {
    pub(crate) fn new(stream: WriteHalf<Stream>) -> Writer {
        let (framer, frame, written, batches, failure) = Default::default();
        Writer(Arc::new(Mutex::new(State { stream, framer, frame, written, batches, failure })))
    }

    /// Writes a frame that holds nothing but the stamp.
    pub(crate) async fn greet(&self, stamp: IncarnationStamp, metrics: &Metrics) -> io::Result<()> {
        self.fill(&mut Outbox::default());
        self.seal(stamp);
        self.write(metrics).await.map(drop)
    }

    /// Starts a frame. This is the only step that needs the link's lock.
    pub(super) fn fill(&self, outbox: &mut Outbox) {
        let State { frame, batches, .. } = &mut *self.0.lock();
        assert!(frame.is_empty(), "the last frame is unfinished");
        frame.extend([0; HEADER]);
        outbox.cut(frame, batches);
    }

    /// Completes the frame with the stamp.
    pub(super) fn seal(&self, stamp: IncarnationStamp) {
        let State { frame, framer, .. } = &mut *self.0.lock();
        postcard::to_io(&stamp, &mut *frame).expect("a vector takes any stamp");
        let (header, payload) = frame.split_at_mut(HEADER);
        header.copy_from_slice(&framer.header(payload));
    }

    /// Writes what is left of the frame, if there is one, and returns its size.
    pub(crate) async fn write(&self, metrics: &Metrics) -> io::Result<usize> {
        poll_fn(|context| self.0.lock().poll_write(context, metrics)).await
    }

    /// The same, if that succeeds without waiting. Otherwise [`write`](Self::write) must follow.
    pub(super) fn try_write(&self, metrics: &Metrics) -> Option<usize> {
        let mut state = self.0.lock();
        match state.poll_write(&mut Context::from_waker(Waker::noop()), metrics) {
            Poll::Ready(outcome) => outcome.map_err(|error| state.failure = Some(error)).ok(),
            Poll::Pending => None,
        }
    }
}

impl State {
    fn poll_write(&mut self, context: &mut Context, metrics: &Metrics) -> Poll<io::Result<usize>> {
        self.failure.take().map_or(Ok(()), Err)?;
        if self.frame.is_empty() {
            return Poll::Ready(Ok(0));
        }
        while let rest @ [_, ..] = &self.frame[self.written..] {
            match ready!(Pin::new(&mut self.stream).poll_write(context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.account(metrics);
        self.frame.clear();
        Poll::Ready(Ok(std::mem::take(&mut self.written)))
    }

    fn account(&mut self, metrics: &Metrics) {
        let now = Instant::now();
        metrics.frames_sent.add(1);
        metrics.bytes_sent.add(self.frame.len() as u64);
        for MessageBatch { class, items, queued, .. } in self.batches.drain(..) {
            let sent =
                if class.carries_control() { &metrics.notes_sent } else { &metrics.messages_sent };
            sent.add(items);
            // No request waits for the other classes.
            if matches!(class, Class::Quiet | Class::Hot) {
                let is_hot = class == Class::Hot;
                metrics.telemetry.record_many(Stage::PeerLink, is_hot, now - queued, items);
            }
        }
    }
}
