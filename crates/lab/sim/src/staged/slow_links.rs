//! Links whose round trip takes seconds, but is within the patience of a leader that waits for its followers.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{EPOCH, Limp},
};
use quillmark_model::NodeId;

/// Three zones, in which the links of `nodes` have slowed down so gradually that no heartbeat was missed.
fn with_slow_links(seed: u64, nodes: &[NodeId], round_trip: Micros) -> Simulation {
    let mut simulation = Simulation::calm_with(seed, 3, 6, |it| it.zones = Some(3));
    simulation.run_for(10 * SECOND);
    for step in 1..=20 {
        for &node in nodes {
            let limp = Limp::Delay(round_trip / 2 * step / 20);
            simulation.network.limps[node as usize] = Some((limp, Micros::MAX));
        }
        simulation.run_for(300 * MILLISECOND);
    }
    simulation.run_for(2 * round_trip);
    simulation
}

fn demand_writes_behind_slow_links(nodes: &[NodeId]) {
    for (seed, millis) in (0..SEEDS).zip([1_900, 2_200, 3_500, 4_600].into_iter().cycle()) {
        let mut simulation = with_slow_links(seed, nodes, millis * MILLISECOND);
        for group in (0..6).cycle().take(18) {
            let writes = [1, 2, 3].map(|node| simulation.begin_write(group, node));
            let is_done =
                |it: &Simulation| writes.iter().any(|&write| it.oracle.history.is_complete(write));
            assert!(
                simulation.run_until(20 * SECOND, is_done),
                "group {group} takes no write with a round trip of {millis} ms"
            );
        }
    }
}

#[test]
fn a_leader_whose_links_take_seconds_takes_writes() {
    demand_writes_behind_slow_links(&[1]);
}

#[test]
fn so_do_all_leaders_if_all_links_are_that_slow() {
    demand_writes_behind_slow_links(&[1, 2, 3]);
}

/// It never fails over, and only its heartbeats can show that it has the time. The oracle judges.
#[test]
fn such_a_leader_dates_no_later_write_before_a_time_from_now() {
    for seed in 0..SEEDS {
        let mut simulation = with_slow_links(seed, &[2], 4_600 * MILLISECOND);
        let group = simulation.group_where(|nodes| nodes[0] == 2);
        simulation.begin_write(group, 2);
        simulation.run_for(520 * MILLISECOND);
        simulation.push_ledger_time(1, 1_000 * (EPOCH + 3_600 * SECOND));
        simulation.give_time_as_past(&[1, 3]);
        let write = simulation.begin_write(group, 2);
        assert!(simulation.run_until(20 * SECOND, |it| it.oracle.history.is_complete(write)));
    }
}

#[test]
fn a_group_that_takes_writes_behind_slow_links_is_said_to_serve() {
    for (seed, millis) in (0..SEEDS).flat_map(|seed| [(seed, 2_200), (seed, 3_500)]) {
        let mut simulation = with_slow_links(seed, &[1, 2, 3], millis * MILLISECOND);
        for group in 0..6 {
            let writes = [1, 2, 3].map(|node| simulation.begin_write(group, node));
            let is_doubted = simulation.run_until(10 * SECOND, |it| !it.survey().serves(group));
            let is_done =
                |it: &Simulation| writes.iter().any(|&write| it.oracle.history.is_complete(write));
            assert!(simulation.run_until(20 * SECOND, is_done));
            assert!(!is_doubted, "group {group} takes a write, and is said not to serve");
        }
    }
}
