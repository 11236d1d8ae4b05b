//! The `Cluster` and `Admin` services: a check of the role, then a call to the node.

use crate::{
    Backend, NodeCalls, Options, Removals, WithoutRoute,
    access::Access,
    archive::Destinations,
    connection::caller::Caller,
    group_reads::GroupReads,
    monitoring::latency_history::LatencyHistory,
    monitoring::overview::{NAMED_ACCOUNTS, Overview},
    monitoring::process,
    monitoring::surveyor::Surveyor,
    now::TimestampService,
    shared::Shared,
    shared::pool::Pool,
};
use futures::StreamExt;
use prost::Message;
use quillmark_proto::{
    BackupNote, Census, ChangeReply, ChangeRequest, ClusterHealth, ClusterMap, CondemnReply,
    CondemnRequest, CopyReport, EndIntentReply, EndIntentRequest, FeedMessage, Figures,
    GetBeginningRequest, GetCensusRequest, GetFiguresRequest, GetHealthRequest, GetHorizonRequest,
    GetMapRequest, GetRemovalAckRequest, GetRetentionRequest, GetStatusRequest, HistoryBeginning,
    InitReply, InitRequest, InjectFaultReply, InjectFaultRequest, InspectCopyRequest,
    InspectRequest, Inspection, Intents, ListIntentsRequest, ListSlowRequest, ListSurvivorsRequest,
    MakeLateLegReply, MakeLateLegRequest, MendReply, MendRequest, MoveRequest, NodeHorizon,
    NodeStatus, NoteBackupReply, ReadMembershipReply, ReadMembershipRequest, ReadRecordsRequest,
    Records, Refusal, RelayReply, RelayRequest, RemovalAck, Retention, ReviveReply, ReviveRequest,
    SlowRequests, Survivors,
    admin_server::Admin,
    cluster_server::Cluster,
    limits::{DESCRIBED_GROUPS, ID_BYTES},
    mend_request::Step,
    refusal::Reason,
};
use std::{
    fmt::Debug,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tonic::{Request, Response, Status};

const BACKUP_ID_BYTES: usize = 256;
const STOPPING_NODES: usize = 1_024;
/// How many threads may be describing the node at once.
const DESCRIBERS: usize = 2;
/// How many calls may be waiting for a move or a change.
const OPEN_COMMANDS: usize = 16_384;
/// The largest map that is sent to a caller who does not ask for pages. It is what gRPC's clients
/// take by default: their own error at a larger one would not name the pages.
const WHOLE_MAP_BYTES: usize = 4 << 20;
const BUSY_RETRY_MICROS: u32 = 1_000_000;

type Outcome<T> = Result<Response<T>, Status>;

pub(crate) struct AdminService<B> {
    pub(crate) backend: Arc<B>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) surveyor: Arc<Surveyor<B>>,
    pub(crate) timestamp_service: Arc<TimestampService<B>>,
    pub(crate) relays: NodeCalls<B>,
    pub(crate) feed_memory: Arc<Pool>,
    pub(crate) overview: Overview,
    pub(crate) history: LatencyHistory,
    pub(crate) destinations: Destinations,
    pub(crate) group_reads: GroupReads,
    started: Instant,
    describers: Arc<Semaphore>,
    /// For the calls that name groups, whose work is as long as their callers choose.
    group_describers: Arc<Semaphore>,
    open_commands: Arc<Semaphore>,
}

impl<B: Backend> AdminService<B> {
    pub(crate) fn new(
        backend: Arc<B>,
        shared: Arc<Shared>,
        surveyor: Arc<Surveyor<B>>,
        timestamp_service: Arc<TimestampService<B>>,
        options: &Options,
    ) -> AdminService<B> {
        let [describers, group_describers] = [DESCRIBERS; 2].map(Semaphore::new).map(Arc::new);
        let open_commands = Arc::new(Semaphore::new(OPEN_COMMANDS));
        AdminService {
            relays: NodeCalls::new(backend.clone(), options.tls.as_ref(), WithoutRoute::Fail),
            feed_memory: Pool::new(options.feed_bytes),
            backend,
            shared,
            surveyor,
            timestamp_service,
            overview: Overview::default(),
            history: LatencyHistory::default(),
            destinations: Destinations::default(),
            group_reads: GroupReads::new(options),
            started: Instant::now(),
            describers,
            group_describers,
            open_commands,
        }
    }

    /// Runs `work` away from the threads that serve requests, since it may take milliseconds.
    pub(crate) async fn describe<T: Send + 'static>(
        &self,
        work: impl FnOnce(&B, &Shared) -> T + Send + 'static,
    ) -> Result<T, Status> {
        self.describe_by(&self.describers, work).await
    }

    async fn describe_by<T: Send + 'static>(
        &self,
        describers: &Arc<Semaphore>,
        work: impl FnOnce(&B, &Shared) -> T + Send + 'static,
    ) -> Result<T, Status> {
        let permit = describers.clone().acquire_owned().await;
        let (backend, shared) = (self.backend.clone(), self.shared.clone());
        let described = spawn_blocking(move || {
            let _held_even_if_the_caller_leaves = permit;
            work(&backend, &shared)
        });
        described.await.map_err(|_| Status::unavailable("the node is stopping"))
    }

    pub(crate) async fn inspection(&self) -> Result<Inspection, Status> {
        let started = self.started;
        self.describe(move |backend, shared| {
            let mut inspection = backend.inspect();
            inspection.uptime_micros = started.elapsed().as_micros() as u64;
            inspection.cpu_micros = process::cpu_micros();
            inspection.resident_bytes = process::resident_bytes();
            inspection.threads = process::threads() as u32;
            inspection.stages = shared.telemetry.stages();
            inspection.counters.extend(shared.telemetry.counters());
            inspection.hottest = shared.admission.lock().hottest(NAMED_ACCOUNTS, Instant::now());
            inspection
        })
        .await
    }

    pub(crate) async fn figures(&self) -> Result<Figures, Status> {
        self.describe(|backend, shared| {
            let mut figures = backend.figures();
            figures.largest.truncate(NAMED_ACCOUNTS);
            figures.hottest = shared.admission.lock().hottest(NAMED_ACCOUNTS, Instant::now());
            figures
        })
        .await
    }

    fn room_for_command(&self) -> Result<OwnedSemaphorePermit, Status> {
        let room = self.open_commands.clone().try_acquire_owned();
        room.map_err(|_| self.shared.refuse(Refusal::busy(BUSY_RETRY_MICROS)))
    }

    pub(crate) fn require_admin<T: Debug>(&self, call: Request<T>) -> Result<T, Status> {
        self.require(Access::Admin, call)
    }

    /// Either way the audit log is told.
    fn require<T: Debug>(&self, needed: Access, call: Request<T>) -> Result<T, Status> {
        let caller = Caller::of(&call);
        if caller.access() < needed {
            return Err(self.shared.deny(caller, needed, call.get_ref()));
        }
        caller.audit(call.get_ref(), true);
        Ok(call.into_inner())
    }
}

#[tonic::async_trait]
impl<B: Backend> Cluster for AdminService<B> {
    type MoveStream = Removals;

    async fn get_map(&self, call: Request<GetMapRequest>) -> Outcome<ClusterMap> {
        let request = call.into_inner();
        let describe = move |backend: &B, _: &Shared| match backend.map(request) {
            None => Err(Status::unavailable("this node has no map yet")),
            Some(map) if request.max_spans == 0 && map.encoded_len() > WHOLE_MAP_BYTES => {
                let message = "the map is over 4 MiB: ask for pages, with `max_spans` and `start`";
                Err(Status::resource_exhausted(message))
            }
            Some(map) => Ok(Response::new(map)),
        };
        self.describe(describe).await?
    }

    async fn r#move(&self, call: Request<MoveRequest>) -> Outcome<Removals> {
        let request = self.require_admin(call)?;
        if !matches!(request.move_id.len(), 0 | ID_BYTES) {
            let message = format!("a move id must be empty or {ID_BYTES} bytes");
            return Err(self.shared.refuse(Refusal::new(Reason::Invalid, message)));
        }
        let room = self.room_for_command()?;
        let reports = self.backend.start_move(request).await?;
        let reports = reports.inspect(move |_| {
            let _held_until_the_call_ends = &room;
        });
        Ok(Response::new(reports.boxed()))
    }

    async fn get_status(&self, call: Request<GetStatusRequest>) -> Outcome<NodeStatus> {
        let groups = call.into_inner().groups;
        if groups.len() > DESCRIBED_GROUPS {
            let message = format!("a status describes at most {DESCRIBED_GROUPS} groups");
            return Err(self.shared.refuse(Refusal::new(Reason::Invalid, message)));
        }
        let describers = if groups.is_empty() { &self.describers } else { &self.group_describers };
        self.describe_by(describers, move |backend, _| backend.status(&groups))
            .await
            .map(Response::new)
    }
}

#[tonic::async_trait]
impl<B: Backend> Admin for AdminService<B> {
    async fn inspect(&self, _: Request<InspectRequest>) -> Outcome<Inspection> {
        self.inspection().await.map(Response::new)
    }

    async fn get_census(&self, call: Request<GetCensusRequest>) -> Outcome<Census> {
        let asked = call.into_inner().stopping;
        if asked.len() > STOPPING_NODES {
            let message = format!("a census takes at most {STOPPING_NODES} nodes to be stopping");
            return Err(self.shared.refuse(Refusal::new(Reason::Invalid, message)));
        }
        let mut members = self.backend.members();
        let has_map = !members.is_empty();
        members.retain(|node| asked.contains(node));
        let census = self.surveyor.census(&members, Duration::ZERO).await;
        let census = census.ok_or_else(|| Status::unavailable("the node is stopping"))?;
        Ok(Response::new(if has_map { Census { stopping: asked, ..census } } else { census }))
    }

    async fn get_health(&self, call: Request<GetHealthRequest>) -> Outcome<ClusterHealth> {
        let health =
            self.surveyor.survey(Duration::from_micros(call.get_ref().max_age_micros)).await;
        health.map(Response::new).ok_or_else(|| Status::unavailable("this node has no map yet"))
    }

    async fn get_figures(&self, _: Request<GetFiguresRequest>) -> Outcome<Figures> {
        self.figures().await.map(Response::new)
    }

    async fn list_slow(&self, call: Request<ListSlowRequest>) -> Outcome<SlowRequests> {
        let wanted = call.into_inner();
        if !matches!(wanted.request_id.len(), 0 | ID_BYTES) {
            let message = format!("a request id must be empty or {ID_BYTES} bytes");
            return Err(self.shared.refuse(Refusal::new(Reason::Invalid, message)));
        }
        let list = move |_: &B, shared: &Shared| shared.telemetry.recorder.findings().list(&wanted);
        Ok(Response::new(SlowRequests { requests: self.describe(list).await? }))
    }

    async fn get_retention(&self, _: Request<GetRetentionRequest>) -> Outcome<Retention> {
        self.backend.retention().await.map(Response::new)
    }

    async fn note_backup(&self, call: Request<BackupNote>) -> Outcome<NoteBackupReply> {
        if call.get_ref().id.len() > BACKUP_ID_BYTES {
            let message = format!("a backup's id has at most {BACKUP_ID_BYTES} bytes");
            return Err(self.shared.refuse(Refusal::new(Reason::Invalid, message)));
        }
        self.backend.note_backup(self.require_admin(call)?)?;
        Ok(Response::new(NoteBackupReply {}))
    }

    async fn init(&self, call: Request<InitRequest>) -> Outcome<InitReply> {
        let request = self.require_admin(call)?;
        self.describe(|backend, _| backend.init(request)).await?.map(Response::new)
    }

    async fn change(&self, call: Request<ChangeRequest>) -> Outcome<ChangeReply> {
        let (request, _room) = (self.require_admin(call)?, self.room_for_command()?);
        self.backend.change(request).await.map(Response::new)
    }

    async fn list_survivors(&self, call: Request<ListSurvivorsRequest>) -> Outcome<Survivors> {
        let request = self.require_admin(call)?;
        let survivors = self
            .describe_by(&self.group_describers, move |backend, _| backend.survivors(request))
            .await?;
        survivors.map(Response::new).ok_or_else(|| Status::unavailable("this node is not ready"))
    }

    async fn revive(&self, call: Request<ReviveRequest>) -> Outcome<ReviveReply> {
        let order = self.require_admin(call)?;
        self.backend.reach_time(order.time).await?;
        self.describe(move |backend, _| backend.revive(order)).await??;
        Ok(Response::new(ReviveReply {}))
    }

    async fn list_intents(&self, call: Request<ListIntentsRequest>) -> Outcome<Intents> {
        let (request, _room) = (self.require_admin(call)?, self.room_for_command()?);
        self.backend.list_intents(request).await.map(Response::new)
    }

    async fn end_intent(&self, call: Request<EndIntentRequest>) -> Outcome<EndIntentReply> {
        let (request, _room) = (self.require_admin(call)?, self.room_for_command()?);
        self.backend.end_intent(request).await?;
        Ok(Response::new(EndIntentReply {}))
    }

    async fn make_late_leg(&self, call: Request<MakeLateLegRequest>) -> Outcome<MakeLateLegReply> {
        let (request, _room) = (self.require_admin(call)?, self.room_for_command()?);
        self.backend.make_late_leg(request).await?;
        Ok(Response::new(MakeLateLegReply {}))
    }

    async fn inspect_copy(&self, call: Request<InspectCopyRequest>) -> Outcome<CopyReport> {
        // Nodes ask this of one another so often that it would drown the audit log.
        let is_node = Caller::of(&call).access() == Access::Node;
        let request = if is_node { call.into_inner() } else { self.require_admin(call)? };
        let _room = self.room_for_command()?;
        self.backend.inspect_copy(request).await.map(Response::new)
    }

    async fn read_records(&self, call: Request<ReadRecordsRequest>) -> Outcome<Records> {
        let group = call.get_ref().group;
        Caller::of(&call).may_go_on_with(format_args!("ReadRecordsRequest {{ group: {group} }}"));
        let request = call.into_inner();
        let _room = self.room_for_command()?;
        self.backend.read_records(request).await.map(Response::new)
    }

    async fn mend(&self, call: Request<MendRequest>) -> Outcome<MendReply> {
        let needed =
            if call.get_ref().step() == Step::Propose { Access::Node } else { Access::Admin };
        let (request, _room) = (self.require(needed, call)?, self.room_for_command()?);
        self.backend.mend(request).await.map(Response::new)
    }

    async fn read_membership(
        &self,
        call: Request<ReadMembershipRequest>,
    ) -> Outcome<ReadMembershipReply> {
        let request = call.into_inner();
        let _room = self.room_for_command()?;
        self.backend.reach_time(request.through).await?;
        let reply = self.backend.read_membership(request).await;
        reply.map(Response::new).ok_or_else(|| Status::failed_precondition("it does not lead"))
    }

    async fn get_horizon(&self, call: Request<GetHorizonRequest>) -> Outcome<NodeHorizon> {
        let request = call.into_inner();
        self.timestamp_service.pass(request.heard).await?;
        let latest_observed =
            self.describe(move |backend, _| backend.latest_observed(request)).await?;
        latest_observed
            .map(Response::new)
            .ok_or_else(|| Status::unavailable("this node is not ready"))
    }

    async fn ask_feed(&self, call: Request<FeedMessage>) -> Outcome<FeedMessage> {
        self.backend.ask_feed(call.into_inner()).await.map(Response::new)
    }

    async fn get_removal_ack(&self, _: Request<GetRemovalAckRequest>) -> Outcome<RemovalAck> {
        let _room = self.room_for_command()?;
        let ack = self.backend.removal_ack().await;
        ack.map(Response::new).ok_or_else(|| Status::unavailable("this node is not ready"))
    }

    async fn relay(&self, call: Request<RelayRequest>) -> Outcome<RelayReply> {
        let _room = self.room_for_command()?;
        // The last node sees only the certificate of the one before it.
        if let RelayRequest { ahead, path, .. } = call.get_ref()
            && let Some(to) = ahead.last().filter(|_| !path.is_empty())
        {
            Caller::of(&call).may_go_on_with(format_args!("Relay {{ to: {to}, path: {path:?} }}"));
        }
        self.relays.relay(call.into_inner()).await.map(Response::new)
    }

    async fn get_beginning(&self, _: Request<GetBeginningRequest>) -> Outcome<HistoryBeginning> {
        let beginning = self.backend.beginning();
        beginning.map(Response::new).ok_or_else(|| Status::unavailable("this node is not ready"))
    }

    async fn condemn(&self, call: Request<CondemnRequest>) -> Outcome<CondemnReply> {
        let (request, _room) = (self.require_admin(call)?, self.room_for_command()?);
        self.backend.condemn(request).await.map(|()| Response::new(CondemnReply {}))
    }

    async fn inject_fault(&self, call: Request<InjectFaultRequest>) -> Outcome<InjectFaultReply> {
        self.backend.inject_fault(self.require_admin(call)?)?;
        Ok(Response::new(InjectFaultReply {}))
    }
}
