//! Uses an HTTP/2 PING to learn whether a caller has cancelled, and how long its bytes lay unread.
//!
//! A gRPC timeout is relative, so a call that was held up looks like a fresh one. But a client
//! cancels a call whose time has run out. So once a PING that left after the call came has been
//! answered, and [what that answer overtook](super::ping_ack) has come too, any such cancellation
//! has been read. The HTTP/2 server does not show the order of frames, so this is done beneath it.

use crate::connection::{
    frames::{Frames, PING_BYTES, PREFACE, queued_on},
    ping_ack::{Answers, Progress},
    proxy_detection::Opening,
    round_trip::{is_empty, since_last_data},
    unread_time::UnreadTime,
};
use futures::task::AtomicWaker;
use std::{
    io::{self, IoSlice},
    os::fd::RawFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::watch,
    task::yield_now,
    time::{Sleep, sleep},
};

const PING: &[u8; PING_BYTES] = b"\0\0\x08\x06\0\0\0\0\0rollcall";
const ANSWER: &[u8; PING_BYTES] = b"\0\0\x08\x06\x01\0\0\0\0rollcall";
/// Where a frame has its type, and a type that means nothing, so that its frame is ignored.
const KIND: usize = 3;
const UNKNOWN_KIND: u8 = 0xff;
/// Bytes that are read this soon after others cannot have waited long.
const BRIEF: Duration = Duration::from_millis(10);
/// After so many frames, the streams' tasks get a turn in which to take them from the server.
const FRAMES_IN_A_ROW: usize = 1_024;

/// One connection's cancellation checks. Only one is under way at a time, and calls share it.
#[derive(Debug, Clone, Default)]
pub(crate) struct CancellationCheck(Arc<Shared>);

#[derive(Debug)]
struct Epoch(Instant);

impl Default for Epoch {
    fn default() -> Epoch {
        Epoch(Instant::now())
    }
}

#[derive(Debug, Default)]
struct Shared {
    is_http2: AtomicBool,
    is_direct: AtomicBool,
    /// The PINGs are numbered from 1.
    wanted: AtomicU64,
    sent: AtomicU64,
    progress: watch::Sender<Progress>,
    connection: AtomicWaker,
    epoch: Epoch,
    /// When the latest bytes that were read had come, since the epoch. It may be before that.
    arrival_micros: AtomicI64,
    received: AtomicU64,
}

impl CancellationCheck {
    /// Waits until all that the client had sent or queued by now has been acted on.
    pub(crate) async fn take(&self) {
        if !self.0.is_http2.load(SeqCst) {
            return;
        }
        let (first, mut progress) = (self.0.sent.load(SeqCst) + 1, self.0.progress.subscribe());
        for next in first.. {
            self.0.wanted.fetch_max(next, SeqCst);
            self.0.connection.wake();
            _ = progress.wait_for(|it| it.answered >= next || it.settled >= first).await;
            if progress.borrow().settled >= first {
                return;
            }
            // A call that has been cancelled is dropped here, and asks no further.
            yield_now().await;
        }
    }

    /// When the bytes that were read last reached this machine, if it is `now`. Both are in Unix
    /// microseconds. After an absence, it is the earliest that they can have come.
    pub(crate) fn last_arrival(&self, now: u64) -> u64 {
        // The node may have stood still since they were read, as well as before.
        let age = self.0.epoch.0.elapsed().as_micros() as i64 - self.0.arrival_micros.load(SeqCst);
        now.saturating_sub(age.max(0) as u64)
    }

    /// Whether the connection is known to be [direct](super::proxy_detection).
    pub(crate) fn is_direct(&self) -> bool {
        self.0.is_direct.load(SeqCst)
    }

    /// How many bytes have been read from the connection.
    pub(crate) fn received(&self) -> u64 {
        self.0.received.load(SeqCst)
    }

    /// Wraps the connection's plain bytes. `socket` is the one that `stream` owns, and none of
    /// them came before `opened`.
    pub(crate) fn attend<S>(
        &self,
        stream: S,
        socket: RawFd,
        opened: Instant,
        round_trip: Duration,
    ) -> CheckedSocket<S> {
        let unread_time = UnreadTime::new(opened);
        CheckedSocket {
            stream,
            socket,
            shared: self.0.clone(),
            preface: Some(PREFACE),
            opening: Opening::default(),
            incoming: Frames::default(),
            outgoing: Frames::default(),
            unsent: &[],
            answers: Answers::new(round_trip),
            frames_in_a_row: 0,
            last_fresh: None,
            alarm: Box::pin(sleep(unread_time.wait())),
            unread_time,
        }
    }
}

pub(crate) struct CheckedSocket<S> {
    stream: S,
    socket: RawFd,
    shared: Arc<Shared>,
    /// What is still to come of it, or `None` if the client speaks something else.
    preface: Option<&'static [u8]>,
    opening: Opening,
    incoming: Frames,
    outgoing: Frames,
    /// The rest of a PING.
    unsent: &'static [u8],
    answers: Answers,
    frames_in_a_row: usize,
    /// When bytes were last read that had only just come.
    last_fresh: Option<Instant>,
    unread_time: UnreadTime,
    /// For the next look at the socket.
    alarm: Pin<Box<Sleep>>,
}

impl<S> CheckedSocket<S> {
    fn note_lag(&mut self) {
        let now = Instant::now();
        let is_brief = self.last_fresh.is_some_and(|last| now - last < BRIEF);
        let lag = if is_brief { Duration::ZERO } else { since_last_data(self.socket) };
        self.last_fresh = lag.is_zero().then_some(now);
        let lag = self.unread_time.look(now).map_or(lag, |since| lag.max(now - since));
        let read_at = (now - self.shared.epoch.0).as_micros() as i64;
        self.shared.arrival_micros.store(read_at - lag.as_micros() as i64, SeqCst);
    }

    /// A read has found nothing. That may only mean that the runtime has yet to hear of it.
    fn note_silence(&mut self, context: &mut Context<'_>) {
        if self.unread_time.look(Instant::now()).is_some() && is_empty(self.socket) {
            self.unread_time.end();
            self.alarm.set(sleep(self.unread_time.wait()));
        }
        self.heed_alarm(context);
    }

    /// Sees that the task is woken for its next look.
    fn heed_alarm(&mut self, context: &mut Context<'_>) {
        while self.alarm.as_mut().poll(context).is_ready() {
            self.unread_time.wake();
            // A new one belongs to the runtime that now serves the connection.
            self.alarm.set(sleep(self.unread_time.wait()));
        }
    }

    /// `is_all` says that no more bytes had come.
    fn look_for_answer(&mut self, bytes: &mut [u8], is_all: bool) {
        let Some(preface) = self.preface else { return };
        let (start, bytes) = bytes.split_at_mut(preface.len().min(bytes.len()));
        self.preface = preface.strip_prefix(&*start);
        if self.preface != Some(&[]) {
            return;
        }
        self.shared.is_http2.store(true, SeqCst);
        if self.opening.finds_mark(bytes) {
            self.shared.is_direct.store(true, SeqCst);
        }
        let mut answer_end = None;
        self.incoming.pass(bytes, |frame, end| {
            if let Some(stream) = queued_on(frame) {
                self.answers.note_turn(stream);
                self.frames_in_a_row += 1;
            } else if frame == ANSWER {
                self.answers.note_answer(Instant::now());
                answer_end = Some(end);
            }
        });
        if is_all && self.incoming.is_at_gap() {
            self.answers.note_pause();
        }
        // The server would only log a warning about an answer that it had not asked for.
        if let Some(start) = answer_end.and_then(|end| end.checked_sub(PING_BYTES)) {
            bytes[start + KIND] = UNKNOWN_KIND;
        }
    }
}

impl<S: AsyncWrite + Unpin> CheckedSocket<S> {
    fn poll_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unsent = &self.unsent[written..],
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Begins a PING, if one is wanted and may go now.
    fn ping(&mut self) {
        if self.unsent.is_empty()
            && self.outgoing.is_at_gap()
            && let Some(number) = self.answers.ask(self.shared.wanted.load(SeqCst), Instant::now)
        {
            self.shared.sent.store(number, SeqCst);
            self.unsent = PING;
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CheckedSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // The server comes back for more only when it has acted on all that it was given.
        if *self.shared.progress.borrow() != self.answers.progress() {
            self.shared.progress.send_replace(self.answers.progress());
        }
        if self.frames_in_a_row >= FRAMES_IN_A_ROW {
            self.frames_in_a_row = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        if self.unread_time.is_resting() {
            self.heed_alarm(context);
            if self.unread_time.is_resting() {
                return Poll::Pending;
            }
        }
        if Pin::new(&mut self.stream).poll_read(context, buffer)?.is_pending() {
            self.note_silence(context);
            return Poll::Pending;
        }
        self.note_lag();
        self.shared.received.fetch_add((buffer.filled().len() - before) as u64, SeqCst);
        let is_all = buffer.remaining() > 0;
        self.look_for_answer(&mut buffer.filled_mut()[before..], is_all);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CheckedSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.ping();
        ready!(self.poll_unsent(context))?;
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        let mut left = written;
        for slice in slices {
            let part = &slice[..left.min(slice.len())];
            self.outgoing.pass(part, |_, _| {});
            left -= part.len();
        }
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// The server flushes each time that it is woken.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.shared.connection.register(context.waker());
        self.ping();
        ready!(self.poll_unsent(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
