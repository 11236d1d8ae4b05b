//! A leader stands down and cannot be elected again, and its one word of that goes astray.

use super::SEEDS;
use crate::{
    event_queue::SECOND,
    simulation::Simulation,
    world::{Event, Packet},
};
use quillmark_model::Body;
use quillmark_placement::Command;
use quillmark_replica::Role;
use std::mem;

/// The leader commits the joint membership with the leaver, and has no majority under it. The leaver
/// does not know that it is committed, so `recover` must wait for it to campaign.
#[test]
fn recover_ends_though_its_groups_were_moving() {
    for seed in 0..2 * SEEDS {
        let mut simulation = Simulation::calm(seed, 7, 35);
        let group = simulation.group_where(|nodes| !nodes.contains(&1) && nodes[0] > 5);
        let [leader, leaver, third] = simulation.nodes_of(group)[..] else { unreachable!() };
        let newcomer = (2..=7).rfind(|it| ![leader, leaver, third].contains(it)).unwrap();
        for node in [leaver, third] {
            simulation.stop_before(group, node, |it| !it.outgoing.is_empty());
        }
        simulation.withhold(group, |it| matches!(it.body, Body::Notice { .. }));
        let (groups, move_id) = (vec![group], None);
        simulation.command_at(1, Command::Move { groups, from: leaver, to: newcomer, move_id });
        simulation.await_state("the leader has proposed the joint membership", |it| {
            it.latest_membership(leader, group).is_some_and(|it| !it.outgoing.is_empty())
        });
        simulation.lose(&[third, newcomer]);
        simulation.run_for(SECOND);

        simulation.network.filters.clear();
        let is_lost = seed % 2 == 0;
        simulation.withhold(group, move |it| is_lost && it.body == Body::NotLeading);
        simulation.await_state("the leader stands down", |it| {
            it.replica(leader, group).is_some_and(|it| it.status().role != Role::Leader)
        });
        simulation.run_for(SECOND / 10);
        simulation.network.filters.clear();
        for (from, to, packet) in mem::take(&mut simulation.network.withheld) {
            if matches!(&packet, Packet::Message(_, it) if matches!(it.body, Body::Notice { .. })) {
                simulation.event_queue.after(0, Event::Arrival { from, to, packet });
            }
        }

        let began = simulation.event_queue.now();
        assert!(simulation.run_recover().is_ok());
        assert!(simulation.event_queue.now() - began < 30 * SECOND, "recover took long");
        simulation.replace_victims(100);
        simulation.recover_unaided();
    }
}
