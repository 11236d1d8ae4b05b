//! What waits to be written to a step link. All that one turn of the manager adds leaves in one frame.

use bytes::Bytes;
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
    is_probe_due: bool,
    /// How often silence has been counted since the first frame that nothing has followed from the other end.
    silence: Option<u32>,
    has_detoured: bool,
}

impl State {
    fn take_frame(&mut self) -> io::Result<Option<Bytes>> {
        if self.is_closed {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        if mem::take(&mut self.is_probe_due) {
            return Ok(Some(Bytes::new()));
        }
        if self.frame.is_empty() {
            return Ok(None);
        }
        self.silence.get_or_insert(0);
        Ok(Some(mem::take(&mut self.frame).into()))
    }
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
        *self.state.lock() = State { is_closed: true, ..State::default() };
        self.has_frame.notify_one();
        self.closed.notify_one();
    }

    pub(super) fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Has an empty frame go next.
    pub(super) fn probe(&self) {
        self.state.lock().is_probe_due = true;
        self.has_frame.notify_one();
    }

    pub(super) fn note_answer(&self) {
        self.state.lock().silence = None;
    }

    /// If nothing has come back since a frame left, how often this has been asked since, this time included.
    pub(super) fn count_silence(&self) -> Option<u32> {
        let mut state = self.state.lock();
        state.silence = state.silence.map(|count| count + 1);
        state.silence
    }

    /// Notes that a frame has taken the main link.
    pub(super) fn note_detoured(&self) {
        self.state.lock().has_detoured = true;
    }

    pub(super) fn take_detoured(&self) -> bool {
        mem::take(&mut self.state.lock().has_detoured)
    }

    /// Fails once it is closed. Cancelling it loses nothing.
    pub(super) async fn next_frame(&self) -> io::Result<Bytes> {
        loop {
            if let Some(frame) = self.state.lock().take_frame()? {
                return Ok(frame);
            }
            self.has_frame.notified().await;
        }
    }

    pub(super) async fn drain_into(&self, mut sender: BulkSender) -> io::Result<Infallible> {
        let sending = async {
            loop {
                sender.send(self.next_frame().await?).await?;
            }
        };
        tokio::select! {
            biased;
            () = self.closed.notified() => Err(io::ErrorKind::ConnectionAborted.into()),
            end = sending => end,
        }
    }
}
