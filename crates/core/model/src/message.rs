//! What the replicas of a group say to each other.
//!
//! This is an allow-list: a peer cannot express a Raft message that is not meant for the wire.

use crate::{Announcement, Entries, GroupId, IncarnationId, Position, ReplicaId, ReportedHash};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A message with its addresses. It may be lost, delayed, repeated or reordered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Envelope {
    pub group: GroupId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    pub body: Body,
    /// The sender's latest state hash.
    pub reported_hash: Option<ReportedHash>,
}

/// A message. `settled` is an index up to which no member needs entries any more.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Body {
    /// The leader's entries that follow `previous`.
    Append { previous: Position, entries: Entries, commit: u64, settled: u64 },
    /// The sender durably holds the leader's log up to `index`.
    AppendAccepted { index: u64 },
    /// The sender lacks the entry at `index`. Its log may match at `hint`.
    AppendRejected { index: u64, hint: Position },
    /// The sender leads, and has committed up to `commit`. Needs no answer, unless the receiver
    /// lacks `held`, the last entry that it has acknowledged.
    Notice { held: Position, commit: u64, settled: u64 },
    /// The sender's disk has forgotten entries that it may have acknowledged, and ends at `last`.
    Behind { last: u64 },
    /// The leader asks whether it still leads, on behalf of a round of reads.
    ReadIndex { round: u64 },
    /// It does.
    ReadIndexAck { round: u64 },
    /// Asks for a vote, or with `pre_vote` whether one would be given.
    RequestVote { pre_vote: bool, leader_transfer: bool, last: Position, commit: Position },
    /// The answer to that. Its node adds its ledger `time`, so that no new leader goes back on a
    /// closed timestamp.
    Vote { pre_vote: bool, granted: bool, commit: Position, time: u64 },
    /// The leader asks the receiver to campaign at once.
    TimeoutNow,
    /// The sender has acted on the belief that the receiver leads.
    AskIfLeading,
    /// The sender does not lead in this term, or in an earlier one.
    NotLeading,
    /// The leader lacks a second state hash for a committed entry.
    AskStateHash,
    /// Only carries the sender's reported hash, which came too late for its acknowledgement or was
    /// asked for.
    StateHash,
    /// The leader asks what these reads find, as of the committed entry at `position`.
    Read { number: u64, position: Position, is_careful: bool, requests: Bytes },
    /// A checksum of each reply, or none at all if the sender cannot tell.
    ReadChecksums { number: u64, checksums: Vec<Option<u64>> },
    /// The leader asks the receiver to send its copy to `to`, once that has the entry at `least`. A
    /// repeat asks how that stands.
    SendSnapshot { to: ReplicaId, least: u64, is_urgent: bool },
    /// How that transfer has ended, or `None` while it goes on.
    SnapshotStatus { to: ReplicaId, ending: Option<Ending> },
    /// This and the next are for a node, and reach no replica. They go this way because a client waits for them.
    Announce(Box<Announcement>),
    /// The sender has noted that `holder`'s announcement, and had this ledger time then.
    Announced { holder: IncarnationId, serial: u64, time: u64 },
}

/// How an attempt to send a snapshot has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// It has arrived, or nothing has come of it.
    Final,
    /// It got further and then broke off. Only the same sender can go on from there.
    Resumable,
}

impl Envelope {
    /// One without a reported hash.
    #[inline]
    pub fn new(group: GroupId, from: ReplicaId, to: ReplicaId, term: u64, body: Body) -> Envelope {
        Envelope { group, from, to, term, body, reported_hash: None }
    }

    /// Roughly its size in bytes, for the queues that it waits in.
    #[inline]
    pub fn cost(&self) -> usize {
        let payload = match &self.body {
            Body::Append { entries, .. } => entries.iter().map(|entry| entry.data.len() + 16).sum(),
            Body::Read { requests, .. } => requests.len(),
            Body::ReadChecksums { checksums, .. } => checksums.len() * 8,
            Body::Announce(it) => it.groups.len() * 8,
            _ => 0,
        };
        64 + payload
    }
}

/// How a message or a log write should be queued.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A quiet group is waiting: it goes first.
    Quiet,
    /// A hot group is waiting, or it is background work: it shares what the quiet ones leave.
    Hot,
    /// Nobody is waiting: it rides along with other traffic, or goes after a few milliseconds.
    Lazy,
}

/// How an attempt to connect to a peer has failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DialFailure {
    /// Nothing took the connection.
    Vacant,
    /// Something did, and then closed it or turned out not to be that peer.
    HungUp,
}
