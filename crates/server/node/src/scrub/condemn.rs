//! Condemning this node's copy of a group, but never the group's last.
//!
//! A node first *doubts* its copy, and only then asks whether another voter has one that is neither
//! condemned nor doubted. So of two that ask at once, at least one sees the other's doubt.
//!
//! A copy that is to give way to a named one is then *suspended*, so that it gets no further. The verdict
//! is stored only once another voter has come as far, durably. Until then a restart undoes it, and so
//! does [`reread`](super::reread) if nobody catches up.

use super::{
    caveats::{Testimony, hear, strike, witnessed_by},
    compare,
    digest::{self, Pace},
    peers, settle,
};
use crate::Node;
use futures::future::join_all;
use parking_lot::Mutex;
use quillmark_model::{Applied, CopyId, Data, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_proto::{CondemnRequest, CopyName, Digest, condemn_request::Step};
use quillmark_replica::Replica;
use quillmark_store::Caveat;
use std::{
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    sync::oneshot,
    task::block_in_place,
    time::{Instant, sleep},
};
use tonic::Status;

/// How long a doubt lasts that no verdict follows.
const DOUBT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a follower of a busy group may take to come as far as this copy had.
const LAG_TIMEOUT: Duration = Duration::from_secs(2);
const LAG_POLL: Duration = Duration::from_millis(20);

/// The copies that may be about to be condemned. They are sent to no other replica.
#[derive(Default)]
pub(crate) struct Doubts(Mutex<Vec<Weak<(GroupId, CopyId)>>>);

impl Doubts {
    /// The doubt lasts as long as what is returned.
    fn raise(&self, group: GroupId, copy: CopyId) -> Arc<(GroupId, CopyId)> {
        let (doubt, mut all) = (Arc::new((group, copy)), self.0.lock());
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&doubt));
        doubt
    }

    pub(crate) fn contains(&self, group: GroupId, copy: CopyId) -> bool {
        self.0.lock().iter().filter_map(Weak::upgrade).any(|it| *it == (group, copy))
    }
}

/// `Admin.Condemn`. Once begun it goes on, even if the caller leaves.
pub(crate) async fn answer(node: &Arc<Node>, request: CondemnRequest) -> Result<(), Status> {
    digest::run(node, carry_out(node.clone(), request)).await?
}

/// For a copy of the metadata group in which a record has failed its checksum. It does not block.
pub(crate) fn condemn_metadata(node: &Arc<Node>) {
    let (group, view) = (METADATA_GROUP, node.view.load());
    let Some(replica) = view.as_ref().and_then(|view| view.own_replica(group)) else { return };
    tracing::error!("a record in this node's copy of the metadata group is damaged");
    let request = CondemnRequest { group, replica: replica.0, ..CondemnRequest::default() };
    node.snapshots.runtime().spawn(carry_out(node.clone(), request));
}

async fn carry_out(node: Arc<Node>, request: CondemnRequest) -> Result<(), Status> {
    let CondemnRequest { group, replica, copy, kept, step, caveat } = request;
    let step = Step::try_from(step).map_err(|_| Status::invalid_argument("no such step"))?;
    digest::check_group(&node, group)?;
    if step != Step::Reinstate && ReplicaId(replica).node() != node.settings.id {
        return Err(Status::unavailable("that replica is another node's"));
    }
    if step == Step::DiscardShelved {
        block_in_place(|| settle::discard_all_shelved(&node));
        return Ok(());
    }
    let view = node.view.load_full().ok_or_else(|| Status::unavailable("it has no map yet"))?;
    let applied = block_in_place(|| node.state.applied(group))
        .filter(|it| view.own_replica(group) == Some(it.replica));
    if step == Step::Reinstate {
        let applied = applied.ok_or_else(|| refusal(group, "this node has no copy"))?;
        return reinstate(&node, group, &applied).await;
    }
    let is_meant = |it: &Applied| it.replica.0 == replica && copy.is_none_or(|id| id == it.copy.0);
    let Some(applied) = applied.filter(is_meant) else { return Ok(()) };
    if step == Step::Strike {
        strike(&node, group, applied.copy, |it| it.id == caveat);
        return Ok(());
    }

    let doubt = node.scrubber.doubts.raise(group, applied.copy);
    // A copy that lags can neither lead nor, once the others are condemned, get a snapshot.
    let is_condemned = node.state.is_condemned(group, applied.copy);
    let index = if kept.is_some() && !is_condemned { applied.position.index } else { 0 };
    if !has_replacement(&node, group, applied.replica, kept, index).await {
        return Err(refusal(group, "no other voter shows a sound copy to replace this one with"));
    }
    if step == Step::Doubt {
        tokio::spawn(async move {
            sleep(DOUBT_TIMEOUT).await;
            if let Some(kept) = kept
                && would_replace_the_rest(&node, group, applied.replica, kept).await
            {
                block_in_place(|| {
                    condemn(&node, group, &applied);
                    node.state.store_verdict(group, applied.copy, || ());
                });
            }
            drop(doubt);
        });
        return Ok(());
    }
    if kept.is_none() {
        block_in_place(|| condemn(&node, group, &applied));
    } else if let Err(refusal) = condemn_once_overtaken(&node, group, &applied).await {
        return if block_in_place(|| is_current(&node, group, &applied)) {
            Err(refusal)
        } else {
            Ok(())
        };
    }
    let (stored, is_stored) = oneshot::channel();
    block_in_place(|| node.state.store_verdict(group, applied.copy, || _ = stored.send(())));
    is_stored.await.map_err(|_| Status::unavailable("the node is stopping"))
}

/// Whether the `kept` copy has left, and this one, which was to give way to it, is the only one in
/// service. It would then replace those that have given way already, and they may be the sound ones.
async fn would_replace_the_rest(
    node: &Node,
    group: GroupId,
    own: ReplicaId,
    kept: CopyName,
) -> bool {
    let membership = block_in_place(|| node.state.applied(group)).map(|it| it.membership);
    let Some(membership) = membership.filter(|it| !it.votes(ReplicaId(kept.replica))) else {
        return false;
    };
    let voters = membership.members().filter(|&id| id != own && membership.votes(id));
    let described = join_all(voters.map(|id| peers::describe(node, group, id))).await;
    let copies = || described.iter().flatten();
    copies().any(|it| it.is_condemned) && !copies().any(is_voters_sound_copy)
}

/// Has the copy that `applied` describes replaced by its leader's. A restart forgets it. May block.
fn condemn(node: &Node, group: GroupId, applied: &Applied) {
    if is_current(node, group, applied) && node.state.condemn(group, applied.copy) {
        announce(node, group, applied.replica);
    }
}

/// The same, but it stops the copy first, and goes on only if another voter then reaches it.
async fn condemn_once_overtaken(node: &Node, group: GroupId, own: &Applied) -> Result<(), Status> {
    let is_news = !node.state.is_condemned(group, own.copy);
    let behind = || refusal(group, "no other voter has caught up with this copy");
    let (suspension, own) =
        block_in_place(|| node.state.suspend(group, own.copy)).ok_or_else(behind)?;
    match is_news {
        true => announce(node, group, own.replica),
        false => quillmark_wiring::snapshots::condemn(node, group, own.replica),
    }
    let is_overtaken = has_replacement(node, group, own.replica, None, own.position.index).await;
    (is_overtaken && node.state.condemn_suspended(group, suspension))
        .then_some(())
        .ok_or_else(behind)
}

fn announce(node: &Node, group: GroupId, replica: ReplicaId) {
    node.metrics.scrub.damaged.add(1);
    tracing::error!(group, "this node's copy is damaged, and is being replaced");
    quillmark_wiring::snapshots::condemn(node, group, replica);
}

/// May block.
fn is_current(node: &Node, group: GroupId, applied: &Applied) -> bool {
    node.state.applied(group).is_some_and(|it| it.copy == applied.copy)
}

/// Deletes the copy that `applied` describes, if its group, which is known to have `committed` that
/// index, can do without it, and it is not the last witness to its replacement's `caveats`.
/// Returns whether it did.
pub(crate) async fn surrender(
    node: &Node,
    group: GroupId,
    applied: &Applied,
    committed: u64,
    caveats: &[Caveat],
) -> bool {
    let _doubt = node.scrubber.doubts.raise(group, applied.copy);
    let others = others(node, group, applied.replica);
    let described = join_all(others.iter().map(|&id| peers::describe(node, group, id))).await;
    let current = block_in_place(|| node.state.applied(group));
    let Some(own) = current.filter(|it| (it.replica, it.copy) == (applied.replica, applied.copy))
    else {
        return false;
    };
    let end_of_log = |it: &Replica<_>| it.status().id.and_then(|_| it.summary()).map(|it| it.last);
    let Some(last) = block_in_place(|| node.replicas.inspect(group, end_of_log)).flatten() else {
        return false;
    };
    let progress = Progress { applied: own.position.index, logged: last.index, committed };
    if !can_do_without(progress, described.iter().flatten()) {
        return false;
    }
    let witnessed = witnessed_by(node, group, &own, caveats);
    let is_borne_by_all = |id: &u64| described.iter().flatten().all(|it| it.caveats.contains(id));
    let needed: Vec<_> = witnessed.iter().map(|it| it.id).filter(is_borne_by_all).collect();
    if !needed.is_empty() {
        let Some(copy) = block_in_place(|| node.state.snapshot(group)) else { return false };
        let Testimony::Equal(cleared) = hear(node, copy, &witnessed).await else { return false };
        if !needed.iter().all(|id| cleared.contains(id)) {
            return false;
        }
    }
    let (stored, is_stored) = oneshot::channel();
    if block_in_place(|| node.state.surrender(group, &own, || _ = stored.send(()))) {
        tracing::warn!(group, "this node's copy lags, and is deleted to make room for a snapshot");
    }
    quillmark_wiring::snapshots::condemn(node, group, own.replica);
    is_stored.await.is_ok()
}

/// How far a replica has applied and logged, and an index that its group has committed.
#[derive(Clone, Copy)]
struct Progress {
    applied: u64,
    logged: u64,
    committed: u64,
}

/// Whether a group with these `others` can spare a copy.
///
/// A leader's copy may be ahead of its own disk. Only an entry that was committed without this replica
/// shows that a majority of the others have all earlier ones durably.
fn can_do_without<'a>(own: Progress, others: impl Iterator<Item = &'a Digest>) -> bool {
    let is_as_good =
        |it: &&Digest| is_voters_sound_copy(it) && !it.is_doubted && it.index >= own.applied;
    own.committed > own.logged && others.filter(is_as_good).count() >= 2
}

/// Whether another voter has a sound copy, which is `kept` if that is given, and reaches `index` durably.
pub(super) async fn has_replacement(
    node: &Node,
    group: GroupId,
    own: ReplicaId,
    kept: Option<CopyName>,
    index: u64,
) -> bool {
    let mut others = others(node, group, own);
    others.retain(|id| kept.is_none_or(|kept| kept.replica == id.0));
    let is_fit = |it: &&Digest| {
        is_voters_sound_copy(it) && !it.is_doubted && kept.is_none_or(|kept| kept.copy == it.copy)
    };
    let until = Instant::now() + LAG_TIMEOUT;
    loop {
        let described = join_all(others.iter().map(|&id| peers::describe(node, group, id))).await;
        match described.iter().flatten().filter(is_fit).map(durable_index).max() {
            Some(reached) if reached >= index => return true,
            Some(_) if Instant::now() < until => sleep(LAG_POLL).await,
            _ => return false,
        }
    }
}

/// The way out for a group whose last sound copy was lost before it could replace the others.
async fn reinstate(node: &Node, group: GroupId, own: &Applied) -> Result<(), Status> {
    if block_in_place(|| node.state.is_surrendered(group, own.copy)) {
        return Err(refusal(group, "this copy was deleted to make room on a full disk"));
    }
    let others = others(node, group, own.replica);
    let read = others.iter().map(|&id| compare::read(node, group, id, 0, Pace::Awaited));
    let can_replace = |it: &&Digest| is_voters_sound_copy(it) && it.index >= own.position.index;
    if let Some(sound) = join_all(read).await.iter().flatten().find(can_replace) {
        let holder = ReplicaId(sound.replica).node();
        return Err(refusal(group, &format!("node {holder} has a copy that is not condemned")));
    }
    let (lifted, is_lifted) = oneshot::channel();
    block_in_place(|| node.state.lift_verdict(group, own.copy, || _ = lifted.send(())));
    is_lifted.await.map_err(|_| Status::unavailable("the node is stopping"))
}

fn others(node: &Node, group: GroupId, own: ReplicaId) -> Vec<ReplicaId> {
    let view = node.view.load();
    let assignment = view.as_ref().and_then(|view| view.assignment(group));
    assignment.into_iter().flat_map(|it| it.replicas()).filter(|&id| id != own).collect()
}

/// How far the copy would come again after a crash, with no help.
fn durable_index(digest: &Digest) -> u64 {
    digest.index.saturating_sub(digest.unsynced)
}

fn is_voters_sound_copy(digest: &Digest) -> bool {
    digest.voters.contains(&digest.replica) && !digest.is_condemned && !digest.is_unreadable
}

fn refusal(group: GroupId, why: &str) -> Status {
    Status::failed_precondition(format!("group {group}: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_surrendered_only_beside_two_that_are_sound_and_as_far() {
        let copy =
            |replica| Digest { replica, index: 9, voters: vec![1, 2, 3], ..Digest::default() };
        let own = Progress { applied: 9, logged: 9, committed: 10 };
        let is_spared_with = |other| can_do_without(own, [copy(1), other].iter());
        assert!(is_spared_with(copy(2)));
        let unfit = [
            Digest::default(),
            Digest { index: 8, ..copy(2) },
            Digest { is_condemned: true, ..copy(2) },
            Digest { is_doubted: true, ..copy(2) },
            copy(4),
        ];
        assert!(!unfit.into_iter().any(is_spared_with));
    }

    #[test]
    fn a_copy_is_not_surrendered_while_its_log_may_be_all_that_makes_a_majority() {
        let copy =
            |replica| Digest { replica, index: 12, voters: vec![1, 2, 3], ..Digest::default() };
        let is_spared_with_log_to = |logged| {
            can_do_without(
                Progress { applied: 9, logged, committed: 12 },
                [copy(1), copy(2)].iter(),
            )
        };
        assert_eq!([11, 12, 13].map(is_spared_with_log_to), [true, false, false]);
    }
}
