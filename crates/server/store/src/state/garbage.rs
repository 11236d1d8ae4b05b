//! The record that lists a copy which is not, or is no longer, its group's current one.

use super::keys::number_of;
use quillmark_model::{Applied, CopyId, GroupId, IncarnationId, Position, ReplicaId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reason {
    /// Its replica was removed.
    Removed,
    /// It was never installed, or a snapshot has replaced it.
    Unused,
    /// It was arriving under an earlier release, which kept no tally of it.
    Abandoned(Origin, Vec<u8>),
    /// It has been replaced, but is not garbage yet.
    Shelved(Box<Shelved>),
    /// It is still arriving, and is not garbage yet. None of it has been purged.
    Unfinished(Progress),
    /// Its replica was removed, and its purge has been put off.
    Lingering(Leftover),
}

/// What a lingering copy had on the disk when its purge was put off.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leftover {
    /// When that was, in seconds of Unix time.
    pub(super) since: u64,
    /// No file with a higher number holds a value of it. It is 0 once the copy is purged.
    pub(super) last_file: u64,
    pub(super) bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Garbage {
    pub(super) group: GroupId,
    pub(super) copy: CopyId,
    pub(super) reason: Reason,
}

impl Garbage {
    pub(super) fn number(&self) -> u64 {
        number_of(self.group, self.copy)
    }
}

/// Tells one snapshot from every other of its group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The replica that it is for.
    pub to: ReplicaId,
    /// The sender's incarnation, mixed with the name of its copy.
    pub incarnation: IncarnationId,
    /// The last entry that it includes.
    pub position: Position,
}

/// How much of a snapshot the disk is sure to hold. It may hold more.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(super) origin: Origin,
    pub(super) last_key: Vec<u8>,
    /// The receiver's own, of the records up to that key.
    pub(super) tally: Vec<u8>,
}

/// A copy that is kept though it has been replaced or removed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelved {
    /// How far it had got.
    pub applied: Applied,
    pub(crate) caveats: Vec<Caveat>,
}

/// That release's note of a snapshot that went unchecked. Only its presence counts now.
pub(crate) type Caveat = (u64, ReplicaId, ReplicaId, Vec<(Position, u128)>, u64);
