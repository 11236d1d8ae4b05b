//! The zones in which an operator wants the leaders.

use crate::cluster::{Cluster, nodes_of};
use proptest::prelude::*;
use quillmark_model::NodeId;
use quillmark_placement::{Change, Command, Map, Refused};

pub(crate) fn prefer(zones: &[u32]) -> Command {
    Change::PreferLeaders(zones.iter().map(|it| format!("zone-{it}")).collect()).into()
}

fn assert_leaders(cluster: &mut Cluster, zones: &[u32], expected: [u64; 6]) {
    cluster.run(prefer(zones)).unwrap();
    cluster.settle();
    let loads = cluster.map.loads();
    let mut pairs = loads.values().zip(expected);
    assert!(pairs.all(|(load, it)| load.leaders.abs_diff(it) <= it / 20), "{loads:?}");
    assert!(!cluster.map.is_rebalancing());
    assert_eq!(cluster.moved, 0);
}

#[test]
fn leaders_are_even_within_their_zones_and_no_replica_moves() {
    let mut cluster = Cluster::new(6, 6000, 3);
    assert_leaders(&mut cluster, &[1], [3000, 0, 0, 3000, 0, 0]);
    assert_leaders(&mut cluster, &[1, 2], [1500, 1500, 0, 1500, 1500, 0]);
    assert_leaders(&mut cluster, &[0], [0, 0, 3000, 0, 0, 3000]);
    assert_leaders(&mut cluster, &[], [1000; 6]);
}

#[test]
fn a_misspelt_zone_is_refused_but_case_and_spaces_do_not_count() {
    let mut cluster = Cluster::new(6, 60, 3);
    let mut name = |it: &str| cluster.run(Change::PreferLeaders(vec![it.into()]).into());
    name(" Zone-1 ").unwrap();
    for wrong in ["zoen-2", " "] {
        assert_eq!(name(wrong), Err(Refused::UnknownZone(wrong.into())));
    }
    assert!(cluster.map.leader_zones().iter().eq(["zone-1"]));
}

#[test]
fn they_take_effect_while_the_rebalancer_is_paused() {
    let mut cluster = Cluster::new(6, 60, 3);
    cluster.run_all(&[Change::PauseRebalancer(true).into(), prefer(&[1])]);
    assert!(cluster.map.groups_unranked() > 0);
    cluster.settle();
    assert!(cluster.map.spans().all(|it| nodes_of(&it.assignment)[0] % 3 == 1));
}

#[test]
fn once_their_last_node_has_retired_leaders_are_even_and_there_is_a_warning() {
    let mut cluster = Cluster::new(5, 6000, 5);
    for command in [prefer(&[1]), Change::Retire(1).into()] {
        cluster.run(command).unwrap();
        cluster.settle();
    }
    cluster.assert_even(0.05);
    assert_eq!(
        cluster.map.zone_warnings(),
        [r#"Leaders prefer zone "zone-1", which has no node left"#]
    );
}

proptest! {
    #[test]
    fn whatever_happens_their_replicas_end_up_first(
        (nodes, zones) in (4..10_u32, 2..5_u32),
        events in prop::collection::vec((0..8, 1..11 as NodeId, 0..300_u64), 0..25),
    ) {
        let mut cluster = Cluster::new(nodes, 300, zones);
        cluster.run(prefer(&[1])).unwrap();
        for (kind, node, group) in events {
            let from = nodes_of(cluster.map.assignment(group).unwrap())[0];
            match kind {
                0 => drop(cluster.run(prefer(&[node % zones, group as u32 % zones]))),
                1 => drop(cluster.run(cluster.joining(node))),
                2 => drop(cluster.run(Change::Retire(node).into())),
                3 => drop(cluster.run(Command::GiveUp(node))),
                4 | 5 => drop(cluster.run(Command::Move { groups: vec![group], from, to: node, move_id: None })),
                6 => drop(cluster.step()),
                _ => cluster.settle(),
            }
        }
        cluster.settle();
        let map = &cluster.map;
        let is_favoured = |node: &NodeId| {
            map.nodes()[node].stays() && map.leader_zones().contains(&format!("zone-{}", node % zones))
        };
        for span in map.spans() {
            prop_assert!(nodes_of(&span.assignment).is_sorted_by_key(|it| !is_favoured(it)), "{span:?}");
        }
        let stored: Map = postcard::from_bytes(&postcard::to_stdvec(map).unwrap()).unwrap();
        prop_assert_eq!((&stored, stored.sum()), (map, map.sum()));
    }
}
