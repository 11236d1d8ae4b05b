//! Damage that no read reports. The oracle judges each answer, and these demand that no operator is needed.

use super::SEEDS;
use crate::{
    event_queue::SECOND,
    lulls::SERVICE_TIMEOUT,
    oracle::Deposit,
    scenario::Scenario,
    simulation::Simulation,
    world::{Absence, Damage, Step},
};
use quillmark_forced_recovery::Recovery;
use quillmark_integrity::{Standing, spare::may_surrender};
use quillmark_ledger::Flaw;
use quillmark_model::{Body, Data, NodeId, section};
use quillmark_replica::{Limits, Task};
use quillmark_runtime::snapshots::quarantine;

const FLAWS: [Option<Flaw>; 5] =
    [None, Some(Flaw::Filter), Some(Flaw::Cache), Some(Flaw::OneRead), Some(Flaw::OneWrite)];

impl Simulation {
    /// Three nodes with one group, which every copy has stored some writes of.
    pub(super) fn vulnerable(seed: u64, adjust: impl Fn(&mut Scenario)) -> Simulation {
        let mut simulation = Simulation::calm_with(seed, 3, 1, |it| {
            it.damages = Damage::ALL.into();
            adjust(it);
        });
        simulation.scenario.scrubbing = 0;
        simulation.run_for(5 * SECOND);
        simulation
    }

    /// The same, but the group has no sums yet, and has had no write since the upgrade.
    pub(super) fn unadopted(seed: u64, adjust: impl Fn(&mut Scenario)) -> Simulation {
        let mut simulation = Simulation::founded_with(seed, 3, 1, |it| {
            (it.damages, it.has_heritage, it.adopts_late) = (Damage::ALL.into(), true, true);
            adjust(it);
        });
        simulation.await_state("there is a map", |it| it.oracle.maps.latest().is_some());
        simulation
    }

    /// Changes or drops the first record of a section of group 0.
    pub(super) fn spoil(
        &mut self,
        node: NodeId,
        section: u8,
        flaw: Option<Flaw>,
        value: Option<&'static str>,
    ) {
        let data = &self.process(node).data;
        let contents = data.contents(0, data.applied(0).unwrap().copy);
        let key = contents.into_keys().find(|key| key[0] == section).unwrap();
        self.impose(node, 0, flaw, (key, value.map(Into::into)));
    }

    pub(super) fn restart_with_head(&mut self, node: NodeId, spoil: impl Fn(&mut [u8])) {
        let data = self.process(node).data.clone();
        let mut applied = data.applied(0).unwrap();
        let mut summary = applied.summary.to_vec();
        spoil(&mut summary);
        applied.summary = summary.into();
        self.oracle.copies.note_damage(0, &applied);
        data.write(0, &applied, &[]);
        self.machine(node).disk.flushed = data;
        self.crash(node);
    }

    fn is_read_anywhere(&mut self) -> bool {
        let read = self.begin_operation(0, None, SERVICE_TIMEOUT);
        (0..SERVICE_TIMEOUT / SECOND).any(|_| {
            self.nodes_of(0).into_iter().for_each(|node| self.attempt(read, node));
            self.run_until(SECOND, |it| it.oracle.history.is_complete(read))
        })
    }
}

#[test]
fn whichever_copy_is_damaged_and_whichever_member_is_away_the_right_answers_come() {
    let places = [(0, None), (1, None), (0, Some(2)), (1, Some(2)), (1, Some(0))];
    let mut seeds = 0..;
    for (flaw, (victim, away)) in FLAWS.into_iter().flat_map(|flaw| places.map(|it| (flaw, it))) {
        for (value, reads_first) in
            [(Some("101"), true), (Some("101"), false), (None, true), (None, false)]
        {
            let mut simulation = Simulation::vulnerable(seeds.next().unwrap(), |_| {});
            let nodes = simulation.nodes_of(0);
            away.into_iter()
                .for_each(|it: usize| simulation.begin_absence(Absence::Down(nodes[it])));
            simulation.spoil(nodes[victim], section::NUMBERS, flaw, value);
            assert!(!reads_first || simulation.is_read_anywhere());
            assert!((0..3).all(|_| simulation.takes_write(0, 0, SERVICE_TIMEOUT)));
            assert!(simulation.is_read_anywhere());
            simulation.recover_unaided();
        }
    }
}

#[test]
fn copies_that_are_all_damaged_in_different_places_mend_one_another() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::vulnerable(seed, |_| {});
        simulation.spoil(1, section::NUMBERS, None, Some("101"));
        simulation.spoil(2, section::ENTRIES, None, None);
        simulation.spoil(3, section::NUMBERS, None, None);
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT));
        simulation.recover_unaided();
    }
}

#[test]
fn copies_that_have_all_been_stopped_resume() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::vulnerable(seed, |_| {});
        simulation.spoil(1 + seed as NodeId % 3, section::NUMBERS, None, Some("101"));
        simulation.nodes().for_each(|node| simulation.damage(node, 0, Damage::Condemn));
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT) && simulation.is_read_anywhere());
        simulation.recover_unaided();
    }
}

#[test]
fn a_follower_that_has_stored_more_than_its_leader_and_then_finds_its_head_bad_is_replaced() {
    for (seed, from_end) in (0..SEEDS).zip([1, 9, 30, 5].into_iter().cycle()) {
        let mut simulation = Simulation::vulnerable(seed, |_| {});
        let [leader, follower, absent] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.withhold(0, move |it| it.to.node() == absent);
        simulation.starve(0, absent);
        let index_on = |it: &Simulation, node| it.describe_copy(node, 0).unwrap().index;
        let (before, flushed) =
            (index_on(&simulation, leader), simulation.process(leader).data.clone());
        assert!(simulation.takes_write(0, 0, SECOND));
        simulation.await_state("the follower has stored it", |it| index_on(it, follower) > before);
        simulation.restart_with_head(follower, |summary| summary[summary.len() - from_end] ^= 1);
        simulation.machine(leader).disk.flushed = flushed;
        simulation.crash(leader);
        simulation.run_for(SECOND);
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT));
        simulation.recover_unaided();
    }
}

#[test]
fn a_laggard_catches_up_though_an_entry_in_the_spool_is_damaged() {
    for seed in 0..SEEDS {
        let adjust = |it: &mut Scenario| (it.limits.group_log_bytes, it.spool_bytes) = (0, 1 << 20);
        let mut simulation = Simulation::vulnerable(seed, adjust);
        let [leader, _, laggard] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.begin_absence(Absence::Down(laggard));
        assert!((0..20).all(|_| simulation.takes_write(0, 0, SECOND)));
        simulation
            .await_state("entries are spooled", |it| it.running(leader).unwrap().spool.bytes() > 0);
        simulation.damage(leader, 0, Damage::Spool);
        simulation.recover_unaided();
    }
}

/// Only the member that the leader does not reach can supply the laggard.
fn damaged_leader_that_reaches_only_a_laggard(seed: u64) -> Simulation {
    let adjust = |it: &mut Scenario| (it.limits.group_log_bytes, it.spool_bytes) = (0, 0);
    let mut simulation = Simulation::vulnerable(seed, adjust);
    let [leader, follower, laggard] = simulation.nodes_of(0)[..] else { unreachable!() };
    simulation.starve(0, laggard);
    assert!((0..20).all(|_| simulation.takes_write(0, 0, SECOND)));
    simulation.run_for(SECOND);
    simulation.spoil(leader, section::NUMBERS, None, Some("101"));
    simulation.begin_absence(Absence::Cut(vec![(leader, follower), (follower, leader)]));
    simulation.prove_own_copy(leader, 0);
    simulation.network.filters.clear();
    simulation
}

#[test]
fn a_damaged_leader_that_reaches_only_a_laggard_makes_way_for_one_that_can_supply_it() {
    for mut simulation in (0..SEEDS).map(damaged_leader_that_reaches_only_a_laggard) {
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT));
        simulation.recover_unaided();
    }
}

#[test]
fn a_damaged_leader_makes_way_though_the_laggard_that_it_reaches_is_damaged_too() {
    for mut simulation in (0..SEEDS).map(damaged_leader_that_reaches_only_a_laggard) {
        let laggard = simulation.nodes_of(0)[2];
        simulation.spoil(laggard, section::NUMBERS, None, Some("555"));
        simulation.prove_own_copy(laggard, 0);
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT), "the group does not serve");
        simulation.recover_unaided();
    }
}

#[test]
fn a_sound_laggard_gets_an_entry_that_only_a_follower_with_a_bad_copy_still_has() {
    for seed in 0..SEEDS {
        let adjust = |it: &mut Scenario| (it.limits.group_log_bytes, it.spool_bytes) = (0, 0);
        let mut simulation = Simulation::vulnerable(seed, adjust);
        let [leader, follower, laggard] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.starve(0, laggard);
        simulation.withhold(0, |it| matches!(it.body, Body::Notice { .. }));
        assert!(simulation.takes_write(0, 0, SECOND));
        simulation.run_for(5 * SECOND);
        for node in [follower, leader] {
            let applied = simulation.process(node).data.applied(0).unwrap();
            simulation.process(node).data.quarantine(0, applied.copy);
            simulation.wire(node, |io| quarantine(io, 0, applied.replica));
        }
        simulation.network.filters.clear();
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT), "the group does not serve");
        simulation.recover_unaided();
    }
}

/// Its group has no sums yet, so no proof can tell which of the two is right.
#[test]
fn a_leader_that_differs_from_one_follower_and_is_cut_off_from_the_other_makes_way() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::unadopted(seed, |_| {});
        assert!(simulation.takes_write(0, 0, 5 * SECOND));
        let [leader, _, third] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.begin_absence(Absence::Cut(vec![(leader, third), (third, leader)]));
        simulation.spoil(leader, section::NUMBERS, None, Some("555"));
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT / 2), "seed {seed}");
    }
}

#[test]
fn a_damaged_leader_makes_way_though_its_copy_stops_and_resumes_again_and_again() {
    for mut simulation in (0..SEEDS).map(damaged_leader_that_reaches_only_a_laggard) {
        let leader = simulation.nodes_of(0)[0];
        assert!((0..SERVICE_TIMEOUT / SECOND).any(|_| {
            simulation.damage(leader, 0, Damage::Condemn);
            simulation.takes_write(0, 0, SECOND)
        }));
        simulation.recover_unaided();
    }
}

#[test]
fn entries_of_a_group_without_a_sound_copy_leave_the_others_room_for_large_writes() {
    let limits = Limits { retained_bytes: 48 << 10, entry_bytes: 64 << 10, ..Limits::default() };
    for seed in 0..SEEDS {
        let mut simulation =
            Simulation::vulnerable(seed, |it| (it.groups, it.limits) = (4, limits));
        let leader = simulation.nodes_of(0)[0];
        // No copy has the right balance to lend.
        for (node, balance) in [(1, "101"), (2, "102"), (3, "103")] {
            simulation.spoil(node, section::NUMBERS, None, Some(balance));
        }
        let deposit = Deposit { amount: 1, padding: 40_000, has_id: true };
        for _ in 0..2 {
            let write = simulation.begin_operation(0, Some(deposit), SECOND);
            simulation.attempt(write, leader);
        }
        simulation.run_for(5 * SECOND);
        assert!(simulation.process(leader).budget.entry_bytes() > limits.entry_bytes);
        assert!((1..4).all(|group| simulation.takes_write(group, 10_000, SECOND)));
    }
}

#[test]
fn a_sole_survivor_builds_nothing_on_a_bad_head() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::vulnerable(seed, |_| {});
        simulation.lose(&[1, 2]);
        // Its version.
        simulation.restart_with_head(3, |summary| summary[1] ^= 1);
        simulation.run_for(SECOND);
        simulation.declare_graves();
        let mut recovery = Recovery::default();
        for _ in 0..50 {
            simulation.take_step(&mut recovery);
            simulation.run_for(SECOND / 5);
        }
        assert!(simulation.latest_membership(3, 0).unwrap().voters.len() < 3, "it was not revived");
        assert_eq!(simulation.describe_copy(3, 0).unwrap().standing(), Standing::Stopped);
    }
}

#[test]
fn a_sole_survivor_reads_nothing_from_a_draft_that_it_has_yet_to_make_again() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::vulnerable(seed, |_| {});
        let [leader, one, other] = simulation.nodes_of(0)[..] else { unreachable!() };
        simulation.spoil(leader, section::NUMBERS, Some(Flaw::Filter), Some("101"));
        // An applier that has a task is not woken for the next, so this one stands still.
        simulation.process(leader).appliers.get_mut(&0).unwrap().tasks.push_back(Task::Discard);
        simulation.withhold(0, |_| true);
        simulation.begin_write(0, leader);
        simulation.run_for(SECOND);
        simulation.lose(&[one, other]);
        simulation.run_for(2 * SECOND);
        simulation.declare_graves();
        let (mut recovery, mut reads) = (Recovery::default(), Vec::new());
        for _ in 0..25 {
            simulation.take_step(&mut recovery);
            let read = simulation.begin_operation(0, None, SERVICE_TIMEOUT);
            simulation.attempt(read, leader);
            reads.push(read);
            simulation.run_for(SECOND / 5);
        }
        simulation.step(leader, Step::Apply(0));
        let is_answered =
            |it: &Simulation| reads.iter().any(|&read| it.oracle.history.is_complete(read));
        assert!(simulation.run_until(SERVICE_TIMEOUT, is_answered));
    }
}

/// No read has met the damage, so only a proof of that copy can find it.
#[test]
fn a_full_node_surrenders_no_copy_beside_one_with_unseen_damage() {
    for is_damaged in [false, true] {
        let mut simulation = Simulation::vulnerable(0, |_| {});
        let [leader, full, other] = simulation.nodes_of(0)[..] else { panic!("there are three") };
        simulation.starve(0, full);
        assert!(simulation.takes_write(0, 0, SECOND));
        simulation.run_for(SECOND);
        if is_damaged {
            simulation.spoil(other, section::NUMBERS, None, Some("555"));
        }
        let snapshot = simulation.describe_copy(leader, 0).unwrap();
        let ruling = simulation.rule_on(full, 0, |own, rest| may_surrender(own, &snapshot, rest));
        assert_eq!(ruling, Some(!is_damaged));
    }
}
