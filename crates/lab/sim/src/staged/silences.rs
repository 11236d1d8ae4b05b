//! Replicas that have restarted, and wait for their peer log positions.

use super::SEEDS;
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};

#[test]
fn a_replica_is_sent_no_snapshot_while_it_waits_for_its_vote_floors() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm_with(seed, 3, 6, |it| {
            (it.spool_bytes, it.limits.group_log_bytes) = (0, 500);
        });
        simulation.begin_absence(Absence::Down(3));
        simulation.run_for(3 * SECOND);
        (0..5).for_each(|_| simulation.demand_writes(300));
        simulation.begin_absence(Absence::Down(2));
        simulation.end_absence(&Absence::Down(3));
        let received = |it: &Simulation| it.counts.get("replicas: snapshots received");
        let before = received(&simulation);
        simulation.run_for(60 * SECOND);
        assert!(simulation.running(3).is_some() && !simulation.speaks(3, 0));
        assert_eq!(received(&simulation), before, "seed {seed}");
        simulation.recover_unaided();
        assert!(received(&simulation) >= before + 6, "they did not need any");
    }
}
