//! From `host:port` to a socket, for callers of both ports.

mod names;
mod route;

pub use names::resolve;
pub use route::{Socket, route};

use futures::{StreamExt, stream::FuturesUnordered};
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use std::{io, net::SocketAddr, time::Duration};
use tokio::{net::TcpStream, time::timeout};
use tonic::transport::Uri;
use tower::{service_fn, util::BoxService};

/// How long one of a name's addresses is tried alone, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(100);
/// A connection is given up once it has been silent for so many of its probes' intervals.
#[cfg(target_os = "linux")]
const SILENT_INTERVALS: u32 = 10;

/// Connects to the first of `addresses` that accepts. One that is silent does not hide the rest.
pub async fn connect(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut attempts, mut untried) = (FuturesUnordered::new(), addresses.iter());
    let mut failure = io::Error::other("the name has no address");
    loop {
        attempts.extend(untried.next().map(TcpStream::connect));
        let outcome = match untried.len() {
            0 => Ok(attempts.next().await),
            _ => timeout(HEAD_START, attempts.next()).await,
        };
        match outcome {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

/// Opens the sockets of a channel to an [`endpoint`](crate::endpoint). `limit` bounds connecting,
/// once the name is known. A silent connection is probed at each `probe_interval`.
fn connector(
    limit: Duration,
    probe_interval: Option<Duration>,
) -> BoxService<Uri, TokioIo<TcpStream>, io::Error> {
    BoxService::new(service_fn(move |uri: Uri| async move {
        let port =
            uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
        let addresses = resolve(&format!("{}:{port}", uri.host().unwrap_or_default())).await?;
        let socket = timeout(limit, connect(&addresses)).await??;
        socket.set_nodelay(true)?;
        if let Some(interval) = probe_interval {
            let probes = TcpKeepalive::new().with_time(interval).with_interval(interval);
            SockRef::from(&socket).set_tcp_keepalive(&probes)?;
            // No probe is sent while data is unacknowledged, which would go on for 15 minutes.
            #[cfg(target_os = "linux")]
            SockRef::from(&socket).set_tcp_user_timeout(Some(interval * SILENT_INTERVALS))?;
        }
        Ok(TokioIo::new(socket))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::{TcpListener, TcpSocket};

    /// An address that refuses connections for as long as it is kept.
    fn bound() -> TcpSocket {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn data_that_is_never_acknowledged_ends_a_probed_connection_as_silence_does() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let uri = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        let interval = Duration::from_secs(15);
        let mut connector = connector(Duration::from_secs(50), Some(interval));
        let socket = tower::Service::call(&mut connector, uri).await.unwrap();
        let limit = SockRef::from(socket.inner()).tcp_user_timeout().unwrap();
        assert_eq!(limit, Some(interval * SILENT_INTERVALS));
    }

    #[tokio::test]
    async fn addresses_that_are_silent_or_refuse_do_not_hide_one_that_accepts() {
        // With its backlog full, it drops every further packet.
        let (silent, refusing) = (bound().listen(0).unwrap(), bound());
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let all =
            [silent.local_addr(), refusing.local_addr(), live.local_addr()].map(Result::unwrap);
        let socket = timeout(Duration::from_secs(50), connect(&all)).await.unwrap().unwrap();
        assert_ne!(socket.peer_addr().unwrap(), all[0]);

        let error = connect(&[all[1]; 2]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
