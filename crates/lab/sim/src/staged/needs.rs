//! A running node is fenced and cannot ask to be let in, and then some group cannot do without it.

use super::{SEEDS, detours::is_relayed};
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::Absence,
};
use quillmark_model::{Body, GroupId, NodeId};

/// Of seven nodes, it is no member of the metadata group.
const FENCED: NodeId = 7;

impl Simulation {
    /// Has that node fenced. It then gets back its links to all but the metadata group's leader, or
    /// to both other members of `group`, or only to `witness`.
    fn fence_behind_cut(&mut self, seed: u64, group: GroupId, witness: NodeId) {
        let whole = Absence::partition(&[FENCED], self.nodes());
        self.begin_absence(whole.clone());
        self.await_state("it is fenced", |it| it.has_mark(witness, FENCED));
        let members = self.nodes_of(group);
        let is_far = |node: &NodeId| match seed % 3 {
            0 => *node == 1,
            1 => !members.contains(node),
            _ => *node != witness,
        };
        let far: Vec<_> = self.nodes().filter(is_far).collect();
        self.begin_absence(Absence::partition(&[FENCED], far.into_iter()));
        self.end_absence(&whole);
        self.withhold_detours();
    }

    /// Keeps it from asking through its neighbours, so that only their need can let it in.
    fn withhold_detours(&mut self) {
        self.network.filters.push(Box::new(|from, _, it| from == FENCED && is_relayed(it)));
    }
}

#[test]
fn a_fenced_member_that_holds_the_last_entry_is_let_in_behind_a_cut() {
    for seed in 0..2 * SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| nodes[0] == FENCED && !nodes.contains(&1));
        let restarted = simulation.nodes_of(group)[1];
        simulation.withhold(group, |it| matches!(it.body, Body::Append { .. }));
        simulation.begin_write(group, FENCED);
        simulation.run_for(100 * MILLISECOND);
        simulation.crash(restarted);
        simulation.start(restarted);
        simulation.await_state("it has its floor", |it| it.speaks_everywhere(restarted));
        simulation.run_for(5 * SECOND);
        simulation.fence_behind_cut(seed, group, restarted);
        simulation.network.filters.clear();
        simulation.withhold_detours();
        assert!(simulation.takes_write(group, 0, 30 * SECOND), "seed {seed}");
        simulation.recover_unaided();
    }
}

/// The third node is running, so nobody misses it.
#[test]
fn a_fenced_member_is_let_in_behind_a_cut_when_another_comes_back_on_an_empty_disk() {
    for seed in 0..2 * SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| {
            nodes.contains(&FENCED) && nodes.contains(&6) && !nodes.contains(&1)
        });
        let witness = simulation.nodes_of(group).into_iter().min().expect("there are three");
        simulation.fence_behind_cut(seed, group, witness);
        simulation.run_for(5 * SECOND);
        assert!(simulation.record(FENCED).is_missing(), "it was let in for nothing");
        simulation.fail_mount(6);
        simulation.start(6);
        assert!(simulation.takes_write(group, 0, 30 * SECOND), "seed {seed}");
    }
}
