//! A node is stopped as another dies, and the disks are so slow that no fence comes in time.

use super::{SEEDS, side_by_side};
use crate::{
    disk::{Disk, is_mark},
    event_queue::{MILLISECOND, Micros, SECOND},
    oracle::Deposit,
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{Body, GroupId, NodeId, Urgency};

pub(super) const STOPPED: NodeId = 7;
pub(super) const DEAD: NodeId = 1;

impl Simulation {
    fn set_all_syncs(&mut self, sync: Micros, until: Micros) {
        self.nodes().for_each(|node| self.machine(node).slowness = (sync, until));
    }

    /// Returns the disk as that stop leaves it, a group of the two nodes, and its third member.
    pub(super) fn part(&mut self) -> (Disk, GroupId, NodeId) {
        let group = self.group_where(|nodes| nodes.contains(&STOPPED) && nodes.contains(&DEAD));
        let witness = self.nodes_of(group).into_iter().find(|it| ![STOPPED, DEAD].contains(it));
        self.set_all_syncs(700 * MILLISECOND, Micros::MAX);
        self.begin_absence(Absence::Down(DEAD));
        self.terminate(STOPPED);
        let has_parted =
            |it: &Simulation| it.machines[STOPPED as usize - 1].disk.shutdown_fence().is_some();
        self.await_state("it has parted", has_parted);
        self.halt(STOPPED);
        let copy = self.copy_of(STOPPED);
        assert!(!self.has_mark(STOPPED, DEAD));
        self.set_all_syncs(0, 0);
        (copy, group, witness.expect("there are three"))
    }
}

#[test]
fn a_node_that_is_stopped_before_the_fence_serves_again_on_the_word_of_a_witness() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        simulation.part();
        simulation.start(STOPPED);
        simulation.await_state("it speaks", |it| it.speaks_everywhere(STOPPED));
        simulation.demand_full_service(10 * SECOND);
        simulation.recover_unaided();
    }
}

#[test]
fn a_copy_of_a_disk_that_has_parted_waits_once_a_later_boot_has_spoken() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let (copy, group, witness) = simulation.part();
        simulation.start(STOPPED);
        simulation.recover_unaided();
        // The confirming peer never sees this write, which the copy lacks too.
        simulation.withhold(group, move |it| {
            it.to.node() == witness && matches!(it.body, Body::Append { .. })
        });
        simulation.takes_write(group, 0, 5 * SECOND);
        simulation.halt(STOPPED);
        simulation.begin_absence(Absence::Down(DEAD));
        assert!(simulation.roll_back(STOPPED, copy));
        simulation.start(STOPPED);
        simulation.network.filters.clear();
        assert!(!simulation.run_until(15 * SECOND, |it| it.speaks(STOPPED, group)), "seed {seed}");
        simulation.recover_unaided();
    }
}

/// A process that has restarted cannot tell whom its disk has answered.
#[test]
fn a_witness_that_has_restarted_since_the_parting_says_nothing_of_it() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let (_, group, witness) = simulation.part();
        simulation.halt(witness);
        simulation.start(witness);
        simulation.start(STOPPED);
        assert!(!simulation.run_until(15 * SECOND, |it| it.speaks(STOPPED, group)), "seed {seed}");
        simulation.recover_unaided();
    }
}

/// The simulated log fails any run in which one does. But that takes a queue of hot writes at that very moment.
#[test]
fn neither_a_mark_nor_a_parting_overtakes_the_writes_of_hot_groups() {
    for is_stopped in [false, true] {
        let queues = side_by_side(0..SEEDS, |seed| {
            let mut simulation = Simulation::calm(seed, 7, 35);
            let is_shared = |&group: &GroupId| simulation.nodes_of(group).contains(&STOPPED);
            let groups = Vec::from_iter((0..35).filter(is_shared));
            let sync = if is_stopped { 700 } else { 150 };
            simulation.set_all_syncs(sync * MILLISECOND, Micros::MAX);
            simulation.begin_absence(Absence::Down(DEAD));
            is_stopped.then(|| simulation.terminate(STOPPED));
            let is_queued = |it: &Simulation| {
                it.running(STOPPED).unwrap().log.waiting.iter().any(|job| is_mark(&job.write))
            };
            // If the log is idle just then, it is written without waiting.
            let is_begun = |it: &Simulation| {
                it.running(STOPPED).unwrap().log.syncing.iter().any(|job| is_mark(&job.write))
            };
            for round in 0.. {
                assert!(round < 300, "seed {seed} wrote neither");
                for &group in &groups {
                    let deposit = Deposit { amount: 1, padding: 60_000, has_id: true };
                    let write = simulation.begin_operation(group, Some(deposit), 5 * SECOND);
                    for node in simulation.nodes_of(group).into_iter().filter(|&it| it != DEAD) {
                        simulation.attempt(write, node);
                    }
                }
                if simulation.run_until(100 * MILLISECOND, |it| is_queued(it) || is_begun(it)) {
                    break;
                }
            }
            let has_waited = is_queued(&simulation);
            let waiting = simulation.process(STOPPED).log.waiting.iter();
            let hot = waiting.filter(|job| job.owner().is_some() && job.urgency == Urgency::Hot);
            let has_queued = has_waited && hot.count() > 1;
            simulation.run_for(3 * SECOND);
            u64::from(has_queued)
        });
        let queues: u64 = queues.into_iter().sum();
        assert!(queues >= SEEDS / 2, "only {queues} seeds had a queue");
    }
}
