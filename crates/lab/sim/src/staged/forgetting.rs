//! A disk goes back in time, and the only other holder of what it forgot is away.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    lulls::MARK_TIMEOUT,
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{Body, GroupId, METADATA_GROUP, NodeId};
use quillmark_placement::{Change, Command};

/// A group with a write that only `restarter` and `holder` have.
struct Stage {
    simulation: Simulation,
    group: GroupId,
    restarter: NodeId,
    holder: NodeId,
    third: NodeId,
}

impl Stage {
    fn new(mut simulation: Simulation, fits: impl Fn(&[NodeId]) -> bool) -> Stage {
        let group = simulation.group_where(fits);
        let mut nodes = simulation.nodes_of(group);
        nodes.rotate_left(simulation.rng.pick(&[0, 1, 2]));
        Stage { simulation, group, restarter: nodes[0], holder: nodes[1], third: nodes[2] }
    }

    /// Commits a write on the restarter and the holder alone.
    fn write_without_third(&mut self) {
        self.simulation.starve(self.group, self.third);
        assert!(self.simulation.takes_write(self.group, 0, 5 * SECOND));
    }

    fn assert_waits(&mut self) {
        self.simulation.network.filters.clear();
        assert!(!self.simulation.takes_write(self.group, 0, 15 * SECOND), "it did not wait");
    }
}

#[test]
fn giving_up_on_the_only_holder_of_a_write_does_not_lose_it() {
    for seed in 0..2 * SEEDS {
        let simulation = Simulation::calm_with(seed, 7, 35, |it| it.repair_after = 10 * SECOND);
        let mut stage = Stage::new(simulation, |nodes| nodes.iter().any(|&node| node > 5));
        let Stage { ref mut simulation, group, restarter, holder, third } = stage;
        let isolation = Absence::partition(&[third], simulation.nodes());
        simulation.begin_absence(isolation.clone());
        simulation.run_for(SECOND);
        let copy = simulation.copy_of(restarter);
        assert!(simulation.takes_write(group, 0, SECOND));
        assert!(simulation.roll_back(restarter, copy));
        simulation.run_for(3 * SECOND);

        simulation.begin_absence(Absence::partition(&[holder], simulation.nodes()));
        simulation.await_state("the holder is given up on", |it| it.record(holder).given_up);
        simulation.end_absence(&isolation);
        stage.assert_waits();
        stage.simulation.recover_unaided();
    }
}

#[test]
fn a_copy_from_before_a_death_is_caught_though_a_later_boot_had_a_mark() {
    for (seed, nodes) in (0..SEEDS).zip((4..=7).cycle()) {
        let mut stage = Stage::new(Simulation::calm(seed, nodes, 12), |_| true);
        let (restarter, holder) = (stage.restarter, stage.holder);
        let copy = stage.simulation.copy_of(restarter);
        stage.write_without_third();
        stage.simulation.begin_absence(Absence::Down(holder));
        stage.simulation.run_for(MARK_TIMEOUT);
        assert!(stage.simulation.has_mark(restarter, holder));
        assert!(stage.simulation.roll_back(restarter, copy));
        stage.assert_waits();
        // It now has the fence in its map, which must not pass for a mark.
        stage.simulation.crash(restarter);
        stage.assert_waits();
        stage.simulation.recover_unaided();
    }
}

#[test]
fn a_mark_is_void_once_its_fence_has_been_lifted() {
    for (seed, nodes) in (0..SEEDS).zip((4..=7).cycle()) {
        let mut stage = Stage::new(Simulation::calm(seed, nodes, 12), |_| true);
        let Stage { ref mut simulation, restarter, holder, .. } = stage;
        simulation.begin_absence(Absence::Down(holder));
        simulation.await_state("there is a mark", |it| it.has_mark(restarter, holder));
        let copy = simulation.copy_of(restarter);
        simulation.recover_unaided();

        stage.write_without_third();
        stage.simulation.begin_absence(Absence::Down(holder));
        stage.simulation.run_for(seed % 2 * MARK_TIMEOUT);
        assert!(stage.simulation.roll_back(restarter, copy));
        stage.assert_waits();
        stage.simulation.recover_unaided();
    }
}

#[test]
fn an_empty_disk_does_not_answer_for_the_one_that_is_unmounted() {
    for seed in 0..SEEDS {
        let mut stage = Stage::new(Simulation::calm(seed, 7, 35), |nodes| nodes.contains(&7));
        let copy = stage.simulation.copy_of(stage.restarter);
        stage.write_without_third();
        stage.simulation.fail_mount(stage.holder);
        assert!(stage.simulation.roll_back(stage.restarter, copy));
        stage.assert_waits();
        stage.simulation.recover_unaided();
    }
}

#[test]
fn declaring_a_disk_destroyed_ends_the_wait_while_the_metadata_group_is_down() {
    for seed in 0..SEEDS {
        let mut stage = Stage::new(Simulation::calm(seed, 3, 3), |_| true);
        stage.write_without_third();
        let disk = stage.simulation.mounted(stage.holder).expect("it runs");
        stage.simulation.kill_for_good(stage.holder);
        stage.simulation.run_for(100 * MILLISECOND);
        stage.simulation.crash(stage.restarter);
        stage.assert_waits();
        assert!(!stage.simulation.speaks(stage.restarter, METADATA_GROUP));
        stage.simulation.declare_destroyed(disk);
        stage.simulation.run_for(SECOND);
        stage.simulation.demand_full_service(5 * SECOND);
    }
}

/// The old copy knows of other members than the group has now, or has no replica of it at all.
#[test]
fn an_old_copy_catches_up_in_an_idle_group_though_its_first_exchange_with_the_leader_is_lost() {
    for seed in 0..2 * SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        simulation.command_at(1, Change::PauseRebalancer(true).into());
        let group = simulation.group_where(|nodes| !nodes.contains(&5));
        let nodes = simulation.nodes_of(group);
        let before_move = simulation.copy_of(5);
        let (groups, move_id) = (vec![group], None);
        simulation.command_at(1, Command::Move { groups, from: nodes[2], to: 5, move_id });
        simulation.run_for(5 * SECOND);
        let copy = if seed % 2 == 0 { before_move } else { simulation.copy_of(5) };
        assert!(simulation.takes_write(group, 0, SECOND));
        simulation.run_for(SECOND);

        // A read makes it believe in its leader, so that it does not campaign.
        simulation.withhold(group, |it| {
            [it.from.node(), it.to.node()].contains(&5)
                && !matches!(it.body, Body::ReadIndex { .. })
        });
        assert!(simulation.roll_back(5, copy));
        simulation.run_for(15 * SECOND);
        let read = simulation.begin_operation(group, None, SECOND);
        simulation.attempt(read, simulation.nodes_of(group)[0]);
        simulation.run_for(SECOND);
        let last = |it: &Simulation, node| Some(it.replica(node, group)?.summary()?.last);
        assert_ne!(last(&simulation, 5), last(&simulation, nodes[0]));

        simulation.network.filters.clear();
        simulation.await_state("it has caught up", |it| last(it, 5) == last(it, nodes[0]));
        simulation.recover_unaided();
    }
}

/// Each read is a turn for the place that has lost its replica, and must not put its reminder off.
#[test]
fn a_lost_replica_of_a_group_that_is_only_read_is_replaced_though_its_first_report_is_lost() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        simulation.command_at(1, Change::PauseRebalancer(true).into());
        let group = simulation.group_where(|nodes| !nodes.contains(&5));
        let nodes = simulation.nodes_of(group);
        let copy = simulation.copy_of(5);
        let (groups, move_id) = (vec![group], None);
        simulation.command_at(1, Command::Move { groups, from: nodes[2], to: 5, move_id });
        simulation.run_for(5 * SECOND);

        simulation.withhold(group, |it| [it.from.node(), it.to.node()].contains(&5));
        assert!(simulation.roll_back(5, copy));
        simulation.run_for(15 * SECOND);
        let has_copy = |it: &Simulation| it.replica(5, group).and_then(|it| it.summary()).is_some();
        assert!(!has_copy(&simulation));

        simulation.network.filters.clear();
        for _ in 0..8 {
            let read = simulation.begin_operation(group, None, SECOND);
            simulation.attempt(read, 5);
            simulation.run_for(5 * SECOND);
        }
        assert!(has_copy(&simulation));
        simulation.recover_unaided();
    }
}
