//! What waits to be written to a step link. All that one turn of the coordinator adds leaves in one
//! frame. But each large reply to a read or a failed condition has a frame of its own, and payments
//! go ahead of those.

use super::findings::{self, LinkAllowance, NodeAllowance};
use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use quillmark_proto::{Refusal, Reply};
use quillmark_transport::BulkSender;
use std::{collections::VecDeque, convert::Infallible, io, mem};
use tokio::sync::Notify;

/// A link that falls this far behind is ended. Its calls then go on without it.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    has_frame: Notify,
    closed: Notify,
    allowance: LinkAllowance,
}

#[derive(Default)]
struct State {
    frame: Vec<u8>,
    findings: VecDeque<Bytes>,
    /// Whether a frame has gone ahead of the first of those.
    is_finding_due: bool,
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
        if mem::take(&mut self.is_finding_due) || self.frame.is_empty() {
            return Ok(self.findings.pop_front());
        }
        self.is_finding_due = !self.findings.is_empty();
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

    /// Adds the large reply of a step that has had no effect, or refuses that step if too many wait. It never ends the link.
    pub(super) fn push_finding(&self, reply: &Reply, node: &NodeAllowance) {
        let Some(frame) = findings::frame(reply, &self.allowance, node) else {
            return self.refuse(reply.tag);
        };
        let mut state = self.state.lock();
        if !state.is_closed {
            state.findings.push_back(frame);
            self.has_frame.notify_one();
        }
    }

    /// Answers a step with `BUSY`.
    pub(super) fn refuse(&self, tag: u64) {
        self.push(&Reply { tag, ..Refusal::busy(20_000).into() });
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

#[cfg(test)]
mod tests {
    use super::{super::frames::split, *};
    use quillmark_proto::{OpResult, limits::RESULT_BYTES};
    use std::iter;

    fn with_findings(count: u64, node: &NodeAllowance) -> Outbox {
        let found = OpResult { value: Some(vec![0; RESULT_BYTES].into()), ..OpResult::default() };
        let outbox = Outbox::default();
        for tag in 0..count {
            outbox.push_finding(&Reply { tag, ..Reply::done(found.clone(), 1) }, node);
        }
        outbox
    }

    /// Empties it, and returns the tags of the replies that are no refusals.
    fn done(outbox: &Outbox) -> Vec<u64> {
        let frames = iter::from_fn(|| outbox.state.lock().take_frame().unwrap());
        let replies = frames.flat_map(split::<Reply>).map(Result::unwrap);
        replies.filter(|it| it.refusal().is_none()).map(|it| it.tag).collect()
    }

    #[test]
    fn a_backlog_of_reads_neither_ends_a_link_nor_keeps_a_vote_waiting() {
        let outbox = with_findings(32, &NodeAllowance::default());
        outbox.push(&Reply { tag: 99, ..Reply::done(OpResult::default(), 1) });
        assert_eq!(done(&outbox), Vec::from_iter(iter::once(99).chain(0..16)));
    }

    #[test]
    fn findings_count_against_the_node_until_they_are_sent_or_their_link_ends() {
        let node = &NodeAllowance::default();
        let stalled = with_findings(16, node);
        let _being_sent = stalled.state.lock().take_frame();
        assert_eq!(done(&with_findings(16, node)).len(), 8);
        stalled.close();
        assert_eq!(done(&with_findings(16, node)).len(), 16);
    }
}
