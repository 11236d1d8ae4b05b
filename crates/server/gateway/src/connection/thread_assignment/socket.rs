//! A socket that is watched by whichever runtime serves its connection.

use super::{HOME, Thread, ThreadAssignment};
use std::{
    io::{self, IoSlice},
    net,
    pin::Pin,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// It also charges its thread assignment for the bytes that pass.
pub(crate) struct Socket {
    /// Empty only after a move has failed.
    stream: Option<TcpStream>,
    place: Thread,
    assignment: ThreadAssignment,
}

impl Socket {
    pub(crate) fn new(stream: net::TcpStream, assignment: ThreadAssignment) -> io::Result<Socket> {
        let _context = assignment.runtime(HOME).enter();
        let stream = Some(TcpStream::from_std(stream)?);
        Ok(Socket { stream, place: HOME, assignment: assignment.clone() })
    }

    fn stream(&mut self, context: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        let place = self.assignment.place();
        if let Some(stream) = self.stream.take_if(|_| place != self.place) {
            let _context = self.assignment.runtime(place).enter();
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.place = place;
            // The task may have been waiting for the other direction, which is now forgotten.
            context.waker().wake_by_ref();
        }
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(self.stream(context)?.poll_read(context, buffer))?;
        self.assignment.charge(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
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
        let written = ready!(self.stream(context)?.poll_write_vectored(context, slices))?;
        self.assignment.charge(written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream(context)?.poll_shutdown(context)
    }
}
