//! Nodes that work, but badly.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{Absence, Limp},
};
use quillmark_model::NodeId;
use quillmark_replica::redirect;

fn six_nodes(seed: u64, zones: Option<NodeId>) -> Simulation {
    let mut simulation = Simulation::calm_with(seed, 6, 24, |it| it.zones = zones);
    simulation.run_for(10 * SECOND + seed * 130 * MILLISECOND);
    simulation
}

impl Simulation {
    pub(super) fn set_limp(&mut self, nodes: &[NodeId], limp: Option<Limp>) {
        for &node in nodes {
            self.network.limps[node as usize] = limp.map(|it| (it, Micros::MAX));
        }
    }

    /// Whether it leads nothing, and tells clients so.
    fn has_given_way(&self, node: NodeId) -> bool {
        let view = self.running(node).and_then(|it| it.view.as_deref()).expect("it runs");
        let own = (0..).find(|&group| self.nodes_of(group)[0] == node).expect("it has a share");
        view.symptom().is_some() && redirect(view, own, 0).unwilling && !self.leads_any(node)
    }
}

#[test]
fn a_limping_node_leads_nothing_from_15_s_on_and_returns_once_it_is_well() {
    for (seed, limp) in (0..SEEDS).flat_map(|seed| Limp::ALL.map(|limp| (seed, limp))) {
        let mut simulation = six_nodes(seed, [None, Some(3)][seed as usize % 2]);
        let node = seed as NodeId % 6 + 1;
        simulation.set_limp(&[node], Some(limp));
        simulation.run_for(15 * SECOND);
        assert!(simulation.has_given_way(node), "seed {seed}, {limp:?}");
        simulation.demand_no_handover(60 * SECOND);
        simulation.demand_writes(0);
        simulation.set_limp(&[node], None);
        assert!(
            simulation.run_until(30 * SECOND, |it| it.leads_any(node)),
            "seed {seed}, {limp:?}"
        );
        simulation.recover_unaided();
    }
}

#[test]
fn a_node_that_limps_only_while_it_leads_stays_out_for_longer_each_time() {
    let mut simulation = six_nodes(0, None);
    for least in [20, 40, 80] {
        simulation.set_limp(&[2], Some(Limp::Delay(10 * MILLISECOND)));
        assert!(simulation.run_until(15 * SECOND, |it| it.has_given_way(2)));
        simulation.set_limp(&[2], None);
        simulation.demand_no_handover(least * SECOND);
        assert!(simulation.run_until(10 * SECOND, |it| it.leads_any(2)));
    }
}

#[test]
fn slowness_that_follows_the_load_does_not_put_a_second_node_out() {
    let (mut simulation, limp) = (six_nodes(0, None), Limp::Delay(10 * MILLISECOND));
    simulation.set_limp(&[3], Some(limp));
    assert!(simulation.run_until(15 * SECOND, |it| it.has_given_way(3)));
    simulation.set_limp(&[3], None);
    simulation.set_limp(&[2], Some(Limp::Delay(100 * MILLISECOND)));
    simulation.demand_no_handover(20 * SECOND);
}

#[test]
fn a_limp_that_all_nodes_share_causes_no_handover() {
    for (seed, &limp) in (0..SEEDS).zip(Limp::ALL[..4].iter().cycle()) {
        let mut simulation = six_nodes(seed, None);
        simulation.set_limp(&[1, 2, 3, 4, 5, 6], Some(limp));
        simulation.demand_no_handover(120 * SECOND);
    }
}

#[test]
fn light_loss_on_the_whole_network_causes_no_handover() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.set_limp(&[1, 2, 3], Some(Limp::Loss(seed + 1)));
        simulation.demand_no_handover(300 * SECOND);
    }
}

#[test]
fn nodes_that_stall_together_do_not_put_out_the_one_that_runs() {
    let mut simulation = six_nodes(0, None);
    simulation.set_limp(&[2, 3, 4, 5, 6], Some(Limp::ALL[2]));
    simulation.demand_no_handover(60 * SECOND);
}

#[test]
fn a_distant_zone_causes_no_handover_even_if_it_is_one_node() {
    for (nodes, zone) in [(3, &[3][..]), (6, &[3, 6])] {
        let mut simulation = Simulation::calm_with(0, nodes, 24, |it| it.zones = Some(3));
        simulation.run_for(10 * SECOND);
        simulation.set_limp(zone, Some(Limp::Delay(15 * MILLISECOND)));
        simulation.demand_no_handover(60 * SECOND);
    }
}

#[test]
fn a_limping_node_still_makes_a_majority() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 6);
        simulation.set_limp(&[1], Some(Limp::Delay(10 * MILLISECOND)));
        assert!(simulation.run_until(15 * SECOND, |it| it.has_given_way(1)));
        simulation.begin_absence(Absence::Down(2));
        simulation.demand_full_service(2 * SECOND);
    }
}
