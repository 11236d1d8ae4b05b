//! Tells the callers of `Move` how their removals are getting on. [`RemovalWatch`] decides that.
//!
//! One task looks after all that leave the same node, so a thousand calls cost that node no more
//! questions than one does.

use super::watches::Call;
use crate::Node;
use futures::StreamExt;
use quillmark_control::{Event, RemovalAck, RemovalWatch};
use quillmark_gateway::Removals;
use quillmark_model::{DiskId, NodeId};
use quillmark_proto::{self as proto, DiskName, GetRemovalAckRequest};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

const POLL: Duration = Duration::from_millis(50);
/// How long the link to a node has to bring its ack, before that is called for too. Only a call is relayed.
const LINK_TIMEOUT: Duration = Duration::from_millis(500);
const ACK_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn watch(
    node: &Arc<Node>,
    from: NodeId,
    watch: RemovalWatch,
    report_voted_out: bool,
) -> Removals {
    let (reports, mut receiver) = mpsc::channel(1);
    if node.watches.add(from, Call { watch, report_voted_out, reports }) {
        tokio::spawn(follow(node.clone(), from));
    }
    futures::stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

async fn follow(node: Arc<Node>, source: NodeId) {
    let (mut calls, mut fetch, mut waiting_since) = (Vec::new(), JoinSet::new(), Instant::now());
    while node.watches.take(source, &mut calls) {
        if let Some(view) = node.view.load_full() {
            let ack = node.watches.ack(source);
            calls.retain_mut(|call| call.report(view.map(), ack));
        }
        if calls.iter().any(|call| call.watch.awaited().len() > 0) {
            node.control.tell(Event::AskRemovalAck(source));
        } else {
            waiting_since = Instant::now();
        }
        if fetch.try_join_next().is_some() {
            waiting_since = Instant::now();
        }
        if fetch.is_empty() && waiting_since.elapsed() >= LINK_TIMEOUT {
            fetch.spawn(fetch_ack(node.clone(), source));
        }
        sleep(POLL).await;
    }
}

async fn fetch_ack(node: Arc<Node>, source: NodeId) {
    let answer = node.calls().ask(source, GetRemovalAckRequest {}, ACK_TIMEOUT).await;
    if let Some(proto::RemovalAck { disk: Some(disk), map_version }) = answer {
        let ack = RemovalAck { disk: DiskId(disk.id), enforced: map_version };
        node.watches.keep_removal_ack(source, ack);
    }
}

/// Takes an ack that the control plane has heard.
pub(crate) fn keep_ack(node: &Node, from: NodeId, ack: RemovalAck) {
    if from == node.settings.id {
        node.watches.own_ack.send_replace(Some(ack));
    }
    node.watches.keep_removal_ack(from, ack);
}

/// `Admin.GetRemovalAck`. The control plane gives it, as it does on a link.
pub(crate) async fn own_ack(node: &Node) -> Option<proto::RemovalAck> {
    let (mut acks, id) = (node.watches.own_ack.subscribe(), node.settings.id);
    node.control.tell(Event::AskRemovalAck(id));
    timeout(ACK_TIMEOUT, acks.changed()).await.ok()?.ok()?;
    let RemovalAck { disk, enforced } = (*acks.borrow())?;
    Some(proto::RemovalAck { disk: Some(DiskName { node: id, id: disk.0 }), map_version: enforced })
}
