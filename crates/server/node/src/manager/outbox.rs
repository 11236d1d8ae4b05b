//! What waits to be written to a step link. All that one turn of the manager adds leaves in one frame.

use parking_lot::Mutex;
use prost::Message;
use quillmark_transport::BulkSender;
use std::{convert::Infallible, io, mem};
use tokio::sync::Notify;

/// A link that falls this far behind is ended. Its calls then go on without it.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    has_frame: Notify,
    closed: Notify,
}

#[derive(Default)]
struct State {
    frame: Vec<u8>,
    is_closed: bool,
}

impl Outbox {
    pub(super) fn push(&self, message: &impl Message) {
        let mut state = self.state.lock();
        if state.is_closed || state.frame.len() > MAX_BYTES {
            drop(state);
            return self.close();
        }
        if state.frame.is_empty() {
            self.has_frame.notify_one();
        }
        message.encode_length_delimited(&mut state.frame).expect("a vector grows");
    }

    /// Ends its link, and drops whatever is pushed from now on.
    pub(super) fn close(&self) {
        *self.state.lock() = State { frame: Vec::new(), is_closed: true };
        self.closed.notify_one();
    }

    pub(super) async fn drain_into(&self, mut sender: BulkSender) -> io::Result<Infallible> {
        let sending = async {
            loop {
                self.has_frame.notified().await;
                let frame = mem::take(&mut self.state.lock().frame);
                sender.send(frame.into()).await?;
            }
        };
        tokio::select! {
            biased;
            () = self.closed.notified() => Err(io::ErrorKind::ConnectionAborted.into()),
            end = sending => end,
        }
    }
}
