//! Calls to the nodes that hold a group's replicas.

use crate::Node;
use parking_lot::Mutex;
use quillmark_client::NodeConnection;
use quillmark_coordinator::View;
use quillmark_model::{GroupId, NodeId, ReplicaId, World};
use quillmark_proto::{CopyReport, InspectCopyRequest, inspect_copy_request::Depth};
use quillmark_tls::Identity;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Response, Status};

/// A node of a large cluster shares groups with more nodes than it should stay connected to.
const MAX_CONNECTIONS: usize = 16;
const PRESENCE_POLL: Duration = Duration::from_millis(250);
/// For how long a reading that has begun outlasts a loss of touch. It may have taken hours.
pub(super) const GRACE: Duration = Duration::from_secs(5);
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(5);
/// That a node is heard on its link says nothing of this connection, which a firewall may have forgotten.
const PING_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Peers(Mutex<FxHashMap<NodeId, (Terms, NodeConnection)>>);

/// A connection is used only while these stay as they were when it was made.
#[derive(PartialEq)]
struct Terms {
    /// Of the certificates. Later ones may revoke its node.
    generation: Option<u64>,
    /// Another node may take it over, and would then answer.
    address: String,
}

/// Makes a call to the node of `replica`, and waits for as long as that is heard.
pub(crate) async fn ask<T, F: Future<Output = Result<Response<T>, Status>>>(
    node: &Node,
    replica: ReplicaId,
    call: impl FnOnce(NodeConnection) -> F,
) -> Option<T> {
    ask_with_grace(node, replica, Duration::ZERO, call).await
}

/// The same, but once begun it outlasts a silence of `grace`.
async fn ask_with_grace<T, F: Future<Output = Result<Response<T>, Status>>>(
    node: &Node,
    replica: ReplicaId,
    grace: Duration,
    call: impl FnOnce(NodeConnection) -> F,
) -> Option<T> {
    let is_heard = || node.view.load().as_ref().is_some_and(|view| view.hears(replica));
    let exchange = async { Some(call(connect(node, replica.node()).await?).await) };
    match while_heard(is_heard, grace, exchange).await {
        Some(Ok(response)) => return Some(response.into_inner()),
        Some(Err(status)) if status.code() == Code::FailedPrecondition => {}
        _ => drop(node.copies.peers.0.lock().remove(&replica.node())),
    }
    None
}

/// Makes a call to a node that need be no neighbour. Its connection is kept only if it answers.
pub(crate) async fn ask_node<T, F: Future<Output = Result<Response<T>, Status>>>(
    node: &Node,
    id: NodeId,
    call: impl FnOnce(NodeConnection) -> F,
) -> Option<T> {
    let (connection, connections) = (connect(node, id).await?, &node.copies.peers.0);
    let kept = connections.lock().remove_entry(&id);
    let response = call(connection).await.ok()?;
    connections.lock().extend(kept);
    Some(response.into_inner())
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
    let connections = &node.copies.peers.0;
    // Much is decided without a copy that is not described, so an old connection must not hide one.
    let tries = 1 + usize::from(connections.lock().contains_key(&replica.node()));
    for _ in 0..tries {
        let asked = ask(node, replica, |it| async move { it.admin().inspect_copy(request).await });
        match timeout(DESCRIPTION_TIMEOUT, asked).await {
            Ok(Some(report)) => return (report.replica == replica.0).then_some(report),
            Ok(None) => {}
            Err(_) => drop(connections.lock().remove(&replica.node())),
        }
    }
    None
}

/// Has the node of `replica` prove its copy, however long that takes.
pub(super) async fn prove(node: &Node, group: GroupId, replica: ReplicaId) -> Option<CopyReport> {
    let request = InspectCopyRequest { group, depth: Depth::Prove.into() };
    ask_with_grace(node, replica, GRACE, |it| async move { it.admin().inspect_copy(request).await })
        .await
}

async fn connect(node: &Node, id: NodeId) -> Option<NodeConnection> {
    let connections = &node.copies.peers.0;
    let generation = node.identity.as_ref().map(Identity::generation);
    let terms = Terms { generation, address: node.client_address(id)? };
    if let Some((_, connection)) = connections.lock().get(&id).filter(|it| it.0 == terms) {
        return Some(connection.clone());
    }
    let tls = node.identity.as_ref().map(Identity::credentials);
    let opened =
        NodeConnection::open_pinged(&terms.address, tls.as_ref(), PING_TIMEOUT).await.ok()?;
    let opened = opened.only_in(&node.cluster_name()).only_to(id);
    let mut connections = connections.lock();
    if connections.len() >= MAX_CONNECTIONS {
        connections.clear();
    }
    connections.insert(id, (terms, opened.clone()));
    Some(opened)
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
