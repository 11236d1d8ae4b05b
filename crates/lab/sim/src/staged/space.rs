//! Disks that fill up.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    space::GROUP_BYTES,
    world::Absence,
};
use quillmark_model::{METADATA_GROUP, NodeId};

/// Six nodes in three zones, with 24 replicas each, on disks that hold as many as `sizes` say.
fn with_disks(seed: u64, sizes: [u64; 6]) -> Simulation {
    let mut simulation = Simulation::calm_with(seed, 6, 48, |it| {
        (it.zones, it.repair_after) = (Some(3), 5 * SECOND);
    });
    for (node, groups) in (1..).zip(sizes) {
        simulation.machine(node).disk_bytes = Some(groups * GROUP_BYTES);
    }
    simulation
}

impl Simulation {
    fn fullest_percent(&self) -> u64 {
        let spaces = self.nodes().map(|node| self.space_of(node));
        spaces.map(|it| it.data_bytes * 100 / (it.data_bytes + it.free_bytes)).max().unwrap()
    }

    fn replicas_on(&self, node: NodeId) -> u64 {
        self.latest_map().loads()[&node].replicas
    }

    fn demand_rest(&mut self) {
        self.await_state("nothing moves", |it| it.latest_map().moving_spans().next().is_none());
        self.run_for(5 * SECOND);
        let before = self.latest_map().clone();
        self.run_for(20 * SECOND);
        assert_eq!(self.latest_map().changed_since(&before), []);
    }
}

/// The zone has the metadata group's leader, so its successor has heard of no disk.
#[test]
fn repair_after_the_loss_of_a_zone_stops_short_of_filling_the_disks() {
    for seed in 0..SEEDS {
        let mut simulation = with_disks(seed, [36; 6]);
        let leader = simulation.nodes_of(METADATA_GROUP)[0];
        let zone = [leader, (leader + 2) % 6 + 1];
        zone.into_iter().for_each(|node| simulation.begin_absence(Absence::Down(node)));
        let is_too_full = |it: &Simulation| it.fullest_percent() > 80;
        assert!(!simulation.run_until(40 * SECOND, is_too_full), "seed {seed}");
        assert_eq!(simulation.latest_map().unrepaired(), [(2, 48 - 4 * 4)].into(), "seed {seed}");
        simulation.demand_writes(0);

        simulation.recover_unaided();
        simulation.await_state("the zones are apart", |it| it.latest_map().exposure().is_empty());
        simulation.demand_rest();
    }
}

#[test]
fn replicas_leave_a_small_disk_and_stay_away_though_the_metadata_leader_crashes() {
    for seed in 0..SEEDS {
        let mut simulation = with_disks(seed, [200, 200, 200, 200, 200, 28]);
        simulation.run_for(seed * 300 * MILLISECOND);
        simulation.crash(simulation.nodes_of(METADATA_GROUP)[0]);
        simulation.await_state("it has been relieved", |it| !it.space_of(6).is_filling());
        simulation.recover_unaided();
        simulation.demand_rest();
        assert!((10..=16).contains(&simulation.replicas_on(6)), "seed {seed}");
        assert_eq!(
            simulation.replicas_on(3) + simulation.replicas_on(6),
            48,
            "it kept to its zone"
        );
    }
}

#[test]
fn an_account_that_fits_nowhere_is_refused_and_the_others_move_out_of_its_way() {
    for seed in 0..SEEDS {
        let mut simulation = with_disks(seed, [200; 6]);
        // Until no report of a larger disk is left.
        simulation.run_for(5 * SECOND);
        let group = simulation.merchants_group();
        let holders = simulation.nodes_of(group);
        simulation.scenario.merchant_bytes = 172 * GROUP_BYTES;
        simulation.await_state("the others have left", |it| {
            holders.iter().all(|&node| it.space_of(node).data_bytes < 185 * GROUP_BYTES)
        });
        simulation.demand_rest();
        simulation.demand_writes(0);

        let held = simulation.replicas_on(holders[0]);
        simulation.scenario.merchant_bytes = (192 - held) * GROUP_BYTES;
        simulation.run_for(SECOND);
        assert!(!simulation.takes_write(group, 0, SECOND), "seed {seed}");
        assert!(simulation.nodes().all(|node| !simulation.space_of(node).is_full));
        assert_eq!(simulation.nodes_of(group), holders);
        simulation.scenario.merchant_bytes = 0;
        simulation.demand_writes(0);
    }
}
