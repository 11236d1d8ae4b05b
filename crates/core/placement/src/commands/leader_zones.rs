//! The zones in which an operator wants the leaders.
//!
//! Their replicas come first in each data group's order of preference. No replica moves for that, and
//! the others still lead while those cannot.

use crate::{Map, Refused, Span, map::edit::MapEdit};
use quillmark_config::zone_named;
use quillmark_model::{Assignment, NodeId};
use std::collections::BTreeSet;

/// The nodes that stay, and are in a leader zone. If there is none, all nodes are alike.
pub(crate) struct Favoured(BTreeSet<NodeId>);

impl Favoured {
    pub(crate) fn of(map: &Map) -> Favoured {
        Favoured(map.leader_zones().iter().flat_map(|zone| map.staying_in(zone)).collect())
    }

    pub(crate) fn includes(&self, node: NodeId) -> bool {
        self.0.is_empty() || self.0.contains(&node)
    }

    /// Puts their replicas first, and otherwise keeps the order.
    pub(crate) fn rank(&self, mut assignment: Assignment) -> Assignment {
        assignment.wanted.sort_by_key(|id| !self.includes(id.node()));
        assignment
    }

    /// The spans that this would change. One that is moving is left out, and ranked when its move ends.
    pub(crate) fn unranked<'a>(&self, map: &'a Map) -> impl Iterator<Item = &'a Span> {
        let spans = (!self.0.is_empty()).then(|| map.spans()).into_iter().flatten();
        spans.filter(|Span { assignment, .. }| {
            assignment.moving.is_none()
                && !assignment.wanted.is_sorted_by_key(|id| !self.includes(id.node()))
        })
    }
}

impl Map {
    /// The zones in which an operator wants the leaders. Empty if any will do.
    pub fn leader_zones(&self) -> &BTreeSet<String> {
        &self.rebalancer.leader_zones
    }

    /// How many groups the rebalancer has yet to make prefer those zones. If there are such zones, it visits every span.
    pub fn groups_unranked(&self) -> u64 {
        Favoured::of(self).unranked(self).map(Span::count).sum()
    }

    pub(crate) fn staying_in(&self, zone: &str) -> impl Iterator<Item = NodeId> {
        let members = self.nodes.iter().filter(move |(_, record)| {
            record.stays_for_data() && record.location.zone().as_deref() == Some(zone)
        });
        members.map(|(&node, _)| node)
    }
}

impl MapEdit<'_> {
    pub(crate) fn prefer_leaders(&mut self, names: &[String]) -> Result<(), Refused> {
        let known = |name: &String| {
            let zone = zone_named(Some(name)).filter(|it| self.map.staying_in(it).next().is_some());
            zone.ok_or_else(|| Refused::UnknownZone(name.clone()))
        };
        let zones = names.iter().map(known).collect::<Result<_, _>>()?;
        let rebalancer = &mut self.map.rebalancer;
        rebalancer.has_work |= rebalancer.leader_zones != zones;
        rebalancer.leader_zones = zones;
        Ok(())
    }
}
