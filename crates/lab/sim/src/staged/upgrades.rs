//! The cluster's version, raised while nodes fail and change their builds.

use super::*;
use quillmark_model::Versions;
use quillmark_placement::Change;

const NEW: Versions = Versions { newest: Versions::BUILD.newest + 1, ..Versions::BUILD };

impl Simulation {
    fn install(&mut self, node: NodeId, build: Versions) {
        self.machine(node).build = Some(build);
        self.crash(node);
    }

    fn ask_for_upgrade(&mut self) {
        self.command("commands: upgrade", Change::Upgrade(NEW.newest).into());
    }
}

#[test]
fn the_version_stays_down_while_one_node_is_old_and_then_rises_everywhere() {
    for seed in 0..3 * SEEDS {
        let mut simulation = Simulation::calm(seed, 3 + seed as NodeId % 5, 4);
        let laggard = simulation.any_node();
        simulation.nodes().filter(|&it| it != laggard).for_each(|it| simulation.install(it, NEW));
        simulation.weather(15 * SECOND, |it| {
            let (node, build) = (it.any_node(), it.rng.pick(&[NEW, NEW, Versions::BUILD]));
            if node != laggard && it.rng.percent(10) {
                it.install(node, build);
            }
            it.ask_for_upgrade();
        });
        simulation.recover_unaided();
        // No copy of a command is still on its way by then.
        simulation.run_for(15 * SECOND);
        assert_eq!(simulation.latest_map().cluster_version(), Versions::BUILD.newest, "{seed}");

        // A recovery ends by pausing the rebalancer, and the next demands that it has finished.
        simulation.command("commands: resume", Change::PauseRebalancer(false).into());
        simulation.await_state("the rebalancer runs", |it| !it.latest_map().is_paused());
        simulation.nodes().for_each(|node| simulation.install(node, NEW));
        simulation.weather(10 * SECOND, Simulation::ask_for_upgrade);
        simulation.recover_unaided();
        simulation.run_for(2 * SECOND);
        simulation.ask_for_upgrade();
        simulation.await_state("every node has the new version", |it| {
            let views = it.nodes().map(|node| it.running(node)?.view.as_ref());
            views.into_iter().all(|view| view.is_some_and(|it| it.cluster_version() == NEW.newest))
        });
        simulation.demand_full_service(SECOND);
    }
}
