//! Asking a group's nodes for their digests.

use super::{
    caveats,
    digest::{GRACE, Pace},
    gather::gather,
    peers,
    verdict::{Verdict, agreed_in, judge, name_of},
};
use crate::Node;
use quillmark_model::{Data, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_proto::{CondemnRequest, CopyName, Digest, ExamineCopyRequest, GetDigestRequest};
use quillmark_wiring::snapshots::announce_commit;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::oneshot,
    task::block_in_place,
    time::{Instant, sleep, timeout},
};

const TRIES: u32 = 8;
/// How long a verdict is repeated to a node that does not confirm it. This outlasts a reboot.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(600);
const VERDICT_INTERVAL: Duration = Duration::from_secs(1);
/// A damaged copy is not left in service for the sake of a flush that takes longer.
const FLUSH_PATIENCE: Duration = Duration::from_secs(5);

/// The group's replicas, if it is not moving and is this node's to compare.
pub(super) fn replicas_if_ours(node: &Node, group: GroupId) -> Option<Vec<ReplicaId>> {
    let view = node.view.load();
    let assignment = view.as_ref()?.assignment(group).filter(|it| it.moving.is_none())?;
    (assignment.wanted.last()?.node() == node.settings.id).then(|| assignment.wanted.to_vec())
}

/// Compares the copies of all the group's voters, and acts on what it finds.
pub(super) async fn scrub(node: &Arc<Node>, group: GroupId, voters: &[ReplicaId], pace: Pace) {
    // A group that was never written to has nothing to lose.
    if block_in_place(|| node.state.applied(group)).is_none() {
        return;
    }
    match compare(node, group, voters, pace).await {
        Some((verdict, digests)) => conclude(node, group, &verdict, &digests),
        None => node.metrics.scrub.skipped.add(1),
    }
}

/// Acts on a comparison of the copies of all the group's voters.
pub(super) fn conclude(node: &Arc<Node>, group: GroupId, verdict: &Verdict, digests: &[Digest]) {
    match verdict {
        Verdict::Retry { .. } => return,
        Verdict::Sound => {
            let copies: Vec<_> = digests.iter().map(name_of).collect();
            block_in_place(|| node.state.note_agreed_copies(group, &copies));
        }
        Verdict::Disputed => report_dispute(node, group, digests),
        Verdict::Damaged(replicas) => {
            let (damaged, sound): (Vec<_>, Vec<_>) =
                digests.iter().partition(|it| replicas.contains(&ReplicaId(it.replica)));
            let kept = sound.first().map(|it| CopyName { replica: it.replica, copy: it.copy });
            for &Digest { replica, copy, .. } in damaged {
                let request =
                    CondemnRequest { group, replica, copy: Some(copy), kept, ..<_>::default() };
                tokio::spawn(deliver(node.clone(), request));
            }
        }
    }
    node.metrics.scrub.compared.add(u64::from(group != METADATA_GROUP));
}

pub(super) fn report_dispute(node: &Node, group: GroupId, digests: &[Digest]) {
    node.metrics.scrub.disputed.add(1);
    let copies = digests.iter().map(describe).collect::<Vec<_>>().join(", ");
    tracing::error!(group, copies, "the copies differ, and it is not sure which is sound");
}

/// Repeats a verdict until its node has stored it. If that never happens, the next pass finds the
/// copy again.
async fn deliver(node: Arc<Node>, request: CondemnRequest) {
    let (group, replica) = (request.group, ReplicaId(request.replica));
    let holder = replica.node();
    tracing::error!(group, node = holder, "a copy is unreadable, or differs from the other two");
    // The verdict may rest on this node's record of agreed copies, and a crash may call for it again.
    let (flushed, is_flushed) = oneshot::channel();
    node.state.after_flush(Duration::ZERO, || _ = flushed.send(()));
    _ = timeout(FLUSH_PATIENCE, is_flushed).await;
    let until = Instant::now() + VERDICT_TIMEOUT;
    while Instant::now() < until && node.are_mapped(group, &[replica]) {
        let asked =
            peers::ask(&node, replica, |it| async move { it.admin().condemn(request).await });
        if let Ok(Some(_)) = timeout(VERDICT_TIMEOUT, asked).await {
            return;
        }
        sleep(VERDICT_INTERVAL).await;
    }
}

/// `None` if the copies could not all be read at one position.
pub(super) async fn compare(
    node: &Node,
    group: GroupId,
    replicas: &[ReplicaId],
    pace: Pace,
) -> Option<(Verdict, Vec<Digest>)> {
    let view = node.view.load_full()?;
    replicas.iter().try_for_each(|&it| view.presence(it).map(drop))?;
    let mut index = block_in_place(|| node.state.applied(group))?.position.index;
    for caution in 0..TRIES {
        if pace == Pace::Awaited {
            // While a learner lags, a voter that answered late is not otherwise told.
            announce_commit(node, group);
        }
        let readings = replicas.iter().map(|&replica| read(node, group, replica, index, pace));
        let digests = gather(readings, index, pace).await;
        let digests = digests.filter(|all| all.iter().all(|it| !it.is_condemned))?;
        match judge(&digests, &agreed_in(&digests), index, caution) {
            // A copy stands still, and has been waited for.
            Verdict::Retry { index: next } if next == index && pace == Pace::Awaited => break,
            Verdict::Retry { index: next } => index = next,
            Verdict::Sound => {
                caveats::note_equal(node, group, &digests);
                return Some((Verdict::Sound, digests));
            }
            verdict => return Some((verdict, digests)),
        }
    }
    None
}

/// The copy of `replica` at `index`. At [`Pace::Awaited`], 0 stands for wherever it is.
pub(super) async fn read(
    node: &Node,
    group: GroupId,
    replica: ReplicaId,
    index: u64,
    pace: Pace,
) -> Option<Digest> {
    let asked = peers::ask_with_grace(node, replica, GRACE, |it| async move {
        match pace {
            Pace::Scrubbing => it.admin().get_digest(GetDigestRequest { group, index }).await,
            Pace::Awaited => {
                it.admin().examine_copy(ExamineCopyRequest { group, index: Some(index) }).await
            }
        }
    });
    asked.await.filter(|it| it.replica == replica.0)
}

fn describe(digest: &Digest) -> String {
    let node = ReplicaId(digest.replica).node();
    match digest.checksum.first_chunk() {
        Some(&start) => format!("node {node} has {:08x}", u32::from_be_bytes(start)),
        None => format!("node {node} cannot read its own"),
    }
}
