//! How far away a client is, and how long ago its bytes came.

use nix::libc::{FIONREAD, IPPROTO_TCP, TCP_INFO, c_int, getsockopt, ioctl, socklen_t, tcp_info};
use std::{
    mem,
    os::fd::{AsRawFd, RawFd},
    time::Duration,
};
use tokio::net::TcpStream;

/// The round trip that the kernel measured in the handshake, or zero if it will not say.
/// Later estimates are no better, since they include the client's delayed acknowledgements.
pub(crate) fn of_handshake(socket: &TcpStream) -> Duration {
    Duration::from_micros(info(socket.as_raw_fd()).tcpi_rtt.into())
}

/// All that has come on this socket is at least so old.
pub(crate) fn since_last_data(socket: RawFd) -> Duration {
    // The kernel counts in ticks, of 10 ms at most.
    Duration::from_millis(info(socket).tcpi_last_data_recv.saturating_sub(10).into())
}

/// How long ago it was connected, if nothing has been sent on it yet.
pub(crate) fn age_of_new(socket: RawFd) -> Duration {
    Duration::from_millis(info(socket).tcpi_last_data_sent.into())
}

/// Whether all that has come on this socket has been read.
#[expect(unsafe_code, reason = "only the descriptor is at hand")]
pub(crate) fn is_empty(socket: RawFd) -> bool {
    let mut unread: c_int = 0;
    // SAFETY: the kernel writes one integer, or nothing.
    unsafe { ioctl(socket, FIONREAD, &raw mut unread) };
    unread == 0
}

#[expect(unsafe_code, reason = "no library in use wraps TCP_INFO")]
fn info(socket: RawFd) -> tcp_info {
    let mut length = size_of::<tcp_info>() as socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: tcp_info = mem::zeroed();
        getsockopt(socket, IPPROTO_TCP, TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    }
}
