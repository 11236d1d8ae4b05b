//! How `quillmark move` ends when its target is lost, or it is refused. The node is scripted, since a
//! real one may call the move off between two of the command's calls, and then has no call to say why.

use crate::harness::{Output, quillmark, run};
use futures::stream::{self, Iter};
use quillmark_proto::{cluster_server::ClusterServer, *};
use std::{
    array::IntoIter,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};
use tonic::{
    Response, Status,
    transport::{Server, server::TcpIncoming},
};

type Answer<T> = Result<Response<T>, Status>;

struct Scripted {
    address: String,
    was_asked: AtomicBool,
    /// Whether it answers the first call, or cannot say what became of it.
    is_sure: bool,
}

#[tonic::async_trait]
impl cluster_server::Cluster for Scripted {
    type MoveStream = Iter<IntoIter<Result<Removed, Status>, 2>>;

    async fn get_map(&self, _: tonic::Request<GetMapRequest>) -> Answer<ClusterMap> {
        let nodes = (1..=4).map(|id| Node { id, client_address: self.address.clone() }).collect();
        let spans = vec![Span { start: 0, end: 2, nodes: vec![1, 2, 3], interim_leader: 0 }];
        Ok(Response::new(ClusterMap { version: 1, groups: 2, nodes, spans, ..<_>::default() }))
    }

    async fn r#move(&self, _: tonic::Request<MoveRequest>) -> Answer<Self::MoveStream> {
        if self.was_asked.swap(true, Relaxed) {
            return Err(Status::failed_precondition("this move id was used"));
        }
        if !self.is_sure {
            return Err(Status::unavailable("the metadata group did not answer"));
        }
        let moved = Removed { groups: vec![0], replicas: vec![1], ..<_>::default() };
        let called_off = Status::aborted("1 groups stay, as their target was lost: [1]");
        Ok(Response::new(stream::iter([Ok(moved), Err(called_off)])))
    }

    async fn get_status(&self, _: tonic::Request<GetStatusRequest>) -> Answer<NodeStatus> {
        Ok(Response::new(NodeStatus { id: 1, map_version: 1, ..<_>::default() }))
    }
}

/// Returns its address, which its map gives for every node, unless that is to give `named`.
pub(crate) fn start_scripted(is_sure: bool, named: Option<String>) -> String {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = incoming.local_addr().unwrap().to_string();
    let node =
        Scripted { address: named.unwrap_or(address.clone()), was_asked: false.into(), is_sure };
    let node = ClusterServer::new(node);
    tokio::spawn(Server::builder().add_service(node).serve_with_incoming(incoming));
    address
}

async fn ask(is_sure: bool) -> Output {
    let address = start_scripted(is_sure, None);
    let line = format!("move 0-1 --from 1 --to 4 --timeout 30s --address {address}");
    run(&mut quillmark(&line)).await
}

#[tokio::test]
async fn a_move_whose_target_is_lost_ends_with_that_reason() {
    ask(true).await.fails_with("error: 1 groups stay, as their target was lost");
}

#[tokio::test]
async fn a_refusal_after_a_copy_that_got_no_answer_leaves_the_outcome_unknown() {
    ask(false).await.exits_with(4, "an earlier copy of this move may yet take effect");
}
