//! The step links. One is dialed when a step must go to its node, and the transport ends it once it is idle.

use super::{Mail, frames, frames::Asked, outbox::Outbox};
use crate::Node;
use prost::Message;
use quillmark_model::{Moment, NodeId};
use quillmark_transport::Bulk;
use rustc_hash::FxHashMap;
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::{task::yield_now, time::sleep};

/// The least time between two dials of one node.
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// After reading this much, a link lets the manager take it. That bounds the mail.
const TURN_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Links {
    dialed: FxHashMap<NodeId, Arc<Outbox>>,
    next_dial: FxHashMap<NodeId, Moment>,
    accepted: FxHashMap<NodeId, Arc<Outbox>>,
}

impl Links {
    /// A reply follows, or [`Mail::Lost`].
    pub(super) fn send(&mut self, node: &Arc<Node>, to: NodeId, asked: &Asked, now: Moment) {
        let dial = || {
            let pause = self.next_dial.get(&to).map_or(Duration::ZERO, |&at| at - now);
            self.next_dial.insert(to, now + pause + DIAL_INTERVAL);
            let outbox = Arc::<Outbox>::default();
            tokio::spawn(dial(node.clone(), to, pause, outbox.clone()));
            outbox
        };
        self.dialed.entry(to).or_insert_with(dial).push(asked);
    }

    pub(super) fn forget(&mut self, to: NodeId) {
        self.dialed.remove(&to);
    }

    /// It takes the place of any earlier link from that node, so the map bounds their number.
    pub(super) fn accept(&mut self, node: &Arc<Node>, from: NodeId, stream: Bulk) {
        let (node, outbox) = (node.clone(), Arc::<Outbox>::default());
        self.accepted.insert(from, outbox.clone()).inspect(|earlier| earlier.close());
        tokio::spawn(async move {
            let Err(error) =
                serve(&node, stream, &outbox, |it| Mail::Step(it, outbox.clone())).await;
            tracing::debug!(from, %error, "a step link ended");
            outbox.close();
        });
    }
}

async fn dial(node: Arc<Node>, to: NodeId, pause: Duration, outbox: Arc<Outbox>) {
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let Err(error) = match node.transport.open_steps(to).await {
        Ok(stream) => serve(&node, stream, &outbox, |reply| Mail::Reply(to, reply)).await,
        Err(error) => Err(error),
    };
    tracing::debug!(to, %error, "a step link ended");
    node.manager.post(Mail::Lost(to));
}

async fn serve<M: Message + Default>(
    node: &Node,
    stream: Bulk,
    outbox: &Outbox,
    mail_of: impl Fn(M) -> Mail,
) -> io::Result<Infallible> {
    let (sender, mut receiver) = stream.split()?;
    let receiving = async {
        let mut this_turn = 0;
        loop {
            let frame = receiver.receive().await?;
            this_turn += frame.len();
            for message in frames::split(frame) {
                node.manager.post(mail_of(message?));
            }
            if this_turn >= TURN_BYTES {
                this_turn = 0;
                yield_now().await;
            }
        }
    };
    node.metrics.step_links.add(1);
    let end = tokio::select! {
        biased;
        end = outbox.drain_into(sender) => end,
        end = receiving => end,
    };
    node.metrics.step_links.add(-1);
    end
}
