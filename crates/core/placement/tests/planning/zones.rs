//! Zones that are set, changed or taken away in a cluster that is already there.

use crate::{cluster::Cluster, moves::moving};
use proptest::prelude::*;
use quillmark_model::{DiskId, NodeId};
use quillmark_placement::{Change, Command, Location, Map};
use std::collections::{BTreeMap, BTreeSet};

impl Cluster {
    /// As if `node` had restarted with that in its file.
    fn rezone(&mut self, node: NodeId, zone: Option<&str>) {
        let location = self.map.nodes()[&node].location.clone();
        let location = Location { zone: zone.map(String::from), ..location };
        self.run(Command::Join { node, location, disk: DiskId(1), replaces: Some(1) }).unwrap();
    }

    fn rezone_all(&mut self, names: &str) {
        (1..).zip(names.split(',')).for_each(|(node, name)| self.rezone(node, Some(name)));
    }
}

/// How many groups each zone's loss would stop, counted one by one.
fn exposed(map: &Map) -> BTreeMap<String, u64> {
    let mut exposed = BTreeMap::new();
    for group in 0..map.groups() {
        let wanted = &map.assignment(group).unwrap().wanted;
        let zones = wanted.iter().filter_map(|id| map.nodes()[&id.node()].location.zone.clone());
        let mut seen = BTreeSet::new();
        if let Some(zone) = zones.into_iter().find(|zone| !seen.insert(zone.clone())) {
            *exposed.entry(zone).or_default() += 1;
        }
    }
    exposed
}

fn reported(map: &Map) -> BTreeMap<String, u64> {
    let all = map.exposure().into_iter().map(|(zone, it)| (zone, it.groups));
    all.filter(|&(_, groups)| groups > 0).collect()
}

#[test]
fn zones_that_are_named_later_move_only_the_replicas_that_share_one() {
    let mut cluster = Cluster::new(6, 1200, 0);
    cluster.rezone_all("a,a,b,b,c,c");
    assert_eq!(reported(&cluster.map).into_values().collect::<Vec<_>>(), [240; 3]);
    assert!(cluster.step());
    assert_eq!(reported(&cluster.map).values().sum::<u64>(), 720, "no move is done yet");
    cluster.settle();
    assert_eq!((cluster.least_spread(), cluster.map.exposure().len()), (3, 0));
    assert!(cluster.moved <= 720 * 21 / 20, "{}", cluster.moved);
    cluster.assert_even(0.05);
}

#[test]
fn case_and_spaces_do_not_make_another_zone() {
    let mut cluster = Cluster::new(6, 1200, 0);
    cluster.rezone_all("a,A,b,b ,c, C");
    cluster.settle();
    assert_eq!(cluster.map.zone_warnings(), [""; 0]);
    cluster.moved = 0;
    cluster.rezone_all("a,a,b,b,c,c");
    cluster.settle();
    assert_eq!((cluster.least_spread(), cluster.moved), (3, 0));
}

#[test]
fn zones_are_parted_though_no_node_has_joined_or_left() {
    let mut cluster = Cluster::new(9, 900, 3);
    let wanted = cluster.map.assignment(0).unwrap().wanted.clone();
    cluster.run(Change::PauseRebalancer(true).into()).unwrap();
    cluster.run(moving(&[0], wanted[0].node(), (wanted[1].node() + 2) % 9 + 1)).unwrap();
    cluster.settle();
    assert_eq!((cluster.least_spread(), cluster.map.is_rebalancing()), (2, false));
    cluster.run(Change::PauseRebalancer(false).into()).unwrap();
    cluster.settle();
    assert_eq!((cluster.least_spread(), cluster.moved), (3, 1));
}

#[test]
fn zones_are_parted_after_a_move_off_one_that_was_down_whatever_was_moved_before() {
    for earlier in [0, 1] {
        let mut cluster = Cluster::new(6, 60, 3);
        let nodes =
            |cluster: &Cluster| crate::cluster::nodes_of(cluster.map.assignment(0).unwrap());
        let zone_mate = |node: NodeId| (node + 2) % 6 + 1;
        let from = nodes(&cluster)[earlier];
        cluster.run(moving(&[0], from, zone_mate(from))).unwrap();
        cluster.settle();
        let (from, to) = (nodes(&cluster)[0], zone_mate(nodes(&cluster)[1]));
        cluster.conditions.down.extend([from, zone_mate(from)]);
        cluster.run(moving(&[0], from, to)).unwrap();
        cluster.settle();
        assert_eq!(cluster.least_spread(), 2);
        cluster.conditions.down.clear();
        cluster.settle();
        assert_eq!(cluster.least_spread(), 3);
        assert!(nodes(&cluster).contains(&to) && !nodes(&cluster).contains(&from));
    }
}

#[test]
fn two_zones_are_reported_as_too_few() {
    let cluster = Cluster::new(6, 600, 2);
    let exposure = cluster.map.exposure();
    assert_eq!(exposure.values().map(|it| it.groups).sum::<u64>(), 600);
    assert_eq!(exposure.values().filter(|it| it.metadata).count(), 1);
}

proptest! {
    #[test]
    fn any_change_of_zones_ends_with_them_as_far_apart_as_they_can_be(
        nodes in 3..16_u32, groups in 1..600_u64, zones in 0..5_u32,
        changes in prop::collection::vec((1..16_u32, prop::option::of(0..4_u32), 0..3_usize), 1..24),
    ) {
        let mut cluster = Cluster::new(nodes, groups, zones);
        for (node, zone, steps) in changes {
            cluster.rezone(node % nodes + 1, zone.map(|it| format!("zone-{it}")).as_deref());
            (0..steps).for_each(|_| _ = cluster.step());
            cluster.complete_moves();
            prop_assert_eq!(reported(&cluster.map), exposed(&cluster.map));
        }
        cluster.settle();
        let map = &cluster.map;
        let zone = |node: NodeId| map.nodes()[&node].location.zone.clone().ok_or(node);
        let possible = (1..=nodes).map(zone).collect::<BTreeSet<_>>().len().min(3);
        for span in map.spans() {
            let zones: BTreeSet<_> = span.assignment.wanted.iter().map(|id| zone(id.node())).collect();
            prop_assert_eq!(zones.len(), possible);
        }
        prop_assert!(!map.is_rebalancing());
    }
}
