//! Ends a connection once the certificate at its other end is no longer good.

use crate::duplex::Duplex;
use quillmark_tls::{Holder, Identity, audit};
use socket2::Socket;
use std::{
    io,
    net::{Shutdown, SocketAddr},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tokio_util::task::AbortOnDropHandle;

/// A task does the watching and shuts the socket down, so reads and writes pay nothing for it.
pub(crate) struct Watched<S> {
    stream: S,
    _socket: Arc<Socket>,
    _watcher: AbortOnDropHandle<()>,
}

/// `socket` is a second handle on the one beneath `stream`.
pub(crate) fn watch<S>(
    stream: S,
    socket: Socket,
    address: SocketAddr,
    identity: Identity,
    holder: Holder,
) -> Watched<S> {
    let socket = Arc::new(socket);
    let handle = Arc::downgrade(&socket);
    let watcher = tokio::spawn(async move {
        audit::refusal("peer", address, identity.lapse_of(&holder).await);
        drop(handle.upgrade().map(|socket| socket.shutdown(Shutdown::Both)));
    });
    Watched { stream, _socket: socket, _watcher: AbortOnDropHandle::new(watcher) }
}

impl<S: Duplex> Duplex for Watched<S> {
    fn socket(&mut self) -> &mut TcpStream {
        self.stream.socket()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
