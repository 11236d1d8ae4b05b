//! Rollbacks in the middle of a move. The model of the recovery rule found most of these orders.
//!
//! In each, the group is on `leaver`, `leader` and `laggard`, and `newcomer` is to replace `leaver`.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Absence, Event, Packet},
};
use quillmark_model::{Body, GroupId, METADATA_GROUP, Membership, NodeId, World};
use quillmark_placement::{Change, Command};
use quillmark_replica::{Input, Role};

#[derive(Clone, Copy)]
struct Cast {
    group: GroupId,
    leader: NodeId,
    leaver: NodeId,
    laggard: NodeId,
    newcomer: NodeId,
}

/// Seven nodes, and a move that has nothing to do with node 1, which leads the metadata group.
fn cast(seed: u64) -> (Simulation, Cast) {
    let mut simulation = Simulation::calm(seed, 7, 35);
    let group = simulation.group_where(|nodes| !nodes.contains(&1) && nodes[0] > 5);
    let nodes = simulation.nodes_of(group);
    let newcomer = (2..=7).rfind(|node| !nodes.contains(node)).expect("there are enough");
    (simulation, Cast { group, leader: nodes[0], leaver: nodes[1], laggard: nodes[2], newcomer })
}

fn is_joint(membership: &Membership) -> bool {
    !membership.outgoing.is_empty()
}

/// Whether it is the one that ends joint consensus.
fn is_leave(membership: &Membership) -> bool {
    membership.outgoing.is_empty() && membership.learners.is_empty() && !membership.sealed
}

fn is_seal(membership: &Membership) -> bool {
    membership.sealed && membership.epoch > 1
}

impl Simulation {
    fn begin_move(&mut self, Cast { group, leader, leaver, newcomer, .. }: Cast) {
        let groups = vec![group];
        self.command_at(
            leader,
            Command::Move { groups, from: leaver, to: newcomer, move_id: None },
        );
    }

    #[track_caller]
    fn await_step(&mut self, node: NodeId, group: GroupId, is_it: fn(&Membership) -> bool) {
        self.await_state("the move gets that far", |simulation| {
            simulation.latest_membership(node, group).is_some_and(|it| is_it(&it))
        });
    }

    fn assert_waits_and_recovers(&mut self, group: GroupId) {
        self.network.filters.clear();
        assert!(!self.takes_write(group, 0, 15 * SECOND), "it did not wait");
        self.recover_unaided();
    }
}

/// The leaver is fenced with the move half done, and `restarter` marks it. A write then commits on
/// the leader and the newcomer alone, one of which goes back to that mark as the other leaves.
fn go_back_to_a_mark(mut simulation: Simulation, cast: Cast, restarter: NodeId, holder: NodeId) {
    let Cast { group, leader, leaver, laggard, newcomer } = cast;
    simulation.starve(group, laggard);
    simulation.stop_before(group, newcomer, is_seal);
    simulation.stop_before(group, newcomer, is_joint);
    simulation.begin_move(cast);
    simulation.await_step(leaver, group, is_leave);
    simulation.run_for(10 * MILLISECOND);
    simulation.begin_absence(Absence::Down(leaver));
    simulation.await_state("there is a mark", |it| it.has_mark(restarter, leaver));
    let copy = simulation.copy_of(restarter);

    let write = simulation.begin_write(group, leader);
    simulation.run_for(10 * MILLISECOND);
    simulation.network.filters.pop();
    simulation.await_state("the write commits", |it| it.oracle.history.is_complete(write));
    simulation.begin_absence(Absence::Down(holder));
    assert!(simulation.roll_back(restarter, copy));
    simulation.run_for(5 * SECOND);
    assert!(!simulation.speaks(restarter, group), "it does without the holder");
    simulation.assert_waits_and_recovers(group);
}

#[test]
fn a_voter_that_only_the_restarted_log_names_is_awaited() {
    for (simulation, cast) in (0..SEEDS).map(cast) {
        go_back_to_a_mark(simulation, cast, cast.leader, cast.newcomer);
    }
}

#[test]
fn a_newcomer_with_a_mark_for_one_member_does_not_do_without_a_second() {
    for (simulation, cast) in (0..SEEDS).map(cast) {
        go_back_to_a_mark(simulation, cast, cast.newcomer, cast.leader);
    }
}

#[test]
fn a_silent_replica_marks_no_member_that_merely_seems_unneeded() {
    for seed in 0..SEEDS {
        // The newcomer holds nothing else, so no other group of the leader's awaits it.
        let mut simulation = Simulation::calm(seed, 6, 30);
        simulation.command_at(1, Change::PauseRebalancer(true).into());
        simulation.run_for(SECOND);
        simulation.add_machine();
        simulation.run_for(2 * SECOND);
        let group = simulation.group_where(|nodes| !nodes.contains(&1) && nodes[0] == 6);
        let [leader, leaver, laggard] = simulation.nodes_of(group)[..] else { unreachable!() };
        let cast @ Cast { newcomer, .. } = Cast { group, leader, leaver, laggard, newcomer: 7 };
        simulation.starve(group, laggard);
        simulation.begin_move(cast);
        simulation.await_step(leader, group, |it| !it.learners.is_empty());
        let copy = simulation.copy_of(leader);
        simulation.await_step(leader, group, is_seal);
        // The leader's report of the seal is delayed, so the map still lists the leaver.
        let is_its_note =
            move |from, _, it: &Packet| from == leader && matches!(it, Packet::ControlMessage(_));
        simulation.network.filters.push(Box::new(is_its_note));
        assert!(simulation.takes_write(group, 0, 100 * MILLISECOND));
        simulation.run_for(100 * MILLISECOND);
        simulation.network.filters.pop();

        simulation.begin_absence(Absence::Down(leaver));
        simulation.begin_absence(Absence::Down(newcomer));
        assert!(simulation.roll_back(leader, copy));
        simulation.run_for(10 * SECOND);
        for (from, to, packet) in std::mem::take(&mut simulation.network.withheld) {
            if is_its_note(from, to, &packet) {
                simulation.event_queue.after(0, Event::Arrival { from, to, packet });
            }
        }
        simulation.await_state("the map drops the leaver", |it| {
            it.latest_map().assignment(group).is_some_and(|it| it.moving.is_none())
        });
        simulation.run_for(SECOND);
        simulation.crash(leader);
        simulation.run_for(5 * SECOND);
        assert!(!simulation.speaks(leader, group), "it does without the newcomer");
        simulation.command_at(1, Change::PauseRebalancer(false).into());
        simulation.assert_waits_and_recovers(group);
    }
}

#[test]
fn a_leader_that_has_committed_its_own_removal_still_sets_a_floor() {
    for (mut simulation, cast) in (0..SEEDS).map(cast) {
        let Cast { group, leader, leaver, laggard, newcomer } = cast;
        let copy = simulation.copy_of(leader);
        simulation.starve(group, laggard);
        simulation.withhold(group, move |it| match it.body {
            Body::RequestVote { .. } => it.from.node() != leaver,
            _ => it.body == Body::TimeoutNow,
        });
        simulation.stop_before(group, newcomer, is_leave);
        simulation.begin_move(cast);
        simulation.await_step(leaver, group, is_leave);
        simulation.begin_write(group, leader);
        simulation.run_for(10 * MILLISECOND);
        simulation.crash(leader);
        simulation.run_for(100 * MILLISECOND);
        simulation.begin_write(group, leaver);
        simulation.await_state("the leaver leads", |it| {
            it.replica(leaver, group).is_some_and(|it| it.status().role == Role::Leader)
        });
        simulation.run_for(50 * MILLISECOND);

        // The others answer first. The leaver then commits on what the old leader has forgotten.
        let cut = Absence::Cut(vec![(leader, leaver), (leaver, leader)]);
        simulation.begin_absence(cut.clone());
        assert!(simulation.roll_back(leader, copy));
        simulation.run_for(300 * MILLISECOND);
        simulation.network.filters.pop();
        simulation.await_state("the leaver is voted out", |it| {
            let summary = it.replica(leaver, group).and_then(|it| it.summary());
            summary.is_some_and(|it| is_leave(&it.committed))
        });
        simulation.run_for(10 * MILLISECOND);
        simulation.begin_absence(Absence::Down(newcomer));
        simulation.end_absence(&cut);
        simulation.await_state("the old leader speaks", |it| it.speaks(leader, group));
        simulation.assert_waits_and_recovers(group);
    }
}

#[test]
fn a_removed_replica_stays_silent_when_its_disk_and_its_neighbours_have_the_old_map() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 105);
        let group = simulation
            .group_where(|nodes| (2..5).contains(&nodes[0]) && nodes[1..].iter().all(|&it| it > 5));
        let leaver = simulation.nodes_of(group)[0];
        let replica = simulation.latest_map().replica_on(group, leaver).expect("it is listed");
        let copy = simulation.copy_of(leaver);
        simulation.begin_move(Cast { group, leader: leaver, leaver, laggard: 7, newcomer: 5 });
        simulation.await_step(5, group, is_seal);
        simulation.network.filters.push(Box::new(|from, to, packet| {
            from < 5 && to >= 5 && matches!(packet, Packet::ControlMessage(_))
        }));
        simulation.await_state("the removal is acknowledged", |it| {
            it.oracle.maps.removed().any(|removed| removed == (group, replica))
        });

        simulation.begin_absence(Absence::partition(&[leaver, 5, 6, 7], simulation.nodes()));
        assert!(simulation.roll_back(leaver, copy));
        simulation.network.filters.clear();
        simulation.run_for(2 * SECOND);
        let view = simulation.process(leaver).view.clone().expect("it has a map");
        assert_eq!(view.own_replica(group), Some(replica), "it has the new map");
        simulation.begin_write(group, leaver);
        simulation.probe(group, replica);
        simulation.run_for(SECOND);
        assert!(!simulation.speaks(leaver, group), "it may speak again");
        simulation.recover_unaided();
    }
}

#[test]
fn a_stale_word_that_it_was_voted_out_does_not_silence_a_recalled_keeper_of_the_metadata_group() {
    let (leader, laggard, leaver, newcomer) = (1, 2, 3, 4);
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 4, 4);
        simulation.command_at(leader, Command::Suspect(leaver));
        simulation.await_step(leader, METADATA_GROUP, is_seal);
        // This edit calls the leaver back before the seal has been reported.
        simulation.command_at(leader, Command::Suspect(newcomer));
        simulation.await_step(laggard, METADATA_GROUP, is_seal);
        simulation.starve(METADATA_GROUP, laggard);
        simulation.await_step(leader, METADATA_GROUP, is_joint);
        simulation.stop_before(METADATA_GROUP, leaver, is_leave);
        simulation.await_step(newcomer, METADATA_GROUP, is_leave);
        assert!(
            simulation
                .latest_map()
                .replica_on(METADATA_GROUP, leaver)
                .is_some_and(|it| it.version() == 1)
        );

        let disk = simulation.mounted(leader).expect("it runs");
        simulation.kill_for_good(leader);
        simulation.crash(leaver);
        simulation.network.filters.clear();
        simulation.run_for(2 * SECOND);
        simulation.declare_destroyed(disk);
        simulation.run_for(SECOND);
        // No service is owed until the laggard has its snapshot, but the deadline runs meanwhile.
        let deadline = simulation.event_queue.now() + 10 * SECOND;
        let is_owed = |it: &Simulation| it.groups_owed_service().contains(&METADATA_GROUP);
        assert!(simulation.run_until(10 * SECOND, is_owed), "the metadata group still waits");
        simulation.demand_full_service(deadline - simulation.event_queue.now());
    }
}

/// The next test gives the order in which that would lose a write. But there the stalled newcomer cannot
/// store the old leader's new incarnation, and so holds back the acknowledgement that it would
/// commit on.
#[test]
fn a_leader_in_joint_consensus_sends_no_entry_before_it_has_synced_it() {
    for (mut simulation, cast) in (0..SEEDS).map(cast) {
        let Cast { group, leader, leaver, laggard, newcomer } = cast;
        // Without their side, the joint membership cannot be committed.
        for node in [laggard, newcomer] {
            simulation.stop_before(group, node, is_joint);
        }
        simulation.begin_move(cast);
        simulation.await_step(leaver, group, is_joint);
        simulation.run_for(10 * MILLISECOND);

        let last = |it: &Simulation, node| it.replica(node, group).unwrap().summary().unwrap().last;
        let before = last(&simulation, leaver);
        simulation.machine(leader).stalled_until = simulation.event_queue.now() + 50 * MILLISECOND;
        simulation.begin_write(group, leader);
        simulation.run_for(40 * MILLISECOND);
        assert_ne!(last(&simulation, leader), before, "the write was not proposed");
        assert_eq!(last(&simulation, leaver), before, "it was sent before it was synced");
        simulation.await_state("it is sent", |it| last(it, leaver) != before);
        simulation.recover_unaided();
    }
}

#[test]
fn a_newcomer_that_leads_commits_nothing_that_it_could_still_lose() {
    for (mut simulation, cast) in (0..SEEDS).map(cast) {
        let Cast { group, leader, leaver, laggard, newcomer } = cast;
        for node in [leaver, laggard, newcomer] {
            simulation.stop_before(group, node, is_leave);
        }
        simulation.begin_move(cast);
        simulation.await_step(leader, group, is_joint);
        simulation.withhold(group, move |it| it.to.node() == leader);
        simulation.run_for(10 * MILLISECOND);
        let copy = simulation.copy_of(leader);
        simulation.network.filters.pop();
        simulation.await_step(leader, group, is_leave);

        // The newcomer is elected in joint consensus, of which the leaver and that copy know nothing.
        simulation.withhold(group, move |it| {
            it.to.node() == leaver
                || matches!(it.body, Body::RequestVote { .. }) && it.from.node() != newcomer
        });
        simulation.post(leader, group, Input::Review);
        simulation.run_for(10 * MILLISECOND);
        simulation.withhold(group, move |it| {
            it.to.node() == laggard && matches!(it.body, Body::Append { .. })
        });
        assert!(simulation.roll_back(leader, copy.clone()));
        let term_of = |it: &Simulation, node| it.replica(node, group).map(|it| it.status().term);
        simulation.run_for(100 * MILLISECOND);
        simulation.begin_write(group, newcomer);
        simulation.await_state("the newcomer campaigns", |it| term_of(it, laggard) > Some(1));
        simulation.machine(newcomer).stalled_until = simulation.event_queue.now() + SECOND;
        simulation.run_for(10 * MILLISECOND);
        simulation.begin_write(group, newcomer);
        simulation.run_for(10 * MILLISECOND);

        // The laggard answers the old leader first, and only then takes the write.
        let cut = Absence::Cut(vec![(leader, newcomer), (newcomer, leader)]);
        simulation.begin_absence(cut.clone());
        assert!(simulation.roll_back(leader, copy));
        simulation.run_for(150 * MILLISECOND);
        simulation.network.filters.pop();
        simulation.run_for(300 * MILLISECOND);
        simulation.begin_absence(Absence::Down(laggard));
        simulation.machine(newcomer).stalled_until = 0;
        simulation.crash(newcomer);
        simulation.end_absence(&cut);
        simulation.network.filters.clear();
        simulation.takes_write(group, 0, 5 * SECOND);
        simulation.recover_unaided();
    }
}

#[test]
fn an_idle_group_in_joint_consensus_soon_has_a_leader_after_a_full_restart() {
    for (mut simulation, cast) in (0..SEEDS).map(cast) {
        // The newcomer is first in line, but takes itself for a learner.
        let cast @ Cast { group, newcomer, .. } = Cast { leaver: cast.leader, ..cast };
        simulation.stop_before(group, newcomer, is_joint);
        simulation.withhold(group, |it| it.body == Body::TimeoutNow);
        simulation.begin_move(cast);
        simulation.await_step(cast.leader, group, is_joint);
        simulation.starve(group, newcomer);
        simulation.run_for(10 * SECOND);
        assert!(simulation.oracle.memberships(group).last().is_some_and(is_joint));
        for node in simulation.nodes() {
            simulation.machine(node).disk.flushed = simulation.process(node).data.clone();
            simulation.crash(node);
        }
        simulation.network.filters.clear();
        let has_moved = |it: &Simulation| it.members(group).len() == 3;
        assert!(simulation.run_until(10 * SECOND, has_moved), "the move does not go on");
    }
}

#[test]
fn a_move_on_four_nodes_ends_whichever_of_them_dies_and_whenever() {
    let steps: [fn(&Membership) -> bool; 3] = [|it| !it.learners.is_empty(), is_joint, is_leave];
    let cases = (1..=4).flat_map(|victim| steps.map(|step| (victim, step)));
    for (seed, (victim, step)) in (0..).zip(cases) {
        let mut simulation = Simulation::calm_with(seed, 4, 1, |it| it.repair_after = 5 * SECOND);
        simulation.begin_move(Cast { group: 0, leader: 1, leaver: 2, laggard: 3, newcomer: 4 });
        simulation.await_step(1, 0, step);
        simulation.kill_for_good(victim);
        simulation.recover_unaided();
    }
}
