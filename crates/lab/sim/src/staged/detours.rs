//! One link is cut, between a node and the metadata group's leader. Its requests must go round that.

use super::SEEDS;
use crate::{
    event_queue::SECOND,
    lulls::{MARK_TIMEOUT, Stop},
    simulation::Simulation,
    world::{Absence, Event, Packet},
};
use quillmark_model::{ClusterId, GroupId, MapVersion, NodeId};
use quillmark_placement::Command;
use std::mem;

/// It leads the metadata group.
const LEADER: NodeId = 1;

/// A control message's format, its header and its kind.
type Start = (u8, Option<ClusterId>, MapVersion, Option<String>, bool, u32);
const ASK_PEER_LOG_POSITIONS: u32 = 15;
const RELAYED: u32 = 26;

/// Whether it is a control message that carries a question for peer log positions.
pub(super) fn is_relayed_question(packet: &Packet) -> bool {
    let Packet::ControlMessage(bytes) = packet else { return false };
    let relayed = postcard::from_bytes::<(Start, [Vec<NodeId>; 2], &[u8])>(bytes);
    let carried = relayed.and_then(|(.., note)| postcard::from_bytes::<Start>(note));
    is_relayed(packet) && carried.is_ok_and(|(.., kind)| kind == ASK_PEER_LOG_POSITIONS)
}

/// Whether it is a control message that carries another.
pub(super) fn is_relayed(packet: &Packet) -> bool {
    let Packet::ControlMessage(bytes) = packet else { return false };
    postcard::from_bytes::<Start>(bytes).is_ok_and(|(.., kind)| kind == RELAYED)
}

impl Simulation {
    /// A group without that leader, and its nodes, which are in the metadata group in some seeds.
    fn away_from_the_leader(seed: u64) -> (Simulation, GroupId, [NodeId; 3]) {
        let mut simulation = Simulation::calm(seed, [6, 7, 12][seed as usize % 3], 36);
        let group = simulation.group_where(|nodes| !nodes.contains(&LEADER));
        let nodes = simulation.nodes_of(group).try_into().expect("there are three");
        (simulation, group, nodes)
    }

    fn cut_from_the_leader(&mut self, node: NodeId) {
        self.begin_absence(Absence::partition(&[node], [LEADER].into_iter()));
    }

    /// Only a confirmed map will let the node that is returned speak in the group after a restart.
    fn beside_a_dead_node(seed: u64) -> (Simulation, GroupId, NodeId) {
        let (mut simulation, group, [dead, node, _]) = Simulation::away_from_the_leader(seed);
        simulation.begin_absence(Absence::Down(dead));
        simulation.run_for(MARK_TIMEOUT);
        assert!(simulation.has_mark(node, dead));
        simulation.cut_from_the_leader(node);
        simulation.run_for(3 * SECOND);
        (simulation, group, node)
    }
}

#[test]
fn a_node_that_is_cut_off_from_the_metadata_leader_serves_after_a_restart_beside_a_dead_one() {
    for (seed, stop) in (0..3 * SEEDS).zip([Stop::Kill, Stop::Clean].into_iter().cycle()) {
        let (mut simulation, group, node) = Simulation::beside_a_dead_node(seed);
        let incarnation = simulation.process(node).incarnation;
        match stop {
            Stop::Clean => simulation.terminate(node),
            Stop::Kill => simulation.crash(node),
        }
        simulation.await_state("it is back", |it| {
            it.running(node).is_some_and(|it| it.incarnation != incarnation)
        });
        assert!(simulation.takes_write(group, 0, 5 * SECOND), "seed {seed}");
        simulation.recover_unaided();
    }
}

#[test]
fn a_relayed_confirmation_counts_for_no_other_boot_and_no_clone() {
    for seed in 0..2 * SEEDS {
        let (mut simulation, group, node) = Simulation::beside_a_dead_node(seed);
        let filter = move |_, to, packet: &Packet| to == node && is_relayed(packet);
        simulation.network.filters.push(Box::new(filter));
        simulation.crash(node);
        simulation.start(node);
        simulation.run_for(3 * SECOND);
        let is_cloned = seed % 2 == 1;
        if is_cloned {
            let copy = simulation.copy_of(node);
            assert!(simulation.start_twin(node, copy));
        } else {
            simulation.crash(node);
            simulation.start(node);
        }
        let mut verdicts = mem::take(&mut simulation.network.withheld);
        simulation.run_for(3 * SECOND);
        if is_cloned {
            // The original gets its clone's instead.
            verdicts = mem::take(&mut simulation.network.withheld);
            simulation.swap_twins();
        }
        assert!(!verdicts.is_empty(), "nothing was relayed");
        for (from, to, packet) in verdicts {
            simulation.event_queue.after(0, Event::Arrival { from, to, packet });
        }
        assert!(!simulation.run_until(3 * SECOND, |it| it.speaks(node, group)), "seed {seed}");
        if is_cloned {
            simulation.delete_twin();
        }
        simulation.recover_unaided();
    }
}

#[test]
fn a_fenced_node_joins_again_though_it_is_cut_off_from_the_metadata_leader() {
    for seed in 0..SEEDS {
        let (mut simulation, _, [node, neighbour, _]) = Simulation::away_from_the_leader(seed);
        simulation.begin_absence(Absence::Down(node));
        simulation.await_state("it is fenced", |it| it.has_mark(neighbour, node));
        simulation.cut_from_the_leader(node);
        simulation.end_absence(&Absence::Down(node));
        simulation.await_state("it is let in", |it| !it.record(node).is_missing());
        assert!(!simulation.run_until(10 * SECOND, |it| it.record(node).is_missing()));
        simulation.recover_unaided();
    }
}

#[test]
fn an_empty_disk_is_admitted_though_it_is_cut_off_from_the_metadata_leader() {
    for seed in 0..SEEDS {
        let (mut simulation, _, [node, ..]) = Simulation::away_from_the_leader(seed);
        let old = simulation.record(node).disk();
        simulation.cut_from_the_leader(node);
        simulation.fail_mount(node);
        simulation.start(node);
        simulation.await_state("it is admitted", |it| it.record(node).disk() != old);
    }
}

#[test]
fn a_move_is_ended_by_a_node_that_is_cut_off_from_the_metadata_leader() {
    for seed in 0..SEEDS {
        let (mut simulation, group, nodes) = Simulation::away_from_the_leader(seed);
        let [leader, from, _] = nodes;
        let to = simulation.nodes().filter(|it| !nodes.contains(it)).max().expect("there are six");
        simulation.cut_from_the_leader(leader);
        let command = Command::Move { groups: vec![group], from, to, move_id: None };
        simulation.command_at(LEADER, command);
        simulation
            .await_state("it has moved", |it| it.latest_map().replica_on(group, from).is_none());
        simulation.recover_unaided();
    }
}

#[test]
fn a_command_is_not_judged_on_a_detour_while_its_direct_copy_may_yet_arrive() {
    for seed in 0..SEEDS {
        let (mut simulation, group, nodes) = Simulation::away_from_the_leader(seed);
        let [asked, from, _] = nodes;
        let to = simulation.nodes().filter(|it| !nodes.contains(it)).max().expect("there are six");
        simulation.cut_from_the_leader(asked);
        let command = Command::Move { groups: vec![group], from, to, move_id: None };
        simulation.command_at(asked, command);
        simulation.run_for(4 * SECOND);
        assert!(simulation.latest_map().replica_on(group, to).is_none(), "seed {seed}");
        simulation.recover_unaided();
    }
}

/// The first copy is held back, as on a cut link, and a second is refused.
#[test]
fn a_command_that_was_refused_is_not_carried_out_by_a_late_copy() {
    let (mut simulation, group, nodes) = Simulation::away_from_the_leader(0);
    let [asked, old, _] = nodes;
    let new = simulation.nodes().filter(|it| !nodes.contains(it)).max().expect("there are six");
    let shift = |from, to| Command::Move { groups: vec![group], from, to, move_id: None };
    simulation.network.filters.push(Box::new(move |from, to, packet| {
        (from, to) == (asked, LEADER) && matches!(packet, Packet::ControlMessage(_))
    }));
    simulation.command_at(asked, shift(new, old));
    simulation.run_for(SECOND / 4);
    simulation.network.filters.clear();
    let late = mem::take(&mut simulation.network.withheld);
    simulation.run_for(SECOND);
    simulation.command_at(LEADER, shift(old, new));
    simulation.await_state("it has moved", |it| it.latest_map().replica_on(group, old).is_none());
    for (from, to, packet) in late {
        simulation.event_queue.after(0, Event::Arrival { from, to, packet });
    }
    let is_back = simulation.run_until(5 * SECOND, |it| it.nodes_of(group).contains(&old));
    assert!(!is_back, "a refused move has undone a later one");
}
