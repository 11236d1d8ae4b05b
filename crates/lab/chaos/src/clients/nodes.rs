//! Connections to the nodes' client ports.

use super::pipeline::Pipeline;
use anyhow::Result;
use parking_lot::RwLock;
use quillmark_proto::{ClusterMap, GetMapRequest, GetStatusRequest, InspectRequest};
use quillmark_proto::{Inspection, NodeStatus};
use quillmark_proto::{admin_client::AdminClient, cluster_client::ClusterClient};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status};

const CONNECT_LIMIT: Duration = Duration::from_secs(1);
pub(crate) const CALL_LIMIT: Duration = Duration::from_secs(2);
/// A machine that loses power closes nothing, so silence must end a connection. This outlasts
/// most pauses, since what a node answers on waking is of particular interest.
const SILENCE_LIMIT: Duration = Duration::from_secs(6);

/// One node, as a client sees it.
pub(crate) struct Node {
    address: String,
    pub(super) channel: Channel,
    pub(super) pipeline: Pipeline,
}

impl Node {
    pub(crate) fn at(address: &str) -> Result<Node> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?
            // Some of its writes have no id, and no proxy repeats them.
            .http2_max_header_list_size(quillmark_proto::DIRECT_MARK)
            .connect_timeout(CONNECT_LIMIT)
            .http2_keep_alive_interval(CONNECT_LIMIT)
            .keep_alive_timeout(SILENCE_LIMIT);
        Ok(Node {
            address: address.into(),
            channel: endpoint.connect_lazy(),
            pipeline: Pipeline::open(endpoint),
        })
    }

    pub(crate) fn admin(&self) -> AdminClient<Channel> {
        AdminClient::new(self.channel.clone())
    }

    pub(crate) fn cluster(&self) -> ClusterClient<Channel> {
        ClusterClient::new(self.channel.clone()).max_decoding_message_size(usize::MAX)
    }

    pub(crate) async fn status(&self, groups: Vec<u64>) -> Result<NodeStatus, Status> {
        briefly(self.cluster().get_status(GetStatusRequest { groups })).await
    }

    pub(crate) async fn map(&self) -> Result<ClusterMap, Status> {
        briefly(self.cluster().get_map(GetMapRequest::default())).await
    }

    pub(crate) async fn inspect(&self) -> Result<Inspection, Status> {
        briefly(self.admin().inspect(InspectRequest {})).await
    }
}

/// Gives up on a call that a paused or vanished node would never answer.
pub(crate) async fn briefly<T>(
    call: impl Future<Output = Result<Response<T>, Status>>,
) -> Result<T, Status> {
    let response = tokio::time::timeout(CALL_LIMIT, call).await;
    Ok(response.map_err(|_| Status::deadline_exceeded("no answer"))??.into_inner())
}

/// Every node that has been heard of, by id.
#[derive(Default)]
pub(crate) struct Nodes(RwLock<BTreeMap<u32, Arc<Node>>>);

impl Nodes {
    pub(crate) fn insert(&self, id: u32, node: Node) {
        self.0.write().insert(id, Arc::new(node));
    }

    /// Adds the nodes of `map` that are new. The others keep the address they are known by.
    pub(crate) fn learn(&self, map: &ClusterMap) {
        for entry in map.nodes.iter().filter(|entry| self.get(entry.id).is_none()) {
            if let Ok(node) = Node::at(&entry.client_address) {
                self.insert(entry.id, node);
            }
        }
    }

    /// The id of each node of `map`, and the address that it is known by.
    pub(crate) fn of(&self, map: &ClusterMap) -> Vec<(u32, String)> {
        map.nodes.iter().filter_map(|it| Some((it.id, self.get(it.id)?.address.clone()))).collect()
    }

    pub(crate) fn get(&self, id: u32) -> Option<Arc<Node>> {
        self.0.read().get(&id).cloned()
    }
}
