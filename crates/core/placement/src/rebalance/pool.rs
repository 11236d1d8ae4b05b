//! The groups that evening out may draw on, sorted by the copyset of nodes that holds them.

use crate::{Span, map::copyset::Copyset, rebalance::topology::Topology};
use quillmark_model::{GroupId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// However many spans there are, there are only a few copysets to each node.
pub(super) struct Pool(BTreeMap<Copyset, Vec<Span>>);

impl Pool {
    /// The groups that are healthy and not moving. None has a large account, which would be far more
    /// to copy than it counts for. None is hot, or evening out would undo their spreading.
    pub(super) fn of(topology: &Topology) -> Pool {
        let map_edit = topology.map_edit;
        let hot = map_edit.conditions.heats.values().flat_map(|heat| &heat.groups);
        let hot: BTreeSet<GroupId> = hot.map(|it| it.group).collect();
        let mut pool: BTreeMap<Copyset, Vec<Span>> = BTreeMap::new();
        for span in map_edit.map.spans().filter(|span| span.assignment.moving.is_none()) {
            let nodes = Copyset::of(&span.assignment).sorted();
            let ordinary = topology.sizes.sort_out(span).filter(|(_, is_large)| !is_large);
            let parts =
                ordinary.flat_map(|(it, _)| it.apart_from(hot.range(it.groups.clone()).copied()));
            pool.entry(nodes)
                .or_default()
                .extend(parts.filter(|it| !hot.contains(&it.groups.start)));
        }
        let healthy = |node: NodeId| map_edit.map.nodes[&node].stays() && !map_edit.is_down(node);
        pool.retain(|nodes, _| nodes.iter().copied().all(healthy));
        Pool(pool)
    }

    pub(super) fn copysets(&self) -> impl Iterator<Item = Copyset> {
        self.0.keys().copied()
    }

    pub(super) fn has(&self, copyset: Copyset, suits: impl Fn(&Span) -> bool) -> bool {
        self.0[&copyset].iter().any(suits)
    }

    /// Takes up to `count` of a copyset's groups from the spans that `rank` ranks: the highest first,
    /// and among equals the longest.
    pub(super) fn take(
        &mut self,
        copyset: Copyset,
        count: u64,
        rank: impl Fn(&Span) -> Option<bool>,
    ) -> Vec<Span> {
        let spans = self.0.entry(copyset).or_default();
        spans.sort_by_cached_key(|span| (rank(span), span.count()));
        take_groups(spans, count, |span| rank(span).is_some())
    }
}

/// Takes up to `count` groups, from the last of `spans` backwards for as long as they suit.
pub(super) fn take_groups(
    spans: &mut Vec<Span>,
    mut count: u64,
    suits: impl Fn(&Span) -> bool,
) -> Vec<Span> {
    let mut taken = Vec::new();
    while let Some(span) = spans.last_mut().filter(|span| count > 0 && suits(span)) {
        let front = span.take_front(count);
        count -= front.count();
        taken.push(front);
        spans.pop_if(|span| span.count() == 0);
    }
    taken
}
