//! Destroyed disks run again, and are slow to learn what they are.

use super::SEEDS;
use crate::{
    event_queue::MILLISECOND,
    simulation::Simulation,
    world::{Absence, Packet},
};
use quillmark_placement::Change;
use std::cell::Cell;

/// Several seconds' worth.
const LOST_NOTES: u32 = 300;

/// The survivor tells them with every heartbeat, which would stop them before they could pass a map on.
#[test]
fn a_destroyed_disk_that_has_not_heard_of_its_fate_passes_no_map_on() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 3, 3);
        simulation.begin_absence(Absence::partition(&[3], simulation.nodes()));
        for edit in 0..30 {
            simulation.command_at(1, Change::PauseRebalancer(edit % 2 == 0).into());
            simulation.run_for(200 * MILLISECOND);
        }
        let disks = [1, 2].map(|node| simulation.mounted(node).unwrap());
        simulation.lose(&[1, 2]);
        simulation.declare_graves();

        let names = disks.map(|disk| postcard::to_extend(&disk, Vec::new()).unwrap());
        let lost = Cell::new(0);
        simulation.network.filters.push(Box::new(move |from, _, packet| {
            let Packet::ControlMessage(note) = packet else { return false };
            let is_named = |name: &Vec<u8>| note.windows(name.len()).any(|it| it == name);
            from == 3 && names.iter().any(is_named) && lost.replace(lost.get() + 1) < LOST_NOTES
        }));
        let version = |it: &Simulation| Some(it.running(3)?.view.as_ref()?.map().version());
        let before = version(&simulation);
        simulation.haunt();
        assert_eq!(version(&simulation), before, "it took the map of a destroyed disk");
        let has_haunted = simulation.counts.get("disasters: destroyed disks started") > 0;
        assert!(!has_haunted || simulation.network.withheld.len() == LOST_NOTES as usize);
    }
}
