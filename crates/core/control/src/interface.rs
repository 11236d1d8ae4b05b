//! What goes into a control plane, and what comes out.

use crate::{CommandError, Committed, Computed, Job, StartError, StopReason, View};
use bytes::Bytes;
use quillmark_config::ClusterFile;
use quillmark_liveness::DiskReport;
use quillmark_model::{
    ClusterId, DialFailure, DiskId, Envelope, GroupId, IncarnationId, IncarnationStamp,
    LatestObserved, LogSummary, MapVersion, NodeId, ReadRound, Urgency, Versions,
};
use quillmark_placement::{Command, Damage, Location, Space};
use quillmark_proto::{Reply, Request};
use quillmark_time::LedgerTime;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// What a control plane is started with.
#[derive(Debug, Clone)]
pub struct Settings {
    /// This node.
    pub node: NodeId,
    /// Its `cluster.toml`.
    pub file: ClusterFile,
    /// How long a neighbour may be down before its replicas are rebuilt elsewhere.
    pub repair_after: Duration,
    /// This incarnation, from [`next_incarnation`](crate::next_incarnation).
    pub incarnation: IncarnationId,
    /// Used if the disk is empty. It must be freshly drawn.
    pub disk: DiskId,
    /// The cluster versions that this node can run.
    pub versions: Versions,
}

impl Settings {
    /// Where this node is, by its own file.
    pub(crate) fn location(&self) -> Result<Location, StartError> {
        let entry = self.file.node(self.node).ok_or(StartError::NotListed(self.node))?.clone();
        Ok(Location {
            client: entry.client,
            peer: entry.peer,
            zone: entry.zone,
            witness: entry.witness,
        })
    }
}

/// Something that happened.
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub enum Event {
    /// The time named by `next_wake` has come.
    Tick,
    /// Another node's control plane sent these bytes. They are not trusted to be well formed.
    ControlMessage { from: NodeId, bytes: Bytes },
    /// The connection with this node closed, or was refused.
    LinkReset(NodeId),
    /// This node was not found at that address.
    DialFailed { node: NodeId, address: String, failure: DialFailure },
    /// A client or another node has reached this node's client port since the last tick.
    Called,
    /// A request could not be forwarded to this node, as its client port did not answer.
    Unreached(NodeId),
    /// The state of the log. Give it before each tick.
    Disk(DiskReport),
    /// What the disk holds. Give it before each tick, once there is a view.
    Space(Space),
    /// How long each hot group has booked their bandwidth for since the last such event. Give it before each
    /// tick. A node that never does is left out when hot groups are spread.
    HotWork(Vec<(GroupId, Duration)>),
    /// An [`Action::Store`] is durable.
    Stored(u64),
    /// A local leader has completed the move of `epoch`.
    Sealed { group: GroupId, epoch: MapVersion },
    /// A sole voter has reads to answer, if this incarnation is still its node's latest. An
    /// [`Action::Vouched`] may follow.
    Unvouched { group: GroupId, round: ReadRound },
    /// Something here must not act on a stale map. If the metadata group answers, a view follows whose
    /// [`current_as_of`](View::current_as_of) is no earlier than now.
    ConfirmMap,
    /// One group of an [`Action::Enforce`] has durably done what that version demands.
    Enforced { group: GroupId, version: MapVersion },
    /// The answer to an [`Action::Measure`], in the same order, less the groups that have no replica.
    Measured {
        requester: NodeId,
        summaries: Vec<(GroupId, LogSummary)>,
        latest_observed: LatestObserved,
    },
    /// The peer log position of this group's local replica has held up an election.
    Obstructed(GroupId),
    /// The answer to an [`Action::Metadata`].
    MetadataReply { token: u64, reply: Reply },
    /// A [`RemovalWatch`](crate::RemovalWatch) needs this node's ack. An [`Action::RemovalAck`] may follow.
    AskRemovalAck(NodeId),
    /// An operator wants a cluster of this id bootstrapped, by the lowest node in the file. It lasts for
    /// a few seconds, so repeat it until [`cluster`](crate::ControlPlane::cluster) has an answer.
    Init(ClusterId),
    /// The result of an [`Action::Compute`].
    Computed(Computed),
    /// An operator wants the map edited. Exactly one [`Action::Answer`] follows.
    Command { token: u64, command: Command },
    /// An operator has found that the metadata group has lost its majority, and that every disk that
    /// is left has this version of the map. Unless it has changed since, it takes a leap.
    Leap {
        /// That version.
        from: MapVersion,
        /// Whether the group has no copy to be revived from, so that no edit will follow.
        is_last: bool,
    },
    /// An operator has asked every disk that is left, during this incarnation, and none has a later
    /// map. That stands in for the word of the metadata group.
    Newest(MapVersion),
    /// An operator says that the disk of this incarnation has not gone back in time. It takes a
    /// view.
    Trust(IncarnationId),
    /// The node wants this among the values that its next start recovers. It means nothing here.
    Remember(&'static str, Bytes),
    /// For tests: this happens to the map in memory.
    DamageMap(Damage),
    /// The node is shutting down, and should hand its leaderships over.
    Leave,
}

/// Something to do. Actions must be begun in order.
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub enum Action {
    /// Deliver this as an [`Event::ControlMessage`], ahead of other traffic. It may be lost.
    Send { to: NodeId, bytes: Bytes },
    /// The peer address of every known node, in place of the last such table.
    Addresses(BTreeMap<NodeId, String>),
    /// Set or delete these values atomically, and sync even if there is nothing to write. Unless it
    /// is quiet, the write must not become durable before any that the log has already been given.
    /// Stores keep their order among themselves.
    Store { token: u64, values: Vec<(String, Option<Bytes>)>, urgency: Urgency },
    /// From now on replicas see this.
    Publish(Arc<View>),
    /// The frame filter had held these messages. Receive them again.
    Receive { from: NodeId, stamp: IncarnationStamp, messages: Vec<Envelope> },
    /// The metadata group has answered since these rounds began, and has named no later incarnation
    /// of this node.
    Vouched(BTreeMap<GroupId, ReadRound>),
    /// These groups should look at the view again.
    Review(Vec<GroupId>),
    /// The same for those of these that are not led here. They may have no leader, and this node is the first in line.
    ReviewUnled(Vec<GroupId>),
    /// `version` has removed the local replicas of these groups. Each must answer.
    Enforce { groups: Vec<GroupId>, version: MapVersion },
    /// Once every replica is loaded, summarise the log of each of these. Comes only after a view.
    Measure { requester: NodeId, groups: Vec<GroupId> },
    /// Run this on the local replica of the metadata group, which must answer.
    Metadata { token: u64, request: Request },
    /// This node has answered an [`Event::AskRemovalAck`].
    RemovalAck(NodeId, crate::RemovalAck),
    /// Run this on another thread, and give back the event that it returns.
    Compute(Job),
    /// The answer to an [`Event::Command`].
    Answer { token: u64, result: Result<Committed, CommandError> },
    /// Raise the node's ledger time to that of a peer log position, since its disk may have
    /// forgotten that too.
    Observe(LatestObserved),
    /// The same for the time in a heartbeat of that incarnation of a neighbour.
    ObserveFrom(NodeId, IncarnationId, LedgerTime),
    /// Send a heartbeat [with](crate::with_time) the ledger time, as that is once all earlier actions have been begun.
    SendWithTime { to: NodeId, message: Bytes },
    /// This disk has replaced another, which no group lists any more. Comes at most once in an
    /// incarnation.
    Rebuilt,
    /// This node's copy of the metadata group holds a damaged record. Have it replaced, unless it is
    /// the last. Comes again for as long as that record is needed.
    QuarantineMetadata,
    /// Exit, leaving the data alone. No action follows.
    Stop(StopReason),
}

/// Totals since the start, for metrics.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Counts {
    /// Control messages sent to other nodes, heartbeats included.
    pub notes_sent: u64,
    /// Their size.
    pub note_bytes_sent: u64,
    /// Control messages that were malformed, or came from another cluster.
    pub notes_ignored: u64,
    /// Requests that tried to edit the map.
    pub metadata_writes: u64,
    /// How often the map in memory was found damaged, and replaced.
    pub maps_repaired: u64,
    /// Groups sent a review.
    pub reviews: u64,
}
