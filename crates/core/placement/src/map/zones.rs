//! Which nodes may fail together.

use crate::{NodeRecord, map::copyset::Copyset};
use quillmark_model::NodeId;
use std::collections::BTreeMap;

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

    /// The zone that has most of `nodes`, if one does.
    pub(crate) fn holding_most(&self, nodes: &[NodeId]) -> Option<NodeId> {
        let zones = || nodes.iter().map(|&node| self.zone(node));
        zones().find(|&zone| zones().filter(|&it| it == zone).count() * 2 > nodes.len())
    }

    /// How many of `nodes` are in the zone of `node`.
    pub(crate) fn company(&self, node: NodeId, nodes: &[NodeId]) -> usize {
        let zone = self.zone(node);
        nodes.iter().filter(|&&other| self.zone(other) == zone).count()
    }

    /// How well `copyset` is spread: the zones that it is in, plus the members that survive the loss of any one.
    pub(crate) fn spread(&self, copyset: Copyset) -> usize {
        let zones: Copyset = copyset.into_iter().map(|node| self.zone(node)).collect();
        let zones = zones.sorted();
        let sizes = || zones.chunk_by(PartialEq::eq).map(<[_]>::len);
        sizes().count() + copyset.len() - sizes().max().unwrap_or(0)
    }

    /// The best spread that a copyset of this `size` can have among `nodes`.
    pub(crate) fn best_spread(&self, nodes: impl Iterator<Item = NodeId>, size: usize) -> usize {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        let mut ranked = Vec::from_iter(nodes.map(|node| {
            let earlier = counts.entry(self.zone(node)).or_default();
            *earlier += 1;
            (*earlier, node)
        }));
        ranked.sort_unstable();
        self.spread(ranked.into_iter().take(size).map(|(_, node)| node).collect())
    }
}
