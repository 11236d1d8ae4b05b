//! Waits until what has been printed would outlast a kill.

use rustix::io::ioctl_fionread;
use std::{
    fs::File,
    io,
    os::{fd::AsFd, unix::fs::FileTypeExt},
    time::Duration,
};
use tokio::{io::Interest, net::unix::pipe, time::timeout};

/// A pipe does not say when it is empty.
const POLL: Duration = Duration::from_millis(2);

/// Waits until standard output is on its disk, or has been taken by its pipe's reader.
/// Returns false if that reader has left without it.
pub(crate) async fn is_delivered() -> io::Result<bool> {
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let kind = output.metadata()?.file_type();
    if kind.is_file() {
        output.sync_data()?;
    } else if kind.is_fifo() {
        // The checked form would stop writes from blocking.
        let pipe = pipe::Sender::from_file_unchecked(output)?;
        while ioctl_fionread(&pipe)? > 0 {
            if timeout(POLL, pipe.ready(Interest::ERROR)).await.is_ok() {
                return Ok(ioctl_fionread(&pipe)? == 0);
            }
        }
    }
    Ok(true)
}
