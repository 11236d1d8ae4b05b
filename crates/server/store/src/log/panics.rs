//! Has the one failure of the disk at which the log engine panics end the process as all others do.
//!
//! The engine syncs its directory by itself, and not through the file system that it is given.

use crate::error::fatal;
use std::{
    io,
    panic::{self, PanicHookInfo},
    sync::Once,
};

/// Every other panic goes on to the hook that was set before.
pub(super) fn stop_if_directory_fails() {
    static SET: Once = Once::new();
    SET.call_once(|| {
        let earlier = panic::take_hook();
        panic::set_hook(Box::new(move |panic| match failed_sync(panic) {
            Some(error) => fatal("sync the log's directory", error),
            None => earlier(panic),
        }));
    });
}

/// That file of the engine unwraps no other error of the system.
fn failed_sync(panic: &PanicHookInfo<'_>) -> Option<io::Error> {
    panic.location().filter(|it| it.file().ends_with("file_pipe_log/pipe.rs"))?;
    let (_, rest) = panic.payload_as_str()?.split_once("Os { code: ")?;
    Some(io::Error::from_raw_os_error(rest.split_once(',')?.0.parse().ok()?))
}
