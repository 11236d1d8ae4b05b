//! Reading one copy, as it was at an agreed position in the log.

use super::peers::is_written_off;
use crate::Node;
use quillmark_ledger::{is_well_formed, revision};
use quillmark_model::{Applied, Data, GroupId, METADATA_GROUP};
use quillmark_proto::{CopyName, Digest, ExamineCopyRequest, GetDigestRequest};
use quillmark_store::{AppointmentId, SnapshotReader};
use quillmark_wiring::custody::Withheld;
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::oneshot,
    task::{JoinSet, block_in_place, yield_now},
    time::{Instant, sleep, timeout},
};
use tonic::Status;
use xxhash_rust::xxh3::Xxh3;

/// How long a copy is given to reach the position, and one that is withheld to be replaced or back in touch.
const TIMEOUT: Duration = Duration::from_millis(500);
/// A copy that a move or an operator waits for may lag, on a node whose log stalls now and then. It is
/// given up once it has stood still for so long.
const STANDSTILL: Duration = Duration::from_secs(5);
/// For how long a reading that has begun outlasts a loss of touch. It may have taken hours.
pub(super) const GRACE: Duration = Duration::from_secs(5);
/// A reading that gets no further in this time has met a disk that hangs.
const HANG: Duration = Duration::from_secs(600);
const POLL: Duration = Duration::from_millis(10);
const STEP_BYTES: usize = 256 << 10;

/// How fast a copy is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    Scrubbing,
    /// As for a backup, since a move or an operator waits.
    Awaited,
}

/// Says where the copy was, and reads it only if that is where it was asked to be.
pub(crate) async fn of(node: &Arc<Node>, request: GetDigestRequest) -> Result<Digest, Status> {
    let GetDigestRequest { group, index } = request;
    check_group(node, group)?;
    read(node, group, Some(index), Pace::Scrubbing).await
}

/// The same, except that it may be asked to read nothing, or to read the copy wherever it is.
pub(crate) async fn examine(
    node: &Arc<Node>,
    request: ExamineCopyRequest,
) -> Result<Digest, Status> {
    let (ExamineCopyRequest { group, index }, shared) = (request, node.clone());
    check_group(node, group)?;
    match index {
        Some(index) => read(node, group, (index > 0).then_some(index), Pace::Awaited).await,
        None => run(node, async move { block_in_place(|| describe_current(&shared, group)) }).await,
    }
}

pub(super) fn check_group(node: &Node, group: GroupId) -> Result<(), Status> {
    let exists = group < node.settings.cluster.groups || group == METADATA_GROUP;
    exists.then_some(()).ok_or_else(|| Status::invalid_argument("there is no such group"))
}

/// Runs `work` on the threads that may wait for the disk.
pub(super) async fn run<T: Send + 'static>(
    node: &Node,
    work: impl Future<Output = T> + Send + 'static,
) -> Result<T, Status> {
    let outcome = node.snapshots.runtime().spawn(work).await;
    outcome.map_err(|_| Status::unavailable("the node is stopping"))
}

/// Reads for as long as that advances, and its caller stays.
async fn read(
    node: &Arc<Node>,
    group: GroupId,
    index: Option<u64>,
    pace: Pace,
) -> Result<Digest, Status> {
    let (mut task, has_advanced) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
    let reading = take(node.clone(), group, index, pace, has_advanced.clone());
    task.spawn_on(reading, node.snapshots.runtime());
    while_advancing(task, &has_advanced).await
}

pub(super) async fn while_advancing(
    mut task: JoinSet<Digest>,
    has_advanced: &AtomicBool,
) -> Result<Digest, Status> {
    loop {
        match timeout(HANG, task.join_next()).await {
            Ok(Some(Ok(digest))) => return Ok(digest),
            Ok(_) => return Err(Status::unavailable("the node is stopping")),
            Err(_) if has_advanced.swap(false, Relaxed) => {}
            Err(_) => return Err(Status::unavailable("the reading gets no further")),
        }
    }
}

fn describe_current(node: &Node, group: GroupId) -> Digest {
    let digest = node.state.applied(group).map(|it| describe(node, group, &it)).unwrap_or_default();
    let secured = node.replicas.inspect(group, |it| it.secured()).flatten();
    Digest { unsynced: secured.map_or(0, |it| digest.index.saturating_sub(it)), ..digest }
}

/// All of a digest that takes no reading. May block.
fn describe(node: &Node, group: GroupId, applied: &Applied) -> Digest {
    // Before the verdict is looked for, as a doubt ends once that is there.
    let is_doubted = node.scrubber.doubts.contains(group, applied.copy);
    let is_condemned = match node.may_show(group, applied) {
        Ok(()) => false,
        Err(Withheld::Condemned | Withheld::Replaced) => true,
        Err(Withheld::Removed | Withheld::OutOfTouch) => return Digest::default(),
    };
    let (membership, agreed) = (&applied.membership, node.state.agreed_copies(group));
    let voters = || membership.members().filter(|&id| membership.votes(id));
    let view = node.view.load();
    let is_gone = |&id: &_| view.as_ref().is_some_and(|view| is_written_off(view, group, id));
    Digest {
        replica: applied.replica.0,
        copy: applied.copy.0,
        index: applied.position.index,
        is_condemned,
        is_doubted,
        agreed: agreed.iter().map(|it| CopyName { replica: it.0.0, copy: it.1.0 }).collect(),
        voters: voters().map(|id| id.0).collect(),
        written_off: voters().filter(is_gone).map(|id| id.0).collect(),
        caveats: node.state.caveats(group, applied.copy).iter().map(|it| it.id).collect(),
        shelved: node.state.shelved(group).len() as u32,
        room_bytes: (group != METADATA_GROUP).then(|| node.state.room().second_copy_bytes()),
        ..Digest::default()
    }
}

async fn describe_in_touch(
    node: &Node,
    group: GroupId,
    applied: &Applied,
    grace: Duration,
) -> Digest {
    let until = Instant::now() + grace;
    loop {
        let digest = block_in_place(|| describe(node, group, applied));
        let is_removed = || !node.are_mapped(group, &[applied.replica]);
        if digest.replica != 0 || Instant::now() >= until || is_removed() {
            return digest;
        }
        sleep(POLL).await;
    }
}

async fn take(
    node: Arc<Node>,
    group: GroupId,
    index: Option<u64>,
    pace: Pace,
    has_advanced: Arc<AtomicBool>,
) -> Digest {
    let until = Instant::now() + TIMEOUT;
    let is_withheld_for_now = || {
        let reason = node.state.applied(group).and_then(|it| node.may_show(group, &it).err());
        reason.is_some_and(|it| it != Withheld::Removed)
    };
    while Instant::now() < until && block_in_place(is_withheld_for_now) {
        sleep(POLL).await;
    }
    let copy = match index {
        Some(index) => freeze_at(&node, group, index, pace).await,
        None => block_in_place(|| node.state.snapshot(group)),
    };
    let Some(mut copy) = copy else { return Digest::default() };
    let applied = copy.applied().clone();
    let grace = if pace == Pace::Awaited { GRACE } else { Duration::ZERO };
    let before = describe_in_touch(&node, group, &applied, grace).await;
    if before.replica == 0 || before.is_condemned || index.is_some_and(|it| it != before.index) {
        return before;
    }
    let read = checksum(&node, &mut copy, Some(pace), &|| has_advanced.store(true, Relaxed)).await;
    let mut digest = describe_in_touch(&node, group, &applied, GRACE).await;
    match read {
        _ if digest.replica == 0 || digest.is_condemned => {}
        Ok(sum) => {
            digest.checksum = sum.to_le_bytes().to_vec().into();
            if index.is_none() {
                digest.stored_bytes = block_in_place(|| copy.stored_bytes());
            }
        }
        Err(error) => {
            tracing::error!(group, %error, "this node's copy cannot be read: check the disk");
            digest.is_unreadable = true;
        }
    }
    digest
}

/// An appointment that is given up when its caller leaves.
struct Order<'a>(&'a Node, AppointmentId);

impl Drop for Order<'_> {
    fn drop(&mut self) {
        self.0.state.cancel_appointment(self.1);
    }
}

async fn freeze_at(node: &Node, group: GroupId, index: u64, pace: Pace) -> Option<SnapshotReader> {
    let (deliver, delivered) = oneshot::channel();
    let deliver = |copy| drop(deliver.send(copy));
    let order = Order(node, block_in_place(|| node.state.snapshot_at(group, index, deliver)));
    let (mut reached, mut advanced_at) = (0, Instant::now());
    let remind = || {
        let now = block_in_place(|| node.state.applied(group)).map_or(0, |it| it.position.index);
        if now > reached {
            (reached, advanced_at) = (now, Instant::now());
        }
        if pace == Pace::Scrubbing || reached >= index || advanced_at.elapsed() >= STANDSTILL {
            block_in_place(|| node.state.snapshot_now(order.1));
        }
    };
    await_delivery(delivered, remind).await?
}

/// One reminder may not do. It finds no appointment while the group's writer is trying to keep that, and
/// the writer may then fail and put it back.
async fn await_delivery<T>(
    mut delivered: oneshot::Receiver<T>,
    mut remind: impl FnMut(),
) -> Option<T> {
    loop {
        match timeout(TIMEOUT, &mut delivered).await {
            Ok(copy) => return copy.ok(),
            Err(_) => remind(),
        }
    }
}

/// With no `pace`, it is read as fast as can be. A copy that the ledger could not use has none, just as
/// one with a bad block, and so is neither sent to another replica nor put back in service.
pub(super) async fn checksum(
    node: &Node,
    copy: &mut SnapshotReader,
    pace: Option<Pace>,
    note_advance: &(dyn Fn() + Sync),
) -> io::Result<u128> {
    let mut hasher = Xxh3::new();
    let mut add = |part: &[u8]| {
        hasher.update(&(part.len() as u64).to_le_bytes());
        hasher.update(part);
        part.len()
    };
    add(&copy.applied().summary);
    let mut is_sound = revision(&copy.applied().summary).is_some();
    loop {
        let mut bytes = 0;
        let mut visit = |key: &[u8], value: &[u8]| {
            let has_room = bytes < STEP_BYTES;
            bytes += if has_room { add(key) + add(value) } else { 0 };
            is_sound &= !has_room || is_well_formed(key, value);
            has_room
        };
        let is_done = block_in_place(|| copy.read_on(&mut visit)).map_err(io::Error::other)?;
        if !is_sound {
            return Err(io::Error::other("its summary or a record of its outcomes is malformed"));
        }
        note_advance();
        node.metrics.scrub.bytes.add(bytes as u64);
        match pace {
            Some(Pace::Scrubbing) => node.snapshots.pace_scrubbing(bytes).await,
            Some(Pace::Awaited) => node.snapshots.pace_archiving(bytes).await,
            None => yield_now().await,
        }
        if is_done {
            return Ok(hasher.digest128());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_reminder_that_finds_no_appointment_is_repeated() {
        let (deliver, delivered) = oneshot::channel();
        let mut found = [None, Some(deliver)].into_iter();
        let remind = || found.next().flatten().into_iter().for_each(|it| _ = it.send(7));
        let copy = timeout(Duration::from_secs(60), await_delivery(delivered, remind)).await;
        assert_eq!(copy, Ok(Some(7)));
    }
}
