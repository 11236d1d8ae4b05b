//! The ways between coordinators. A step link is dialed when a step must go to its node, and ends
//! once it is idle. While there is none that works, steps and their replies take the main link.

use super::{
    Mail,
    frames::{Asked, Kind, Label},
    main_link,
    outbox::Outbox,
    step_link::{self, End},
};
use crate::Node;
use bytes::Bytes;
use quillmark_model::{Moment, NodeId};
use quillmark_transport::Bulk;
use rustc_hash::FxHashMap;
use std::{io, sync::Arc, time::Duration};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

/// The least time between two dials of one node.
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// How long steps wait for a dial before they take the main link.
const DIAL_TIMEOUT: Duration = Duration::from_millis(100);
/// The pause between dials from then on.
const REDIAL_PAUSE: Duration = Duration::from_millis(250);
/// The pause after a link has stalled, since the next may stall too.
const STALL_PAUSE: Duration = Duration::from_secs(10);
/// The dials end after this long without a step.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) struct Links {
    /// See [`Label::nonce`].
    nonce: u64,
    dialed: FxHashMap<NodeId, Arc<Outbox>>,
    next_dial: FxHashMap<NodeId, Moment>,
    accepted: FxHashMap<NodeId, Arc<Outbox>>,
    /// For the replies to steps that came on the main link, with their sender's nonce.
    on_main_link: FxHashMap<NodeId, (u64, Arc<Outbox>)>,
}

impl Default for Links {
    fn default() -> Links {
        let (dialed, next_dial, accepted, on_main_link) = Default::default();
        Links { nonce: rand::random(), dialed, next_dial, accepted, on_main_link }
    }
}

impl Links {
    /// A reply follows, or [`Mail::Lost`], or [`Mail::MainLinkFailed`].
    pub(super) fn send(&mut self, node: &Arc<Node>, to: NodeId, asked: &Asked, now: Moment) {
        let dial = || {
            let pause = self.next_dial.get(&to).map_or(Duration::ZERO, |&at| at - now);
            self.next_dial.insert(to, now + pause + DIAL_INTERVAL);
            let outbox = Arc::<Outbox>::default();
            let label = Label { kind: Kind::Steps, nonce: self.nonce };
            tokio::spawn(carry(node.clone(), to, label, pause, outbox.clone()));
            outbox
        };
        self.dialed.entry(to).or_insert_with(dial).push(asked);
    }

    pub(super) fn forget(&mut self, to: NodeId, end: End, now: Moment) {
        self.dialed.remove(&to);
        if end == End::Stalled {
            self.next_dial.insert(to, now + STALL_PAUSE);
        }
    }

    /// Whether any step has taken the main link to that node since this was last asked.
    pub(super) fn take_detoured(&self, to: NodeId) -> bool {
        self.dialed.get(&to).is_some_and(|outbox| outbox.take_detoured())
    }

    /// It takes the place of any earlier link from that node, so the map bounds their number.
    pub(super) fn accept(&mut self, node: &Arc<Node>, from: NodeId, stream: Bulk) {
        let (node, outbox) = (node.clone(), Arc::<Outbox>::default());
        self.accepted.insert(from, outbox.clone()).inspect(|earlier| earlier.close());
        tokio::spawn(async move {
            let Err(error) = step_link::answer(&node, stream, &outbox).await;
            tracing::debug!(from, %error, "a step link ended");
            outbox.close();
        });
    }

    /// Posts what a frame from the main link holds, as a step link would.
    pub(super) fn unpack(&mut self, node: &Arc<Node>, from: NodeId, label: Label, frame: Bytes) {
        let posted = match label.kind {
            Kind::Steps => {
                let outbox = self.way_back(node, from, label.nonce);
                node.coordinator.post_each(frame, |it| Mail::Step(it, outbox.clone()))
            }
            Kind::Replies if label.nonce == self.nonce => {
                node.coordinator.post_each(frame, |it| Mail::Reply(from, it))
            }
            Kind::Replies => Ok(()),
        };
        if let Err(error) = posted {
            tracing::debug!(from, %error, "a frame of steps is malformed");
        }
    }

    fn way_back(&mut self, node: &Arc<Node>, to: NodeId, nonce: u64) -> Arc<Outbox> {
        match self.on_main_link.get(&to) {
            Some((known, outbox)) if *known == nonce && !outbox.is_closed() => {
                return outbox.clone();
            }
            Some((_, earlier)) => earlier.close(),
            None => {}
        }
        let outbox = Arc::<Outbox>::default();
        self.on_main_link.insert(to, (nonce, outbox.clone()));
        let (node, replies) = (node.clone(), outbox.clone());
        tokio::spawn(async move {
            while let Ok(frame) = replies.next_frame().await {
                main_link::send(&node, to, Label { kind: Kind::Replies, nonce }, &frame);
            }
        });
        outbox
    }
}

async fn carry(node: Arc<Node>, to: NodeId, label: Label, pause: Duration, outbox: Arc<Outbox>) {
    let end = match dial(&node, to, label, pause, &outbox).await {
        Ok(stream) => step_link::ask(&node, to, stream, &outbox).await,
        Err(error) => {
            tracing::debug!(to, %error, "a step link could not be dialed");
            End::Closed
        }
    };
    node.coordinator.post(Mail::Lost(to, end));
}

/// Dials after `pause`. If that fails or takes long, it goes on dialing, and meanwhile empties `outbox` into the main link.
async fn dial(
    node: &Node,
    to: NodeId,
    label: Label,
    pause: Duration,
    outbox: &Outbox,
) -> io::Result<Bulk> {
    let failed = Notify::new();
    let dialing = async {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        loop {
            match step_link::open(node, to).await {
                Ok(stream) => return Ok(stream),
                Err(_) => failed.notify_one(),
            }
            sleep(REDIAL_PAUSE).await;
        }
    };
    let detour = async {
        _ = timeout(DIAL_TIMEOUT, failed.notified()).await;
        loop {
            let frame = timeout(IDLE_TIMEOUT, outbox.next_frame()).await??;
            outbox.note_detoured();
            main_link::send(node, to, label, &frame);
        }
    };
    tokio::select! {
        biased;
        outcome = dialing => outcome,
        idle = detour => idle,
    }
}
