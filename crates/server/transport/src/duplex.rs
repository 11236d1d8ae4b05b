//! A connection's byte stream, plain or under TLS.

use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::TlsStream;

pub(crate) trait Duplex: AsyncRead + AsyncWrite + Unpin + Send + Sync {
    fn socket(&mut self) -> &mut TcpStream;
}

impl Duplex for TcpStream {
    fn socket(&mut self) -> &mut TcpStream {
        self
    }
}

impl Duplex for TlsStream<TcpStream> {
    fn socket(&mut self) -> &mut TcpStream {
        self.get_mut().0
    }
}
