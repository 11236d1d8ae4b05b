//! The nodes that can be given a replica, in an order that keeps a vain search short.
//!
//! Replicas may wait for room for days, and every step looks for a place for them.

use crate::rebalance::topology::Topology;
use quillmark_model::NodeId;
use std::collections::BTreeMap;

/// Zone by zone, with the emptiest first both among the zones and within each.
pub(super) struct Candidates(Vec<Vec<NodeId>>);

impl Candidates {
    pub(super) fn of(topology: &Topology) -> Candidates {
        let takes = |&node: &NodeId| topology.nodes[&node].takes(topology.sizes.ordinary);
        let mut nodes: Vec<NodeId> = topology.nodes.keys().copied().filter(takes).collect();
        nodes.sort_by(|one, other| {
            topology.nodes[one].share().total_cmp(&topology.nodes[other].share())
        });
        let (mut zones, mut places) = (Vec::<Vec<NodeId>>::new(), BTreeMap::new());
        for node in nodes {
            let place = *places.entry(topology.zones.zone(node)).or_insert(zones.len());
            zones.resize_with(zones.len().max(place + 1), Vec::new);
            zones[place].push(node);
        }
        Candidates(zones)
    }

    pub(super) fn emptiest(&self) -> Option<NodeId> {
        Some(self.0.first()?[0])
    }

    /// Those that are `empty_enough`, in the zones that `suit`. That is asked of one node in each.
    pub(super) fn among(
        &self,
        suits: impl Fn(NodeId) -> bool,
        empty_enough: impl Fn(NodeId) -> bool + Copy,
    ) -> impl Iterator<Item = NodeId> {
        let zones = self.0.iter().take_while(move |zone| empty_enough(zone[0]));
        let zones = zones.filter(move |zone| suits(zone[0]));
        zones.flat_map(move |zone| zone.iter().copied().take_while(move |&node| empty_enough(node)))
    }
}
