//! What can be asked of the map, and the possible answers.

use crate::{CommandId, Holder, LoadReport, Location, Map, NodeState, Retention, Space};
use quillmark_model::{
    ClusterVersion, Disk, DiskId, GroupId, MapVersion, NodeId, ReplicaId, Versions,
};
use quillmark_time::Aging;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The most groups that one command may name.
pub const MAX_GROUPS_PER_COMMAND: usize = 100_000;

/// What the planning node believes. Wrong beliefs lead to poor choices, never to unsafe ones.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Conditions {
    /// The nodes believed to be down.
    pub down: BTreeSet<NodeId>,
    /// The nodes believed to be shutting down, or otherwise unwilling to lead.
    pub unwilling: BTreeSet<NodeId>,
    /// The pairs of running nodes that do not hear each other, the lower first.
    pub cut_links: BTreeSet<[NodeId; 2]>,
    /// The nodes whose arriving replicas have long made no progress.
    pub stuck: BTreeSet<NodeId>,
    /// Whether that goes for the metadata group's move.
    pub is_metadata_stuck: bool,
    /// The nodes whose disks are believed to be too full to take a replica.
    pub full: BTreeSet<NodeId>,
    /// What the nodes have lately said of their disks. One that has said nothing is taken to have room.
    pub spaces: BTreeMap<NodeId, Space>,
    /// The nodes that are about to say it. The rebalancer waits for them.
    pub unheard: BTreeSet<NodeId>,
    /// What the nodes have lately said of their hot groups. One that has said nothing is given none.
    pub heats: BTreeMap<NodeId, LoadReport>,
    /// What nodes have lately said that they can run.
    pub versions: BTreeMap<NodeId, Versions>,
    /// The time, by a [`CommandClock`](crate::CommandClock).
    pub now: Duration,
}

/// A request to edit the map. Each takes effect entirely or not at all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Replaces each group's replica on one node with a new one on another.
    Move {
        /// In any order.
        groups: Vec<GroupId>,
        /// The node that gives them up.
        from: NodeId,
        /// The node that takes them, or 0 to let the planner choose.
        to: NodeId,
        /// For an hour, a move with the same id starts nothing.
        move_id: Option<CommandId>,
    },
    /// Leaders report the moves of these versions complete. Outdated reports are ignored.
    Done(Vec<(GroupId, MapVersion)>),
    /// Admits a node on this disk, be the node or the disk new, or back from an absence. Repeating it
    /// only updates the location.
    Join {
        /// Who asks.
        node: NodeId,
        /// Where it is.
        location: Location,
        /// The disk to admit.
        disk: DiskId,
        /// Since when the node has had its current disk, so that a delayed request cannot undo a
        /// later one.
        replaces: Option<MapVersion>,
    },
    /// A retired node's last word: no replica on this disk will ever act again.
    Depart {
        /// Who says so.
        node: NodeId,
        /// The disk that it runs on.
        disk: DiskId,
    },
    /// Does as an operator says.
    Change {
        /// What to do.
        change: Change,
        /// For an hour, a change with the same id does nothing, and so cannot undo a later one.
        id: Option<CommandId>,
    },
    /// Moves the metadata group off a node that has gone missing, and then fences its disk.
    Suspect(NodeId),
    /// Starts to move a missing node's replicas elsewhere.
    GiveUp(NodeId),
    /// Records an operator's word that these disks are gone for good.
    Destroy(Vec<Disk>),
    /// Lets a node's current disk take part again. If the node was declared dead, its repair goes
    /// on.
    Unfence(Disk),
    /// Sets an id aside for a node that has yet to join.
    Reserve(NodeId, Holder),
    /// Moves a group off this replica, whose disk has no room for it to catch up. It is refused if the
    /// group can neither begin a move nor get on with the one that it has.
    Evict(GroupId, ReplicaId),
    /// Counts some running time towards the age of history. A repeat does nothing.
    Age(Aging),
}

/// What an operator can ask for, besides a move.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Prepares a node to be stopped for a while.
    Drain(NodeId),
    /// Ends a drain, or cancels a retirement that has not finished.
    Resume(NodeId),
    /// Moves everything off a node, and then shuts it out for good.
    Retire(NodeId),
    /// Pauses or resumes every move that nobody has asked for, and retirements. Repairs go on regardless.
    PauseRebalancer(bool),
    /// Raises the cluster's version to this, if every node can follow. It never lowers it.
    Upgrade(ClusterVersion),
    /// Has the groups led from these zones, or from all alike if none is named.
    PreferLeaders(Vec<String>),
    /// Lets every change up to this ledger time go. It never takes that back.
    ExpireHistory(u64),
    /// Sets [`Retention::keep_for`].
    KeepHistory(Duration),
    /// Ends the feed's cursors, since groups are being revived.
    NoteRecovery,
    /// Begins a restore, unless one is unfinished. It names the [`Map::restore_edits`] that its sender has seen,
    /// so that a late copy begins none, and then the backup's [`Map::resendable_until_unix_micros`].
    BeginRestore(u32, u64),
    /// Ends an unfinished restore, in the same way. The cluster inherits the backup's retention,
    /// and records its time as [`Map::restored_through`].
    EndRestore(u32, Retention, u64),
    /// A damaged copy of this group is about to be accepted.
    BeginAcceptance(GroupId),
    /// That group has a sound copy again.
    EndAcceptance(GroupId),
}

impl From<Change> for Command {
    fn from(change: Change) -> Command {
        Command::Change { change, id: None }
    }
}

/// What an accepted command comes to, once the delta planned with it (if any) is committed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The map says what was asked.
    Recorded,
    /// The move is under way: one entry for each distinct group, ascending.
    Moving(Vec<Removal>),
}

/// What a move still has to achieve in one group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// The group.
    pub group: GroupId,
    /// The replica that must vanish from the map. If it already has, the map has forgotten its id,
    /// and this is the greatest that it can have had. Any successor's is greater still.
    pub replica: ReplicaId,
}

/// How far a removal has got in the map.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    /// The replica is still leaving.
    UnderWay,
    /// It can never return. The removal is final once its node enforces this map.
    Gone,
    /// It is wanted again, because its replacement went missing, or its group must be repaired before its node retires.
    CalledOff,
}

impl Removal {
    /// `map` must be no older than the one that recorded the move.
    pub fn progress(self, map: &Map) -> Progress {
        match map.assignment(self.group) {
            Some(it) if it.wanted.contains(&self.replica) => Progress::CalledOff,
            Some(it) if it.replicas().any(|id| id == self.replica) => Progress::UnderWay,
            _ => Progress::Gone,
        }
    }
}

/// Why a command changed nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refused {
    #[error("there is no node {0}")]
    UnknownNode(NodeId),
    #[error("there is no group {0}")]
    UnknownGroup(GroupId),
    #[error("a command may name at most {MAX_GROUPS_PER_COMMAND} groups")]
    TooManyGroups,
    #[error("a move needs two different nodes")]
    SameNode,
    #[error("group {group} has no replica on node {node}")]
    NotOnNode { group: GroupId, node: NodeId },
    #[error("group {group} already has a replica on node {node}")]
    AlreadyOnNode { group: GroupId, node: NodeId },
    #[error("group {0} is already moving; try again when that is done")]
    AlreadyMoving(GroupId),
    #[error("this move id was used for a move that left out group {0}, or was called off for it")]
    MoveIdReused(GroupId),
    #[error("too many moves and changes were made or refused in the last hour; try again later")]
    TooManyCommands,
    #[error("node {node} is {standing:?}")]
    WrongNodeState { node: NodeId, standing: NodeState },
    #[error("the map has a different disk for node {0}")]
    WrongDisk(NodeId),
    #[error("most of the neighbours of node {0} still cannot hear it")]
    StillMissing(NodeId),
    #[error("that disk of node {0} is running")]
    Running(NodeId),
    #[error("this disk of node {0} was declared destroyed")]
    Destroyed(NodeId),
    #[error("node {0} has been away for so long that its replicas are being moved off it")]
    GivenUp(NodeId),
    #[error("the node's id, addresses or zone are out of bounds, or the cluster is full")]
    Inadmissible,
    #[error("group {group} could be left without a majority, as node {other} is unavailable too")]
    CostsMajority { group: GroupId, other: NodeId },
    #[error("too few nodes would be left to hold the replicas of a group")]
    TooFewNodes,
    #[error("no node can take a replica of group {0}; add one, or resume one that is drained")]
    NowhereToPut(GroupId),
    #[error(
        "group {group} would depend on the provisional disks of nodes {node} and {other}; start one \
         of them on its earlier disk, or if that is gone for good, say so with \
         `quillmark cluster destroyed`"
    )]
    Provisional { group: GroupId, node: NodeId, other: NodeId },
    #[error("id {0} has been given to another node")]
    IdTaken(NodeId),
    #[error("node {node} is down, or has not said that it can run version {version}")]
    CannotFollow { node: NodeId, version: ClusterVersion },
    #[error("no node is in zone {0:?}")]
    UnknownZone(String),
    #[error(
        "this would cut the map into more than {} spans; wait for the moves that are under way, \
         or move whole spans",
        crate::MAX_SPANS
    )]
    TooManySpans,
    #[error("another command has begun or ended a restore meanwhile")]
    RestoreOvertaken,
    #[error("node {0} is a witness, which holds no accounts")]
    Witness(NodeId),
    #[error("node {0} cannot become a witness, or cease to be one; add a node with a new id")]
    ChangesRole(NodeId),
}

impl Refused {
    /// Whether the same command may succeed later, with nobody doing anything about it.
    /// Such a refusal is not final: a copy of the command that is still on its way may be obeyed.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Refused::AlreadyMoving(_) | Refused::TooManyCommands)
    }
}
