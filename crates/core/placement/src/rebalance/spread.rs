//! Spreads the leaders of hot groups that compete for one node's bandwidth.
//!
//! Measured shares only say whether a leadership transfer is of use. Counts say whether it is
//! allowed: the recipient must lead at least two hot groups fewer than the donor. The sum of their
//! squares thus falls each time, so while the same groups are hot this ends, however the shares
//! swing.

use crate::{
    HotGroup, commands::leader_zones::Favoured, map::edit::MapEdit, rebalance::load_report::WHOLE,
};
use quillmark_model::{GroupId, NodeId};
use std::{cmp::Reverse, collections::BTreeMap};

/// A node's hot groups. Less is cooler.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct HotLoad {
    groups: usize,
    share: u32,
}

impl HotLoad {
    /// Whether it can give `hot` what that gets now, on a node with `rivals` hot groups in all.
    fn can_take(self, hot: HotGroup, rivals: usize) -> bool {
        self.groups + 2 <= rivals && self.share + u32::from(hot.share).min(WHOLE) <= WHOLE
    }
}

impl MapEdit<'_> {
    /// Returns whether it has changed anything.
    pub(super) fn spread_hot_groups(&mut self) -> bool {
        let heats = &self.conditions.heats;
        if self.map.is_paused() || !heats.values().any(|it| it.is_contended()) {
            return false;
        }
        let (givers, mut takers): (BTreeMap<_, _>, _) =
            self.hot_loads().into_iter().partition(|(node, _)| heats[node].is_saturated);
        let (favoured, mut edits) = (Favoured::of(&self.map), Vec::new());
        for from in givers.into_keys() {
            let mut kept: BTreeMap<_, _> =
                heats[&from].lasting().map(|it| (it.group, *it)).collect();
            while let Some((hot, to)) = self.best_handover(from, &kept, &takers, &favoured) {
                kept.remove(&hot.group);
                takers.entry(to).and_modify(|it| {
                    (it.groups, it.share) = (it.groups + 1, it.share + u32::from(hot.share));
                });
                for mut span in self.map.spans.within(hot.group..hot.group + 1) {
                    // Just ahead of the donor, so that no third replica gets the lead on the way.
                    let wanted = &mut span.assignment.wanted;
                    let ahead = wanted.iter().take_while(|id| id.node() != from).count();
                    wanted[ahead..].sort_by_key(|id| id.node() != to);
                    edits.push(span);
                }
            }
        }
        let has_edits = !edits.is_empty();
        self.overwrite(edits);
        has_edits
    }

    /// Those of the nodes whose reports agree with the map. A donor goes on naming a group for some
    /// seconds, so both ends of a leadership transfer rest until their reports show what came of
    /// it.
    fn hot_loads(&self) -> BTreeMap<NodeId, HotLoad> {
        let heats = &self.conditions.heats;
        let mut hot_loads = BTreeMap::new();
        for (&node, heat) in heats {
            let share = heat.groups.iter().map(|it| u32::from(it.share)).sum();
            hot_loads.insert(node, HotLoad { groups: heat.groups.len(), share });
        }
        for (&node, heat) in heats {
            for hot in &heat.groups {
                let expected = self.able_to_lead(hot.group).next();
                if expected != Some(node) {
                    expected.into_iter().chain([node]).for_each(|it| _ = hot_loads.remove(&it));
                }
            }
        }
        hot_loads
    }

    /// The nodes that could lead a data group now, in order of preference.
    fn able_to_lead(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let span = self.map.spans.get(group).filter(|span| span.groups.contains(&group));
        let nodes = span.into_iter().flat_map(|it| &it.assignment.wanted).map(|id| id.node());
        nodes.filter(|&node| self.is_open(node) && !self.is_unwilling(node))
    }

    /// The coolest node that can take one of `kept`, and the busiest that it can take.
    fn best_handover(
        &self,
        from: NodeId,
        kept: &BTreeMap<GroupId, HotGroup>,
        takers: &BTreeMap<NodeId, HotLoad>,
        favoured: &Favoured,
    ) -> Option<(HotGroup, NodeId)> {
        let is_in_place = |group| self.map.assignment(group).is_some_and(|it| it.moving.is_none());
        let is_allowed = |&(hot, to): &(HotGroup, NodeId)| {
            favoured.includes(to) == favoured.includes(from)
                && takers.get(&to).is_some_and(|it| it.can_take(hot, kept.len()))
        };
        kept.values()
            .filter(|hot| is_in_place(hot.group))
            .flat_map(|&hot| self.able_to_lead(hot.group).map(move |to| (hot, to)))
            .filter(is_allowed)
            .min_by_key(|(hot, to)| (takers[to], Reverse(hot.share)))
    }
}
