//! Connections to a client port that end once the node's certificate is no longer good.

use super::connector;
use crate::{Credentials, endpoint};
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, MaybeDone, maybe_done, pending},
};
use hyper_util::rt::TokioIo;
use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tonic::transport::{Endpoint, Error, Uri};
use tower::{Service, service_fn, util::BoxService};

type Connector = BoxService<Uri, TokioIo<Socket>, io::Error>;

/// An [`endpoint`], and what must open its sockets. They are for one channel. `timeout` bounds connecting,
/// and then the handshake. A silent connection is probed at each `probe_interval`.
pub fn route(
    address: &str,
    credentials: Option<&Credentials>,
    timeout: Duration,
    probe_interval: Option<Duration>,
) -> Result<(Endpoint, Connector), Error> {
    let mut credentials = credentials.cloned();
    let verifier = credentials.as_mut().and_then(|it| it.verifier.as_mut()).map(|verifier| {
        *verifier = verifier.for_channel();
        verifier.clone()
    });
    let mut connector = connector(timeout, probe_interval);
    let connect = move |uri| {
        let lapse = verifier.as_ref().map_or_else(|| pending().boxed(), |it| it.lapse_of_next());
        let lapse = maybe_done(lapse);
        connector.call(uri).map_ok(|it| TokioIo::new(Socket { stream: it.into_inner(), lapse }))
    };
    Ok((endpoint(address, credentials.as_ref(), timeout)?, BoxService::new(service_fn(connect))))
}

/// After the lapse every read fails, which ends the connection and all its calls.
pub struct Socket {
    stream: TcpStream,
    lapse: MaybeDone<BoxFuture<'static, String>>,
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        _ = self.lapse.poll_unpin(context);
        if let MaybeDone::Done(why) = &self.lapse {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionReset, why.clone())));
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
