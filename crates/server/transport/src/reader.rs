//! Reads a link's frames, on a connection that either end dialed, and hands them to the node.

use crate::{
    connection::{Stream, read_more},
    shared::Shared,
    turn::Turn,
    wire::{
        class::Class,
        frame::Deframer,
        reassembly::{Delivery, Reassembly},
    },
};
use quillmark_model::{IncarnationId, NodeId};
use std::{convert::Infallible, io, pin::pin, time::Duration};
use tokio::{
    io::ReadHalf,
    time::{Instant, sleep},
};

/// Reads until the connection ends, or is silent for `timeout`. Tells `heard` each frame's
/// incarnation.
pub(crate) async fn read_frames(
    mut stream: ReadHalf<Stream>,
    from: NodeId,
    timeout: Duration,
    shared: &Shared,
    heard: impl Fn(IncarnationId),
) -> io::Result<Infallible> {
    let mut deframer = Deframer::new(Class::payload_limit());
    let mut reassembly = Reassembly::new(shared.reassembly_budget.clone());
    let mut turn = Turn::after(Duration::ZERO);
    // It is set again only when it rings, and not for each read.
    let (mut alarm, mut heard_at) = (pin!(sleep(timeout)), Instant::now());
    loop {
        let count = tokio::select! {
            biased;
            count = read_more(&mut stream, &mut deframer) => count?,
            () = &mut alarm => {
                let left = timeout.checked_sub(heard_at.elapsed()).ok_or(io::ErrorKind::TimedOut)?;
                alarm.set(sleep(left));
                continue;
            }
        };
        heard_at = Instant::now();
        shared.metrics.bytes_received.add(count as u64);
        while let Some(payload) = deframer.pop()? {
            let mut delivery = reassembly.accept(&payload)?;
            heard(delivery.stamp.incarnation);
            deliver(from, &mut delivery, shared);
            reassembly.reuse(delivery.messages);
        }
        turn.spend(count).await;
    }
}

fn deliver(
    from: NodeId,
    Delivery { stamp, control_messages, messages }: &mut Delivery,
    shared: &Shared,
) {
    let Shared { node, metrics, .. } = shared;
    metrics.frames_received.add(1);
    for control_message in control_messages.drain(..) {
        shared.inbound().control_message(from, control_message);
    }
    let arrived = messages.len();
    messages.retain(|envelope| envelope.from.node() == from && envelope.to.node() == *node);
    if messages.len() < arrived {
        metrics.misaddressed.add((arrived - messages.len()) as u64);
    }
    if !messages.is_empty() {
        metrics.messages_received.add(messages.len() as u64);
        shared.inbound().messages(from, *stamp, messages.drain(..));
    }
}
