//! Whether this node's replica still belongs to its group, by the group's own word.
//!
//! A process that a clone or a wrong `cluster destroyed` has spoken for believes its map, and for a
//! while its failure detector too. A read's majority rests on neither.

use crate::{Node, path::Waiter, scrub::peers};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use quillmark_backup::Leader;
use quillmark_client::Op;
use quillmark_ledger::revision;
use quillmark_model::{Data, GroupId, World};
use quillmark_proto::{
    Progress, ReadMembershipReply, ReadMembershipRequest, Reply, Request, Revision,
};
use std::time::Duration;
use tokio::{
    sync::oneshot,
    task::{block_in_place, spawn_blocking},
    time::{sleep, timeout},
};

/// Long enough for an election, or for a read to wait its turn in a saturated group.
const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);
const STORE_POLL: Duration = Duration::from_millis(1);

/// The group's leader, if it counted this node's replica at some moment after this was called.
pub(crate) async fn confirm(node: &Node, group: GroupId) -> Option<Leader> {
    let own = node.view.load().as_ref().and_then(|view| view.own_replica(group))?;
    let confirmed = async {
        loop {
            match read(node, group).await {
                Some(ReadMembershipReply { replicas, progress }) => {
                    let is_here = progress.is_some_and(|it| it.node == node.settings.id);
                    return replicas.contains(&own.0).then_some(Leader { progress, is_here });
                }
                None => sleep(PAUSE).await,
            }
        }
    };
    // A copy that could not be shown anyway need not keep its caller waiting.
    let withheld = async {
        let may_show =
            || node.state.applied(group).is_some_and(|it| node.may_show(group, &it).is_ok());
        sleep(PAUSE).await;
        while block_in_place(may_show) {
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        leader = timeout(TIMEOUT, confirmed) => leader.ok().flatten(),
        () = withheld => None,
    }
}

/// The group's replicas, from whichever of them leads.
async fn read(node: &Node, group: GroupId) -> Option<ReadMembershipReply> {
    if let Some(reply) = read_here(node, group).await {
        return Some(reply);
    }
    let (view, request) = (node.view.load_full()?, ReadMembershipRequest { group });
    let others = view.assignment(group)?.replicas().filter(|id| id.node() != node.settings.id);
    let ask = |id| {
        peers::ask(node, id, move |it| async move { it.admin().read_membership(request).await })
    };
    let answers: FuturesUnordered<_> = others.map(ask).collect();
    answers.filter_map(ready).next().await
}

/// The group's replicas, if this node leads it. Once a read has been answered, its replica knows all
/// that was committed before that read.
pub(crate) async fn read_here(node: &Node, group: GroupId) -> Option<ReadMembershipReply> {
    if group >= node.settings.cluster.groups {
        return None;
    }
    let request = Request {
        account: "membership".into(),
        ops: vec![Op::get("barrier")],
        deadline_unix_micros: node.agreed_unix_micros() + TIMEOUT.as_micros() as u64,
        ..Request::default()
    };
    let (sender, answer) = oneshot::channel::<Reply>();
    let waiter = Waiter::Local(Box::new(|reply| _ = sender.send(reply)));
    quillmark_wiring::submit(node, [(group, request, waiter)]);
    let reply = timeout(TIMEOUT, answer).await.ok()?.ok()?;
    if reply.refusal().is_some() {
        return None;
    }
    let summary = node.replicas.inspect(group, |replica| replica.summary())??;
    let replicas = summary.committed.members().map(|id| id.0).collect();
    let progress = timeout(TIMEOUT, progress(node, group, reply.version)).await.ok()??;
    Some(ReadMembershipReply { replicas, progress: Some(progress) })
}

/// That of this node's copy, once it has `min_version`. Replies leave just before their changes are stored.
async fn progress(node: &Node, group: GroupId, min_version: u64) -> Option<Progress> {
    loop {
        let state = node.state.clone();
        let applied = spawn_blocking(move || state.applied(group)).await.ok()??;
        let Revision { version, changed_unix_micros, .. } = revision(&applied.summary)?;
        if version >= min_version {
            let index = applied.position.index;
            return Some(Progress { node: node.settings.id, index, version, changed_unix_micros });
        }
        sleep(STORE_POLL).await;
    }
}
