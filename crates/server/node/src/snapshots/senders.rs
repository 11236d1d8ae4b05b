//! Takes orders from the outboxes, and tells the replicas what became of them.

use super::{
    channels::Channel,
    entries,
    outbox::{Kind, Order},
    send::send_snapshot,
};
use crate::Node;
use quillmark_model::{Ending, GroupId, NodeId};
use quillmark_replica::Delivery;
use quillmark_runtime::{
    snapshots::{self, INSTALL_ALLOWANCE},
    spool,
};
use std::{iter, sync::Arc, time::Duration};

/// Queues a transfer. Whatever becomes of it, the replica is told when it has ended.
pub(crate) fn send(node: &Node, group: GroupId, order: Order) {
    let outbox = order.outbox();
    if node.snapshots.outboxes.lock().entry(outbox).or_default().push(group, order) {
        let shared = node.this.upgrade().expect("the node is running");
        node.snapshots.runtime.spawn(run(shared, outbox, order.is_urgent()));
    }
}

async fn run(node: Arc<Node>, outbox: (NodeId, Kind), is_urgent: bool) {
    let (outboxes, mut channel) = (&node.snapshots.outboxes, Channel::new(outbox.0));
    let next_order = || outboxes.lock().get_mut(&outbox)?.next(is_urgent);
    let another = || outboxes.lock().get_mut(&outbox)?.another(is_urgent);
    while let Some((group, order)) = next_order() {
        if let Order::Snapshot(snapshot) = order {
            let mut ending = Ending::Final;
            let sent = send_snapshot(&node, group, snapshot, &mut channel, &mut ending).await;
            let delivery = sent.unwrap_or_else(|error| {
                tracing::debug!(group, peer = channel.peer, %error, "a transfer failed");
                Delivery::Failed
            });
            finish(&node, group, order, delivery, ending);
            continue;
        }
        let orders = iter::once((group, order)).chain(iter::from_fn(another)).map(|it| match it {
            (group, Order::Entries(order)) => (group, order),
            (_, Order::Snapshot(_)) => unreachable!("an outbox holds one kind"),
        });
        for (group, order, delivery) in entries::send(&node, orders, &mut channel).await {
            finish(&node, group, Order::Entries(order), delivery, Ending::Final);
        }
    }
}

fn finish(node: &Arc<Node>, group: GroupId, order: Order, delivery: Delivery, ending: Ending) {
    let outboxes = &node.snapshots.outboxes;
    let next = outboxes.lock().get_mut(&order.outbox()).and_then(|it| it.finish(group, order.to()));
    match next.filter(|next| delivery == Delivery::Failed || next.term() != order.term()) {
        Some(next) => send(node, group, next),
        None => report(node, group, order, delivery, ending),
    }
}

fn report(node: &Arc<Node>, group: GroupId, order: Order, delivery: Delivery, ending: Ending) {
    let Order::Snapshot(order) = order else {
        return spool::ended(&**node, group, order.to(), delivery);
    };
    let allowance = if delivery == Delivery::Failed { Duration::ZERO } else { INSTALL_ALLOWANCE };
    let node = node.clone();
    tokio::spawn(async move {
        tokio::time::sleep(allowance).await;
        snapshots::ended(&*node, group, order.to, ending);
    });
}
