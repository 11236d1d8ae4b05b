//! What a replica asks of its applier, and what comes back.

use super::Answers;
use crate::{SnapshotOrder, Visit, consensus::memory_of};
use bytes::Bytes;
use quillmark_ledger::{Findings, FreeList, Pooled, Reusable};
use quillmark_model::{Applied, Entry, Envelope, MapVersion, Position, ReplicaId, Urgency};
use std::thread::LocalKey;

/// Work for an [`Applier`](super::Applier). A group's tasks must run in order.
pub enum Task {
    /// Keep the stored head at hand, so that the first draft need not read it.
    Load(Box<Applied>),
    /// The entries up to this index were logged before the node started.
    ExpectReplay(u64),
    /// Switch to this copy.
    Install(Box<Applied>),
    /// Work out the entry after the last draft, and store nothing.
    Draft(DraftOrder),
    /// Store the drafts up to `index`, which are committed and agreed on.
    Store {
        /// The last of them.
        index: u64,
        /// The memory of their entries.
        bytes: usize,
    },
    /// Drop the drafts that were not to be stored.
    Discard,
    /// Drop the index of outcomes, which the next draft rebuilds.
    DropIndex,
    /// Have this message sent, with the state hash of the last draft.
    Tell(Box<Envelope>, Urgency),
    /// Work out some reads.
    Read(Box<Reading>),
    /// Passed on once the store holds everything before it, and names its receiver as a member.
    SendSnapshot(SnapshotOrder),
    /// Neither use nor send the current copy any more.
    Quarantine,
    /// Use it again, unless there is a verdict on it.
    Resume,
    /// Give up the current copy.
    Destroy,
    /// Passed on once everything before it is done.
    Enforced(MapVersion),
}

impl Task {
    /// Roughly its size in bytes, for the queue that it waits in.
    pub fn cost(&self) -> usize {
        match self {
            Task::Draft(order) => memory_of(&order.entry),
            Task::Store { bytes, .. } => *bytes,
            Task::Read(reading) => reading.cost(),
            _ => 64,
        }
    }
}

/// What comes of a task.
pub enum Outcome {
    /// To be returned to the replica as [`Input::Drafted`](crate::Input::Drafted).
    Drafted(Pooled<Drafted>),
    /// To be returned as [`Input::ReadResult`](crate::Input::ReadResult).
    ReadResult(ReadResult),
    /// This replica's copy cannot be read. To be returned as
    /// [`Input::Quarantine`](crate::Input::Quarantine).
    Unreadable(ReplicaId),
    /// See [`Task::Tell`].
    Tell(Envelope, Urgency),
    /// See [`Task::SendSnapshot`].
    SendSnapshot(SnapshotOrder),
    /// See [`Task::Enforced`].
    Enforced(MapVersion),
}

impl Outcome {
    /// The size of the replies that it took to work out.
    pub fn reply_bytes(&self) -> usize {
        match self {
            Outcome::Drafted(drafted) => drafted.answers.bytes,
            Outcome::ReadResult(read_result) => read_result.answers.bytes,
            _ => 0,
        }
    }
}

/// An entry to draft.
pub struct DraftOrder {
    pub(crate) index: u64,
    pub(crate) entry: Entry,
    /// Tells its result from those of drafts that have been discarded.
    pub(crate) generation: u32,
    pub(crate) is_careful: bool,
    /// Whether clients wait for its replies here.
    pub(crate) is_awaited: bool,
    pub(crate) beside: Beside,
}

/// What a draft is made beside. That says how soon its replica needs to hear of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Beside {
    /// A follower's sync. The acknowledgement takes the state hash from the applier, or else
    /// [`Task::Tell`] follows it.
    Sync,
    /// A leader's replication. It counts towards [`Replica::answers_needed`](crate::Replica::answers_needed).
    Replication,
    /// Nothing.
    Nothing,
}

/// What came of an entry on this copy.
pub struct Drafted {
    pub(crate) replica: ReplicaId,
    pub(crate) index: u64,
    pub(crate) generation: u32,
    /// As it was ordered.
    pub beside: Beside,
    pub(crate) findings: Findings,
    pub(crate) answers: Answers,
}

/// One of no entry, which is only there to be filled in.
impl Default for Drafted {
    fn default() -> Drafted {
        let (index, generation, findings, answers) = Default::default();
        let (replica, beside) = (ReplicaId(0), Beside::Nothing);
        Drafted { replica, index, generation, beside, findings, answers }
    }
}

impl Reusable for Drafted {
    const MAX_SPARES: usize = 1024;
    const MAX_BYTES: usize = 1 << 10;

    fn free_list() -> &'static LocalKey<FreeList<Self>> {
        thread_local!(static FREE_LIST: FreeList<Drafted> = const { FreeList::empty() });
        &FREE_LIST
    }

    fn clear(&mut self) -> usize {
        self.findings = Findings::default();
        self.answers.clear()
    }

    fn visit_room(&self, visit: &impl Visit) {
        visit.visit_room(&self.answers.each, 1);
    }
}

/// Names one try at a round of reads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Question {
    pub(crate) leader: ReplicaId,
    pub(crate) term: u64,
    pub(crate) number: u64,
}

/// Reads to work out as of a committed entry.
#[derive(Clone)]
pub struct Reading {
    pub(crate) question: Question,
    pub(crate) position: Position,
    pub(crate) is_careful: bool,
    /// An encoded [`RequestBatch`](quillmark_proto::RequestBatch).
    pub(crate) requests: Bytes,
}

impl Reading {
    /// Looking a key up costs far more than its name does.
    pub(crate) fn cost(&self) -> usize {
        64 + self.requests.len() * 4
    }
}

/// What came of them on this copy.
pub struct ReadResult {
    pub(crate) question: Question,
    /// One for each of the first reads, or none at all if the copy cannot tell. One that was skipped has `None`.
    pub(crate) checksums: Vec<Option<u64>>,
    /// Kept only on the leader that asked.
    pub(crate) answers: Answers,
}

impl ReadResult {
    pub(crate) fn without_result(question: Question) -> ReadResult {
        ReadResult { question, checksums: Vec::new(), answers: Answers::default() }
    }
}
