//! `Admin.Init`: this node's part in `quillmark init`.

use super::status::node_status;
use crate::Node;
use quillmark_config::DEFAULT_REPLICAS;
use quillmark_control::Event;
use quillmark_model::ClusterId;
use quillmark_proto::{InitReply, InitRequest};
use tonic::Status;

pub(crate) fn answer(node: &Node, request: &InitRequest) -> Result<InitReply, Status> {
    let status = Some(node_status(node, &[]));
    if let Some(ClusterId(id)) = node.control.report().cluster {
        return Ok(InitReply { cluster: id.to_be_bytes().to_vec().into(), status });
    }
    let file = &node.settings.cluster;
    let mut nodes: Vec<_> = file.nodes.iter().map(|entry| entry.id).collect();
    nodes.sort_unstable();
    if (file.groups, &nodes) != (request.groups, &request.nodes) {
        return Err(Status::failed_precondition(
            "its cluster.toml has other groups or nodes; make the files agree, and restart it",
        ));
    }
    let replicas = if request.replicas == 0 { DEFAULT_REPLICAS } else { request.replicas as usize };
    if file.witnesses() != request.witnesses || file.replicas != replicas {
        return Err(Status::failed_precondition(
            "its cluster.toml has other witnesses or `replicas`; make the files agree, and restart it",
        ));
    }
    if !request.cluster.is_empty() {
        let id = request.cluster[..].try_into();
        let id = id.map_err(|_| Status::invalid_argument("a cluster's id is 8 bytes"))?;
        node.control.tell(Event::Init(ClusterId(u64::from_be_bytes(id))));
    }
    Ok(InitReply { status, ..InitReply::default() })
}
