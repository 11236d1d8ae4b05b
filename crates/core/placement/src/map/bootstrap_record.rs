//! What every map keeps of the first one.

use crate::{
    Invalid, MIN_VOTERS,
    map::{invalid::require, spans::Spans},
};
use quillmark_model::{ClusterId, DiskId, IncarnationId, NodeId, Replicas};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How the hashes are divided among the groups. The map records it, so that a later format can
/// divide them otherwise without numbering the groups anew.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Partitioning {
    /// Into equal ranges, in the order of the groups' numbers.
    Even,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootstrapRecord {
    pub(crate) cluster: ClusterId,
    pub(crate) peers: usize,
    pub(crate) initial_nodes: BTreeMap<NodeId, (DiskId, IncarnationId)>,
    pub(crate) partitioning: Partitioning,
    pub(crate) spans: Spans,
    pub(crate) metadata: Replicas,
}

impl BootstrapRecord {
    /// How many replicas each data group has.
    pub(crate) fn replicas(&self) -> usize {
        self.spans.get(0).map_or(0, |span| span.assignment.wanted.len())
    }

    pub(crate) fn validate(&self, groups: u64) -> Result<(), Invalid> {
        let bootstrapped = |voters: &Replicas| {
            (MIN_VOTERS..=5).contains(&voters.len())
                && voters
                    .iter()
                    .all(|id| id.version() == 1 && self.initial_nodes.contains_key(&id.node()))
        };
        let sound = [6, 12, 20].contains(&self.peers)
            && [3, 5].contains(&self.replicas())
            && self.spans.end() == groups
            && bootstrapped(&self.metadata)
            && self
                .spans
                .iter()
                .map(|span| &span.assignment.wanted)
                .all(|it| bootstrapped(it) && it.len() == self.replicas());
        require(sound, Invalid::Bootstrap)
    }
}
