//! Groups of five.

use crate::cluster::{Cluster, nodes_of};
use quillmark_placement::{Change, Command, Refused};

/// The most replicas that any group has in one zone.
fn most_in_a_zone(cluster: &Cluster, zones: u32) -> usize {
    let sets = cluster.map.spans().map(|span| nodes_of(&span.assignment));
    let most = |nodes: Vec<u32>| {
        (0..zones).map(|zone| nodes.iter().filter(|&&it| it % zones == zone).count()).max()
    };
    sets.filter_map(most).max().unwrap()
}

#[test]
fn founding_spreads_them_evenly_over_few_peers_and_all_zones() {
    for (nodes, zones) in
        [(5, 0), (6, 3), (7, 0), (8, 0), (9, 3), (10, 5), (15, 3), (33, 3), (60, 3)]
    {
        let cluster = Cluster::with_replicas(5, nodes, 240_000, zones);
        assert!(cluster.map.spans().all(|span| span.assignment.wanted.len() == 5));
        cluster.assert_even(0.01);
        assert!(cluster.most_peers() <= if nodes % 5 == 0 { 12 } else { 20 }, "{nodes} nodes");
        if zones > 0 {
            assert_eq!(most_in_a_zone(&cluster, zones), 5_usize.div_ceil(zones as usize));
            assert_eq!(cluster.map.exposure().len(), 0);
        }
    }
}

#[test]
fn no_zone_of_three_has_a_majority_after_joins_repairs_and_retirements() {
    let mut cluster = Cluster::with_replicas(5, 9, 20_000, 3);
    (10..=15).for_each(|node| cluster.join(node));
    cluster.settle();
    cluster.assert_even(0.1);
    (1..=2).for_each(|node| _ = cluster.run(Command::GiveUp(node)).unwrap());
    cluster.settle();
    cluster.run(Change::Retire(3).into()).unwrap();
    cluster.settle();
    cluster.assert_even(0.1);
    assert_eq!(most_in_a_zone(&cluster, 3), 2);
    assert!((1..=3).all(|node| cluster.map.loads()[&node].replicas == 0));
}

#[test]
fn a_group_that_an_operator_has_crowded_into_a_zone_is_reported() {
    let mut cluster = Cluster::with_replicas(5, 9, 90, 3);
    let nodes = nodes_of(cluster.map.assignment(0).unwrap());
    let company = |node: u32| nodes.iter().filter(|&&it| it % 3 == node % 3).count();
    let to = (1..=9).find(|&it| !nodes.contains(&it) && company(it) == 2).unwrap();
    let from = *nodes.iter().find(|&&it| it % 3 != to % 3 && company(it) == 2).unwrap();
    cluster.run(Command::Move { groups: vec![0], from, to, move_id: None }).unwrap();
    cluster.complete_moves();
    assert_eq!(cluster.map.exposure().values().map(|it| it.groups).sum::<u64>(), 1);
}

#[test]
fn two_nodes_may_be_drained_but_not_three_and_five_must_stay() {
    let mut cluster = Cluster::with_replicas(5, 5, 100, 0);
    assert_eq!(cluster.run(Change::Retire(5).into()), Err(Refused::TooFewNodes));
    assert_eq!(cluster.run(Command::GiveUp(5)), Err(Refused::TooFewNodes));
    (1..=2).for_each(|node| _ = cluster.run(Change::Drain(node).into()).unwrap());
    assert!(matches!(cluster.run(Change::Drain(3).into()), Err(Refused::CostsMajority { .. })));
}
