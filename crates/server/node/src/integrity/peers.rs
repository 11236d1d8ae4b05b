//! Calls to the nodes that hold a group's replicas.

use crate::Node;
use quillmark_control::View;
use quillmark_gateway::Question;
use quillmark_model::{GroupId, ReplicaId, World};
use quillmark_proto::{CopyReport, InspectCopyRequest, inspect_copy_request::Depth};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PRESENCE_POLL: Duration = Duration::from_millis(250);
/// For how long a reading that has begun outlasts a loss of touch. It may have taken hours.
pub(super) const GRACE: Duration = Duration::from_secs(5);
/// Much is decided without a copy that is not described.
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes a call to the node of `replica`, and waits for as long as that is heard.
pub(crate) async fn ask<Q: Question>(
    node: &Node,
    replica: ReplicaId,
    question: Q,
) -> Option<Q::Answer> {
    ask_with_grace(node, replica, Duration::ZERO, question).await
}

/// The same, but once begun it outlasts a silence of `grace`.
async fn ask_with_grace<Q: Question>(
    node: &Node,
    replica: ReplicaId,
    grace: Duration,
    question: Q,
) -> Option<Q::Answer> {
    let is_heard = || node.view.load().as_ref().is_some_and(|view| view.hears(replica));
    while_heard(is_heard, grace, node.calls().ask(replica.node(), question, Duration::MAX)).await
}

pub(super) async fn while_heard<T>(
    is_heard: impl Fn() -> bool,
    grace: Duration,
    exchange: impl Future<Output = Option<T>>,
) -> Option<T> {
    let absence = async move {
        let mut until = Instant::now();
        loop {
            if is_heard() {
                until = Instant::now() + grace;
            } else if Instant::now() >= until {
                return;
            }
            sleep(PRESENCE_POLL).await;
        }
    };
    tokio::select! {
        biased;
        () = absence => None,
        answer = exchange => answer,
    }
}

/// How the copy of `replica` stands, if its node says. It is not read.
pub(super) async fn describe(
    node: &Node,
    group: GroupId,
    replica: ReplicaId,
) -> Option<CopyReport> {
    let request = InspectCopyRequest { group, depth: Depth::Describe.into() };
    let report = timeout(DESCRIPTION_TIMEOUT, ask(node, replica, request)).await.ok()??;
    (report.replica == replica.0).then_some(report)
}

/// Has the node of `replica` verify its copy, however long that takes.
pub(super) async fn prove(node: &Node, group: GroupId, replica: ReplicaId) -> Option<CopyReport> {
    let request = InspectCopyRequest { group, depth: Depth::Prove.into() };
    ask_with_grace(node, replica, GRACE, request).await
}

/// Whether the copy of `replica` is not expected back at all. One on a node that is being retired may still be.
pub(super) fn is_gone(view: &View, replica: ReplicaId) -> bool {
    let (Some(disk), Some(record)) = (view.map().disk_of(replica), view.map().node(replica.node()))
    else {
        return true;
    };
    let is_replaced = record.disk() != disk.id;
    view.presence(replica).is_none() && (view.is_destroyed(disk) || is_replaced || record.is_gone())
}

pub(super) fn is_destroyed(view: &View, replica: ReplicaId) -> bool {
    view.map().disk_of(replica).is_none_or(|disk| view.is_destroyed(disk))
}
