//! The read path: Raft's ReadIndex, in batches, with a second replica checking each reply.

pub(super) mod batches;
pub(super) mod local_reads;
