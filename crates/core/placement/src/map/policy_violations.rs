//! Which groups violate the placement policy, by the map alone. The metrics call them *exposed*.

use crate::{Map, commands::replacement_disks::first_voters, map::zones::Zones};
use quillmark_config::zone_warnings;
use quillmark_model::{Assignment, NodeId, ReplicaId};
use std::collections::BTreeMap;

/// What would stop with one zone.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Exposure {
    /// The data groups that have most of their voters there.
    pub groups: u64,
    /// Whether the metadata group has.
    pub metadata: bool,
}

impl Map {
    /// The zones that some group would not survive the loss of. A group that is moving needs a
    /// majority of its old voters too. The cost follows the nodes and the moves, and not the groups.
    pub fn exposure(&self) -> BTreeMap<String, Exposure> {
        let zones = Zones::of(&self.nodes);
        let mut exposed: BTreeMap<NodeId, Exposure> = BTreeMap::new();
        for (copyset, groups) in self.spans.totals().copysets() {
            if let Some(zone) = zones.holding_most(&copyset) {
                exposed.entry(zone).or_default().groups += groups;
            }
        }
        let holding_most = |replicas: &[ReplicaId]| {
            zones.holding_most(&replicas.iter().map(|id| id.node()).collect::<Vec<_>>())
        };
        let before_and_after =
            |it: &Assignment| [holding_most(&first_voters(it)), holding_most(&it.wanted)];
        for span in self.moving_spans() {
            let [before, after] = before_and_after(&span.assignment);
            if let Some(zone) = before.filter(|_| before != after) {
                exposed.entry(zone).or_default().groups += span.count();
            }
        }
        for zone in before_and_after(&self.metadata).into_iter().flatten() {
            exposed.entry(zone).or_default().metadata = true;
        }
        let name = |zone| self.nodes[&zone].location.zone();
        exposed.into_iter().filter_map(|(zone, it)| Some((name(zone)?, it))).collect()
    }

    /// How many data groups are wanted on a node that was declared dead, by how many other copies
    /// they have. No repair of them has begun.
    pub fn unrepaired(&self) -> BTreeMap<usize, u64> {
        let mut unrepaired = BTreeMap::new();
        for (copyset, groups) in self.spans.totals().copysets() {
            let copies = copyset.into_iter().filter(|&node| self.is_in_cluster(node)).count();
            if copies < copyset.len() {
                *unrepaired.entry(copies).or_default() += groups;
            }
        }
        unrepaired
    }

    /// What suggests that the zone of a node which is meant to stay is missing or misspelt, or a leader zone is gone.
    pub fn zone_warnings(&self) -> Vec<String> {
        let members = self
            .nodes
            .iter()
            .filter(|(_, record)| !record.is_outgoing() && !record.location.witness);
        let mut warnings =
            zone_warnings(members.map(|(&node, record)| (node, record.location.zone.as_deref())));
        let empty = self.leader_zones().iter().filter(|it| self.staying_in(it).next().is_none());
        warnings
            .extend(empty.map(|it| format!("Leaders prefer zone {it:?}, which has no node left")));
        warnings
    }

    /// How well a group can be spread, on the nodes that stay.
    pub(crate) fn best_spread(&self, zones: &Zones) -> usize {
        let staying = self.nodes.iter().filter(|(_, record)| record.stays_for_data());
        zones.best_spread(staying.map(|(&node, _)| node), self.replicas())
    }

    /// Whether some data group is spread less than that.
    pub(crate) fn is_crowded(&self) -> bool {
        let zones = Zones::of(&self.nodes);
        let best = self.best_spread(&zones);
        self.spans.totals().copysets().any(|(copyset, _)| zones.spread(copyset) < best)
    }
}
