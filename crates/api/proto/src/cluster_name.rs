//! How a call names the cluster, and the node, that it is meant for.

use crate::{
    Refusal,
    details::{WithoutDetails, without_details},
};
use tonic::{
    Request, Status,
    metadata::AsciiMetadataValue,
    service::{Interceptor, interceptor::InterceptedService},
    transport::Channel,
};

/// The header in which a call names its cluster, and the trailer in which another names itself.
pub const CLUSTER_HEADER: &str = "quillmark-cluster";
/// The header in which a call names its node, if no other node of that cluster will do.
pub const NODE_HEADER: &str = "quillmark-node";

/// A channel whose calls all name one cluster, or all name none.
pub type NamedChannel = InterceptedService<WithoutDetails, ClusterName>;

/// A [`ClusterMap::cluster`](crate::ClusterMap::cluster). The default names no cluster.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ClusterName {
    name: Option<AsciiMetadataValue>,
    node: Option<u32>,
}

impl ClusterName {
    /// An empty name is none.
    pub fn new(name: &str) -> ClusterName {
        ClusterName { name: name.parse().ok().filter(|_| !name.is_empty()), node: None }
    }

    /// Has calls name this node too, so that one which has taken its address refuses them.
    pub fn with_node(self, node: u32) -> ClusterName {
        ClusterName { node: Some(node), ..self }
    }

    /// Has every call on `channel` name this cluster.
    pub fn on(&self, channel: Channel) -> NamedChannel {
        InterceptedService::new(without_details(channel), self.clone())
    }

    /// How a node of this cluster refuses a call that is meant for another.
    pub fn refusal(&self) -> Status {
        let message = match self.name {
            Some(_) => "this address belongs to a node of another cluster",
            None => "this node belongs to no cluster yet",
        };
        let mut status =
            Status::from(Refusal { message: message.into(), ..Refusal::not_leader(0) });
        if let Some(name) = &self.name {
            status.metadata_mut().insert(CLUSTER_HEADER, name.clone());
        }
        status
    }
}

impl Interceptor for ClusterName {
    fn call(&mut self, mut call: Request<()>) -> Result<Request<()>, Status> {
        if let Some(name) = &self.name {
            call.metadata_mut().insert(CLUSTER_HEADER, name.clone());
        }
        if let Some(node) = self.node {
            call.metadata_mut().insert(NODE_HEADER, node.into());
        }
        Ok(call)
    }
}
