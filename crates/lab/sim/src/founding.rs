//! A cluster that has just been founded, for those who drive the runtime crate by themselves.

use crate::{event_queue::SECOND, simulation::Simulation};
use quillmark_control::{FrameFilter, View};
use quillmark_model::{IncarnationId, Moment, NodeId};
use std::sync::Arc;

/// What a node's control plane has given the rest of that node, and the time at which it stopped.
#[allow(missing_docs)]
pub struct Founder {
    pub view: Arc<View>,
    pub frame_filter: Arc<FrameFilter>,
    pub incarnation: IncarnationId,
    pub now: Moment,
    pub unix_micros: u64,
}

/// Three nodes or five, each with a replica of every group. They have met, and have written nothing.
pub fn found(nodes: NodeId, groups: u64) -> Vec<Founder> {
    let mut simulation = Simulation::new(0, false);
    let scenario = &mut simulation.scenario;
    (scenario.initial_nodes, scenario.groups, scenario.zones) = (nodes, groups, None);
    scenario.replicas = nodes as usize;
    (scenario.scheduling, scenario.sync, scenario.ambushes) = (100, 500, 0);
    (0..nodes).for_each(|_| simulation.add_machine());
    simulation.init();
    simulation.run_for(10 * SECOND);
    let founder = |node| {
        let (now, unix_micros) = simulation.clocks(node);
        let process = simulation.process(node);
        let view =
            process.view.clone().filter(|view| view.ready()).expect("nothing kept it waiting");
        Founder {
            view,
            frame_filter: process.frame_filter.clone(),
            incarnation: process.incarnation,
            now,
            unix_micros,
        }
    };
    (1..=nodes).map(founder).collect()
}
