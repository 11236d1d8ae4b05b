//! The two ends of one step link.
//!
//! A step may take seconds, so silence does not show that its link has stalled. A *probe* does: it is an empty
//! frame, which the other end returns at once.

use super::{Mail, outbox::Outbox};
use crate::Node;
use bytes::Bytes;
use quillmark_model::NodeId;
use quillmark_transport::Bulk;
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::{task::yield_now, time::sleep};

/// After reading this much, a link lets the coordinator take it. That bounds the mail.
const TURN_BYTES: usize = 256 << 10;
/// A link is probed this often while nothing has come back since it was last written.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// It has stalled after so many of those intervals.
const SILENT_INTERVALS: u32 = 6;

/// Why a link that this node dialed has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    /// It broke, or fell idle.
    Closed,
    Stalled,
}

/// Succeeds once the link has carried a probe.
pub(super) async fn open(node: &Node, to: NodeId) -> io::Result<Bulk> {
    let mut stream = node.transport.open_steps(to).await?;
    stream.send(Bytes::new()).await?;
    stream.receive().await?;
    Ok(stream)
}

/// Sends steps, and posts their replies.
pub(super) async fn ask(node: &Node, to: NodeId, stream: Bulk, outbox: &Outbox) -> End {
    let serving = serve(node, stream, outbox, |frame| {
        outbox.note_answer();
        node.coordinator.post_each(frame, |reply| Mail::Reply(to, reply))
    });
    let probing = async {
        loop {
            sleep(PROBE_INTERVAL).await;
            match outbox.count_silence() {
                Some(SILENT_INTERVALS..) => return io::Error::from(io::ErrorKind::TimedOut),
                Some(_) => outbox.probe(),
                None => {}
            }
        }
    };
    let error = tokio::select! {
        biased;
        Err(error) = serving => error,
        error = probing => error,
    };
    tracing::debug!(to, %error, "a step link ended");
    let has_stalled = error.kind() == io::ErrorKind::TimedOut && outbox.count_silence().is_some();
    if has_stalled { End::Stalled } else { End::Closed }
}

/// Posts steps, and sends their replies.
pub(super) async fn answer(
    node: &Node,
    stream: Bulk,
    outbox: &Arc<Outbox>,
) -> io::Result<Infallible> {
    let take = |frame: Bytes| {
        if frame.is_empty() {
            outbox.probe();
        }
        node.coordinator.post_each(frame, |it| Mail::Step(it, outbox.clone()))
    };
    serve(node, stream, outbox, take).await
}

async fn serve(
    node: &Node,
    stream: Bulk,
    outbox: &Outbox,
    take: impl Fn(Bytes) -> io::Result<()>,
) -> io::Result<Infallible> {
    let (sender, mut receiver) = stream.split()?;
    let receiving = async {
        let mut this_turn = 0;
        loop {
            let frame = receiver.receive().await?;
            this_turn += frame.len();
            take(frame)?;
            if this_turn >= TURN_BYTES {
                this_turn = 0;
                yield_now().await;
            }
        }
    };
    let _counted = Counted::new(node);
    tokio::select! {
        biased;
        end = outbox.drain_into(sender) => end,
        end = receiving => end,
    }
}

/// Keeps a link in the gauge for as long as it is served.
struct Counted<'a>(&'a Node);

impl<'a> Counted<'a> {
    fn new(node: &'a Node) -> Self {
        node.metrics.step_links.add(1);
        Counted(node)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.metrics.step_links.add(-1);
    }
}
