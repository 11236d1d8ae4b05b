//! What is done about a snapshot that could not be compared with another copy first.
//!
//! Its sender reads its checksum into a *caveat*, which both copies bear from then on, and pass to all
//! that are made from them. A copy without it is a *witness*. If one is found equal, the caveat is struck.
//!
//! A witness that needs a snapshot itself is first brought to the index of that checksum, which its own
//! log reaches if it helped to commit it. The store then *shelves* it, and `settle` compares it.
//! One that catches up from the log is read as it passes that index: see [`landmarks`](super::landmarks).

use super::{
    digest::{Pace, checksum},
    landmarks::{add_later_checksums, await_readings},
    spread::Check,
};
use crate::Node;
use quillmark_model::{
    Applied, Body, CopyId, Data, Envelope, GroupId, Landmark, Position, ReplicaId,
};
use quillmark_proto::Digest;
use quillmark_replica::SnapshotOrder;
use quillmark_store::{Caveat, SnapshotReader};
use quillmark_wiring::{snapshots::Header, spool};
use std::{cmp::Reverse, io, sync::Arc, time::Duration};
use tokio::{
    sync::oneshot,
    task::block_in_place,
    time::{Instant, sleep},
};
use xxhash_rust::xxh3::xxh3_64;

const POLL: Duration = Duration::from_millis(50);
/// A witness that is to apply entries which it has is given up once it has stood still for so long.
const STANDSTILL: Duration = Duration::from_secs(3);
/// How long it then waits for others to share a flush.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(100);

/// Gives the copy that is about to be sent the caveat that it deserves, if any, and stores that.
pub(crate) async fn enter(
    node: &Arc<Node>,
    group: GroupId,
    order: SnapshotOrder,
    check: Check,
    copy: &mut SnapshotReader,
) -> io::Result<()> {
    let (SnapshotOrder { from, to, inherited, .. }, applied) = (order, copy.applied().clone());
    await_readings(node, group).await;
    add_later_checksums(node, group, applied.copy);
    let index = match check {
        Check::Equal => return Ok(()),
        Check::Needless => 0,
        Check::Impossible => applied.position.index,
    };
    // An order that is repeated adds no other.
    let id = xxh3_64([from.0, to.0, index].map(u64::to_le_bytes).as_flattened());
    let mut caveat = Caveat { id, from, to, checksums: Vec::new(), later_index: 0 };
    let mut _draft = None;
    if check == Check::Impossible && !has(&node.state.caveats(group, applied.copy), id) {
        // While the replica has no turn, so that it tells no member of a later commit first.
        let mut draft = |committed: u64| {
            caveat.later_index = inherited.max(committed);
            order_later_reading(node, group, &caveat, index);
            node.state.draft_caveat(group, &caveat, index)
        };
        let drafted =
            block_in_place(|| node.replicas.inspect(group, |it| draft(it.status().applied)));
        _draft = Some(drafted.unwrap_or_else(|| draft(0)));
        let pace = (!order.is_urgent).then_some(Pace::Awaited);
        caveat.checksums.push((applied.position, checksum(node, copy, pace, &|| ()).await?));
        copy.seek(&[]);
    }
    let (stored, is_stored) = oneshot::channel();
    let add = |all: &mut Vec<Caveat>| all.extend((!has(all, id)).then_some(caveat));
    node.state.amend_caveats(group, applied.copy, add, || _ = stored.send(()));
    add_later_checksums(node, group, applied.copy);
    if is_stored.await.is_err() {
        // The node is stopping.
        std::future::pending::<()>().await;
    }
    Ok(())
}

/// Has this node's copy read at the caveat's later index, if that lies beyond `index`. It is there that
/// a witness can be compared which was ahead of the snapshot, as one may be that was the leader before.
fn order_later_reading(node: &Node, group: GroupId, caveat: &Caveat, index: u64) {
    if caveat.later_index > index {
        node.state.order_reading(group, Landmark { caveat: caveat.id, index: caveat.later_index });
    }
}

/// For the receiver of a snapshot with `caveats`: has its own copy apply its log as far as one of their
/// checksums, if it is a witness and can. Returns where it is, if it has yet to get there. May block.
pub(crate) fn bring_up(node: &Node, header: &Header, caveats: &[Caveat]) -> Option<u64> {
    let Header { group, to, term, stamp, .. } = *header;
    if caveats.is_empty() || term == SnapshotOrder::NO_TERM {
        return None;
    }
    let own = node.state.applied(group).filter(|it| it.replica == to)?;
    if node.state.is_condemned(group, own.copy) {
        return None;
    }
    // A replica that has not been loaded since the start has no id.
    let log = node.replicas.inspect(group, |it| it.status().id.and_then(|_| it.summary()));
    let Some(last) = log.flatten().map(|it| it.last) else { return Some(own.position.index) };
    let is_within_reach = |it: &Position| {
        (own.position.index..=last.index).contains(&it.index) && it.term <= last.term
    };
    let witnessed = witnessed_by(node, group, &own, caveats);
    let positions = witnessed.iter().flat_map(|it| &it.checksums).map(|it| it.0);
    let mut positions = Vec::from_iter(positions.filter(is_within_reach));
    positions.sort_by_key(|it| Reverse(it.index));
    positions.dedup();
    let from = header.applied.replica;
    let mut is_on_its_way = false;
    // Each in turn, since its log may have an entry of its own in place of a later one.
    for previous in positions.into_iter().take_while(|&it| it != own.position) {
        // The leader could have sent this itself, since its copy has applied that entry.
        let (entries, commit) = (Vec::new(), previous.index);
        let body = Body::Append { previous, entries, commit, settled: 0 };
        let append = Envelope::new(group, from, to, term, body);
        is_on_its_way |= spool::deliver(node, from.node(), stamp, append);
    }
    is_on_its_way.then_some(own.position.index)
}

/// Hands a snapshot that is durable as `copy` to its replica, once it bears its `caveats`, and the
/// copy that it replaces has been brought up, and flushed.
pub(crate) async fn deliver(node: Arc<Node>, header: Header, copy: CopyId, caveats: Vec<Caveat>) {
    let (group, mut reached, mut advanced_at) = (header.group, 0, Instant::now());
    while advanced_at.elapsed() < STANDSTILL
        && let Some(now) = block_in_place(|| bring_up(&node, &header, &caveats))
    {
        if now > reached {
            (reached, advanced_at) = (now, Instant::now());
        }
        sleep(POLL).await;
    }
    // The log is about to forget the entries that a restart would need to get it there again.
    let is_witness = |own: Applied| !witnessed_by(&node, group, &own, &caveats).is_empty();
    if block_in_place(|| node.state.applied(group)).is_some_and(is_witness) {
        let (flushed, is_flushed) = oneshot::channel();
        node.state.after_flush(FLUSH_TIMEOUT, || _ = flushed.send(()));
        let Ok(()) = is_flushed.await else { return };
    }
    for caveat in caveats.iter().filter(|it| it.checksums.len() == 1) {
        order_later_reading(&node, group, caveat, header.applied.position.index);
    }
    let (stored, is_stored) = oneshot::channel();
    node.state.amend_caveats(group, copy, |all| *all = caveats, || _ = stored.send(()));
    if is_stored.await.is_ok() {
        header.deliver(&*node, copy);
    }
}

/// Those of `caveats` that the `own` copy does not bear.
pub(super) fn witnessed_by(
    node: &Node,
    group: GroupId,
    own: &Applied,
    caveats: &[Caveat],
) -> Vec<Caveat> {
    let borne = node.state.caveats(group, own.copy);
    caveats.iter().filter(|it| !has(&borne, it.id)).cloned().collect()
}

/// What a witness that no longer advances has to say.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Testimony {
    /// It clears the caveats that have these ids.
    Equal(Vec<u64>),
    Different,
    /// It stands at none of their checksums, or cannot be read.
    None,
}

/// Compares `copy`, which bears none of `caveats`, with their checksum at its position.
pub(super) async fn hear(node: &Node, mut copy: SnapshotReader, caveats: &[Caveat]) -> Testimony {
    let position = copy.applied().position;
    if !has_checksum_at(caveats, position) {
        return Testimony::None;
    }
    match checksum(node, &mut copy, Some(Pace::Awaited), &|| ()).await {
        Ok(sum) => weigh((position, sum), caveats),
        Err(_) => Testimony::None,
    }
}

/// A caveat's checksum is of a copy that bore the earlier ones, so it speaks for those too.
pub(super) fn weigh(reading: (Position, u128), caveats: &[Caveat]) -> Testimony {
    if !has_checksum_at(caveats, reading.0) {
        return Testimony::None;
    }
    let Some(last) = caveats.iter().rposition(|it| it.checksums.contains(&reading)) else {
        return Testimony::Different;
    };
    let cleared = caveats[..=last].iter().filter(|it| index_of(it) <= reading.0.index);
    Testimony::Equal(cleared.map(|it| it.id).collect())
}

/// Strikes the caveats from this node's copy to which another of these equal ones is a witness.
pub(super) fn note_equal(node: &Node, group: GroupId, digests: &[Digest]) {
    let is_own = |it: &&Digest| ReplicaId(it.replica).node() == node.settings.id;
    let Some(own) = digests.iter().find(is_own).filter(|it| !it.caveats.is_empty()) else { return };
    let is_cleared = |caveat: &Caveat| {
        own.caveats.contains(&caveat.id)
            && index_of(caveat) <= own.index
            && digests.iter().any(|it| is_witness(it, caveat))
    };
    strike(node, group, CopyId(own.copy), is_cleared);
}

pub(super) fn strike(
    node: &Node,
    group: GroupId,
    copy: CopyId,
    is_cleared: impl Fn(&Caveat) -> bool,
) {
    if node.state.caveats(group, copy).iter().any(&is_cleared) {
        node.state.amend_caveats(group, copy, |all| all.retain(|it| !is_cleared(it)), || ());
    }
}

/// Its sender never is, since a disk that has gone back in time may have the damage and not the caveat.
pub(super) fn is_witness(copy: &Digest, caveat: &Caveat) -> bool {
    !copy.is_condemned && copy.replica != caveat.from.0 && !copy.caveats.contains(&caveat.id)
}

/// A witness must have come so far to say anything about the caveat.
pub(super) fn index_of(caveat: &Caveat) -> u64 {
    caveat.checksums.first().map_or(0, |it| it.0.index)
}

fn has_checksum_at(caveats: &[Caveat], position: Position) -> bool {
    caveats.iter().flat_map(|it| &it.checksums).any(|it| it.0 == position)
}

fn has(caveats: &[Caveat], id: u64) -> bool {
    caveats.iter().any(|it| it.id == id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_clears_the_caveat_that_it_equals_and_those_before_but_no_later_one() {
        let at = |index| Position { index, term: 2 };
        let caveats = [5, 9, 7, 12].map(|id| {
            let (from, to, checksums) = (ReplicaId(1), ReplicaId(2), vec![(at(id), id.into())]);
            Caveat { id, from, to, checksums, later_index: 0 }
        });
        assert_eq!(weigh((at(9), 9), &caveats), Testimony::Equal(vec![5, 9]));
        assert_eq!(weigh((at(7), 7), &caveats), Testimony::Equal(vec![5, 7]));
        assert_eq!(weigh((at(9), 7), &caveats), Testimony::Different);
    }
}
