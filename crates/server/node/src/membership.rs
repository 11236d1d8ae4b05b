//! Confirms through the group's leader that this node's replica is still a member.
//!
//! A process that a clone or a wrong `cluster destroyed` has spoken for believes its map, and for a
//! while its failure detector too. A read's majority rests on neither.

use crate::{Node, path::Waiter, peer_port};
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use quillmark_model::{Data, GroupId, NodeId, World};
use quillmark_proto::{ReadMembershipReply, ReadMembershipRequest, Reply, WantedGroup};
use std::time::Duration;
use tokio::{
    sync::oneshot,
    task::block_in_place,
    time::{sleep, timeout},
};

/// Long enough for an election, or for a read to wait its turn in a saturated group.
const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);

/// Whether the group's leader counted this node's replica at some moment after this was called.
/// The group's ledger time has then reached `through`. A replica that is cut off from its leader cannot
/// catch up, so it says no at once, and its caller has time for another.
pub(crate) async fn confirm(node: &Node, group: GroupId, through: u64) -> bool {
    let Some(own) = node.view.load().as_ref().and_then(|view| view.own_replica(group)) else {
        return false;
    };
    let confirmed = async {
        loop {
            match read(node, ReadMembershipRequest { group, through }).await {
                Some((leader, reply)) => {
                    return reply.replicas.contains(&own.0) && !node.has_lost(leader);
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
        is_member = timeout(TIMEOUT, confirmed) => is_member.unwrap_or(false),
        () = withheld => false,
    }
}

/// What a copy must have reached to hold all that the group's leader has answered by now.
pub(crate) async fn barrier(node: &Node, group: GroupId) -> Option<WantedGroup> {
    let (_, reply) = read(node, ReadMembershipRequest { group, through: 0 }).await?;
    Some(WantedGroup { group, min_version: reply.version?, min_time: reply.time, ..<_>::default() })
}

/// The node that leads the group, and what it says of the replicas.
async fn read(
    node: &Node,
    request: ReadMembershipRequest,
) -> Option<(NodeId, ReadMembershipReply)> {
    if let Some(reply) = read_here(node, request).await {
        return Some((node.settings.id, reply));
    }
    let (view, group) = (node.view.load_full()?, request.group);
    let others = view.assignment(group)?.replicas().filter(|id| id.node() != node.settings.id);
    let ask = |id| async move { Some((id, peer_port::ask(node, id, request, TIMEOUT).await?)) };
    let answers: FuturesUnordered<_> = others.map(|id| ask(id.node())).collect();
    answers.filter_map(ready).next().await
}

/// The group's replicas, if this node leads it. Once a read has been answered, its replica knows all
/// that was committed before that read.
pub(crate) async fn read_here(
    node: &Node,
    ReadMembershipRequest { group, through }: ReadMembershipRequest,
) -> Option<ReadMembershipReply> {
    if group >= node.settings.cluster.groups {
        return None;
    }
    // It is not worth waiting for the disk, since a group whose head is only there is seldom past the time.
    let stored = (through > 0 && node.state.engine().has_head_in_memory(group))
        .then(|| node.state.applied(group))
        .flatten();
    let deadline = node.agreed_unix_micros() + TIMEOUT.as_micros() as u64;
    let (sender, answer) = oneshot::channel::<Reply>();
    let waiter = Waiter::Local(Box::new(|reply| _ = sender.send(reply)));
    quillmark_runtime::cuts::barrier(node, (group, stored.as_ref()), through, deadline, waiter);
    let reply = timeout(TIMEOUT, answer).await.ok()?.ok()?;
    if reply.refusal().is_some() {
        return None;
    }
    let summary = node.replicas.inspect(group, |replica| replica.summary())??;
    let replicas = summary.committed.members().map(|id| id.0).collect();
    let (version, time) = if through == 0 { (Some(reply.version), reply.time) } else { (None, 0) };
    Some(ReadMembershipReply { replicas, version, time })
}
