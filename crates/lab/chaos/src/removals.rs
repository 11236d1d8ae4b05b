//! Which replicas were acknowledged as removed, and for how long that must hold.

use crate::clients::routing::holders;
use crate::history::Micros;
use quillmark_proto::ClusterMap;
use std::collections::{BTreeMap, HashMap};

/// A time during which `node` must neither serve `group` nor play any part in it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Removal {
    pub(crate) node: u32,
    pub(crate) acknowledged: Micros,
    /// When a move that could bring the group back was first asked for.
    pub(crate) until: Micros,
}

impl Removal {
    /// Whether an exchange with `node` took place wholly within this time.
    pub(crate) fn covers(&self, node: u32, sent: Micros, ended: Micros) -> bool {
        self.node == node && self.acknowledged < sent && ended < self.until
    }
}

/// Removals, by group.
pub(crate) type RemovalsByGroup = HashMap<u64, Vec<Removal>>;

#[derive(Debug, Default)]
pub(crate) struct Removals {
    /// By group and node.
    standing: BTreeMap<(u64, u32), NodeState>,
    ended: RemovalsByGroup,
    /// By node and group. They outlast any return of the group, which is under a greater id.
    tombstones: BTreeMap<(u32, u64), Vec<Tombstone>>,
    unasked_moves: bool,
}

#[derive(Debug)]
struct NodeState {
    acknowledged: Micros,
    /// Whether any map has shown the removal yet.
    mapped: bool,
}

#[derive(Debug)]
struct Tombstone {
    replica: u64,
    since: Micros,
}

/// What the id of a replica that has a role says about a removal.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Identity {
    /// It is a removed one, and nothing can excuse that.
    Removed,
    /// The cluster has brought the group back by right, and the removal no longer stands.
    Successor,
    Undecided,
}

/// The greatest id that `map` can have given to a replica on `node`.
pub(crate) fn newest_id(map: &ClusterMap, node: u32) -> u64 {
    map.version << 20 | u64::from(node)
}

impl Removals {
    /// Notes that no replica of `group` on `node` with an id up to `replica` may act again.
    pub(crate) fn acknowledge(&mut self, group: u64, node: u32, replica: u64, now: Micros) {
        let new = NodeState { acknowledged: now, mapped: false };
        self.standing.entry((group, node)).or_insert(new);
        self.tombstones.entry((node, group)).or_default().push(Tombstone { replica, since: now });
    }

    /// Judges the `replica` that `node` had in `group`, when asked at `sent`. The node's word for a
    /// new id is not enough: `map` must have reached that id's version, and want the node.
    pub(crate) fn identify(
        &mut self,
        group: u64,
        node: u32,
        replica: u64,
        sent: Micros,
        map: &ClusterMap,
    ) -> Identity {
        let tombstones = self.tombstones.get(&(node, group)).map_or(&[][..], Vec::as_slice);
        if tombstones.iter().any(|it| it.since < sent && replica <= it.replica) {
            return Identity::Removed;
        }
        // An answer from before the latest removal may show the very replica that it took.
        let is_news = tombstones.iter().all(|it| it.since < sent);
        let is_mapped = replica <= newest_id(map, node) && holders(map, group).contains(&node);
        let is_excused = is_news && is_mapped && self.unasked_moves;
        if is_excused && self.standing.remove(&(group, node)).is_some() {
            return Identity::Successor;
        }
        Identity::Undecided
    }

    /// Call before asking for `group` to move to `target`, or to any node if that is 0.
    pub(crate) fn lift(&mut self, group: u64, target: u32, now: Micros) {
        let nodes = if target == 0 { 0..=u32::MAX } else { target..=target };
        let range = (group, *nodes.start())..=(group, *nodes.end());
        for ((_, node), standing) in self.standing.extract_if(range, |_, _| true) {
            let removal = Removal { node, acknowledged: standing.acknowledged, until: now };
            self.ended.entry(group).or_default().push(removal);
        }
    }

    /// From now on the cluster may move replicas by itself, to repair or to rebalance.
    pub(crate) fn expect_unasked_moves(&mut self) {
        self.unasked_moves = true;
    }

    /// Forgets the removals that the cluster has undone by right, and returns how many. Nobody
    /// outside can tell when such a group's new replica arrived.
    ///
    /// Unless `map` is known to be `current`, it may simply be older than a removal.
    pub(crate) fn follow(&mut self, map: &ClusterMap, current: bool) -> usize {
        let before = self.standing.len();
        self.standing.retain(|&(group, node), standing| {
            let wanted = holders(map, group).contains(&node);
            standing.mapped |= !wanted;
            !(wanted && (standing.mapped || current) && self.unasked_moves)
        });
        before - self.standing.len()
    }

    /// Like [`Removals::follow`] with a current map, for one group that is about to move again.
    ///
    /// A repair can bring a group back before its removal is even reported, if the report is held
    /// up. No later map then shows the removal.
    pub(crate) fn follow_group(&mut self, map: &ClusterMap, group: u64) -> usize {
        let wanted = holders(map, group).iter().filter(|_| self.unasked_moves);
        wanted.filter_map(|&node| self.standing.remove(&(group, node))).count()
    }

    /// The group and node of every removal that still stands, and when it was acknowledged.
    pub(crate) fn standing(&self) -> impl Iterator<Item = (u64, u32, Micros)> {
        self.standing.iter().map(|(&(group, node), standing)| (group, node, standing.acknowledged))
    }

    /// The groups that were removed from `node` once, and may have come back to it since.
    pub(crate) fn lapsed(&self, node: u32) -> impl Iterator<Item = u64> {
        let groups = self.tombstones.range((node, 0)..=(node, u64::MAX)).map(|(key, _)| key.1);
        groups.filter(move |&group| !self.standing.contains_key(&(group, node)))
    }

    pub(crate) fn finish(&mut self) -> RemovalsByGroup {
        while let Some((&(group, _), _)) = self.standing.first_key_value() {
            self.lift(group, 0, Micros::MAX);
        }
        std::mem::take(&mut self.ended)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::Span;

    fn map(nodes: [u32; 3]) -> ClusterMap {
        let spans = vec![Span { start: 0, end: 10, nodes: nodes.into(), interim_leader: 0 }];
        ClusterMap { version: 5, spans, ..ClusterMap::default() }
    }

    #[test]
    fn only_a_move_back_ends_a_removal() {
        let mut removals = Removals::default();
        removals.acknowledge(7, 1, 50, 10);
        removals.acknowledge(7, 2, 51, 20);
        removals.lift(7, 2, 30);
        let ends: Vec<_> = removals.finish()[&7].iter().map(|it| (it.node, it.until)).collect();
        assert_eq!(ends, [(2, 30), (1, Micros::MAX)]);
    }

    #[test]
    fn a_return_is_excused_only_by_a_newer_map_and_a_cause() {
        let mut removals = Removals::default();
        removals.acknowledge(7, 1, 50, 10);
        assert_eq!(removals.follow(&map([1, 2, 3]), true), 0);
        removals.expect_unasked_moves();
        assert_eq!(removals.follow(&map([1, 2, 3]), false), 0);
        assert_eq!(removals.follow(&map([4, 2, 3]), false), 0);
        assert_eq!(removals.follow(&map([4, 2, 1]), false), 1);
    }

    #[test]
    fn a_role_is_excused_by_a_greater_id_and_a_cause_but_not_under_the_old_id() {
        let mut removals = Removals::default();
        removals.acknowledge(7, 1, 50, 10);
        assert_eq!(
            removals.identify(7, 1, 60, 20, &map([1, 2, 3])),
            Identity::Undecided,
            "nothing brought it back"
        );
        removals.expect_unasked_moves();
        assert_eq!(
            removals.identify(7, 1, 50, 5, &map([1, 2, 3])),
            Identity::Undecided,
            "it was asked too early"
        );
        assert_eq!(removals.identify(7, 1, 50, 20, &map([1, 2, 3])), Identity::Removed);
        assert_eq!(removals.standing().count(), 1);
        assert_eq!(removals.identify(7, 1, 60, 20, &map([1, 2, 3])), Identity::Successor);
        assert_eq!(removals.standing().count(), 0);
    }

    #[test]
    fn a_greater_id_excuses_nothing_unless_the_map_bears_it_out() {
        let mut removals = Removals::default();
        removals.expect_unasked_moves();
        removals.acknowledge(7, 1, 50, 10);
        let (wanted, unwanted) = (map([1, 2, 3]), map([4, 2, 3]));
        let newest = newest_id(&wanted, 1);
        assert_eq!(removals.identify(7, 1, newest, 20, &unwanted), Identity::Undecided);
        assert_eq!(removals.identify(7, 1, newest + 1, 20, &wanted), Identity::Undecided);
        assert_eq!(removals.identify(7, 1, newest, 20, &wanted), Identity::Successor);
    }

    #[test]
    fn an_answer_from_before_a_second_removal_does_not_excuse_it() {
        let mut removals = Removals::default();
        removals.expect_unasked_moves();
        removals.acknowledge(7, 1, 50, 10);
        removals.acknowledge(7, 1, 60, 30);
        assert_eq!(removals.identify(7, 1, 50, 20, &map([1, 2, 3])), Identity::Removed);
        assert_eq!(removals.identify(7, 1, 60, 20, &map([1, 2, 3])), Identity::Undecided);
        assert_eq!(removals.identify(7, 1, 60, 40, &map([1, 2, 3])), Identity::Removed);
        assert_eq!(removals.standing().count(), 1);
    }

    #[test]
    fn an_old_id_is_wrong_however_its_removal_lapsed() {
        let lapses: [fn(&mut Removals); 4] = [
            |removals| removals.lift(7, 1, 20),
            |removals| _ = removals.follow(&map([1, 2, 3]), true),
            |removals| _ = removals.follow_group(&map([1, 2, 3]), 7),
            |removals| _ = removals.identify(7, 1, 60, 20, &map([1, 2, 3])),
        ];
        for lapse in lapses {
            let mut removals = Removals::default();
            removals.expect_unasked_moves();
            removals.acknowledge(7, 1, 50, 10);
            assert_eq!(removals.lapsed(1).count(), 0);
            lapse(&mut removals);
            assert_eq!(Vec::from_iter(removals.lapsed(1)), [7]);
            assert_eq!(removals.identify(7, 1, 50, 30, &map([1, 2, 3])), Identity::Removed);
            assert_eq!(removals.identify(7, 1, 60, 30, &map([1, 2, 3])), Identity::Undecided);
        }
    }

    #[test]
    fn a_return_before_the_report_needs_the_same_cause() {
        let mut removals = Removals::default();
        removals.acknowledge(7, 1, 50, 10);
        assert_eq!(removals.follow_group(&map([1, 2, 3]), 7), 0);
        removals.expect_unasked_moves();
        assert_eq!(removals.follow_group(&map([4, 2, 3]), 7), 0);
        assert_eq!(removals.follow_group(&map([1, 2, 3]), 7), 1);
    }
}
