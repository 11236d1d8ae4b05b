//! Which nodes may fail together.

use crate::NodeRecord;
use quillmark_model::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// Each node's zone, named after the first node of the cluster in it.
pub(crate) struct Zones(BTreeMap<NodeId, NodeId>);

impl Zones {
    pub(crate) fn of(nodes: &BTreeMap<NodeId, NodeRecord>) -> Zones {
        let mut first_in = BTreeMap::new();
        let zones = nodes.iter().map(|(&node, record)| {
            let name = record.location.zone();
            (node, name.map_or(node, |name| *first_in.entry(name).or_insert(node)))
        });
        Zones(zones.collect())
    }

    /// Those of some `nodes`.
    pub(crate) fn only(&self, nodes: &[NodeId]) -> Zones {
        Zones(nodes.iter().map(|&node| (node, self.zone(node))).collect())
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub(crate) fn zone(&self, node: NodeId) -> NodeId {
        self.0[&node]
    }

    /// How many different zones there are.
    pub(crate) fn count(&self) -> usize {
        self.0.values().collect::<BTreeSet<_>>().len()
    }

    /// The zone that has most of `nodes`, if one does.
    pub(crate) fn holding_most(&self, nodes: &[NodeId]) -> Option<NodeId> {
        let zones = || nodes.iter().map(|&node| self.zone(node));
        zones().find(|&zone| zones().filter(|&it| it == zone).count() * 2 > nodes.len())
    }

    /// How many different zones three nodes are in.
    pub(crate) fn spread(&self, trio: [NodeId; 3]) -> usize {
        let [first, second, third] = trio.map(|node| self.zone(node));
        1 + usize::from(second != first) + usize::from(third != first && third != second)
    }
}
