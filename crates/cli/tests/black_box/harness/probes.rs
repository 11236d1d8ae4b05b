//! Asking single nodes, around the client's routing and retries.

use super::{Cluster, GROUPS, POLL_INTERVAL, TIMEOUT, find, until};
use futures::{StreamExt, stream};
use quillmark_client::NodeConnection;
use quillmark_proto::{replica_status::Role, *};
use std::collections::BTreeSet;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tonic::Status;

/// Sends one request on a stream of its own.
pub(crate) async fn pipeline(node: &NodeConnection, request: Request) -> Result<Reply, Status> {
    let batches = stream::iter([RequestBatch { requests: vec![request] }]).chain(stream::pending());
    let mut replies = node.ledger().pipeline(batches).await?.into_inner();
    let batch = tokio::time::timeout(TIMEOUT, replies.message()).await.expect("no reply")?;
    Ok(batch.ok_or(Status::unavailable("the stream ended"))?.replies.remove(0))
}

/// The code and the body of the answer to a plain HTTP request.
pub(crate) async fn http_get(address: &str, path: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.to_owned())
}

/// A move with an id of its own.
#[derive(Clone)]
pub(crate) struct Move(pub(crate) MoveRequest);

impl Move {
    pub(crate) fn new(groups: &[u64], from: u32, to: u32) -> Move {
        let move_id = rand::random::<[u8; 16]>().to_vec().into();
        Move(MoveRequest { groups: groups.into(), from, to, move_id, ..Default::default() })
    }

    /// Asks `node` once, and checks that a stream that ends well has reported just these groups.
    pub(crate) async fn ask(self, node: NodeConnection) -> Result<(), Status> {
        let mut reports = node.cluster().r#move(self.0.clone()).await?.into_inner();
        let mut removed = BTreeSet::new();
        while let Some(report) = reports.message().await? {
            removed.extend(report.groups);
        }
        assert_eq!(removed, self.0.groups.into_iter().collect());
        Ok(())
    }

    /// Asks `node` for a move of one group, and returns the id that it reports.
    pub(crate) async fn removed_id(&self, node: NodeConnection) -> u64 {
        let mut reports = node.cluster().r#move(self.0.clone()).await.unwrap().into_inner();
        let report = reports.message().await.unwrap().unwrap();
        assert_eq!((report.groups, report.replicas.len()), (self.0.groups.clone(), 1));
        report.replicas[0]
    }

    /// Asks `node` until it has acknowledged every removal. The metadata group may be electing a leader.
    pub(crate) async fn insist(self, node: NodeConnection) {
        while let Err(status) = self.clone().ask(node.clone()).await {
            assert_eq!(status.code(), tonic::Code::Unavailable, "{status}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn finish(&self, cluster: &Cluster) {
        let asking = self.clone().insist(cluster.connect(cluster.nodes.running()[0]).await);
        tokio::time::timeout(TIMEOUT, asking).await.expect("the move was never acknowledged");
    }
}

impl Cluster {
    pub(crate) async fn connect(&self, node: u32) -> NodeConnection {
        NodeConnection::open(&self.address(node), self.tls.as_ref()).await.unwrap()
    }

    pub(crate) async fn status(&self, node: u32, groups: &[u64]) -> NodeStatus {
        let request = GetStatusRequest { groups: groups.into() };
        self.connect(node).await.cluster().get_status(request).await.unwrap().into_inner()
    }

    pub(crate) async fn inspect(&self, node: u32) -> Inspection {
        self.connect(node).await.admin().inspect(InspectRequest {}).await.unwrap().into_inner()
    }

    pub(crate) async fn map(&self, node: u32) -> ClusterMap {
        self.connect(node)
            .await
            .cluster()
            .get_map(GetMapRequest::default())
            .await
            .unwrap()
            .into_inner()
    }

    pub(crate) async fn http_get(&self, node: u32, path: &str) -> (u16, String) {
        http_get(&self.address(node), path).await
    }

    pub(crate) async fn role(&self, node: u32, group: u64) -> Role {
        self.status(node, &[group]).await.described[0].role()
    }

    /// Waits until `node` votes in `groups` groups. It may restart itself meanwhile.
    pub(crate) async fn await_votes(&self, node: u32, groups: u64) {
        let votes = async || {
            let connection = NodeConnection::open(&self.address(node), None).await.ok()?;
            let request = GetStatusRequest { groups: (0..GROUPS).collect() };
            let status = connection.cluster().get_status(request).await.ok()?.into_inner();
            let roles = status.described.iter().map(ReplicaStatus::role);
            let votes = roles.filter(|role| matches!(role, Role::Follower | Role::Leader)).count();
            (status.ready && status.waiting.is_empty()).then_some(votes as u64)
        };
        let what = format!("node {node} votes in {groups} groups");
        until(&what, async || votes().await == Some(groups)).await;
    }

    pub(crate) async fn await_leader(&self, node: u32, group: u64) {
        let what = format!("node {node} leads group {group}");
        until(&what, async || self.role(node, group).await == Role::Leader).await;
    }

    /// Sends `request` to `node` alone, until that node gives an answer that is not a refusal.
    pub(crate) async fn served_by(&self, node: u32, request: Request) -> Reply {
        let connection = self.connect(node).await;
        find(&format!("node {node} serves the request"), async || {
            pipeline(&connection, request.clone()).await.ok().filter(|it| it.refusal().is_none())
        })
        .await
    }

    /// The groups bootstrapped on nodes 1, 2 and 3. In a larger cluster they can move to node 4.
    pub(crate) fn groups_on_first_three(&self) -> Vec<u64> {
        let map = self.client.map();
        (0..GROUPS).filter(|&group| map.nodes_of(group).iter().all(|&node| node <= 3)).collect()
    }

    /// One of those that prefers `leader`.
    pub(crate) fn group_led_by(&self, leader: u32) -> u64 {
        let (map, groups) = (self.client.map(), self.groups_on_first_three());
        groups.into_iter().find(|&group| map.nodes_of(group)[0] == leader).unwrap()
    }
}
