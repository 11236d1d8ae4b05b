//! Lets the thread that flushes a link write its frames directly, while the link's task has nothing
//! to write.
//!
//! That saves waking the task and setting its timers for each frame. The task lends its writer only
//! briefly, so it still sees to everything else: a full socket, a failure, idleness, and moving to
//! another connection.

use super::Writer;
use parking_lot::Mutex;
use std::time::{Duration, Instant};

const TERM: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct DirectWriter(Mutex<Option<(Writer, Instant)>>);

/// Dropping it takes the writer back, once any borrower has finished with it.
pub(crate) struct DirectWriterGuard<'a>(&'a DirectWriter);

impl DirectWriter {
    /// The writer must have no frame unfinished.
    pub(crate) fn offer(&self, writer: &Writer) -> DirectWriterGuard<'_> {
        *self.0.lock() = Some((writer.clone(), Instant::now() + TERM));
        DirectWriterGuard(self)
    }

    /// Whether the writer was on offer, and `write` finished with it. Otherwise the task must be woken.
    pub(super) fn borrow(&self, now: Instant, write: impl FnOnce(&Writer) -> bool) -> bool {
        let mut direct_writer = self.0.lock();
        direct_writer.take_if(|(writer, until)| now > *until || !write(writer));
        direct_writer.is_some()
    }
}

impl Drop for DirectWriterGuard<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() = None;
    }
}
