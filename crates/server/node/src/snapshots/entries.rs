//! Both sides of a transfer of spooled entries.

use super::{
    channels::Channel,
    frame::{self, Opening},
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
/// A transfer counts as small until it has brought so much.
const SMALL_BYTES: usize = 32 << 10;
const ROOM_POLL: Duration = Duration::from_millis(2);

pub(super) async fn send(
    node: &Node,
    group: GroupId,
    order: EntriesOrder,
    channel: &mut Channel,
) -> io::Result<Delivery> {
    let has_become_urgent = || node.snapshots.has_become_urgent(group, Order::Entries(order));
    let check = || match spool::may_send(node, group, order) {
        true if has_become_urgent() => Err(io::Error::other("an urgent order takes its place")),
        true => Ok(()),
        false => Err(io::Error::other("the receiver is away, or the sender has been removed")),
    };
    check()?;
    let (mut appends, mut batch) = block_in_place(|| {
        let excerpts = node.spool.read(group, order.after);
        let count = if order.is_probe { 1 } else { usize::MAX };
        let mut appends = spool::appends(group, order, excerpts, APPEND_BYTES).take(count).fuse();
        let first = Batch::read(&mut appends);
        (appends, first)
    });
    if batch.appends.is_empty() {
        return Ok(Delivery::Missing);
    }
    let mut stream = channel.take_stream(node).await?;
    // Only now, so that it names every boot that was known when these entries were committed.
    let (stamp, is_urgent, mut through) = (node.stamp(), order.is_urgent, order.after);
    stream.feed(frame::encode(&Opening::Entries { stamp, is_urgent })).await?;
    loop {
        node.snapshots.sending.of(node, group, is_urgent).spend(batch.bytes).await;
        for (last, append) in batch.appends {
            check()?;
            stream.feed(frame::encode(&append)).await?;
            through = last;
        }
        node.metrics.spool_sent_bytes.add(batch.bytes as u64);
        if batch.bytes < APPEND_BYTES {
            break;
        }
        batch = block_in_place(|| Batch::read(&mut appends));
    }
    channel.finish(stream).await?;
    Ok(Delivery::Through(through))
}

/// What is read from the spool at once. A quiet group has an append for each write that was missed,
/// and handing the thread's tasks on costs far more than reading one.
#[derive(Default)]
struct Batch {
    appends: Vec<(u64, Envelope)>,
    /// Less than [`APPEND_BYTES`] only in the last.
    bytes: usize,
}

impl Batch {
    fn read(appends: &mut impl Iterator<Item = (u64, Envelope)>) -> Batch {
        let mut batch = Batch::default();
        while batch.bytes < APPEND_BYTES
            && let Some(next) = appends.next()
        {
            batch.bytes += next.1.cost();
            batch.appends.push(next);
        }
        batch
    }
}

/// The receiver sets the pace, since any number of leaders may be sending to it.
pub(super) async fn receive(
    node: &Node,
    (peer, stamp): (NodeId, Stamp),
    is_urgent: bool,
    stream: &mut Bulk,
) -> io::Result<()> {
    let mut total = 0;
    while let encoded = stream.receive().await?
        && encoded != frame::END
    {
        let append: Envelope = frame::decode(&encoded)?;
        if matches!(&append.body, Body::Append { entries, .. } if !entries.is_empty()) {
            total += encoded.len();
            // While a client waits, the receiver goes as fast as it can apply.
            match is_urgent {
                true => node.snapshots.receiving.urgent.spend(encoded.len()).await,
                false => node.snapshots.catching_up.spend(encoded.len(), total < SMALL_BYTES).await,
            }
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
