//! A gateway on a loopback port, whose node is played by the test.

use futures::{StreamExt, channel::mpsc as outgoing, stream};
use parking_lot::Mutex;
use quillmark_gateway::{Admitted, Backend, Options, Pieces, Removals, Room, Ticket};
use quillmark_proto::{ledger_client::LedgerClient, refusal::Reason, reply::Outcome, *};
use quillmark_telemetry::Telemetry;
use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    net::TcpListener,
    sync::{mpsc, oneshot},
    time::timeout,
};
use tonic::{
    Status, Streaming,
    transport::{Channel, Endpoint},
};

pub(crate) const GROUPS: u64 = 1 << 20;
pub(crate) const RETIRED: u32 = 9;

pub(crate) struct FakeNode {
    submitted: mpsc::UnboundedSender<(Request, Ticket)>,
    /// The addresses of nodes 1, 2 and so on.
    pub(crate) peers: Mutex<Vec<SocketAddr>>,
    pub(crate) cluster: Mutex<String>,
    /// The other nodes that hold every group.
    pub(crate) holders: Mutex<Vec<u32>>,
    pub(crate) ready: AtomicBool,
    pub(crate) has_complained: AtomicBool,
    /// The room of each read of groups that has not been dropped.
    pub(crate) reads: Mutex<Vec<Weak<Room>>>,
    pub(crate) spans: Mutex<Vec<quillmark_proto::Span>>,
    /// What it says of its replicas, in turn. The last stands. With any, it is its cluster's only member.
    pub(crate) censuses: Mutex<VecDeque<Census>>,
    /// How long each submission holds up the gateway's thread.
    pub(crate) submit_time: Mutex<Duration>,
    /// How long the next census takes.
    pub(crate) census_time: Mutex<Duration>,
    /// The last nodes that a census took to be stopping. Such a census waits for this.
    pub(crate) stopping: tokio::sync::Mutex<Vec<u32>>,
    /// How far its clock is ahead.
    pub(crate) clock_error_micros: Mutex<u64>,
}

impl Backend for FakeNode {
    fn submit(&self, batch: impl Iterator<Item = Admitted>) {
        std::thread::sleep(*self.submit_time.lock());
        for Admitted { group, request, ticket } in batch {
            assert_eq!(group, group_of(&request.account, GROUPS));
            _ = self.submitted.send((request, ticket));
        }
    }

    fn unix_micros(&self) -> u64 {
        quillmark_proto::unix_micros() + *self.clock_error_micros.lock()
    }

    fn note_unreached(&self, _: u32) {
        self.has_complained.store(true, Relaxed);
    }

    fn cluster(&self) -> String {
        self.cluster.lock().clone()
    }

    fn holders_elsewhere(&self, _: u64) -> Vec<u32> {
        self.holders.lock().clone()
    }

    fn has_retired(&self, node: u32) -> bool {
        node == RETIRED
    }

    fn groups(&self) -> u64 {
        GROUPS
    }

    fn client_address(&self, node: u32) -> Option<String> {
        self.peers.lock().get(node as usize - 1).map(SocketAddr::to_string)
    }

    fn map(&self, _: quillmark_proto::GetMapRequest) -> Option<ClusterMap> {
        Some(ClusterMap {
            groups: GROUPS,
            spans: self.spans.lock().clone(),
            ..ClusterMap::default()
        })
    }

    fn status(&self, _: &[u64]) -> NodeStatus {
        NodeStatus { id: 1, ready: self.ready.load(Relaxed), ..NodeStatus::default() }
    }

    fn members(&self) -> Vec<u32> {
        self.censuses.lock().front().map(|_| 1).into_iter().collect()
    }

    fn census(&self, stopping: &[u32]) -> Census {
        std::thread::sleep(std::mem::take(&mut self.census_time.lock()));
        let mut censuses = self.censuses.lock();
        let census =
            if censuses.len() > 1 { censuses.pop_front() } else { censuses.front().cloned() };
        drop(censuses);
        if !stopping.is_empty() {
            *self.stopping.blocking_lock() = stopping.into();
        }
        census.unwrap_or_default()
    }

    fn inspect(&self) -> Inspection {
        let node = NodeView { id: 1, health: "healthy".into(), ..NodeView::default() };
        Inspection { id: 1, nodes: vec![node], ..Inspection::default() }
    }

    /// The call stays open until its caller leaves.
    async fn start_move(&self, _: MoveRequest) -> Result<Removals, Status> {
        Ok(stream::pending().boxed())
    }

    /// So does this.
    fn read_groups(&self, _: ReadGroupsRequest, room: Room) -> Result<Pieces, Status> {
        let room = Arc::new(room);
        self.reads.lock().push(Arc::downgrade(&room));
        Ok(stream::pending().inspect(move |_| _ = Arc::strong_count(&room)).boxed())
    }

    /// A stream takes as many bytes as its first hash says, and sends nothing.
    fn follow(
        &self,
        request: quillmark_proto::FollowRequest,
        room: Room,
    ) -> Result<quillmark_gateway::ChangeBatches, Status> {
        let memory =
            room(request.first_hash as usize).ok_or(Status::resource_exhausted("no room"))?;
        Ok(stream::pending().inspect(move |_| _ = &memory).boxed())
    }

    /// Only the first page ever comes.
    async fn list_accounts(&self, page: ListAccountsRequest) -> Result<ListAccountsReply, Status> {
        if !page.page_token.is_empty() {
            std::future::pending::<()>().await;
        }
        Ok(ListAccountsReply::default())
    }

    async fn change(&self, _: ChangeRequest) -> Result<ChangeReply, Status> {
        Ok(ChangeReply::default())
    }

    fn init(&self, _: InitRequest) -> Result<InitReply, Status> {
        Ok(InitReply::default())
    }

    fn inject_fault(&self, _: InjectFaultRequest) -> Result<(), Status> {
        Ok(())
    }
}

pub(crate) struct Port {
    pub(crate) address: SocketAddr,
    pub(crate) opened: Instant,
    pub(crate) node: Arc<FakeNode>,
    pub(crate) submitted: mpsc::UnboundedReceiver<(Request, Ticket)>,
    /// The gateway stops when this is dropped.
    pub(crate) running: Option<oneshot::Sender<()>>,
    telemetry: Arc<Telemetry>,
}

impl Port {
    pub(crate) async fn open() -> Port {
        Port::with(Options::default()).await
    }

    /// It takes writes without ids from any connection, since most tests send those.
    pub(crate) async fn with(options: Options) -> Port {
        Port::with_exactly(Options { allows_writes_without_id: true, ..options }).await
    }

    pub(crate) async fn with_exactly(options: Options) -> Port {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (sender, submitted) = mpsc::unbounded_channel();
        let node = FakeNode {
            submitted: sender,
            peers: Mutex::default(),
            cluster: Mutex::default(),
            holders: Mutex::default(),
            spans: Mutex::default(),
            reads: Mutex::default(),
            censuses: Mutex::default(),
            submit_time: Mutex::default(),
            census_time: Mutex::default(),
            stopping: Default::default(),
            clock_error_micros: Mutex::default(),
            ready: true.into(),
            has_complained: false.into(),
        };
        let (node, telemetry) = (Arc::new(node), Arc::new(Telemetry::new()));
        let (running, stopped) = oneshot::channel();
        let stop = async { _ = stopped.await };
        let (backend, figures) = (node.clone(), telemetry.clone());
        tokio::spawn(quillmark_gateway::serve(listener, backend, figures, options, stop));
        Port { address, opened: Instant::now(), node, submitted, running: Some(running), telemetry }
    }

    /// A new connection.
    pub(crate) fn channel(&self) -> Channel {
        Endpoint::from_shared(format!("http://{}", self.address)).unwrap().connect_lazy()
    }

    pub(crate) async fn pipeline(&self) -> Pipeline {
        self.pipeline_on(self.channel()).await.unwrap()
    }

    pub(crate) async fn pipeline_on(&self, channel: Channel) -> Result<Pipeline, Status> {
        let (batches, outgoing) = outgoing::unbounded();
        let mut client = LedgerClient::new(channel).max_decoding_message_size(limits::BATCH_BYTES);
        let replies = client.pipeline(outgoing).await?.into_inner();
        Ok(Pipeline { batches, replies, received: VecDeque::new(), windows: Vec::new() })
    }

    /// The next request to reach the node.
    pub(crate) async fn take(&mut self) -> (Request, Ticket) {
        soon(self.submitted.recv()).await.unwrap()
    }

    pub(crate) fn counter(&self, name: &str) -> u64 {
        self.telemetry.counters()[name]
    }
}

pub(crate) struct Pipeline {
    pub(crate) batches: outgoing::UnboundedSender<RequestBatch>,
    replies: Streaming<ReplyBatch>,
    received: VecDeque<Reply>,
    /// Every window that has come.
    pub(crate) windows: Vec<GroupWindow>,
}

impl Pipeline {
    pub(crate) fn send(&self, requests: impl IntoIterator<Item = Request>) {
        let batch = RequestBatch { requests: requests.into_iter().collect() };
        self.batches.unbounded_send(batch).unwrap();
    }

    pub(crate) async fn next(&mut self) -> Result<Option<Reply>, Status> {
        if self.received.is_empty() {
            let batch = soon(self.replies.message()).await?.unwrap_or_default();
            self.received.extend(batch.replies);
            self.windows.extend(batch.windows);
        }
        Ok(self.received.pop_front())
    }

    /// The next reply's tag, and its reason if it is a refusal.
    pub(crate) async fn verdict(&mut self) -> (u64, Option<Reason>) {
        let reply = self.next().await.unwrap().expect("the stream is open");
        (reply.tag, reply.refusal().map(Refusal::reason))
    }
}

pub(crate) fn write(tag: u64, account: impl ToString) -> Request {
    let ops = vec![Op::put("key", "value")];
    Request { tag, account: account.to_string().into(), ops, ..Request::default() }
}

pub(crate) fn done() -> Reply {
    done_with(0)
}

pub(crate) fn done_with(bytes: usize) -> Reply {
    let result = OpResult { value: Some(vec![0; bytes].into()), ..OpResult::default() };
    Reply { outcome: Some(Outcome::Done(Done { results: vec![result] })), ..Reply::default() }
}

/// The refusal that a failed call names in its trailer.
pub(crate) fn refusal<T>(result: Result<T, Status>) -> Option<Reason> {
    Reason::from_str_name(result.err()?.metadata().get(REFUSAL_TRAILER)?.to_str().ok()?)
}

/// Turns a hang into a failure.
pub(crate) async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), work).await.expect("it hung")
}

pub(crate) async fn until(holds: impl Fn() -> bool) {
    let mut ticks = tokio::time::interval(Duration::from_millis(2));
    soon(async {
        while !holds() {
            ticks.tick().await;
        }
    })
    .await;
}
