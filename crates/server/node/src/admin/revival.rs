//! A node's part in `quillmark cluster recover`.

use crate::Node;
use quillmark_model::{GroupId, METADATA_GROUP};
use quillmark_proto::{ListSurvivorsRequest, ReviveRequest, Survivors};
use quillmark_replica::Revival;
use quillmark_wiring::revival::{self, Log};
use std::sync::atomic::Ordering::Relaxed;
use tonic::Status;

pub(crate) fn survivors(node: &Node, request: ListSurvivorsRequest) -> Option<Survivors> {
    let list = || revival::survivors(node, request, |it| log_of(node, it));
    let mut page = node.loaded.load(Relaxed).then(list)??;
    for survivor in &mut page.survivors {
        survivor.is_condemned = node.state.holds_condemned(survivor.group);
    }
    Some(page)
}

pub(crate) fn revive(node: &Node, mut order: ReviveRequest) -> Result<(), Status> {
    if order.survivors.iter().any(|survivor| survivor.term > Revival::MAX_TERM) {
        return Err(Status::invalid_argument("a term may be at most 2^60"));
    }
    order.without_metadata &= node.state.holds_condemned(METADATA_GROUP);
    if node.loaded.load(Relaxed) {
        revival::revive(node, order, |group| log_of(node, group));
    }
    Ok(())
}

fn log_of(node: &Node, group: GroupId) -> Option<Log> {
    node.replicas.inspect(group, Log::of).flatten()
}
