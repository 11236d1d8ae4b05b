//! What the gateway needs from the node behind it.

use crate::Ticket;
use futures::stream::BoxStream;
use quillmark_proto::{
    Census, ChangeBatch, ChangeReply, ChangeRequest, ClusterMap, CondemnRequest, CopyReport,
    EndIntentRequest, FeedMessage, FollowRequest, GetHorizonRequest, GetMapRequest, InitReply,
    InitRequest, InjectFaultRequest, InspectCopyRequest, Inspection, Intents, ListAccountsReply,
    ListAccountsRequest, ListIntentsRequest, ListSurvivorsRequest, MakeLateLegRequest, MendReply,
    MendRequest, MoveRequest, NodeHorizon, NodeStatus, NowReply, Piece, ReadGroupsRequest,
    ReadMembershipReply, ReadMembershipRequest, ReadRecordsRequest, Records, Removed, Request,
    ReviveRequest, SumReply, SumRequest, Survivors,
};
use quillmark_time::Purpose;
use std::{sync::Arc, time::Duration};
use tonic::Status;

/// The removals of one move, as they are acknowledged.
pub type Removals = BoxStream<'static, Result<Removed, Status>>;

/// The contents of some groups.
pub type Pieces = BoxStream<'static, Result<Piece, Status>>;

/// The feed.
pub type ChangeBatches = BoxStream<'static, Result<ChangeBatch, Status>>;

/// Takes so many bytes for a frozen copy or a stream, if it can, until what it returns is dropped.
pub type Room = Arc<dyn Fn(usize) -> Option<Box<dyn Send + Sync>> + Send + Sync>;

/// A request that has been let in.
#[derive(Debug)]
pub struct Admitted {
    /// The group that holds its account.
    pub group: u64,
    /// It is valid, and its deadline is not 0.
    pub request: Request,
    /// It holds credits, so answer or drop it soon after the deadline at the latest.
    pub ticket: Ticket,
}

/// The node, as its client port sees it. The caller's role has been checked before every call.
pub trait Backend: Send + Sync + 'static {
    /// Starts requests that came together, without blocking. They are all quiet, or all hot.
    fn submit(&self, batch: impl Iterator<Item = Admitted>);

    /// Hears how long the network takes to a client and back, each time that one sends quiet requests.
    fn note_round_trip(&self, _round_trip: Duration) {}

    /// Hears of a call that names this cluster, as those of clients and nodes do. It must not block.
    fn note_call(&self) {}

    /// Hears that a request could not be forwarded to `node`, which did not answer. It must not block.
    fn note_unreached(&self, _node: u32) {}

    /// The time by which deadlines are set and judged. It must not block.
    fn unix_micros(&self) -> u64 {
        quillmark_proto::unix_micros()
    }

    /// Whether nothing has yet borne that time out. It must not block.
    fn doubts_clock(&self) -> bool {
        false
    }

    /// The name of the node's cluster, which is empty until it has one. It must not block.
    fn cluster(&self) -> String {
        String::new()
    }

    /// The node's id. Without one, it takes the calls for any node.
    fn id(&self) -> Option<u32> {
        None
    }

    /// How many groups the cluster has.
    fn groups(&self) -> u64;

    /// Where to forward a request for `node`, as `host:port`.
    fn client_address(&self, node: u32) -> Option<String>;

    /// Whether the map gives this node a replica of `group`.
    fn holds(&self, _group: u64) -> bool {
        false
    }

    /// The other nodes that the map gives one.
    fn holders_elsewhere(&self, _group: u64) -> Vec<u32> {
        Vec::new()
    }

    /// The latest map, or `None` until the node has one.
    fn map(&self, request: GetMapRequest) -> Option<ClusterMap>;

    /// Describes the node and `groups`. With no groups it is a health check, and must not block.
    fn status(&self, groups: &[u64]) -> NodeStatus;

    /// The gateway adds stages, counters, hot spots and the figures of the process.
    fn inspect(&self) -> Inspection;

    /// The nodes of the cluster, ascending; none until the node has a map. It must not block.
    fn members(&self) -> Vec<u32> {
        Vec::new()
    }

    /// Whether the map says that `node` has retired. It must not block.
    fn has_retired(&self, _node: u32) -> bool {
        false
    }

    /// Looks at every replica on the node, which may take a tenth of a second. No copy counts on
    /// the nodes that are stopping.
    fn census(&self, _stopping: &[u32]) -> Census {
        Census::default()
    }

    /// Says which cluster the node belongs to, and begins to bootstrap one if asked.
    fn init(&self, request: InitRequest) -> Result<InitReply, Status>;

    /// Records a move. It must go on if the stream is dropped.
    fn start_move(
        &self,
        request: MoveRequest,
    ) -> impl Future<Output = Result<Removals, Status>> + Send;

    /// Up to which map the replicas that have left this node have stopped for good.
    fn removal_ack(&self) -> impl Future<Output = Option<quillmark_proto::RemovalAck>> + Send {
        async { None }
    }

    /// Edits the map.
    fn change(
        &self,
        request: ChangeRequest,
    ) -> impl Future<Output = Result<ChangeReply, Status>> + Send;

    /// Looks at the replicas whose groups may have lost their majority for good.
    fn survivors(&self, _: ListSurvivorsRequest) -> Option<Survivors> {
        None
    }

    /// Has these replicas go on alone, without waiting for them to.
    fn revive(&self, _: ReviveRequest) -> Result<(), Status> {
        Ok(())
    }

    /// The latest ledger time that the node has given or heard. It must not block.
    fn ledger_time(&self) -> u64 {
        0
    }

    /// Raises that to a time which a caller names, or refuses one that is yet to come.
    fn reach_time(&self, _time: u64) -> impl Future<Output = Result<(), Status>> + Send {
        async { Ok(()) }
    }

    /// Whether the node has stored, within `time_limit`, that a time which it has reached is past.
    fn store_time(&self, _time: u64, _time_limit: Duration) -> impl Future<Output = bool> + Send {
        async { true }
    }

    /// The latest that the node has heard of, unless it may have forgotten a time. May block.
    fn latest_observed(&self, _: GetHorizonRequest) -> Option<NodeHorizon> {
        None
    }

    /// A time for a cut, if these answers are enough. Or else any groups whose voters may make them so. May block.
    fn now(&self, _: &[NodeHorizon], _: Purpose) -> Result<NowReply, Vec<u64>> {
        Err(Vec::new())
    }

    /// Whether a hold on history counts, once the nodes that gave these answers have taken it.
    fn confirms_hold(&self, _: &[NodeHorizon]) -> bool {
        true
    }

    /// What the node knows of where history begins, once it has looked. It must not block.
    fn beginning(&self) -> Option<quillmark_proto::HistoryBeginning> {
        None
    }

    /// Streams the feed. The work must be done on other threads, and end when the stream is dropped.
    fn follow(&self, _: FollowRequest, _: Room) -> Result<ChangeBatches, Status> {
        Err(Status::unimplemented(""))
    }

    /// Answers another node's stream.
    fn ask_feed(&self, _: FeedMessage) -> impl Future<Output = Result<FeedMessage, Status>> + Send {
        async { Err(Status::unimplemented("")) }
    }

    /// What the map says of history, once it is known to be current.
    fn retention(&self) -> impl Future<Output = Result<quillmark_proto::Retention, Status>> + Send {
        async { Err(Status::unimplemented("")) }
    }

    /// Lets the changes up to a time go, which has passed.
    fn expire(&self, _through: u64) -> impl Future<Output = Result<(), Status>> + Send {
        async { Err(Status::unimplemented("")) }
    }

    /// Streams whole groups from this node's copies. The work must be done on other threads, and
    /// end when the stream is dropped.
    fn read_groups(&self, _: ReadGroupsRequest, _: Room) -> Result<Pieces, Status> {
        Err(Status::unimplemented(""))
    }

    /// One page of a sum over the whole cluster. The work must be done on other threads.
    fn sum_accounts(&self, _: SumRequest) -> impl Future<Output = Result<SumReply, Status>> + Send {
        async { Err(Status::unimplemented("")) }
    }

    /// One page of the whole cluster's accounts. The work must be done on other threads.
    fn list_accounts(
        &self,
        _: ListAccountsRequest,
    ) -> impl Future<Output = Result<ListAccountsReply, Status>> + Send {
        async { Err(Status::unimplemented("")) }
    }

    /// Describes the node's copy of a group, and reads it if asked to.
    fn inspect_copy(
        &self,
        _: InspectCopyRequest,
    ) -> impl Future<Output = Result<CopyReport, Status>> + Send {
        async { Ok(CopyReport::default()) }
    }

    /// A page of that copy's records.
    fn read_records(
        &self,
        _: ReadRecordsRequest,
    ) -> impl Future<Output = Result<Records, Status>> + Send {
        async { Ok(Records::default()) }
    }

    /// Mends that copy, if it is damaged.
    fn mend(&self, _: MendRequest) -> impl Future<Output = Result<MendReply, Status>> + Send {
        async { Ok(MendReply::default()) }
    }

    /// A page of the intents of the groups that this node leads.
    fn list_intents(
        &self,
        _: ListIntentsRequest,
    ) -> impl Future<Output = Result<Intents, Status>> + Send {
        async { Ok(Intents::default()) }
    }

    /// Ends one of them, on an operator's word.
    fn end_intent(&self, _: EndIntentRequest) -> impl Future<Output = Result<(), Status>> + Send {
        async { Ok(()) }
    }

    /// Makes or reverses a leg after a revival, on an operator's word.
    fn make_late_leg(
        &self,
        _: MakeLateLegRequest,
    ) -> impl Future<Output = Result<(), Status>> + Send {
        async { Ok(()) }
    }

    /// The group's replicas, if this node leads it and a majority confirms that.
    fn read_membership(
        &self,
        _: ReadMembershipRequest,
    ) -> impl Future<Output = Option<ReadMembershipReply>> + Send {
        async { None }
    }

    /// The node's figures, but for the hottest accounts. It may take a millisecond.
    fn figures(&self) -> quillmark_proto::Figures {
        Default::default()
    }

    /// The zone of a node, if it has one.
    fn zone(&self, _node: u32) -> Option<String> {
        None
    }

    /// Remembers a backup, if it is the latest. One from the future is refused.
    fn note_backup(&self, _: quillmark_proto::BackupNote) -> Result<(), Status> {
        Ok(())
    }

    /// Has a damaged replica replaced.
    fn condemn(&self, _: CondemnRequest) -> impl Future<Output = Result<(), Status>> + Send {
        async { Ok(()) }
    }

    /// Refuses unless the node allows fault injection.
    fn inject_fault(&self, request: InjectFaultRequest) -> Result<(), Status>;
}
