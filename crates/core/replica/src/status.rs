//! What can be seen of a replica from outside.

use quillmark_model::ReplicaId;

/// What a replica is to its group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Role {
    Absent,
    Learner,
    Follower,
    Candidate,
    Leader,
    Removed,
}

/// A replica as seen from outside.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Status {
    pub id: Option<ReplicaId>,
    pub role: Role,
    pub term: u64,
    /// The last entry that it has taken as committed.
    pub applied: u64,
}
