//! One process in memory that answers for a whole cluster, and can be told to misbehave.

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use quillmark_proto::{
    cluster_server::{Cluster, ClusterServer},
    ledger_server::{Ledger, LedgerServer},
    op::Kind,
    refusal::Reason,
    reply::Outcome,
    *,
};
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};
use tonic::{Response, Status, Streaming, transport::server::TcpIncoming};

const NODES: u32 = 3;
const GROUPS_EACH: u64 = 20;
/// A fault strikes every so many postings: often, since entries are read back only by sample.
const FAULT_PERIOD: u64 = 5;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Fault {
    None,
    /// Allowed.
    Refuses,
    /// Allowed: its outcome is unknown, and it commits just after the account is next read.
    CommitsLate,
    /// Its outcome is unknown, and it leaves its entry but not its addition.
    CommitsInPart,
    ForgetsPosting,
    ForgetsEntries,
    AppliesRefused,
    AddsTwice,
    ForgetsOverwrites,
    ForgetsDeletes,
    ReadsStaleBalances,
}

#[derive(Clone)]
struct StandIn {
    address: String,
    fault: Fault,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    postings: u64,
    /// By request id, since the client may send a posting again.
    replies: HashMap<Bytes, Reply>,
    accounts: HashMap<Bytes, Account>,
    /// Each group's is the sum of its balances, and its number of overwrites.
    versions: HashMap<u64, u64>,
}

#[derive(Default, Clone)]
struct Account {
    balance: u64,
    entries: BTreeMap<Bytes, Bytes>,
    late: Vec<Kind>,
}

/// Serves until the runtime ends, and returns its address.
pub(crate) fn serve(fault: Fault) -> String {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap().with_nodelay(Some(true));
    let address = incoming.local_addr().unwrap().to_string();
    let stand_in = StandIn { address: address.clone(), fault, state: Arc::default() };
    let server = tonic::transport::Server::builder()
        .add_service(LedgerServer::new(stand_in.clone()))
        .add_service(ClusterServer::new(stand_in));
    tokio::spawn(server.serve_with_incoming(incoming));
    address
}

impl StandIn {
    fn answer(&self, request: quillmark_proto::Request) -> Reply {
        let mut state = self.state.lock();
        if let Some(first) = state.replies.get(&request.request_id) {
            return Reply { tag: request.tag, ..first.clone() };
        }
        state.postings += u64::from(request.writes());
        let is_preloaded = state.postings > u64::from(NODES) * GROUPS_EACH;
        let strikes =
            is_preloaded && request.writes() && state.postings.is_multiple_of(FAULT_PERIOD);
        let (is_read, is_alone) = (!request.writes(), request.ops.len() == 1);
        let overwrites = u64::from(!is_read && is_alone);
        let fault = match self.fault {
            Fault::ReadsStaleBalances if is_read && is_alone => self.fault,
            _ if strikes => self.fault,
            _ => Fault::None,
        };

        let State { accounts, versions, .. } = &mut *state;
        let group = group_of(&request.account, u64::from(NODES) * GROUPS_EACH);
        let group_version = versions.entry(group).or_default();
        let stored = accounts.entry(request.account).or_default();
        let mut account = stored.clone();
        let kinds = request.ops.into_iter().filter_map(|op| op.kind);
        let results = kinds.map(|kind| account.run(kind, fault)).collect();
        let version = *group_version + overwrites + account.balance - stored.balance;
        if is_read {
            for kind in std::mem::take(&mut account.late) {
                account.run(kind, Fault::None);
            }
        }
        if !matches!(fault, Fault::Refuses | Fault::ForgetsPosting) {
            *group_version += overwrites + account.balance - stored.balance;
            *stored = account;
        }
        let outcome = match fault {
            Fault::Refuses | Fault::AppliesRefused => {
                Outcome::Refusal(Refusal::new(Reason::Busy, ""))
            }
            Fault::CommitsLate | Fault::CommitsInPart => {
                Outcome::Refusal(Refusal::new(Reason::OutcomeUnknown, ""))
            }
            _ => Outcome::Done(Done { results }),
        };
        let reply = Reply { tag: request.tag, outcome: Some(outcome), version, time: 0 };
        if !request.request_id.is_empty() {
            state.replies.insert(request.request_id, reply.clone());
        }
        reply
    }
}

impl Account {
    fn run(&mut self, kind: Kind, fault: Fault) -> OpResult {
        let value = match kind {
            _ if fault == Fault::CommitsLate => {
                self.late.push(kind);
                None
            }
            Kind::Add(_) if fault != Fault::CommitsInPart => {
                self.balance += if fault == Fault::AddsTwice { 2 } else { 1 };
                Some(self.balance.to_string().into())
            }
            Kind::Get(get) if get.key == "balance" => {
                let behind = u64::from(fault == Fault::ReadsStaleBalances);
                Some(self.balance.saturating_sub(behind).to_string().into())
            }
            Kind::Scan(scan) => {
                let entry = |(key, value): (&Bytes, &Bytes)| Entry {
                    key: key.clone(),
                    value: value.clone(),
                };
                let entries = self.entries.range(scan.start..).map(entry).collect();
                return OpResult { entries, ..OpResult::default() };
            }
            Kind::Delete(delete) if fault != Fault::ForgetsDeletes => {
                self.entries.remove(&delete.key)
            }
            Kind::Put(put)
                if fault == Fault::ForgetsOverwrites && self.entries.contains_key(&put.key) =>
            {
                None
            }
            Kind::Get(get) => self.entries.get(&get.key).cloned(),
            Kind::Put(put) if fault != Fault::ForgetsEntries => {
                self.entries.insert(put.key, put.value)
            }
            _ => None,
        };
        OpResult { value, ..OpResult::default() }
    }
}

type Answered<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Ledger for StandIn {
    type PipelineStream = BoxStream<'static, Result<ReplyBatch, Status>>;

    async fn execute(&self, call: tonic::Request<Request>) -> Answered<Reply> {
        Ok(Response::new(self.answer(call.into_inner())))
    }

    async fn pipeline(
        &self,
        call: tonic::Request<Streaming<RequestBatch>>,
    ) -> Answered<Self::PipelineStream> {
        let this = self.clone();
        let replies = call.into_inner().map(move |batch| {
            Ok(ReplyBatch {
                replies: batch?.requests.into_iter().map(|it| this.answer(it)).collect(),
                windows: Vec::new(),
            })
        });
        Ok(Response::new(replies.boxed()))
    }
}

#[tonic::async_trait]
impl Cluster for StandIn {
    type MoveStream = BoxStream<'static, Result<Removed, Status>>;

    async fn get_map(&self, _: tonic::Request<GetMapRequest>) -> Answered<ClusterMap> {
        let node = |id| Node { id, client_address: self.address.clone() };
        let span = |index: u32| Span {
            start: u64::from(index) * GROUPS_EACH,
            end: u64::from(index + 1) * GROUPS_EACH,
            nodes: (0..3).map(|step| (index + step) % NODES + 1).collect(),
            interim_leader: 0,
        };
        let (nodes, spans) = ((1..=NODES).map(node).collect(), (0..NODES).map(span).collect());
        let groups = u64::from(NODES) * GROUPS_EACH;
        Ok(Response::new(ClusterMap { version: 1, groups, nodes, spans, ..ClusterMap::default() }))
    }

    async fn r#move(&self, _: tonic::Request<MoveRequest>) -> Answered<Self::MoveStream> {
        Err(Status::unimplemented("there is nowhere to move to"))
    }

    async fn get_status(&self, _: tonic::Request<GetStatusRequest>) -> Answered<NodeStatus> {
        Ok(Response::new(NodeStatus::default()))
    }
}
