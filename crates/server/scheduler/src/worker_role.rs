//! What a pool's thread is for.

/// Which groups a pool's thread runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WorkerRole {
    /// Only quiet ones, so the thread can be given a high priority.
    Reserved,
    /// The others, and quiet ones while no reserved worker is free.
    General,
}
