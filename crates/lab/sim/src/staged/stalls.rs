//! Every heartbeat arrives, and yet a leader gets nothing done.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_model::{Body, NodeId};
use quillmark_placement::Change;
use quillmark_replica::Role;

impl Simulation {
    /// Three nodes, and the leader of their group 0.
    fn led(seed: u64, groups: u64) -> (Simulation, NodeId) {
        let mut simulation = Simulation::calm(seed, 3, groups);
        simulation.run_for(5 * SECOND);
        let leader = simulation.nodes_of(0)[0];
        assert_eq!(simulation.replica(leader, 0).unwrap().status().role, Role::Leader);
        (simulation, leader)
    }

    fn latest_term(&self) -> u64 {
        self.nodes().filter_map(|it| Some(self.replica(it, 0)?.status().term)).max().unwrap()
    }

    /// Loses all that `node` sends of entries and copies, as a wrong MTU does.
    fn lose_large_packets(&mut self, node: NodeId) {
        self.network.filters.push(Box::new(move |from, _, packet| {
            let is_large = match packet {
                Packet::Message(_, it) => {
                    matches!(&it.body, Body::Append { entries, .. } if !entries.is_empty())
                }
                other => matches!(other, Packet::Spooled(..) | Packet::Snapshot(_)),
            };
            from == node && is_large
        }));
    }

    pub(super) fn hang_reads(&mut self, node: NodeId, duration: Micros) {
        self.machine(node).reads_hang_until = self.event_queue.now() + duration;
    }

    /// Whether group 0 answers a read, which is sent to every node, within a second.
    fn answers_brief_read(&mut self) -> bool {
        let read = self.begin_operation(0, None, SECOND);
        (1..=3).for_each(|node| self.attempt(read, node));
        self.run_for(SECOND);
        self.oracle.history.is_complete(read)
    }
}

#[test]
fn a_leader_whose_entries_reach_nobody_gives_way_and_stays_out_of_the_way() {
    for seed in 0..SEEDS {
        let (mut simulation, leader) = Simulation::led(seed, 6);
        simulation.lose_large_packets(leader);
        assert!(!simulation.takes_write(0, 0, 4 * SECOND));
        assert!(!simulation.survey().serves(0));
        assert!(simulation.takes_write(0, 0, 4 * SECOND), "seed {seed}");
        for _ in 0..15 {
            simulation.run_for(SECOND);
            simulation.demand_writes(0);
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_leader_whose_reads_reach_nobody_gives_way_though_each_client_soon_gives_up() {
    for seed in 0..SEEDS {
        let (mut simulation, leader) = Simulation::led(seed, 1);
        simulation.withhold(0, move |it| {
            it.from.node() == leader && matches!(it.body, Body::Read { .. })
        });
        assert!(!(0..4).any(|_| simulation.answers_brief_read()));
        assert!(!simulation.survey().serves(0), "seed {seed}");
        assert!((0..5).any(|_| simulation.answers_brief_read()), "seed {seed}");
    }
}

#[test]
fn a_group_whose_only_read_timed_out_is_not_taken_for_sound_once_it_is_idle() {
    for (seed, heals) in (0..SEEDS).zip([false, true].into_iter().cycle()) {
        let (mut simulation, leader) = Simulation::led(seed, 1);
        simulation.withhold(0, move |it| {
            it.from.node() == leader && matches!(it.body, Body::Read { .. })
        });
        assert!(!simulation.answers_brief_read());
        assert!(simulation.run_until(3 * SECOND, |it| !it.survey().serves(0)), "seed {seed}");
        if heals {
            simulation.network.filters.clear();
        }
        simulation.run_for(10 * SECOND);
        assert!(simulation.survey().serves(0) && simulation.answers_brief_read(), "seed {seed}");
    }
}

#[test]
fn a_leader_whose_reads_hang_gives_way_even_to_followers_that_would_rather_not_lead() {
    for (seed, are_unwilling) in (0..SEEDS).zip([false, true].into_iter().cycle()) {
        let (mut simulation, leader) = Simulation::led(seed, 6);
        if are_unwilling {
            let [_, slow, drained] = simulation.nodes_of(0)[..] else { panic!("it has three") };
            simulation.slow_down([slow], 30 * MILLISECOND);
            simulation.command_at(leader, Change::Drain(drained).into());
            for _ in 0..40 {
                simulation.demand_writes(0);
                simulation.run_for(200 * MILLISECOND);
            }
            let leads = |group| simulation.replica(leader, group).unwrap().status().role;
            assert!((0..6).all(|group| leads(group) == Role::Leader));
        }
        simulation.hang_reads(leader, 40 * SECOND);
        assert!(simulation.takes_write(0, 0, 15 * SECOND), "seed {seed}");
        simulation.run_for(SECOND);
        let role = |group| simulation.replica(leader, group).unwrap().status().role;
        assert!((0..6).all(|group| role(group) == Role::Follower), "idle groups leave it too");
        simulation.demand_writes(0);
    }
}

#[test]
fn a_node_whose_reads_are_slow_leads_nothing_until_they_are_not() {
    for (seed, millis) in (0..SEEDS).zip([300, 500, 2_000, 2_900].into_iter().cycle()) {
        let (mut simulation, leader) = Simulation::led(seed, 6);
        let leads = |it: &Simulation| {
            (0..6).any(|group| it.replica(leader, group).unwrap().status().role == Role::Leader)
        };
        simulation.machine(leader).read_time = Some(millis * MILLISECOND);
        for tenth in 0..400 {
            (1..=3).for_each(|node| _ = simulation.begin_write(tenth % 6, node));
            simulation.run_for(100 * MILLISECOND);
            assert!(tenth < 150 || !leads(&simulation), "seed {seed}, at {tenth}");
        }
        simulation.machine(leader).read_time = None;
        simulation.run_for(40 * SECOND);
        assert!(leads(&simulation), "seed {seed}");
    }
}

#[test]
fn reads_that_are_slow_everywhere_put_no_node_out() {
    for (seed, millis) in (0..SEEDS).zip([150, 300, 500, 2_000].into_iter().cycle()) {
        let (mut simulation, leader) = Simulation::led(seed, 1);
        (1..=3).for_each(|node| simulation.machine(node).read_time = Some(millis * MILLISECOND));
        let term = simulation.latest_term();
        for _ in 0..60 {
            simulation.begin_write(0, leader);
            simulation.run_for(2 * millis * MILLISECOND);
            let is_slow = |node| simulation.running(node).unwrap().view.as_ref().unwrap().is_slow();
            assert!(!(1..=3).any(is_slow), "seed {seed}");
        }
        assert_eq!(simulation.latest_term(), term, "seed {seed}");
    }
}

#[test]
fn stores_that_all_hang_hold_no_elections_once_that_is_known() {
    for seed in 0..SEEDS {
        let (mut simulation, _) = Simulation::led(seed, 1);
        (1..=3).for_each(|node| simulation.hang_reads(node, 40 * SECOND));
        assert!(!simulation.takes_write(0, 0, 12 * SECOND));
        let term = simulation.latest_term();
        assert!(!simulation.takes_write(0, 0, 25 * SECOND));
        assert_eq!(simulation.latest_term(), term, "seed {seed}");
    }
}

#[test]
fn a_stalled_leader_stays_if_the_others_are_no_majority() {
    for seed in 0..SEEDS {
        let (mut simulation, leader) = Simulation::led(seed, 1);
        let term = simulation.latest_term();
        simulation.begin_absence(Absence::Down(simulation.nodes_of(0)[2]));
        simulation.lose_large_packets(leader);
        assert!(!simulation.takes_write(0, 0, 20 * SECOND));
        assert!(!simulation.survey().serves(0));
        assert_eq!(simulation.latest_term(), term, "seed {seed}");
    }
}

#[test]
fn syncs_that_outlast_the_least_patience_everywhere_depose_no_leader() {
    for seed in 0..SEEDS {
        let (mut simulation, _) = Simulation::led(seed, 1);
        for sync in [500, 1_000, 2_000, 4_000] {
            simulation.slow_down(1..=3, sync * MILLISECOND);
            (0..20).for_each(|_| _ = simulation.takes_write(0, 0, 50 * SECOND));
        }
        let term = simulation.latest_term();
        assert!((0..10).all(|_| simulation.takes_write(0, 0, 50 * SECOND)), "seed {seed}");
        assert_eq!(simulation.latest_term(), term, "seed {seed}");
    }
}
