//! The messages between the control planes of nodes. Any may be lost, delayed, repeated or
//! reordered.

use crate::{
    codec,
    joining::incarnation_tables::IncarnationTable,
    rejoin::{Answer, Page},
};
use bytes::Bytes;
use quillmark_liveness::Heartbeat;
use quillmark_model::{
    ClusterId, Disk, DiskId, GroupId, IncarnationId, LatestObserved, MapVersion, NodeId, Versions,
};
use quillmark_placement::{
    Command, Delta, Head, LoadReport, Location, Outcome, Refused, Space, Sum,
};
use quillmark_time::ClockReport;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// An accepted command.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// What it came to.
    pub outcome: Outcome,
    /// A version of the map that shows it. The local map may not have got there yet.
    pub version: MapVersion,
}

/// A control message, with the incarnations that its sender knows of, and the disk that it runs on.
pub(crate) type ControlMessage = (Header, Body, IncarnationTable, Option<DiskId>);

/// What every control message says about its sender.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    /// `None` until it has a durable map.
    pub(crate) cluster: Option<ClusterId>,
    /// That map's version, or 0.
    pub(crate) version: MapVersion,
    /// Where to answer. The receiver's map may not say, or it may have lost its map.
    pub(crate) address: Option<String>,
    /// Whether that address has ever changed, so that the receiver's file may have an old one.
    pub(crate) moved: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    /// With the sum of the map that the header names.
    Heartbeat(Heartbeat, Sum, ClockReport),
    /// Nothing but the header. It is never answered in kind.
    Announce,
    /// Asks for whatever is newer than the header's version.
    Fetch(PendingId),
    Deltas(Vec<Arc<Delta>>),
    /// Deltas will not do, so the receiver should ask for the pages that go with this.
    /// The sum, here and with pages, is what the whole of that version must add up to.
    Head(PendingId, Head, Sum),
    /// Asks for the pages from the `first` on, having the earlier ones at `version`.
    FetchPages {
        version: MapVersion,
        first: u64,
    },
    /// The deltas since that version, and then pages, unless there are more deltas to come.
    Pages(Vec<Arc<Delta>>, Vec<quillmark_placement::Page>, Sum),
    /// The node that would bootstrap the cluster, in this incarnation, asks whether the receiver
    /// has a cluster.
    Survey(IncarnationId, Terms),
    /// It has none.
    Blank(Blank),
    /// The new peer addresses of members, which the sender's map does not show yet.
    Moved(Vec<(NodeId, String)>),
    /// Asks which removals the receiver has enforced.
    AskRemovalAck,
    RemovalAck(crate::RemovalAck),
    /// For whichever node leads the metadata group.
    MetadataRequest(PendingId, MetadataRequest),
    Verdict(PendingId, Result<Committed, Refused>),
    /// The metadata request should be sent again: to this node, or to any other member if it is 0.
    Redirect(PendingId, NodeId),
    /// A restarted node asks how far the groups that it shares with the receiver have got.
    AskPeerLogPositions(Page),
    /// The answer, where its next page begins if there is one, and the latest that the sender has heard of.
    PeerLogPositions(Page, Answer, Option<GroupId>, LatestObserved),
    /// An operator has declared these disks destroyed, and the receiver may not know it.
    Destroyed(Vec<Disk>),
    /// The receiver's node has had this incarnation, so the sender will never hear an earlier one.
    Superseded(IncarnationId),
    /// The sender is stopping, and needs a fence first. So missing neighbours should be reported early.
    RequestEarlyFence,
    /// A node that was declared dead asks whether the receiver can be reached.
    Ping,
    Pong,
    /// Asks whether the receiver has met these two incarnations of the sender, and none between
    /// them.
    AskConfirmation([IncarnationId; 2]),
    /// It has, on this disk.
    Confirmation(Disk, [IncarnationId; 2]),
    /// That node's report, which a member of the metadata group passes to its leader. It gets no answer.
    RelayedReport(NodeId, PendingId, MetadataRequest),
    /// The sender had a request for the receiver, whose client port did not answer.
    Unreached,
    Relayed(Relayed),
    /// Asks for the head of a map that is no older than the header's, since the sender cannot build on its own.
    FetchWhole(PendingId),
    /// The sender leads the metadata group, and may have replicas to place.
    AskSpace,
    Space(Space),
    /// The sender leads the metadata group, and may have a hot group for the receiver to lead.
    AskHeat,
    Heat(LoadReport),
    /// A node that gets no cluster clock from its neighbours asks a member of the metadata group.
    AskClock(ClockReport),
    Clock(ClockReport),
    /// The receiver has retired. This is all that it is told.
    Retired(Retirement),
    /// The sender has retired, and all its replicas have stopped for good.
    LastWord,
}

/// Which [`Body`] a control message has, and which [`MetadataRequest`] if it has one. Each is named
/// by its place among the variants.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Kind(u8, u8);

impl Kind {
    const METADATA_REQUEST: u8 = 12;
    const RELAYED_REPORT: u8 = 24;
    const RELAYED: u8 = 26;

    /// Reads only the message's first bytes.
    pub(crate) fn of(bytes: &[u8]) -> Kind {
        match codec::decode_start::<(Header, u8)>(bytes) {
            Some((_, body @ Kind::METADATA_REQUEST)) => {
                let start = codec::decode_start::<(Header, u8, PendingId, u8)>(bytes);
                Kind(body, start.map_or(0, |(.., request)| request))
            }
            start => Kind(start.map_or(0, |(_, body)| body), 0),
        }
    }

    /// Whether its sender is not its author.
    pub(crate) fn is_passed_on(self) -> bool {
        matches!(self.0, Kind::RELAYED_REPORT | Kind::RELAYED)
    }
}

/// What a retired node is told in place of the map.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Retirement {
    /// The disk whose control message this answers.
    pub(crate) disk: DiskId,
    /// The peer address that the node had.
    pub(crate) peer: String,
    /// Whether nobody waits for that disk's word.
    pub(crate) is_over: bool,
}

/// A metadata request, a question for peer log positions, or the answer to either, on its way
/// through other nodes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Relayed {
    /// The nodes before the sender, from the author on.
    pub(crate) passed: Vec<NodeId>,
    /// The nodes after the receiver. A metadata request goes on beyond them, until it finds the leader.
    pub(crate) ahead: Vec<NodeId>,
    /// The [`ControlMessage`], as its author would have sent it directly.
    pub(crate) message: Bytes,
}

/// Ties an answer to its question, across restarts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PendingId {
    pub(crate) incarnation: IncarnationId,
    pub(crate) number: u64,
}

/// What all initial nodes' files must agree on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub(crate) groups: u64,
    pub(crate) replicas: usize,
    /// A hash of the node ids, and of the witnesses among them.
    pub(crate) roster: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Blank {
    /// The incarnation that asked.
    pub(crate) asked_by: IncarnationId,
    pub(crate) location: Location,
    pub(crate) disk: DiskId,
    pub(crate) incarnation: IncarnationId,
    pub(crate) versions: Versions,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum MetadataRequest {
    Command(Command),
    /// Asks which version of the map is current, and says which cluster versions the sender can run.
    Confirm(Versions),
    Absent(Absent),
    /// The sender's disk is filling up. It is repeated for as long as that lasts.
    Filling(Space),
    Needs(Needs),
    /// The sender leads hot groups. It is repeated for as long as that lasts.
    Hot(LoadReport),
}

/// A node's report on its missing neighbours.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(crate) struct Absent {
    /// The reporter's map, which says whose disks are meant.
    pub(crate) version: MapVersion,
    /// Those that have been down long enough to be fenced.
    pub(crate) down: Vec<NodeId>,
    /// Those of them that are named only because a node that is stopping has asked for an early
    /// fence.
    pub(crate) early: Vec<NodeId>,
    /// Those that have been down long enough to be declared dead.
    pub(crate) overdue: Vec<NodeId>,
}

/// What a node can tell of whether some group needs a disk that most of its neighbours miss.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Needs {
    /// The disks that it has working links to, though its map has them as fenced.
    pub(crate) heard: Vec<Disk>,
    /// The absent disks whose answers its silent replicas wait for, and the absent or fenced ones
    /// whose peer log positions hold up an election.
    pub(crate) awaited: Vec<Disk>,
}

#[cfg(test)]
mod sample;
