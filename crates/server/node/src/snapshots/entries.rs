//! Both sides of a transfer of spooled entries.

use super::{
    channels::Channel,
    frame::{self, Opening},
    outbox::Order,
};
use crate::Node;
use quillmark_model::{Body, Envelope, GroupId, IncarnationStamp, NodeId};
use quillmark_replica::{Delivery, EntriesOrder};
use quillmark_runtime::{Io, spool};
use quillmark_transport::Bulk;
use std::{io, mem, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::task::block_in_place;

const APPEND_BYTES: usize = 64 << 10;
/// In one transfer.
const MAX_GROUPS: usize = 128;
/// A group's share of a transfer counts as small until it has brought so much.
const SMALL_BYTES: usize = 32 << 10;
/// A node that leads next to nothing catches up so many times as fast. Hardly a client waits for it, and
/// until it is done, a second failure would stop its groups.
const UNBURDENED_PACE: usize = 10;
const ROOM_POLL: Duration = Duration::from_millis(2);

/// Carries out as many of `orders` as fill one transfer, and says what became of each that it took.
///
/// A node that was away lacks an entry or two of a great many groups. A round trip for each would take minutes.
pub(super) async fn send(
    node: &Node,
    orders: impl Iterator<Item = (GroupId, EntriesOrder)>,
    channel: &mut Channel,
) -> Vec<(GroupId, EntriesOrder, Delivery)> {
    let (mut orders, mut parts, mut bytes) = (orders.take(MAX_GROUPS), Vec::new(), 0);
    block_in_place(|| {
        while bytes < APPEND_BYTES
            && let Some((group, order)) = orders.next()
        {
            let part = Part::read(node, group, order);
            bytes += part.batch.bytes;
            parts.push(part);
        }
    });
    let has_failed = transfer(node, &mut parts, channel)
        .await
        .inspect_err(|error| tracing::debug!(peer = channel.peer, %error, "a transfer failed"))
        .is_err();
    let outcome = |Part { group, order, delivery, .. }| match delivery {
        Delivery::Through(_) if has_failed => (group, order, Delivery::Failed),
        _ => (group, order, delivery),
    };
    parts.into_iter().map(outcome).collect()
}

async fn transfer(node: &Node, parts: &mut [Part], channel: &mut Channel) -> io::Result<()> {
    let Some(first) = parts.iter().find(|it| !it.batch.appends.is_empty()) else { return Ok(()) };
    let is_urgent = first.order.is_urgent;
    let mut stream = channel.take_stream(node).await?;
    // Only now, so that it names every incarnation that was known when these entries were
    // committed.
    stream.feed(frame::encode(&Opening::Entries { stamp: node.stamp(), is_urgent })).await?;
    let first_batches = parts.iter().map(|it| it.batch.bytes).sum();
    node.snapshots.sending.urgent.spend(first_batches).await;
    for part in parts {
        if !part.batch.appends.is_empty() {
            part.delivery = part.feed(node, &mut stream).await?;
        }
    }
    channel.finish(stream).await.map(drop)
}

/// One group's share of a transfer.
struct Part {
    group: GroupId,
    order: EntriesOrder,
    batch: Batch,
    rest: Box<dyn Iterator<Item = (u64, Envelope)> + Send>,
    delivery: Delivery,
}

impl Part {
    fn read(node: &Node, group: GroupId, order: EntriesOrder) -> Part {
        let (count, delivery) = match spool::may_send(node, group, order) {
            true => (if order.is_probe { 1 } else { usize::MAX }, Delivery::Missing),
            false => (0, Delivery::Failed),
        };
        let excerpts = node.spool.read(group, order.after);
        let mut rest = spool::appends(group, order, excerpts, APPEND_BYTES).take(count).fuse();
        Part { group, order, batch: Batch::read(&mut rest), rest: Box::new(rest), delivery }
    }

    /// It breaks off once the receiver is away, the sender removed, or an urgent order wants its place.
    async fn feed(&mut self, node: &Node, stream: &mut Bulk) -> io::Result<Delivery> {
        let (group, order, mut through) = (self.group, self.order, self.order.after);
        loop {
            for (last, append) in mem::take(&mut self.batch.appends) {
                if !spool::may_send(node, group, order)
                    || node.snapshots.has_become_urgent(group, Order::Entries(order))
                {
                    return Ok(Delivery::Failed);
                }
                stream.feed(frame::encode(&append)).await?;
                through = last;
            }
            node.metrics.spool_sent_bytes.add(self.batch.bytes as u64);
            if self.batch.bytes < APPEND_BYTES {
                return Ok(Delivery::Through(through));
            }
            self.batch = block_in_place(|| Batch::read(&mut self.rest));
            node.snapshots.sending.urgent.spend(self.batch.bytes).await;
        }
    }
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
    (peer, stamp): (NodeId, IncarnationStamp),
    is_urgent: bool,
    stream: &mut Bulk,
) -> io::Result<()> {
    let (mut group, mut total) = (None, 0);
    while let encoded = stream.receive().await?
        && encoded != frame::END
    {
        let append: Envelope = frame::decode(&encoded)?;
        if group.replace(append.group) != Some(append.group) {
            total = 0;
        }
        if matches!(&append.body, Body::Append { entries, .. } if !entries.is_empty()) {
            total += encoded.len();
            // While a client waits, the receiver goes as fast as it can apply.
            match is_urgent {
                true => node.snapshots.receiving.urgent.spend(encoded.len()).await,
                false => {
                    let bytes = encoded.len() / if leads_few(node) { UNBURDENED_PACE } else { 1 };
                    node.snapshots.catching_up.spend(bytes, total < SMALL_BYTES).await
                }
            }
            while !has_room(node, total < SMALL_BYTES) {
                tokio::time::sleep(ROOM_POLL).await;
            }
            node.snapshots.has_taken_entries.store(true, Relaxed);
        }
        // A small share is only lost, as any append may be, so that it cannot stop those of other groups.
        if !spool::deliver(node, peer, stamp, append) && total >= SMALL_BYTES {
            return Err(io::Error::other("they were not expected"));
        }
    }
    Ok(())
}

/// The first checkpoint after an absence saves most groups, and takes seconds. If hot groups' entries filled
/// its backlog meanwhile, the log would stall, and the node count as absent again.
fn has_room(node: &Node, is_small: bool) -> bool {
    node.budget.has_room_for_catch_up(is_small)
        && !node.is_log_full()
        && (is_small || !node.log.is_checkpointer_behind())
}

/// Whether it leads less than a tenth of its share, which is a third of its groups or a fifth.
fn leads_few(node: &Node) -> bool {
    let share = node.metrics.replicas.get() as usize / node.settings.cluster.replicas;
    (node.metrics.leaders.get() as usize) * 10 < share
}
