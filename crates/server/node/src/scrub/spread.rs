//! Whether this node's copy may be sent in place of another's.
//!
//! The new copy inherits any damage, and takes the place of one that may be the last without it. One
//! sound copy is not enough, since nothing can be compared with it once it lags or is lost. So this
//! copy must first equal the one that leaves, or that of a voter that stays: the *reference*.
//!
//! The reference is read if the other lags, is lost or is condemned. It is also preferred if it and this
//! copy are independent, which spares a node that is being drained.
//!
//! If no other copy can be read, the snapshot goes all the same, with [a caveat](super::caveats).

use super::{
    caveats::{Testimony, is_witness, strike, weigh},
    compare::{compare, conclude, read, report_dispute},
    digest::Pace,
    peers::{self, is_gone, is_written_off},
    retirement::retires_shelved_copy,
    verdict::{CopyName, Verdict, agreed_in, is_independent, name_of},
};
use crate::Node;
use futures::future::join_all;
use parking_lot::Mutex;
use quillmark_model::{CopyId, Data, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_proto::Digest;
use quillmark_replica::SnapshotOrder;
use rustc_hash::FxHashMap;
use std::{sync::Arc, time::Duration};
use tokio::{task::block_in_place, time::Instant};

/// The same copies are not read again for so long, though their leader keeps asking.
const RECHECK_INTERVAL: Duration = Duration::from_secs(60);

/// What has been done about a snapshot that may go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Check {
    /// This copy was found equal to another.
    Equal,
    /// It takes the place of no other copy.
    Needless,
    /// No other copy could be read.
    Impossible,
}

type Outcome = Result<Check, &'static str>;
const DIFFERS: Outcome = Err("another voter's copy differs from this one");
const SHELVED: Outcome = Err("a node that is being retired may keep a shelved copy");

/// A group's copies, the replica for whose snapshot they were compared, what came of it, and when.
type Finding = (Vec<CopyName>, ReplicaId, Outcome, Instant);

/// For each group whose snapshot is likely to be ordered again.
#[derive(Default)]
pub(super) struct Findings(Mutex<FxHashMap<GroupId, Finding>>);

impl Findings {
    fn note(&self, group: GroupId, copies: Vec<CopyName>, to: ReplicaId, outcome: Outcome) {
        self.0.lock().insert(group, (copies, to, outcome, Instant::now()));
    }

    /// A snapshot for another replica takes the place of another copy, so only a difference holds for all.
    fn recent(&self, group: GroupId, copies: &[CopyName], to: ReplicaId) -> Option<Outcome> {
        let (mut findings, now) = (self.0.lock(), Instant::now());
        findings.retain(|_, (.., at)| now - *at < RECHECK_INTERVAL);
        let (known, target, outcome, _) = findings.get(&group)?;
        (known == copies && (*target == to || outcome.is_err())).then_some(*outcome)
    }
}

/// Says why `order` must wait, if it must.
pub(crate) async fn check(node: &Arc<Node>, group: GroupId, order: SnapshotOrder) -> Outcome {
    let view = node.view.load_full().ok_or("there is no map")?;
    let applied = block_in_place(|| node.state.applied(group)).ok_or("it has no copy")?;
    let membership = applied.membership;
    let wanted = &view.assignment(group).ok_or("there is no such group")?.wanted;
    let voters: Vec<_> = membership.members().filter(|&id| membership.votes(id)).collect();
    let is_move = !voters.contains(&order.to);
    let is_lost = |id| id == order.to || is_move && id != order.from && !wanted.contains(&id);
    let lost: Vec<_> = voters.iter().copied().filter(|&id| is_lost(id)).collect();
    let retires_shelf =
        async || is_move && retires_shelved_copy(node, &view, group, applied.copy, &voters).await;
    // An urgent one is for a group that has no other voter at hand.
    if order.is_urgent {
        return Ok(Check::Impossible);
    } else if retires_shelf().await {
        return SHELVED;
    } else if lost.is_empty() {
        return Ok(Check::Needless);
    }

    let described = join_all(voters.iter().map(|&id| peers::describe(node, group, id))).await;
    let described: Vec<Digest> = described.into_iter().flatten().collect();
    let agreed = agreed_in(&described);
    let (condemned, sound): (Vec<_>, Vec<_>) = described.iter().partition(|it| it.is_condemned);
    let lasting = || sound.iter().filter(|it| !is_lost(ReplicaId(it.replica)));
    // This copy is described by way of the client port too, which may fail.
    let own: Vec<_> = node.state.caveats(group, applied.copy).iter().map(|it| it.id).collect();
    let is_last_witness = |id: ReplicaId| {
        let leaving = sound.iter().find(|it| it.replica == id.0);
        let is_borne_by_all = |caveat| lasting().all(|it| it.caveats.contains(caveat));
        let lacks = |caveat| leaving.is_none_or(|it| !it.caveats.contains(caveat));
        lasting().flat_map(|it| &it.caveats).chain(&own).any(|it| is_borne_by_all(it) && lacks(it))
    };
    // The metadata group is moved when a member is in trouble, and so can wait for none.
    let is_awaited = |&id: &ReplicaId| {
        is_move
            && group != METADATA_GROUP
            && (!is_written_off(&view, group, id) || is_last_witness(id) && !is_gone(&view, id))
            && condemned.iter().all(|it| it.replica != id.0)
    };
    let awaited: Vec<_> = lost.iter().copied().filter(is_awaited).collect();
    let has_independent_reference =
        awaited == lost && lasting().filter(|it| is_independent(it, &agreed)).count() >= 2;

    let names: Vec<_> = sound.iter().copied().map(name_of).collect();
    if let Some(outcome) = node.scrubber.findings.recent(group, &names, order.to) {
        return outcome;
    }
    let reference = lasting()
        .filter(|it| it.replica != order.from.0)
        .max_by_key(|it| (it.index, is_independent(it, &agreed)))
        .map(|it| ReplicaId(it.replica));
    let is_full = |id: ReplicaId| view.presence(id).is_some_and(|it| it.is_disk_full);
    let witnesses = sound.iter().map(|it| ReplicaId(it.replica));
    let witnesses: Vec<_> = witnesses.filter(|&id| is_move && is_last_witness(id)).collect();
    let (first, second) = match has_independent_reference {
        _ if !witnesses.is_empty() => (&witnesses[..], reference.as_slice()),
        true => (reference.as_slice(), &awaited[..]),
        false => (&awaited[..], reference.as_slice()),
    };
    // A node with a full disk may never catch up, and moves are what make room on it. But a last
    // witness need not catch up, and nothing could take its place.
    let must_wait = !has_independent_reference && !awaited.iter().all(|&id| is_full(id))
        || awaited.iter().any(|&id| is_last_witness(id));
    let mut likeness = liken(node, group, order.from, first).await;
    if let (Likeness::Unknown, &[witness]) = (&likeness, &witnesses[..]) {
        likeness = liken_to_caveats(node, group, applied.copy, witness).await;
    }
    let likeness = match likeness {
        Likeness::Unknown if must_wait => return Err("the copy that leaves cannot be compared"),
        Likeness::Unknown | Likeness::Unreadable => liken(node, group, order.from, second).await,
        known => known,
    };
    let check = if matches!(likeness, Likeness::Equal) { Check::Equal } else { Check::Impossible };
    let Likeness::Different(digests) = likeness else {
        // The comparison may have waited for the very snapshot that shelved a copy.
        if retires_shelf().await {
            return SHELVED;
        } else if is_full(order.to) {
            node.scrubber.findings.note(group, names, order.to, Ok(check));
        }
        return Ok(check);
    };
    node.scrubber.findings.note(group, names, order.to, DIFFERS);
    let all = sound.iter().map(|it| ReplicaId(it.replica)).filter(|&id| id != order.to);
    raise(node, group, &Vec::from_iter(all), &digests).await;
    DIFFERS
}

/// Follows up some `digests` that differ, by comparing `all` the copies that can be.
pub(super) async fn raise(node: &Arc<Node>, group: GroupId, all: &[ReplicaId], digests: &[Digest]) {
    match compare(node, group, all, Pace::Awaited).await {
        Some((Verdict::Sound, _)) | None => report_dispute(node, group, digests),
        Some((verdict, digests)) => conclude(node, group, &verdict, &digests),
    }
}

/// How some other copies compare with this node's.
pub(super) enum Likeness {
    Equal,
    /// Or this node's cannot be read.
    Different(Vec<Digest>),
    /// Some of them are, and the rest are equal.
    Unreadable,
    Unknown,
}

/// Compares a `witness` that lags with a checksum of the `own` copy's caveats, if it stands at one.
///
/// That tells nothing of the own copy as it is now. So if it is equal, the caveats are struck and the
/// answer is still `Unknown`. The next order then finds no last witness.
async fn liken_to_caveats(
    node: &Node,
    group: GroupId,
    own: CopyId,
    witness: ReplicaId,
) -> Likeness {
    let Some(described) = peers::describe(node, group, witness).await else {
        return Likeness::Unknown;
    };
    let mut caveats = node.state.caveats(group, own);
    caveats.retain(|it| is_witness(&described, it));
    let mut positions = caveats.iter().flat_map(|it| &it.checksums).map(|it| it.0);
    if let Some(position) = positions.find(|it| it.index == described.index)
        && let Some(digest) = read(node, group, witness, position.index, Pace::Awaited).await
        && (digest.copy, digest.index) == (described.copy, position.index)
        && let Ok(sum) = digest.checksum[..].try_into()
    {
        match weigh((position, u128::from_le_bytes(sum)), &caveats) {
            Testimony::Equal(ids) => strike(node, group, own, |it| ids.contains(&it.id)),
            Testimony::Different => return Likeness::Different(vec![digest]),
            Testimony::None => {}
        }
    }
    Likeness::Unknown
}

pub(super) async fn liken(
    node: &Node,
    group: GroupId,
    own: ReplicaId,
    others: &[ReplicaId],
) -> Likeness {
    if others.is_empty() {
        return Likeness::Unknown;
    }
    match compare(node, group, &[others, &[own]].concat(), Pace::Awaited).await {
        Some((Verdict::Sound, _)) => Likeness::Equal,
        Some((Verdict::Damaged(odd), _)) if !odd.contains(&own) => Likeness::Unreadable,
        Some((_, digests)) => Likeness::Different(digests),
        None => Likeness::Unknown,
    }
}
