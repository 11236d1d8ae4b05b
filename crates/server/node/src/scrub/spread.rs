//! Whether a move may make a new member from this node's copy.
//!
//! The new copy inherits any damage, and takes the place of one that may be the last without it. So
//! either two independent copies must outlive the move, in themselves or as the source of the new one,
//! or else the copies that leave must equal this one. A group's first move therefore reads nothing.

use super::{
    compare::{compare, conclude, report_dispute},
    digest::Pace,
    peers,
    verdict::{CopyName, Verdict, agreed_in, is_independent, name_of},
};
use crate::Node;
use futures::future::join_all;
use parking_lot::Mutex;
use quillmark_coordinator::View;
use quillmark_model::{Data, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_proto::Digest;
use quillmark_replica::SnapshotOrder;
use rustc_hash::FxHashMap;
use std::{sync::Arc, time::Duration};
use tokio::{task::block_in_place, time::Instant};

/// Copies that differ are not read again for so long, though their leader keeps asking.
const RECHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The copies whose difference last held up each group's move, and when.
#[derive(Default)]
pub(super) struct Disputes(Mutex<FxHashMap<GroupId, (Vec<CopyName>, Instant)>>);

impl Disputes {
    fn note(&self, group: GroupId, copies: Vec<CopyName>) {
        self.0.lock().insert(group, (copies, Instant::now()));
    }

    fn is_recent(&self, group: GroupId, copies: &[CopyName]) -> bool {
        let mut disputes = self.0.lock();
        disputes.retain(|_, (_, at)| at.elapsed() < RECHECK_INTERVAL);
        disputes.get(&group).is_some_and(|(known, _)| known == copies)
    }
}

/// Says why `order` must wait, if it must.
pub(crate) async fn check(
    node: &Arc<Node>,
    group: GroupId,
    order: SnapshotOrder,
) -> Result<(), &'static str> {
    let view = node.view.load_full().ok_or("there is no map")?;
    let applied = block_in_place(|| node.state.applied(group)).ok_or("it has no copy")?;
    let membership = applied.membership;
    // A voter that needs a snapshot has no copy that could be compared.
    if group == METADATA_GROUP || order.is_urgent || membership.votes(order.to) {
        return Ok(());
    }
    let wanted = &view.assignment(group).ok_or("there is no such group")?.wanted;
    let voters: Vec<_> = membership.members().filter(|&id| membership.votes(id)).collect();
    let is_lost = |id: ReplicaId| id != order.from && !wanted.contains(&id);
    let mut at_stake: Vec<_> =
        voters.iter().copied().filter(|&id| is_lost(id) && !is_written_off(&view, id)).collect();
    if at_stake.is_empty() {
        return Ok(());
    }

    let described = join_all(voters.iter().map(|&id| peers::describe(node, group, id))).await;
    let described: Vec<Digest> = described.into_iter().flatten().collect();
    let (agreed, is_sound) = (agreed_in(&described), |it: &&Digest| !it.is_condemned);
    let lasting = described.iter().filter(is_sound).filter(|it| !is_lost(ReplicaId(it.replica)));
    at_stake.retain(|id| !described.iter().any(|it| it.replica == id.0 && it.is_condemned));
    if at_stake.is_empty() || lasting.filter(|it| is_independent(it, &agreed)).count() >= 2 {
        return Ok(());
    }

    let names: Vec<_> = described.iter().map(name_of).collect();
    let differs = Err("the copy that leaves differs from this one");
    if node.scrubber.disputes.is_recent(group, &names) {
        return differs;
    }
    at_stake.push(order.from);
    let Some((verdict, digests)) = compare(node, group, &at_stake, Pace::Awaited).await else {
        // A node with a full disk may never catch up, and moves are what make room on it.
        let is_full = |&id: &ReplicaId| view.presence(id).is_some_and(|it| it.is_disk_full);
        let is_excused = at_stake.iter().all(|id| *id == order.from || is_full(id));
        return if is_excused { Ok(()) } else { Err("the copy that leaves cannot be compared") };
    };
    match verdict {
        Verdict::Sound => return Ok(()),
        // Only copies that leave, and cannot be read.
        Verdict::Damaged(odd) if !odd.contains(&order.from) => return Ok(()),
        _ => node.scrubber.disputes.note(group, names),
    }
    match compare(node, group, &voters, Pace::Awaited).await {
        Some((verdict, digests)) => conclude(node, group, &verdict, &digests),
        None => report_dispute(node, group, &digests),
    }
    differs
}

/// Whether the cluster has stopped waiting for the copy of `replica`, which is absent.
fn is_written_off(view: &View, replica: ReplicaId) -> bool {
    let (Some(disk), Some(record)) = (view.map().disk_of(replica), view.map().node(replica.node()))
    else {
        return true;
    };
    let is_replaced = record.disk() != disk.id;
    view.presence(replica).is_none() && (view.is_destroyed(disk) || is_replaced || !record.stays())
}
