//! What can be chosen about a store.

use quillmark_model::NodeId;
use std::time::Duration;

/// How to open a [`Store`](crate::Store).
#[derive(Debug, Clone)]
pub struct Options {
    /// The node that the directory belongs to.
    pub node: NodeId,
    /// Injected into every sync of the log.
    pub sync_delay: Duration,
    /// Injected into the deletion of each removed replica.
    pub delete_delay: Duration,
    /// How many syncs of the log may overlap. A store keeps the number that it was made with.
    pub log_lanes: u64,
    /// The size of one log file.
    pub log_file_bytes: u64,
    /// How much log is written between checkpoints. It bounds the replay at start-up.
    pub checkpoint_bytes: u64,
    /// The size of the state store's block cache.
    pub cache_bytes: usize,
}

impl Options {
    /// Production sizes, and no injected delays.
    pub fn new(node: NodeId) -> Options {
        Options {
            node,
            sync_delay: Duration::ZERO,
            delete_delay: Duration::ZERO,
            log_lanes: 3,
            log_file_bytes: 32 << 20,
            checkpoint_bytes: 256 << 20,
            cache_bytes: 256 << 20,
        }
    }
}
