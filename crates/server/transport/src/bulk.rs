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

const MAX_UNSENT_BYTES: usize = 32 << 10;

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
    stall_timeout: Duration,
}

/// The half that receives.
pub struct BulkReceiver {
    stream: ReadHalf<Stream>,
    deframer: Deframer,
    stall_timeout: Duration,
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
        stall_timeout: Duration,
        bytes_received: Counter,
        slot: Option<OwnedSemaphorePermit>,
    ) -> Bulk {
        let deframer = Deframer::new(Bulk::FRAME_LIMIT);
        let ((incoming, outgoing), (framer, unsent)) =
            (tokio::io::split(stream), Default::default());
        Bulk {
            sender: BulkSender { stream: outgoing, framer, unsent, stall_timeout },
            receiver: BulkReceiver {
                stream: incoming,
                deframer,
                stall_timeout,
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
            if timeout(self.stall_timeout, self.stream.write_buf(&mut unsent)).await?? == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
        }
        timeout(self.stall_timeout, self.stream.flush()).await?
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
            let count = timeout(self.stall_timeout, more).await??;
            self.bytes_received.add(count as u64);
        }
    }
}

impl fmt::Debug for Bulk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Bulk").finish_non_exhaustive()
    }
}
