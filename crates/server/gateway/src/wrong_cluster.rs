//! Turns away calls that name another cluster or node, or come from a retired node, before they are read.

use crate::{Backend, calls::header, connection::caller::Caller, peers::FORWARDED_HEADER};
use axum::{extract::Request, response::Response};
use quillmark_proto::{
    CLUSTER_HEADER, ClusterName, NODE_HEADER, RELAY_HEADER, Refusal, refusal::Reason,
};
use quillmark_tls::{Role, audit};
use tonic::Status;

/// What a node that has no cluster answers all the same, so that an operator can see why it waits.
/// Any other call might still be open when the node joins some cluster.
const DESCRIPTIONS: [&str; 4] = [
    "/quillmark.v1.Cluster/GetStatus",
    "/quillmark.v1.Admin/Inspect",
    "/quillmark.v1.Admin/GetCensus",
    "/grpc.health.v1.Health/Check",
];

/// What a node also asks of itself, so that it shows nothing of who else can reach the port.
const SELF_CALLS: [&str; 4] = [
    "/quillmark.v1.Cluster/GetStatus",
    "/quillmark.v1.Cluster/GetMap",
    "/quillmark.v1.Admin/InspectCopy",
    "/quillmark.v1.Admin/ReadMembership",
];

/// The answer to such a call.
pub(crate) fn turn_away(backend: &impl Backend, call: &Request) -> Option<Response> {
    let cluster = header(call.headers(), CLUSTER_HEADER);
    if let Some(meant) = cluster.filter(|name| !name.is_empty()) {
        let own = backend.cluster();
        let only_describes = own.is_empty() && DESCRIPTIONS.contains(&call.uri().path());
        if *meant != own && !only_describes {
            return Some(ClusterName::new(&own).refusal().into_http());
        }
    }
    if let Some((meant, own)) = header(call.headers(), NODE_HEADER).zip(backend.id())
        && meant.to_str().ok().and_then(|it| it.parse().ok()) != Some(own)
    {
        let why = format!("its address now belongs to node {own}");
        return Some(Status::from(Refusal::new(Reason::NotLeader, why)).into_http());
    }
    let caller: &Caller = call.extensions().get().expect("the listener names the caller");
    // Its connections close a moment after the map says so.
    if let Some(holder) = &caller.holder
        && matches!(holder.role, Role::Node(node) if backend.has_retired(node))
    {
        let why = format!("{holder} has retired");
        audit::refusal("client", caller.address, &why);
        // Until it exits it may forward or relay requests, whose clients should try another node.
        let is_forwarded =
            [FORWARDED_HEADER, RELAY_HEADER].iter().any(|it| call.headers().contains_key(*it));
        let reason = if is_forwarded { Reason::NotLeader } else { Reason::Denied };
        return Some(Status::from(Refusal::new(reason, why)).into_http());
    }
    // A supervisor's health check names no cluster, and may come from this side of a firewall.
    if cluster.is_some() && !SELF_CALLS.contains(&call.uri().path()) {
        backend.note_call();
    }
    None
}
