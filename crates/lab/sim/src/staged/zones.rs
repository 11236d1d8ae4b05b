//! Clusters so large that not all nodes are peers.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    lulls::Stop,
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{IncarnationId, METADATA_GROUP, NodeId};
use quillmark_placement::Command;

#[test]
fn a_node_that_is_stopped_as_a_zone_fails_leaves_with_its_marks() {
    restart_a_node_as_a_zone_fails(200 * MILLISECOND);
}

/// The node may be one that the metadata group needs for its majority.
#[test]
#[should_panic(expected = "was owed a mark, and waits all the same")]
fn it_does_so_even_if_every_sync_takes_half_a_second() {
    restart_a_node_as_a_zone_fails(500 * MILLISECOND);
}

#[test]
fn such_a_stop_is_not_called_safe_and_trust_ends_the_wait_that_follows_it() {
    let mut waits = 0;
    for seed in 0..2 * SEEDS {
        let (mut simulation, node) = fail_a_zone(seed, 500 * MILLISECOND, true);
        assert!(!simulation.is_safe_to_stop(&[node]), "seed {seed}");
        let incarnation = simulation.process(node).incarnation;
        simulation.terminate(node);
        if !simulation.run_until(40 * SECOND, |it| it.is_back_from(node, incarnation)) {
            waits += 1;
            simulation.trust_disks();
            assert!(
                simulation.run_until(20 * SECOND, |it| it.is_back_from(node, incarnation)),
                "seed {seed}"
            );
        }
    }
    assert!(waits > 0);
}

/// It has no marks then, and goes by its shutdown fence.
#[test]
fn one_outside_the_metadata_group_serves_again_though_every_sync_takes_half_a_second() {
    for seed in 0..2 * SEEDS {
        let (mut simulation, node) = fail_a_zone(seed, 500 * MILLISECOND, false);
        let incarnation = simulation.process(node).incarnation;
        simulation.terminate(node);
        assert!(
            simulation.run_until(40 * SECOND, |it| it.is_back_from(node, incarnation)),
            "seed {seed}"
        );
    }
}

impl Simulation {
    fn is_back_from(&self, node: NodeId, incarnation: IncarnationId) -> bool {
        self.running(node).is_some_and(|it| it.incarnation != incarnation)
            && self.speaks_everywhere(node)
    }
}

fn restart_a_node_as_a_zone_fails(sync: Micros) {
    for seed in 0..2 * SEEDS {
        let (mut simulation, node) = fail_a_zone(seed, sync, true);
        simulation.restart_alone(node, Stop::Clean);
    }
}

/// Fails that of the metadata group's leader, and returns one of its peers elsewhere.
fn fail_a_zone(seed: u64, sync: Micros, may_keep_metadata: bool) -> (Simulation, NodeId) {
    let mut simulation = Simulation::calm_with(seed, 21, 42, |it| it.zones = Some(3));
    simulation.run_for(5 * SECOND + seed * 170 * MILLISECOND);
    (1..=21).for_each(|node| simulation.machine(node).slowness = (sync, Micros::MAX));
    let keepers = simulation.nodes_of(METADATA_GROUP);
    let zone: Vec<_> = simulation.nodes().filter(|it| it % 3 == keepers[0] % 3).collect();
    let peers = simulation.latest_map().neighbours(keepers[0]).into_iter();
    let fits = |it: &NodeId| !zone.contains(it) && (may_keep_metadata || !keepers.contains(it));
    let node = simulation.rng.pick_from(peers.filter(fits)).unwrap();
    // As when the power fails: not even a reset comes from there.
    simulation.begin_absence(Absence::partition(&zone, simulation.nodes()));
    zone.iter().for_each(|&it| simulation.begin_absence(Absence::Paused(it)));
    (simulation, node)
}

#[test]
fn no_repair_waits_for_a_node_that_died_while_it_had_no_replica() {
    for seed in 0..SEEDS {
        let mut simulation =
            Simulation::calm_with(seed, 12, 24, |it| it.repair_after = 15 * SECOND);
        let (empty, dead) = (11, 12);
        let groups = (0..24).filter(|&it| simulation.nodes_of(it).contains(&empty)).collect();
        simulation.command_at(1, Command::Move { groups, from: empty, to: 0, move_id: None });
        simulation
            .await_state("it has no peers", |it| it.latest_map().neighbours(empty).is_empty());
        simulation.begin_absence(Absence::Down(empty));
        simulation.run_for(5 * SECOND);
        simulation.begin_absence(Absence::Down(dead));
        simulation.run_for(25 * SECOND);
        let map = simulation.latest_map();
        assert_eq!(map.spans_of(dead).count() + map.spans_of(empty).count(), 0);
        simulation.recover_unaided();
    }
}

#[test]
fn a_node_that_is_stopped_as_it_is_cut_off_from_its_peers_has_none_of_them_fenced() {
    for seed in 0..2 * SEEDS {
        let mut simulation = Simulation::calm_with(seed, 21, 21, |_| {});
        simulation.run_for(5 * SECOND + seed * 170 * MILLISECOND);
        let node = simulation.rng.pick_from(simulation.nodes()).unwrap();
        let peers = simulation.latest_map().neighbours(node);
        let unreached = peers.iter().copied().skip(seed as usize % 2);
        simulation.begin_absence(Absence::partition(&[node], unreached));
        simulation.terminate(node);
        let is_wronged = |it: &Simulation| peers.iter().any(|&peer| it.record(peer).is_missing());
        assert!(
            !simulation.run_until(5 * SECOND, is_wronged),
            "seed {seed}: a sound node is shut out"
        );
    }
}

#[test]
fn zones_that_are_named_later_take_effect_though_each_node_crashes_to_get_its_own() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 6, 20);
        simulation.scenario.zones = Some(3);
        for node in 1..=6 {
            simulation.machine(node).file = None;
            simulation.crash(node);
            simulation.run_for(SECOND + seed * 400 * MILLISECOND);
        }
        simulation.recover_unaided();
        simulation.await_state("the zones are apart", |it| {
            let map = it.latest_map();
            map.zone_warnings().is_empty() && map.exposure().is_empty()
        });
        simulation.recover_unaided();
        [1, 4].into_iter().for_each(|node| simulation.begin_absence(Absence::Down(node)));
        simulation.run_for(5 * SECOND);
        simulation.demand_writes(0);
    }
}
