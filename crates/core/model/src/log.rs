//! What replicas write to the log, and how those writes fold back into a replica after a restart.

use crate::{Applied, CopyId, ReplicaId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// What an entry's data means.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// Client requests, or nothing at the start of a term.
    Requests,
    /// The group's next [`Membership`](crate::Membership).
    Membership,
}

/// An entry of a group's log. Its index follows from its place.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Entry {
    pub term: u64,
    pub kind: EntryKind,
    pub data: Bytes,
}

/// Entries in a row. A quiet group sends and writes one at a time, which then needs no allocation.
pub type Entries = SmallVec<[Entry; 1]>;

/// What Raft must remember besides its entries.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HardState {
    pub term: u64,
    pub vote: Option<ReplicaId>,
    pub commit: u64,
}

/// The end of one replica's log: what one write adds, or what many writes add up to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    /// Whose log it is.
    pub replica: ReplicaId,
    /// Replaces the last one.
    pub hard_state: HardState,
    /// A snapshot, already durable in the state store, that replaces all earlier entries.
    pub restore: Option<Box<Applied>>,
    /// The index of the first of `entries`.
    pub first_index: u64,
    /// They replace any earlier entries from `first_index` on.
    pub entries: Entries,
}

/// One write to the log on behalf of a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord {
    /// The replica's log or vote changed.
    Tail(Tail),
    /// The replica is gone for good.
    Tombstone(ReplicaId),
}

impl LogRecord {
    /// Folds in the group's next record, so that this one stands for both.
    pub fn absorb(&mut self, next: LogRecord) {
        match (&mut *self, next) {
            (LogRecord::Tail(tail), LogRecord::Tail(next)) if tail.replica == next.replica => {
                tail.absorb(next);
            }
            (_, next) => *self = next,
        }
    }

    /// Drops whatever `applied` makes needless. Safe once `applied` is as durable as this record.
    pub fn prune(&mut self, applied: &Applied) {
        self.prune_through(applied.replica, applied.copy, applied.position.index);
    }

    /// The same, given only whose copy it is, which, and the last index applied to it.
    pub fn prune_through(&mut self, replica: ReplicaId, copy: CopyId, applied: u64) {
        if let LogRecord::Tail(tail) = self
            && tail.replica == replica
        {
            tail.prune(copy, applied);
        }
    }
}

impl Tail {
    fn absorb(&mut self, next: Tail) {
        self.hard_state = next.hard_state;
        if next.restore.is_some() {
            self.restore = next.restore;
            self.entries.clear();
        }
        if next.entries.is_empty() {
            return;
        }
        // A leader may crash having applied more than it had logged, and goes on from there. Should
        // the entries before a gap not have been applied after all, the replica refuses to load.
        let follows_gap = next.first_index > self.first_index + self.entries.len() as u64;
        if self.entries.is_empty() || next.first_index <= self.first_index || follows_gap {
            (self.first_index, self.entries) = (next.first_index, next.entries);
            return;
        }
        self.entries.truncate((next.first_index - self.first_index) as usize);
        self.entries.extend(next.entries);
    }

    fn prune(&mut self, copy: CopyId, applied: u64) {
        self.restore.take_if(|restore| restore.is_taken_up_by(copy, applied));
        let needless =
            (applied + 1).saturating_sub(self.first_index).min(self.entries.len() as u64);
        self.entries.drain(..needless as usize);
        self.entries.shrink_to_fit();
        self.first_index += needless;
    }
}

/// All that a starting node finds on its disk about one group.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Stored {
    /// The current copy in the state store.
    pub applied: Option<Applied>,
    /// Whether that copy has been quarantined.
    pub is_quarantined: bool,
    /// All the group's log records, folded into one.
    pub record: Option<LogRecord>,
}
