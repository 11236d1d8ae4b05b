//! A group leaves its leader's node, so a follower is to send the snapshot, and something befalls that.

use super::SEEDS;
use crate::{
    event_queue::{Micros, SECOND},
    simulation::Simulation,
    world::{Absence, Damage, Event, Packet, Step},
};
use quillmark_model::{Body, NodeId, ReplicaId, section};
use quillmark_placement::Command;
use std::{cell::RefCell, mem, rc::Rc};

/// Group 0, at the moment that its leader's first order is on its way.
struct Stage {
    simulation: Simulation,
    leader: NodeId,
    sender: NodeId,
    other: NodeId,
    newcomer: NodeId,
}

impl Stage {
    fn new(seed: u64) -> Stage {
        let mut simulation =
            Simulation::calm_with(seed, 5, 1, |it| it.damages = Damage::ALL.into());
        simulation.scenario.scrubbing = 0;
        simulation.run_for(15 * SECOND);
        let nodes = simulation.nodes_of(0);
        let (leader, newcomer) = (nodes[0], (1..=5).find(|it| !nodes.contains(it)).unwrap());
        simulation
            .withhold(0, |it| matches!(it.body, Body::SendSnapshot { .. } | Body::Notice { .. }));
        let command = Command::Move { groups: vec![0], from: leader, to: newcomer, move_id: None };
        simulation.command_at(leader, command);
        let ordered = |it: &Simulation| {
            it.network.withheld.iter().find_map(|(_, to, packet)| match packet {
                Packet::Message(_, it) if matches!(it.body, Body::SendSnapshot { .. }) => Some(*to),
                _ => None,
            })
        };
        simulation.await_state("a follower is asked to send", |it| ordered(it).is_some());
        let sender = ordered(&simulation).unwrap();
        simulation.network.filters.clear();
        Stage { simulation, leader, sender, other: nodes[1] + nodes[2] - sender, newcomer }
    }

    fn cut(&mut self, one: NodeId, other: NodeId) {
        self.simulation.begin_absence(Absence::Cut(vec![(one, other), (other, one)]));
    }

    fn release(&mut self) {
        for (from, to, packet) in mem::take(&mut self.simulation.network.withheld) {
            self.simulation.event_queue.after(0, Event::Arrival { from, to, packet });
        }
    }

    /// The newcomer must get a copy within `timeout`, while the faults last. Returns who sent the last.
    fn finish(mut self, timeout: Micros) -> NodeId {
        let (senders, newcomer) = (Rc::new(RefCell::new(Vec::new())), self.newcomer);
        let noted = senders.clone();
        self.simulation.network.filters.push(Box::new(move |from, to, packet| {
            if to == newcomer && matches!(packet, Packet::Snapshot(it) if it.header.group == 0) {
                noted.borrow_mut().push(from);
            }
            false
        }));
        self.release();
        let has_copy = |it: &Simulation| it.latest_membership(newcomer, 0).is_some();
        assert!(self.simulation.run_until(timeout, has_copy), "no copy came");
        let last = *senders.borrow().last().unwrap();
        self.simulation.recover_unaided();
        last
    }
}

#[test]
fn a_leader_that_is_leaving_has_a_follower_send() {
    for stage in (0..SEEDS).map(Stage::new) {
        assert_eq!({ stage.sender }, stage.finish(2 * SECOND));
    }
}

/// Each keeps a node from sending.
const FAULTS: [fn(&mut Stage, NodeId); 6] = [
    |stage, node| stage.simulation.begin_absence(Absence::Down(node)),
    |stage, node| stage.simulation.begin_absence(Absence::Paused(node)),
    |stage, node| stage.cut(node, stage.newcomer),
    |stage, node| stage.simulation.damage(node, 0, Damage::Condemn),
    |stage, node| stage.simulation.spoil(node, section::NUMBERS, None, Some("101")),
    // It never learns that the newcomer is a member.
    |stage, node| {
        let is_order = |it: &Body| matches!(it, Body::SendSnapshot { .. });
        stage.simulation.network.withheld.retain(|(_, to, packet)| {
            *to != node || matches!(packet, Packet::Message(_, it) if is_order(&it.body))
        });
        stage.simulation.withhold(0, move |it| it.to.node() == node && !is_order(&it.body));
    },
];

#[test]
fn the_other_follower_sends_if_the_first_is_away_cut_off_condemned_damaged_or_behind() {
    for (fault, seed) in FAULTS.into_iter().cycle().zip(0..6 * SEEDS) {
        let mut stage = Stage::new(seed);
        let Stage { sender, other, .. } = stage;
        stage.simulation.starve(0, sender);
        fault(&mut stage, sender);
        assert_eq!(stage.finish(10 * SECOND), other, "seed {seed}");
    }
}

#[test]
fn the_leader_sends_if_no_follower_can() {
    for mut stage in (0..SEEDS).map(Stage::new) {
        let Stage { leader, sender, other, newcomer, .. } = stage;
        stage.cut(sender, newcomer);
        stage.simulation.starve(0, other);
        stage.simulation.spoil(other, section::NUMBERS, None, Some("101"));
        assert_eq!(stage.finish(10 * SECOND), leader);
    }
}

#[test]
fn an_order_that_was_lost_is_repeated() {
    for mut stage in (0..SEEDS).map(Stage::new) {
        stage.simulation.network.withheld.clear();
        assert_eq!({ stage.sender }, stage.finish(5 * SECOND));
    }
}

#[test]
fn a_copy_comes_though_the_sender_restarts_or_is_cut_off_from_the_leader_or_the_leader_changes() {
    for seed in 0..3 * SEEDS {
        let mut stage = Stage::new(seed);
        stage.simulation.starve(0, stage.newcomer);
        stage.release();
        stage.simulation.await_state("it is sent", |it| {
            it.network.withheld.iter().any(|it| matches!(it.2, Packet::Snapshot(_)))
        });
        stage.simulation.network.filters.clear();
        stage.simulation.network.withheld.clear();
        match seed % 3 {
            0 => stage.simulation.crash(stage.sender),
            1 => stage.cut(stage.leader, stage.sender),
            _ => stage.simulation.begin_absence(Absence::Down(stage.leader)),
        }
        stage.finish(15 * SECOND);
    }
}

#[test]
fn a_copy_from_a_replica_that_the_map_has_dropped_is_refused_though_the_leader_ordered_it() {
    let mut stage = Stage::new(0);
    stage.simulation.starve(0, stage.newcomer);
    stage.release();
    let Stage { mut simulation, leader, sender, other, newcomer } = stage;
    let sent = |it: &Simulation| {
        it.network.withheld.iter().find_map(|(_, _, packet)| match packet {
            Packet::Snapshot(transfer) => Some(transfer.clone()),
            _ => None,
        })
    };
    simulation.await_state("it is sent", |it| sent(it).is_some());
    let outsider = (1..=5).find(|it| ![leader, sender, other, newcomer].contains(it)).unwrap();
    for from in [outsider, sender] {
        let mut transfer = sent(&simulation).unwrap();
        transfer.header.applied.replica = ReplicaId::new(from, 1);
        simulation.step(newcomer, Step::StageSnapshot(transfer));
        let is_taken =
            simulation.run_until(SECOND, |it| it.latest_membership(newcomer, 0).is_some());
        assert_eq!(is_taken, from == sender);
    }
    simulation.recover_unaided();
}
