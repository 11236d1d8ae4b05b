//! Damage that no read reports. The oracle judges each answer, and these demand that no operator is needed.

use super::SEEDS;
use crate::{
    event_queue::SECOND,
    lulls::SERVICE_TIMEOUT,
    scenario::Scenario,
    simulation::Simulation,
    world::{Absence, Damage},
};
use quillmark_ledger::Flaw;
use quillmark_model::{Data, NodeId, section};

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

    pub(super) fn is_read_anywhere(&mut self) -> bool {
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
        let data = simulation.process(follower).data.clone();
        let mut applied = data.applied(0).unwrap();
        let mut summary = applied.summary.to_vec();
        summary[applied.summary.len() - from_end] ^= 1;
        applied.summary = summary.into();
        simulation.oracle.copies.note_damage(0, &applied);
        data.write(0, &applied, &[]);
        for (node, flushed) in [(follower, data), (leader, flushed)] {
            simulation.machine(node).disk.flushed = flushed;
            simulation.crash(node);
        }
        simulation.run_for(SECOND);
        assert!(simulation.takes_write(0, 0, SERVICE_TIMEOUT));
        simulation.recover_unaided();
    }
}
