//! What a stream asks of nodes, and what they answer.

use bytes::Bytes;
use quillmark_ledger::{Excerpt, HistoryRpc, RecentChanges, TimeRange};
use quillmark_model::{GroupId, IncarnationId, NodeId, ReplicaId};
use quillmark_proto::{Reply, refusal::Reason, reply::Outcome};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// It may be lost, repeated or late.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Question {
    Poll(Poll),
    /// For the group's leader, whose ledger time first rises to `heard`.
    HistoryRpc {
        group: GroupId,
        history_rpc: HistoryRpc,
        heard: u64,
    },
    /// Asks for a report on just these groups, which ascend, without recent changes. It is for a
    /// [cut](crate::is_closed).
    Close {
        groups: Vec<GroupId>,
        heard: u64,
    },
    /// Asks for what the node's own copies have stored. With `wants_digest`, it gives a hash in
    /// place of each copy's changes.
    Read {
        time_ranges: Vec<(GroupId, TimeRange)>,
        wants_digest: bool,
    },
}

/// What comes of one.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// To a poll.
    Report(Report),
    /// The encoded result of a history RPC.
    Done(Bytes),
    /// Some of the changes that were asked for have expired.
    TooOld,
    /// It is to be asked again, and of this node unless that is 0.
    Again(NodeId),
    /// To the first time ranges of a read. `None` for one that its copy cannot give.
    Excerpts(Vec<Option<Excerpt>>),
}

/// Asks a node what has happened to some groups.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    /// Those whose recent changes are wanted.
    pub groups: Range<GroupId>,
    /// The first whose role is.
    pub from: GroupId,
    /// The asker's ledger time.
    pub heard: u64,
    /// The process that the next two refer to. Any other tells all that it has.
    pub incarnation: Option<IncarnationId>,
    /// The asker has the roles of this generation, or of none if it is 0.
    pub generation: u64,
    /// It has had the recent changes up to this number.
    pub recent: u64,
}

/// One page of a node's answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The node's.
    pub incarnation: IncarnationId,
    /// It had passed this time, and stored that, before it looked at anything below.
    pub closed_timestamp: u64,
    /// The processes that it deals with as their nodes' latest.
    pub peers: Vec<(NodeId, IncarnationId)>,
    /// Of the roles.
    pub generation: u64,
    /// Those that may have changed, ascending.
    pub roles: Vec<(GroupId, ReplicaRole)>,
    /// Where those go on, unless that was all.
    pub rest: Option<GroupId>,
    /// The oldest first. Any may be missing.
    pub recent: Vec<(GroupId, RecentChanges)>,
    /// The number up to which that goes.
    pub recent_through: u64,
    /// Whether there is more at once.
    pub has_more_recent: bool,
}

/// What a node's replica is to its group. The default stands for none.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ReplicaRole {
    #[default]
    Absent,
    Following(ReplicaTerm),
    Leading(LeaderState),
}

/// Stands for one replica in one term.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaTerm {
    pub(crate) node: NodeId,
    #[serde(with = "postcard::fixint::le")]
    token: u32,
}

/// Two, or four in a group of five.
pub type ReplicaTerms = smallvec::SmallVec<[ReplicaTerm; 2]>;

/// What a leader knows, though it may have been deposed.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderState {
    /// Its own.
    pub term: u64,
    /// The other voters, if it has stored its whole log and no transaction is under way. Otherwise none.
    pub followers: ReplicaTerms,
    /// The rest is from its stored head.
    pub final_through: u64,
    /// The time of the last change.
    pub last_change: u64,
    /// Its place in the log.
    pub index: u64,
}

impl ReplicaTerm {
    /// Two terms of a replica have the same only if they are billions apart.
    pub fn of(replica: ReplicaId, term: u64) -> ReplicaTerm {
        let token = xxh3_64(&replica.0.to_le_bytes()).wrapping_add(term) as u32;
        ReplicaTerm { node: replica.node(), token }
    }
}

impl Question {
    /// The asker's ledger time, to which that of the node is to rise.
    pub fn heard(&self) -> u64 {
        match *self {
            Question::Poll(Poll { heard, .. })
            | Question::Close { heard, .. }
            | Question::HistoryRpc { heard, .. } => heard,
            Question::Read { .. } => 0,
        }
    }
}

impl Answer {
    /// The result of a history RPC, if it is done.
    pub fn result<T: DeserializeOwned>(&self) -> Option<T> {
        let Answer::Done(bytes) = self else { return None };
        postcard::from_bytes(bytes).ok()
    }
}

impl From<Reply> for Answer {
    fn from(reply: Reply) -> Answer {
        match reply.outcome {
            Some(Outcome::Done(mut done)) => {
                done.results.pop().and_then(|it| it.value).map_or(Answer::Again(0), Answer::Done)
            }
            Some(Outcome::Refusal(it)) if it.reason() == Reason::TooOld => Answer::TooOld,
            Some(Outcome::Refusal(it)) => Answer::Again(it.leader),
            _ => Answer::Again(0),
        }
    }
}
