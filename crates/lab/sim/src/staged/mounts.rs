//! A mount fails on the node that a group is moving to, while a voter that stays is away.

use super::SEEDS;
use crate::{event_queue::SECOND, simulation::Simulation, world::Absence};
use quillmark_model::{Disk, GroupId, NodeId};
use quillmark_placement::{Change, Command};

struct Cast {
    group: GroupId,
    leaver: NodeId,
    absentee: NodeId,
    newcomer: NodeId,
    /// The disk that the newcomer's node did not mount.
    unmounted: Disk,
    absences: [Absence; 2],
}

/// The move has gone as far as it will, with the newcomer on an empty directory.
fn move_to_an_interim_disk(seed: u64) -> (Simulation, Cast) {
    let mut simulation = Simulation::calm(seed, 5, 20);
    simulation.command_at(1, Change::PauseRebalancer(true).into());
    let (absentee, newcomer) = (5, 4);
    let group = simulation
        .group_where(|nodes| nodes[1..].contains(&absentee) && !nodes.contains(&newcomer));
    let mut stayers = simulation.nodes_of(group).into_iter().filter(|&node| node != absentee);
    let leaver = stayers.nth(seed as usize % 2).expect("there are two");
    simulation.starve(group, newcomer);
    let command = Command::Move { groups: vec![group], from: leaver, to: newcomer, move_id: None };
    simulation.command_at(1, command);
    simulation.await_state("the move begins", |it| it.nodes_of(group).contains(&newcomer));

    let (unmounted, away) = (simulation.mounted(newcomer).unwrap(), Absence::Down(absentee));
    simulation.begin_absence(away.clone());
    let absences = [away, simulation.fail_mount(newcomer)];
    simulation.run_for(SECOND);
    simulation.network.filters.clear();
    simulation.start(newcomer);
    simulation.await_state("it is taken in", |it| it.record(newcomer).is_provisional());
    simulation.run_for(3 * SECOND);
    simulation.demand_service(SECOND);
    (simulation, Cast { group, leaver, absentee, newcomer, unmounted, absences })
}

#[test]
fn a_group_does_not_come_to_need_an_interim_disk_while_a_voter_is_away() {
    for seed in 0..2 * SEEDS {
        let (mut simulation, cast) = move_to_an_interim_disk(seed);
        let Cast { group, absentee, newcomer, absences, .. } = cast;
        if seed >= SEEDS {
            // Its mount has failed too.
            let second = simulation.fail_mount(absentee);
            simulation.end_absence(&absences[0]);
            simulation.await_state("it is taken in", |it| it.record(absentee).is_provisional());
            simulation.crash(newcomer);
            simulation.end_absence(&second);
        }
        absences.iter().rev().for_each(|it| simulation.end_absence(it));
        assert!(simulation.takes_write(group, 0, 20 * SECOND), "seed {seed}");
        simulation.recover_unaided();
    }
}

#[test]
fn that_move_ends_once_the_voter_is_back_or_the_old_disk_is_declared_destroyed() {
    for seed in 0..SEEDS {
        let (mut simulation, cast) = move_to_an_interim_disk(seed);
        let Cast { group, leaver, newcomer, unmounted, absences, .. } = cast;
        let has_left = |it: &Simulation| {
            let assignment = it.latest_map().assignment(group).expect("the map has every group");
            assignment.replicas().all(|id| id.node() != leaver)
        };
        assert!(!has_left(&simulation), "seed {seed}");
        if seed < SEEDS / 2 {
            simulation.end_absence(&absences[0]);
        } else {
            assert!(simulation.blame(unmounted));
            simulation.machine(newcomer).shelf.clear();
            simulation.declare_destroyed(unmounted);
        }
        simulation.await_state("the move ends", has_left);
    }
}

#[test]
fn that_move_ends_once_the_absent_voter_is_given_up_on() {
    for seed in 0..SEEDS {
        let (mut simulation, Cast { group, .. }) = move_to_an_interim_disk(seed);
        let has_ended = |it: &Simulation| {
            let assignment = it.latest_map().assignment(group).expect("the map has every group");
            assignment.moving.is_none()
        };
        simulation.command_at(1, Change::PauseRebalancer(false).into());
        assert!(simulation.run_until(500 * SECOND, has_ended), "seed {seed}");
        assert!(simulation.takes_write(group, 0, 5 * SECOND));
    }
}
