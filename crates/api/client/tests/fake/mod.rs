//! A cluster of scripted nodes that speak real gRPC.

mod feed;

use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use prost::Message;
use quillmark_client::{Client, Options, proto::*};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tonic::{Response, Status, Streaming, transport::Server, transport::server::TcpIncoming};

/// What a node does with a request.
pub(crate) enum Act {
    /// Answers with its own id as the version.
    Commit,
    /// The same, with a value of so many bytes.
    #[allow(dead_code, reason = "not every file of tests uses it")]
    Return(usize),
    #[allow(dead_code, reason = "not every file of tests uses it")]
    Answer(OpResult),
    Refuse(Refusal),
    Ignore,
    BreakStream,
}

/// Added to a node's id, for a request that it is asked to relay.
pub(crate) const RELAY: u32 = 10;

const BRIEF: Duration = Duration::from_secs(2);

type Script = dyn Fn(u32, &Request) -> Act + Send + Sync;

/// Nodes 1 to 4 listen, and node 5 refuses connections. At first every group is on 1, 2 and 3.
#[derive(Clone)]
pub(crate) struct FakeCluster {
    pub(crate) map: Arc<Mutex<ClusterMap>>,
    /// Sent with every batch of replies.
    pub(crate) windows: Arc<Mutex<Vec<GroupWindow>>>,
    /// The nodes that have no room for a pipeline.
    pub(crate) full: Arc<Mutex<Vec<u32>>>,
    /// The nodes that have no room for a probe.
    pub(crate) crowded: Arc<Mutex<Vec<u32>>>,
    /// The node of each pipeline that has been opened.
    pub(crate) opened: Arc<Mutex<Vec<u32>>>,
    /// The same for those that it has refused.
    pub(crate) refused: Arc<Mutex<Vec<u32>>>,
    script: Arc<Script>,
}

impl FakeCluster {
    pub(crate) fn start(script: impl Fn(u32, &Request) -> Act + Send + Sync + 'static) -> Self {
        let map = Arc::new(Mutex::new(ClusterMap { groups: 1000, ..ClusterMap::default() }));
        let cluster = FakeCluster {
            map,
            windows: Arc::default(),
            full: Arc::default(),
            crowded: Arc::default(),
            opened: Arc::default(),
            refused: Arc::default(),
            script: Arc::new(script),
        };
        for id in 1..=4 {
            let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
            let client_address = incoming.local_addr().unwrap().to_string();
            cluster.map.lock().nodes.push(Node { id, client_address });
            let node = FakeNode { id, cluster: cluster.clone() };
            let ledger = ledger_server::LedgerServer::new(node.clone());
            let router = Server::builder()
                .add_service(ledger)
                .add_service(quillmark_client::proto::changes_server::ChangesServer::new(
                    feed::OneLargeChange,
                ))
                .add_service(cluster_server::ClusterServer::new(node));
            tokio::spawn(router.serve_with_incoming(incoming.with_nodelay(Some(true))));
        }
        cluster.map.lock().nodes.push(Node { id: 5, client_address: "127.0.0.1:1".into() });
        cluster.place([1, 2, 3]);
        cluster
    }

    pub(crate) fn place(&self, nodes: [u32; 3]) {
        let mut map = self.map.lock();
        map.version += 1;
        map.spans =
            vec![Span { start: 0, end: map.groups, nodes: nodes.into(), interim_leader: 0 }];
    }

    pub(crate) fn name_interim_leader(&self, node: u32) {
        self.map.lock().spans[0].interim_leader = node;
    }

    pub(crate) async fn client(&self, options: Options) -> Client {
        for _ in 0..20 {
            let seeds = self.map.lock().nodes.clone().into_iter().map(|node| node.client_address);
            let began = Instant::now();
            match Client::connect(seeds, options.clone()).await {
                // A timeout that is brief for the sake of a test's requests also limits this.
                Err(_) if options.timeout < BRIEF && began.elapsed() >= options.timeout => {}
                connected => return connected.unwrap(),
            }
        }
        panic!("it never connected in time");
    }
}

#[derive(Clone)]
struct FakeNode {
    id: u32,
    cluster: FakeCluster,
}

impl FakeNode {
    fn answer(&self, batch: RequestBatch) -> Result<Option<ReplyBatch>, Status> {
        assert!(batch.encoded_len() <= limits::BATCH_BYTES);
        let mut replies = Vec::new();
        let windows = self.cluster.windows.lock().clone();
        for request in batch.requests {
            let outcome = match (self.cluster.script)(self.id, &request) {
                Act::Commit => reply::Outcome::Done(Done { results: vec![OpResult::default()] }),
                Act::Return(bytes) => {
                    let result = OpResult { value: Some(vec![0; bytes].into()), ..<_>::default() };
                    reply::Outcome::Done(Done { results: vec![result] })
                }
                Act::Answer(result) => reply::Outcome::Done(Done { results: vec![result] }),
                Act::Refuse(refusal) => reply::Outcome::Refusal(refusal),
                Act::Ignore => continue,
                Act::BreakStream => return Err(Status::unavailable("broken")),
            };
            let (tag, version) = (request.tag, self.id.into());
            replies.push(Reply { tag, version, outcome: Some(outcome), time: 0 });
        }
        Ok((!replies.is_empty()).then_some(ReplyBatch { replies, windows }))
    }
}

type Answer<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl ledger_server::Ledger for FakeNode {
    type PipelineStream = BoxStream<'static, Result<ReplyBatch, Status>>;

    async fn execute(&self, call: tonic::Request<Request>) -> Answer<Reply> {
        let is_relay = call.metadata().contains_key(RELAY_HEADER);
        let node = FakeNode { id: self.id + if is_relay { RELAY } else { 0 }, ..self.clone() };
        let batch = node.answer(RequestBatch { requests: vec![call.into_inner()] })?;
        let Some(mut batch) = batch else { return std::future::pending().await };
        let reply = batch.replies.remove(0);
        match reply.refusal() {
            Some(refusal) if !is_relay => Err(refusal.clone().into()),
            _ => Ok(Response::new(reply)),
        }
    }

    async fn pipeline(
        &self,
        batches: tonic::Request<Streaming<RequestBatch>>,
    ) -> Answer<Self::PipelineStream> {
        if self.cluster.full.lock().contains(&self.id) {
            self.cluster.refused.lock().push(self.id);
            return Err(Refusal::busy(1_000_000).into());
        }
        self.cluster.opened.lock().push(self.id);
        let node = self.clone();
        let answer = move |batch: Result<_, _>| {
            std::future::ready(batch.and_then(|batch| node.answer(batch)).transpose())
        };
        Ok(Response::new(batches.into_inner().filter_map(answer).boxed()))
    }
}

#[tonic::async_trait]
impl cluster_server::Cluster for FakeNode {
    type MoveStream = BoxStream<'static, Result<Removed, Status>>;

    async fn get_map(&self, call: tonic::Request<GetMapRequest>) -> Answer<ClusterMap> {
        let (whole, GetMapRequest { start, max_spans }) =
            (self.cluster.map.lock(), call.into_inner());
        let rest = &whole.spans[whole.spans.partition_point(|span| span.end <= start)..];
        let spans = rest[..rest.len().min(max_spans as usize)].to_vec();
        let map = ClusterMap {
            spans,
            nodes: whole.nodes.clone(),
            cluster: whole.cluster.clone(),
            unwilling: whole.unwilling.clone(),
            ..*whole
        };
        Ok(Response::new(map))
    }

    async fn r#move(&self, _: tonic::Request<MoveRequest>) -> Answer<Self::MoveStream> {
        Err(Status::unimplemented("the client moves nothing"))
    }

    /// The script sees this as an empty request, and may ignore it as a paused node would.
    async fn get_status(&self, _: tonic::Request<GetStatusRequest>) -> Answer<NodeStatus> {
        if self.cluster.crowded.lock().contains(&self.id) {
            return Err(Refusal::busy(100_000).into());
        }
        if let Act::Ignore = (self.cluster.script)(self.id, &Request::default()) {
            std::future::pending::<()>().await;
        }
        let map_version = self.cluster.map.lock().version;
        Ok(Response::new(NodeStatus { id: self.id, map_version, ..NodeStatus::default() }))
    }
}
