//! The follower's side. A snapshot is written under a fresh name, and the replica hears of it only
//! once it is whole, adds up, and is durable.

use super::{
    blocking_if,
    drop_for_space::{self, Received},
    entries,
    frame::{self, LastKey, Opening},
    partials::Claim,
    replacement::Replacement,
};
use crate::Node;
use bytes::Bytes;
use quillmark_integrity::ChecksumBuilder;
use quillmark_integrity::compat::adoption::is_adopted;
use quillmark_model::NodeId;
use quillmark_runtime::snapshots::Header;
use quillmark_store::Staging;
use quillmark_transport::Bulk;
use std::{io, sync::Arc, time::Duration};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep_until},
};

/// About how long a batch of copies takes to write.
const USUAL_WRITING: Duration = Duration::from_millis(60);

/// Takes transfers from `stream` until it ends, or until one must be refused.
pub(crate) fn receive(node: Arc<Node>, peer: NodeId, mut stream: Bulk) {
    node.snapshots.runtime.clone().spawn(async move {
        loop {
            if let Err(error) = receive_one(&node, peer, &mut stream).await {
                return tracing::debug!(peer, %error, "a stream of transfers ended");
            }
        }
    });
}

async fn receive_one(node: &Arc<Node>, peer: NodeId, stream: &mut Bulk) -> io::Result<()> {
    let answer = match frame::decode(&stream.receive().await?)? {
        Opening::Snapshot { header, .. } if !header.is_expected(&**node, peer) => {
            return Err(io::Error::other("it was not expected"));
        }
        Opening::Snapshot { header, is_resuming } => {
            receive_snapshot(node, header, is_resuming, stream).await?
        }
        Opening::Entries { stamp, is_urgent } => {
            entries::receive(node, (peer, stamp), is_urgent, stream).await?;
            frame::RECEIVED
        }
    };
    stream.send(answer).await
}

/// Returns the answer to the sender.
async fn receive_snapshot(
    node: &Arc<Node>,
    header: Header,
    is_resuming: bool,
    stream: &mut Bulk,
) -> io::Result<Bytes> {
    let (shortage, room) = (&node.snapshots.shortage, node.state.disk_space());
    let is_excluded = !header.is_urgent && shortage.is_excluded(header.group, room.spare_bytes());
    let mut replacement = Replacement::new(node, &header, is_excluded);
    // Otherwise the disk was full without it, and it takes only the little that a replacement may.
    let may_fill_disk = !room.is_full || replacement.terms.is_of_surrendered;
    if may_fill_disk && is_excluded {
        return Err(io::Error::other("it did not fit before"));
    }
    let pacer = node.snapshots.receiving.of(node, header.group, header.is_urgent);
    pacer.begin().await;
    let claim = Claim::new(node, &header, is_resuming)?;
    let mut is_resumed = false;
    if is_resuming {
        let last_key: LastKey = claim.with(|staging| staging.last_key().map(Vec::from))?;
        is_resumed = last_key.is_some();
        stream.send(frame::encode(&last_key)).await?;
    }
    let (mut received, began) = (0, Instant::now());
    loop {
        let chunk = stream.receive().await?;
        let mut fits = || replacement.fits(&header, chunk.len() as u64);
        let waited = match fits() {
            true => Ok(()),
            false if may_fill_disk || is_resumed => shortage.wait(fits).await.map_err(Some),
            false => Err(None),
        };
        if let Err(turn) = waited {
            block_in_place(|| claim.take().map(|staging| shortage.discard(staging)))?;
            replacement.abandon();
            let has_given_way = turn.map(|turn| turn.end(node)).is_some();
            let read = Received { bytes: received + chunk.len(), is_all: chunk == frame::END };
            let is_measurable = !is_resumed && !replacement.terms.is_of_surrendered;
            if is_measurable && drop_for_space::make_room(node, &header, read, stream).await? {
                return Ok(frame::AGAIN);
            } else if has_given_way {
                shortage.exclude(header.group, received as u64, began);
            }
            return Err(io::Error::other("the disk is full"));
        }
        if chunk == frame::END {
            break;
        }
        pacer.spend_on(&chunk, received).await;
        received += chunk.len();
        claim.with(|staging| write(staging, &chunk))??;
    }
    let staging = claim.take()?;
    if !tally_in(staging.tally()).is_fit(&header.applied, header.surplus) {
        let (group, from) = (header.group, header.applied.replica.node());
        tracing::error!(group, from, "a snapshot does not add up, and is refused");
        node.metrics.snapshots_refused.add(1);
        block_in_place(|| drop(staging));
        return Ok(frame::REFUSED);
    }
    if !is_adopted(&header.applied) {
        node.copies.adoptions.note(&node.state, header.group);
    }
    finish(node.clone(), header, staging, replacement);
    node.metrics.snapshots_received.add(1);
    Ok(frame::RECEIVED)
}

fn write(staging: &mut Staging, chunk: &[u8]) -> io::Result<()> {
    let would_wait = staging.would_wait(chunk.len());
    blocking_if(would_wait, || staging.write_and_count(chunk, add_up)).map_err(io::Error::other)
}

/// Has the copy made durable, and then handed to its replica.
///
/// The copies of a wave become durable by the hundred, and each then has three entries to commit and
/// perhaps a leader to change, all with the node that is being emptied. So they are handed on as evenly as they came.
fn finish(node: Arc<Node>, header: Header, mut staging: Staging, replacement: Replacement) {
    let mut due = Instant::now();
    if header.is_urgent {
        staging.hurry();
    } else {
        due += Staging::BATCH_TIMEOUT + USUAL_WRITING;
    }
    let copy = staging.copy();
    let then = move || {
        node.snapshots.runtime.clone().spawn(async move {
            sleep_until(due).await;
            header.deliver(&*node, copy);
            drop(replacement);
        });
    };
    blocking_if(staging.is_on_disk(), || staging.finish(then));
}

/// The store keeps the tally beside what it has staged, so that it outlasts a restart.
fn add_up(tally: &[u8], records: &[(&[u8], &[u8])]) -> Vec<u8> {
    let mut tally = tally_in(tally);
    records.iter().for_each(|(key, value)| tally.add(key, value));
    frame::encode(&tally).into()
}

fn tally_in(bytes: &[u8]) -> ChecksumBuilder {
    frame::decode(bytes).unwrap_or_default()
}
