//! Leaderships that follow load.

use crate::{
    cluster::{Cluster, nodes_of},
    leader_zones::prefer,
};
use proptest::prelude::*;
use quillmark_model::{GroupId, NodeId};
use quillmark_placement::{Change, HotGroup, LoadReport};
use std::collections::BTreeMap;

/// What each hot group asks for, in thousandths of a node's bandwidth.
type Demands = BTreeMap<GroupId, u16>;

impl Cluster {
    fn leader_of(&self, group: GroupId) -> NodeId {
        nodes_of(self.map.assignment(group).unwrap())[0]
    }

    fn five_on(&self, node: NodeId) -> Demands {
        let led = (0..self.map.groups()).filter(|&group| self.leader_of(group) == node);
        led.take(5).map(|group| (group, 500)).collect()
    }

    /// Has every node report on the groups that prefer it.
    fn report(&mut self, demands: &Demands) {
        let heat = |node| {
            let own = || demands.iter().filter(|&(&group, _)| self.leader_of(group) == node);
            let total: u32 = own().map(|(_, &it)| u32::from(it)).sum();
            let hot = own().map(|(&group, &it)| {
                let share = (u32::from(it) * 1000 / total.max(1000)) as u16;
                HotGroup { group, share, is_lasting: true }
            });
            (node, LoadReport { is_saturated: total >= 900, groups: hot.collect() })
        };
        self.conditions.heats = self.map.nodes().keys().copied().map(heat).collect();
    }

    fn spread(&mut self, demands: &Demands) {
        self.report(demands);
        while self.step() {
            self.report(demands);
        }
    }

    fn hot_counts(&self) -> Vec<usize> {
        self.conditions.heats.values().map(|it| it.groups.len()).collect()
    }
}

fn five_hot_on_one_of_six() -> (Cluster, Demands) {
    let mut cluster = Cluster::new(6, 60, 3);
    let demands = cluster.five_on(1);
    cluster.report(&demands);
    (cluster, demands)
}

#[test]
fn five_hot_groups_spread_in_one_step_and_old_reports_cause_no_other() {
    let (mut cluster, demands) = five_hot_on_one_of_six();
    assert!(cluster.step());
    assert!(!cluster.step());
    cluster.report(&demands);
    assert_eq!((cluster.hot_counts().into_iter().max(), cluster.moved), (Some(2), 0));
}

#[test]
fn nothing_goes_to_a_node_that_is_silent_down_unwilling_full_or_saturated() {
    let hindrances: [fn(&mut Cluster, NodeId); 5] = [
        |it, node| _ = it.conditions.heats.remove(&node),
        |it, node| _ = it.conditions.down.insert(node),
        |it, node| _ = it.conditions.unwilling.insert(node),
        |it, node| _ = it.conditions.full.insert(node),
        |it, node| it.conditions.heats.get_mut(&node).unwrap().is_saturated = true,
    ];
    for hinder in hindrances {
        let (mut cluster, demands) = five_hot_on_one_of_six();
        (2..=6).for_each(|node| hinder(&mut cluster, node));
        cluster.settle();
        assert!(demands.keys().all(|&group| cluster.leader_of(group) == 1));
    }
}

#[test]
fn hot_groups_stay_while_they_fit_or_the_rebalancer_is_paused() {
    let (mut cluster, demands) = five_hot_on_one_of_six();
    cluster.report(&demands.keys().map(|&group| (group, 150)).collect());
    assert!(!cluster.step());
    cluster.run(Change::PauseRebalancer(true).into()).unwrap();
    cluster.report(&demands);
    assert!(!cluster.step());
}

#[test]
fn they_spread_only_within_the_leader_zones() {
    let mut cluster = Cluster::new(3, 60, 3);
    let demands = cluster.five_on(1);
    for (zones, counts) in [(&[1][..], [5, 0, 0]), (&[1, 2], [3, 2, 0])] {
        cluster.run(prefer(zones)).unwrap();
        cluster.spread(&demands);
        assert_eq!(cluster.hot_counts(), counts);
    }
}

#[test]
fn evening_out_leaves_hot_groups_where_they_are() {
    let mut cluster = Cluster::new(3, 60, 0);
    let demands: Demands = (0..60).step_by(2).map(|group| (group, 1)).collect();
    let before = cluster.map.clone();
    cluster.report(&demands);
    cluster.join(4);
    cluster.settle();
    assert!(cluster.moved > 0);
    assert!(demands.keys().all(|&it| cluster.map.assignment(it) == before.assignment(it)));
}

proptest! {
    #[test]
    fn however_demand_swings_every_step_makes_the_counts_more_even(
        nodes in 3..12_u32,
        groups in prop::collection::btree_set(prop_oneof![0..12_u64, 0..240_u64], 2..20),
        rounds in prop::collection::vec(prop::collection::vec(1..1200_u16, 20), 1..30),
    ) {
        let mut cluster = Cluster::new(nodes, 240, 0);
        let squares = |it: &Cluster| it.hot_counts().iter().map(|n| n * n).sum::<usize>();
        for round in rounds {
            let demands: Demands = groups.iter().copied().zip(round).collect();
            cluster.report(&demands);
            let before = squares(&cluster);
            let has_stepped = cluster.step();
            cluster.report(&demands);
            prop_assert!(!has_stepped || squares(&cluster) < before);
            prop_assert!(cluster.moves().is_empty());
        }
    }

    #[test]
    fn any_reports_lead_to_valid_edits_that_end(
        reports in prop::collection::vec((0..7 as NodeId, prop_oneof![9 => 0..14_u64, 1 => Just(u64::MAX)], any::<u16>(), any::<bool>()), 0..12),
    ) {
        let mut cluster = Cluster::new(4, 12, 0);
        cluster.report(&Demands::new());
        for (node, group, share, is_true) in reports {
            let node = if is_true && group < 12 { cluster.leader_of(group) } else { node };
            let heat = cluster.conditions.heats.entry(node).or_default();
            heat.is_saturated = true;
            heat.groups.push(HotGroup { group, share, is_lasting: true });
        }
        cluster.settle();
        prop_assert!(cluster.map.is_sound() && cluster.moved == 0);
    }
}
