//! Slows down what every node of a large cluster may do at once, so that the total stays bounded.
//!
//! Each pause is proportional to the number of nodes, and has a random part, so that nodes which
//! began together drift apart. Small clusters do not pause at all.

use quillmark_model::IncarnationId;
use quillmark_placement::Map;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// Up to this many nodes cannot swamp one of them.
const UNPACED_NODES: usize = 64;

/// That much time for each node beyond those of a small cluster.
pub(crate) fn for_each_node(map: &Map, time: Duration) -> Duration {
    time * map.nodes().len().saturating_sub(UNPACED_NODES) as u32
}

/// The random part of pauses. It follows from the incarnation, so a simulation can repeat it.
#[derive(Debug)]
pub(crate) struct Jitter(u64);

impl Jitter {
    pub(crate) fn new(incarnation: IncarnationId) -> Jitter {
        Jitter(incarnation.0.rotate_left(32))
    }

    /// A time from zero up to `limit`.
    pub(crate) fn up_to(&mut self, limit: Duration) -> Duration {
        self.0 = self.0.wrapping_add(1);
        limit * (xxh3_64(&self.0.to_le_bytes()) % 1024) as u32 / 1024
    }
}
