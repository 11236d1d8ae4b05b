//! Both sides of a transfer of spooled entries.

use super::{
    frame::{self, Opening},
    lanes::Lane,
    outbox::Order,
};
use crate::Node;
use quillmark_model::{Body, Envelope, GroupId, NodeId, Stamp};
use quillmark_replica::{Delivery, EntriesOrder};
use quillmark_transport::Bulk;
use quillmark_wiring::{Io, spool};
use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::task::block_in_place;

const APPEND_BYTES: usize = 64 << 10;
const ROOM_POLL: Duration = Duration::from_millis(2);

pub(super) async fn send(
    node: &Node,
    group: GroupId,
    order: EntriesOrder,
    lane: &mut Lane,
) -> io::Result<Delivery> {
    let has_become_urgent = || node.snapshots.has_become_urgent(group, Order::Entries(order));
    let check = || match spool::may_send(node, group, order) {
        true if has_become_urgent() => Err(io::Error::other("an urgent order takes its place")),
        true => Ok(()),
        false => Err(io::Error::other("the receiver is away, or the sender has been removed")),
    };
    check()?;
    let (mut appends, mut next) = block_in_place(|| {
        let excerpts = node.spool.read(group, order.after);
        let mut appends = spool::appends(group, order, excerpts, APPEND_BYTES);
        let first = appends.next();
        (appends, first)
    });
    if next.is_none() {
        return Ok(Delivery::Missing);
    }
    let mut stream = lane.take_stream(node).await?;
    // Only now, so that it names every boot that was known when these entries were committed.
    let (stamp, is_urgent, mut through) = (node.stamp(), order.is_urgent, order.after);
    stream.send(frame::encode(&Opening::Entries { stamp, is_urgent })).await?;
    while let Some((last, append)) = next {
        node.snapshots.sending.of(node, group, is_urgent).spend(append.cost()).await;
        check()?;
        stream.send(frame::encode(&append)).await?;
        node.metrics.spool_sent_bytes.add(append.cost() as u64);
        through = last;
        next = if order.is_probe { None } else { block_in_place(|| appends.next()) };
    }
    lane.finish(stream).await?;
    Ok(Delivery::Through(through))
}

/// The receiver sets the pace, since any number of leaders may be sending to it.
pub(super) async fn receive(
    node: &Node,
    (peer, stamp): (NodeId, Stamp),
    is_urgent: bool,
    stream: &mut Bulk,
) -> io::Result<()> {
    // While a group waits, the receiver goes as fast as it can apply.
    let pacer =
        if is_urgent { &node.snapshots.receiving.urgent } else { &node.snapshots.catching_up };
    while let encoded = stream.receive().await?
        && encoded != frame::END
    {
        let append: Envelope = frame::decode(&encoded)?;
        if matches!(&append.body, Body::Append { entries, .. } if !entries.is_empty()) {
            pacer.spend(encoded.len()).await;
            while !node.budget.has_room_for_catch_up() || node.is_log_full() {
                tokio::time::sleep(ROOM_POLL).await;
            }
            node.snapshots.has_taken_entries.store(true, Relaxed);
        }
        if !spool::deliver(node, peer, stamp, append) {
            return Err(io::Error::other("they were not expected"));
        }
    }
    Ok(())
}
