//! The sender's side of a snapshot.

use super::{
    STRIDE_BYTES, blocking_if,
    channels::Channel,
    frame::{self, LastKey, Opening},
    outbox::Order,
    reading_head,
    resumption::{Interrupted, RESUME_POLL, RESUME_TIMEOUT},
};
use crate::{
    Node,
    integrity::{compat::confirmation, quarantine},
};
use bytes::Bytes;
use quillmark_integrity::Standing;
use quillmark_model::{Applied, Ending, GroupId, ReplicaId, World};
use quillmark_replica::{Delivery, Role, SnapshotOrder, Status};
use quillmark_runtime::export_check::Recipient;
use quillmark_runtime::snapshots::{Header, check_receiver, check_sender};
use quillmark_runtime::{Io, export_check};
use quillmark_store::SnapshotReader;
use std::{
    io, iter,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};
use tokio::{
    runtime::Handle,
    sync::{SemaphorePermit, mpsc},
    task::block_in_place,
    time::Instant,
};

const CHUNK_BYTES: usize = 256 << 10;
/// What the store reads at once.
const CHUNKS_AHEAD: usize = 12;
const WANTED_POLL: Duration = Duration::from_millis(50);

/// A snapshot holds a copy of its group's unflushed writes. One that breaks off when those that wait
/// have used up their share of memory is kept only for as long as it takes to dial again.
const REDIAL_TIMEOUT: Duration = Duration::from_secs(15);

struct Sending<'a> {
    reader: SnapshotReader,
    /// Held while it has read ahead, and for one stride at most.
    permit: Option<SemaphorePermit<'a>>,
    is_resumable: bool,
    /// Whether this attempt has sent more than a stride.
    has_advanced: bool,
}

/// Sets `ending` if it has broken off, and is kept.
pub(super) async fn send_snapshot(
    node: &Arc<Node>,
    group: GroupId,
    order: SnapshotOrder,
    channel: &mut Channel,
    ending: &mut Ending,
) -> io::Result<Delivery> {
    let interrupted = node.snapshots.interrupted.lock().remove(&(group, order.to));
    let interrupted = interrupted.filter(|it| is_worth_keeping(node, group, it.reader.applied()));
    let is_resumable = interrupted.is_some();
    // A repair must not wait for moves, which may be going at a small part of its pace.
    let is_repair = || node.view().is_some_and(|view| view.map().is_under_repair(group));
    let must_wait = order.is_move && !order.is_urgent && !is_resumable && !is_repair();
    let permit = if must_wait { node.snapshots.readers.wait().await } else { None };
    let reader = match interrupted {
        Some(interrupted) => interrupted.reader,
        // An adoption can take as long as the transfer.
        None => tokio::select! {
            reader = check_and_freeze(node, group, order) => reader?,
            reason = until_unwanted(node, group, order) => return Err(io::Error::other(reason)),
        },
    };
    let permit = permit.filter(|_| reader.has_read_ahead());
    let mut sending = Sending { reader, permit, is_resumable, has_advanced: false };
    let mut sent = sending.run(node, group, order, channel).await;
    // At once, or the room that has been made would go to entries which the snapshot replaces.
    if sent.as_ref().is_ok_and(|answer| *answer == frame::AGAIN) {
        sending.reader.seek(&[]);
        sending.is_resumable = false;
        sent = sending.run(node, group, order, channel).await;
    }
    if sent.as_ref().is_ok_and(|answer| *answer == frame::REFUSED) {
        node.copies.verify_soon(group);
        return Err(io::Error::other("the receiver found that it does not add up"));
    }
    let through = sending.reader.applied().position.index;
    // A full disk keeps no part of a snapshot, and may have room only for a later, smaller one.
    let presence = node.view().and_then(|view| view.presence(order.to));
    if sent.is_err()
        && sending.is_resumable
        && !presence.is_some_and(|it| it.is_disk_full)
        && is_worth_keeping(node, group, sending.reader.applied())
    {
        set_aside(node, (group, order.to), sending.reader);
        if sending.has_advanced {
            *ending = Ending::Resumable;
        }
    }
    sent.map(|_| Delivery::Through(through))
}

async fn check_and_freeze(
    node: &Arc<Node>,
    group: GroupId,
    order: SnapshotOrder,
) -> io::Result<SnapshotReader> {
    // It may have gone while the order waited.
    check_receiver(&**node, order).map_err(io::Error::other)?;
    confirmation::before_sending(node, group, order).await.map_err(io::Error::other)?;
    block_in_place(|| {
        let reader = node.state.snapshot(group);
        let mut reader = reader.ok_or_else(|| io::Error::other("the sender has been removed"))?;
        check_copy(node, group, order, reader.applied())?;
        let read = reader.read_ahead(CHUNK_BYTES);
        read.map_err(|error| unreadable(node, group, reader.applied(), io::Error::other(error)))?;
        Ok(reader)
    })
}

fn unreadable(node: &Node, group: GroupId, applied: &Applied, error: io::Error) -> io::Error {
    tracing::error!(group, %error, "this node's copy cannot be read: check the disk");
    block_in_place(|| quarantine::note_damage(node, group, applied.copy));
    error
}

impl Sending<'_> {
    async fn run(
        &mut self,
        node: &Node,
        group: GroupId,
        order: SnapshotOrder,
        channel: &mut Channel,
    ) -> io::Result<Bytes> {
        let applied = &self.reader.applied().clone();
        check_copy(node, group, order, applied)?;
        let mut stream = channel.take_stream(node).await?;
        let pacer = node.snapshots.sending.of(node, group, order.is_urgent);
        pacer.begin().await;
        let surplus = confirmation::surplus(node, group);
        let header = Header { surplus, ..Header::new(node, group, order, applied.clone()) };
        let is_resuming = self.is_resumable;
        let opening = frame::encode(&Opening::Snapshot { header, is_resuming });
        if is_resuming {
            stream.send(opening).await?;
            let last_key: LastKey = frame::decode(&stream.receive().await?)?;
            node.metrics.snapshots_resumed.add(last_key.is_some().into());
            self.reader.seek(&last_key.map_or_else(Vec::new, |key| [&key[..], &[0]].concat()));
        } else {
            stream.feed(opening).await?;
        }
        let Sending { reader, permit, is_resumable, has_advanced } = self;
        let mut read = || {
            let chunk = blocking_if(!reader.is_chunk_at_hand(), || reader.next_chunk(CHUNK_BYTES));
            chunk.map_err(|error| unreadable(node, group, applied, io::Error::other(error)))
        };
        let note_progress = || node.budget.stalls.note_copy_sent(order.to.node(), node.clock.now());
        let mut sent = 0;
        while sent <= STRIDE_BYTES
            && let Some(chunk) = read()?
        {
            pacer.spend_on(&chunk, sent).await;
            sent += chunk.len();
            stream.feed(chunk).await?;
            note_progress();
        }
        *permit = None;
        if sent > STRIDE_BYTES {
            (*is_resumable, *has_advanced) = (true, true);
            let (sender, mut chunks) = mpsc::channel::<io::Result<Bytes>>(CHUNKS_AHEAD);
            let (stream, mut looked_at) = (&mut stream, 0);
            let send_rest = async move {
                while let Some(chunk) = chunks.recv().await.transpose()? {
                    if sent > looked_at + STRIDE_BYTES {
                        looked_at = sent;
                        check_copy(node, group, order, applied)?;
                        check_still_wanted(node, group, order).map_err(io::Error::other)?;
                    }
                    pacer.spend_on(&chunk, sent).await;
                    sent += chunk.len();
                    stream.send(chunk).await?;
                    note_progress();
                }
                io::Result::Ok(())
            };
            // Taking turns at reading and at sending would halve the rate.
            let read_rest = move || {
                iter::from_fn(|| read().transpose()).try_for_each(|it| sender.blocking_send(it))
            };
            block_in_place(|| {
                thread::scope(|scope| {
                    scope.spawn(read_rest);
                    Handle::current().block_on(send_rest)
                })
            })?;
        }
        check_copy(node, group, order, applied)?;
        let answer = channel.finish(stream).await?;
        note_progress();
        node.metrics.snapshots_sent.add(1);
        Ok(answer)
    }
}

fn check_copy(
    node: &Node,
    group: GroupId,
    order: SnapshotOrder,
    applied: &Applied,
) -> io::Result<()> {
    if node.snapshots.are_withheld.load(Relaxed) {
        return Err(io::Error::other("a fault was injected"));
    }
    if quarantine::standing(node, group, applied.copy) == Standing::Damaged {
        return Err(io::Error::other("its copy has failed its proof"));
    }
    reading_head(&node.state, group, || check_sender(node, &node.state, group, order, applied))
        .map_err(io::Error::other)
}

/// Whether the copy that `applied` describes could ever be sent.
fn is_worth_keeping(node: &Node, group: GroupId, applied: &Applied) -> bool {
    block_in_place(|| export_check::check(node, &node.state, group, applied, Recipient::Member))
        .is_ok()
}

async fn until_unwanted(node: &Node, group: GroupId, order: SnapshotOrder) -> &'static str {
    loop {
        tokio::time::sleep(WANTED_POLL).await;
        if let Err(reason) = check_still_wanted(node, group, order) {
            return reason;
        }
    }
}

fn check_still_wanted(
    node: &Node,
    group: GroupId,
    order: SnapshotOrder,
) -> Result<(), &'static str> {
    let status = block_in_place(|| node.replicas.inspect(group, |replica| replica.status()));
    let holds =
        |it: Status| it.term == order.term && (order.is_delegated() || it.role == Role::Leader);
    if !status.is_none_or(holds) && order.term != SnapshotOrder::NO_TERM {
        return Err("whoever ordered it no longer leads");
    }
    if node.snapshots.has_become_urgent(group, Order::Snapshot(order)) {
        return Err("it will go on as an urgent one");
    }
    Ok(())
}

/// Keeps `reader` until it is resumed, or its time is up, or a copy that it pins is to be deleted.
fn set_aside(node: &Arc<Node>, key: (GroupId, ReplicaId), reader: SnapshotReader) {
    let (at, node) = (Instant::now(), node.clone());
    let applied = reader.applied().clone();
    let bytes = block_in_place(|| reader.memory_bytes());
    let mut waiting = node.snapshots.interrupted.lock();
    let others: usize = waiting.values().map(|it| it.reserved_bytes).sum();
    let fits = others + bytes <= node.settings.shares().interrupted_snapshots();
    let (reserved_bytes, timeout) =
        if fits { (bytes, RESUME_TIMEOUT) } else { (0, REDIAL_TIMEOUT) };
    waiting.insert(key, Interrupted { reader, at, reserved_bytes });
    drop(waiting);
    tokio::spawn(async move {
        let is_kept = || node.snapshots.interrupted.lock().get(&key).is_some_and(|it| it.at == at);
        while is_kept()
            && at.elapsed() < timeout
            && node.are_mapped(key.0, &[key.1])
            && is_worth_keeping(&node, key.0, &applied)
        {
            tokio::time::sleep(RESUME_POLL).await;
        }
        node.snapshots.interrupted.lock().retain(|other, it| (*other, it.at) != (key, at));
    });
}
