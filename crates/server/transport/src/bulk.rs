//! A connection of its own for a snapshot, which would otherwise crowd a link.

use crate::{
    ITEM_LIMIT,
    connection::{Stream, adopt, read_more},
    wire::frame::{Deframer, Framer},
};
use bytes::{Buf, Bytes, BytesMut};
use quillmark_telemetry::Counter;
use std::{fmt, io, time::Duration};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    sync::OwnedSemaphorePermit,
    time::timeout,
};
use tokio_util::sync::CancellationToken;

const MAX_UNSENT_BYTES: usize = 32 << 10;

/// When a stream stops waiting for its other end.
#[derive(Clone)]
pub(crate) struct Timeouts {
    pub(crate) timeout: Duration,
    pub(crate) hung_up: Option<CancellationToken>,
}

impl Timeouts {
    pub(crate) async fn unless_hung_up<T>(
        &self,
        work: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let Some(hung_up) = &self.hung_up else { return work.await };
        let outcome = hung_up.run_until_cancelled(work).await;
        outcome.unwrap_or_else(|| Err(io::ErrorKind::ConnectionAborted.into()))
    }

    async fn wait<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        timeout(self.timeout, self.unless_hung_up(work)).await?
    }
}

/// Checksummed frames in both directions. After an error, or a cancelled send, drop it.
pub struct Bulk {
    sender: BulkSender,
    receiver: BulkReceiver,
}

/// The half of a [`Bulk`] that sends.
pub struct BulkSender {
    stream: WriteHalf<Stream>,
    framer: Framer,
    unsent: BytesMut,
    patience: Timeouts,
}

/// The half that receives.
pub struct BulkReceiver {
    stream: ReadHalf<Stream>,
    deframer: Deframer,
    patience: Timeouts,
    bytes_received: Counter,
    /// An incoming stream counts against the node's limit for as long as it lives.
    _slot: Option<OwnedSemaphorePermit>,
}

impl Bulk {
    /// The most bytes in one frame. An entry or a value is never split, so this must hold whatever
    /// a link could bring to the other members.
    pub const FRAME_LIMIT: usize = ITEM_LIMIT;

    pub(crate) fn new(
        stream: Stream,
        patience: Timeouts,
        bytes_received: Counter,
        slot: Option<OwnedSemaphorePermit>,
    ) -> Bulk {
        let deframer = Deframer::new(Bulk::FRAME_LIMIT);
        let ((incoming, outgoing), (framer, unsent)) =
            (tokio::io::split(stream), Default::default());
        Bulk {
            sender: BulkSender { stream: outgoing, framer, unsent, patience: patience.clone() },
            receiver: BulkReceiver {
                stream: incoming,
                deframer,
                patience,
                bytes_received,
                _slot: slot,
            },
        }
    }

    /// The same as [`Bulk::send`], but a small frame may wait to go with the next that is sent.
    pub async fn feed(&mut self, frame: Bytes) -> io::Result<()> {
        self.sender.feed(frame).await
    }

    /// See [`BulkSender::send`].
    pub async fn send(&mut self, frame: Bytes) -> io::Result<()> {
        self.sender.send(frame).await
    }

    /// See [`BulkReceiver::receive`].
    pub async fn receive(&mut self) -> io::Result<Bytes> {
        self.receiver.receive().await
    }

    /// Lets both directions be used at once. From now on the caller's runtime watches the socket.
    pub fn split(self) -> io::Result<(BulkSender, BulkReceiver)> {
        let Bulk { mut sender, mut receiver } = self;
        let mut stream = receiver.stream.unsplit(sender.stream);
        adopt(&mut stream)?;
        (receiver.stream, sender.stream) = tokio::io::split(stream);
        Ok((sender, receiver))
    }
}

impl BulkSender {
    async fn feed(&mut self, frame: Bytes) -> io::Result<()> {
        if self.unsent.len() + frame.len() > MAX_UNSENT_BYTES {
            return self.send(frame).await;
        }
        self.unsent.extend(self.framer.header(&frame));
        self.unsent.extend_from_slice(&frame);
        Ok(())
    }

    /// Sends one frame, waiting for as long as the other end keeps reading.
    pub async fn send(&mut self, frame: Bytes) -> io::Result<()> {
        if frame.len() > Bulk::FRAME_LIMIT {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the frame is too large"));
        }
        self.unsent.extend(self.framer.header(&frame));
        let mut unsent = Buf::chain(self.unsent.split(), frame);
        while unsent.has_remaining() {
            if self.patience.wait(self.stream.write_buf(&mut unsent)).await? == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
        }
        self.patience.wait(self.stream.flush()).await
    }
}

impl BulkReceiver {
    /// The next frame. Fails with `UnexpectedEof` once the other end has dropped the stream, and
    /// with `TimedOut` if it falls silent.
    pub async fn receive(&mut self) -> io::Result<Bytes> {
        loop {
            if let Some(frame) = self.deframer.pop()? {
                return Ok(frame.freeze());
            }
            let more = read_more(&mut self.stream, &mut self.deframer);
            let count = self.patience.wait(more).await?;
            self.bytes_received.add(count as u64);
        }
    }
}

impl fmt::Debug for Bulk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Bulk").finish_non_exhaustive()
    }
}
