//! Everything that can be due.

use super::{Absence, CallId, Fault, Packet, Transfer, Waiter};
use crate::{disk::Disk, event_queue::Micros, oracle::OperationId};
use quillmark_model::{CopyId, Ending, GroupId, IncarnationId, NodeId, ReplicaId};
use quillmark_proto::{DiskName, ReviveRequest};
use quillmark_replica::{Delivery, Effects, EntriesOrder, SnapshotOrder};

pub(crate) enum Event {
    /// One of a process's threads gets to run, if that process still exists.
    Step(NodeId, IncarnationId, Step),
    Arrival {
        from: NodeId,
        to: NodeId,
        packet: Packet,
    },
    Start(NodeId),
    Init,
    NextOperation,
    Attempt(OperationId, NodeId),
    /// A request of a client that makes payments reaches a node.
    Order {
        number: usize,
        resends: u8,
        node: NodeId,
    },
    /// A backup asks again for the groups that it lacks.
    Backup {
        number: usize,
        rounds: u8,
    },
    /// The timer of the consumer with this number.
    Consume(usize),
    NextCommand,
    FollowMove(u64),
    NextFault,
    Fault(Fault, NodeId),
    RollBack(NodeId, Box<Disk>),
    Return(Absence),
    CorrectClocks,
    /// An order of `quillmark cluster recover` reaches the node of that disk.
    Revive(DiskName, Box<ReviveRequest>),
    /// The twins change places.
    Alternate,
}

pub(crate) enum Step {
    Tick,
    Control(quillmark_control::Event),
    Timer(GroupId),
    Turn(GroupId),
    EndTurn(GroupId, Box<Effects<Waiter>>),
    Measure(NodeId, Vec<GroupId>),
    Apply(GroupId),
    Manage,
    Dial(CallId, Option<NodeId>),
    GiveUp(CallId),
    GiveUpQuestion(CallId),
    BeginSync,
    EndSync,
    Flush,
    SendEntries(GroupId, EntriesOrder),
    /// Looks again for room for the spooled appends from that node.
    TakeEntries(NodeId),
    EndEntries(GroupId, ReplicaId, Delivery),
    SendSnapshot(GroupId, SnapshotOrder),
    StageSnapshot(Box<Transfer>),
    EndSnapshot(GroupId, ReplicaId, Ending),
    Scrub,
    Expire,
    Prove(GroupId),
    Care(GroupId, CopyId, quillmark_integrity::repair_policy::Step),
    /// After SIGTERM: exit if nothing is led here any more, or if this time has come.
    Leave(Micros),
}
