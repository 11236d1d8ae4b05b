//! Tells the callers of `Move` how their removals are getting on. [`RemovalWatch`] decides that.
//!
//! One task looks after all that leave the same node, so a thousand calls cost that node no more
//! questions than one does.

use super::watches::Call;
use crate::Node;
use futures::StreamExt;
use quillmark_coordinator::{Event, RemovalWatch};
use quillmark_gateway::Removals;
use quillmark_model::NodeId;
use std::{sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::sleep};

const POLL: Duration = Duration::from_millis(50);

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
    let mut calls = Vec::new();
    while node.watches.take(source, &mut calls) {
        if let Some(view) = node.view.load_full() {
            let ack = node.watches.ack(source);
            calls.retain_mut(|call| call.report(view.map(), ack));
        }
        if calls.iter().any(|call| call.watch.awaited().len() > 0) {
            node.control.tell(Event::AskRemovalAck(source));
        }
        sleep(POLL).await;
    }
}
