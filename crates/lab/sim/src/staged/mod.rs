//! Faults in a set order, which a random seed seldom picks. The oracle watches here as it does there.
//!
//! `TRACE=1 cargo test -p quillmark-sim NAME` prints all that happens.

mod aging;
mod clock_voters;
mod clocks;
mod damage;
mod detours;
mod empty_voters;
mod entries;
mod failover;
mod feed;
mod fences;
mod five_voters;
mod forgetting;
mod ghosts;
mod leaders;
mod ledger_time;
mod limps;
mod maps;
mod metadata;
mod mounts;
mod moves;
mod needs;
mod obstacles;
mod partings;
mod payments;
mod relayed_floors;
mod reports;
mod resignations;
mod revivals;
mod rewrites;
mod seekers;
mod senders;
mod service;
mod silences;
mod slow_disks;
mod slow_links;
mod space;
mod stalls;
mod state_hashes;
mod stops;
mod surveys;
mod trust;
mod twins;
mod unadopted;
mod upgrades;
mod witnesses;
mod write_time;
mod zones;

use crate::{
    disk::Disk,
    event_queue::{MILLISECOND, Micros, SECOND},
    oracle::{Deposit, OperationId},
    scenario::Scenario,
    simulation::Simulation,
    world::Packet,
};
use quillmark_model::{Body, EntryKind, Envelope, GroupId, Membership, NodeId, World};
use quillmark_placement::{Map, NodeRecord};
use quillmark_replica::Limits;

const SEEDS: u64 = 8;

/// Gives each seed a thread, for a test that would otherwise outlast all the rest.
fn side_by_side<T: Send>(
    seeds: impl Iterator<Item = u64>,
    run: impl Fn(u64) -> T + Sync,
) -> Vec<T> {
    let run = &run;
    std::thread::scope(|scope| {
        let runs = Vec::from_iter(seeds.map(|seed| scope.spawn(move || run(seed))));
        runs.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

impl Simulation {
    /// Nodes that have bootstrapped a cluster, with no faults, clients or commands of their own.
    fn calm(seed: u64, nodes: NodeId, groups: u64) -> Simulation {
        Simulation::calm_with(seed, nodes, groups, |_| {})
    }

    fn calm_with(
        seed: u64,
        nodes: NodeId,
        groups: u64,
        adjust: impl Fn(&mut Scenario),
    ) -> Simulation {
        let mut simulation = Simulation::founded_with(seed, nodes, groups, adjust);
        simulation.recover_unaided();
        simulation.demand_full_service(SECOND);
        simulation
    }

    /// The same just after `init`.
    fn founded_with(
        seed: u64,
        nodes: NodeId,
        groups: u64,
        adjust: impl Fn(&mut Scenario),
    ) -> Simulation {
        let mut simulation = Simulation::new(seed, std::env::var_os("TRACE").is_some());
        let scenario = &mut simulation.scenario;
        (scenario.initial_nodes, scenario.groups, scenario.zones) = (nodes, groups, None);
        (scenario.scheduling, scenario.sync, scenario.ambushes) = (100, 500, 0);
        (scenario.limits, scenario.repair_after) = (Limits::default(), 300 * SECOND);
        adjust(scenario);
        if scenario.has_heritage {
            simulation.oracle.bequeath(groups);
        }
        (0..nodes).for_each(|_| simulation.add_machine());
        simulation.init();
        simulation
    }

    /// Passing faults, writes and moves for `duration`, and `also` a few times a second.
    fn weather(&mut self, duration: Micros, mut also: impl FnMut(&mut Simulation)) {
        use crate::world::{Event, Fault::*};
        self.scenario.faults = vec![Crash, Terminate, Pause, Isolate, CutLinks, BadWeather];
        self.storm_until = self.event_queue.now() + duration;
        self.event_queue.after(0, Event::NextOperation);
        self.event_queue.after(0, Event::NextFault);
        while self.is_raging() {
            if self.rng.percent(20) {
                self.move_groups();
            }
            also(self);
            let pause = self.rng.duration(10 * MILLISECOND..SECOND);
            self.run_for(pause);
        }
    }

    /// Ends every fault, and demands a full recovery without an operator.
    fn recover_unaided(&mut self) {
        self.network.filters.clear();
        assert!(self.recover().is_ok());
        assert!(!self.rescue.has_acted, "it took an operator");
    }

    fn demand_full_service(&mut self, timeout: Micros) {
        let served = self.demand_service(timeout);
        assert_eq!(served, self.scenario.all_groups().count(), "some groups may wait");
    }

    fn demand_writes(&mut self, padding: usize) {
        for group in 0..self.scenario.groups {
            assert!(self.takes_write(group, padding, SECOND), "group {group} takes no write");
        }
    }

    /// Whether any node acknowledges a write in time.
    fn takes_write(&mut self, group: GroupId, padding: usize, timeout: Micros) -> bool {
        let deposit = Deposit { amount: 1, padding, has_id: true };
        let operation = self.begin_operation(group, Some(deposit), timeout);
        let nodes = self.nodes_of(group).into_iter().cycle();
        nodes.take((timeout / (10 * MILLISECOND)) as usize).any(|node| {
            if self.is_awake(node) {
                self.attempt(operation, node);
            }
            self.run_for(10 * MILLISECOND);
            self.oracle.history.is_complete(operation)
        })
    }

    /// Sends one write, and leaves it to its fate.
    fn begin_write(&mut self, group: GroupId, node: NodeId) -> OperationId {
        let deposit = Deposit { amount: 1, padding: 0, has_id: true };
        let write = self.begin_operation(group, Some(deposit), 50 * SECOND);
        self.attempt(write, node);
        write
    }

    /// Runs until the moment that `condition` comes true. A staging that fails must not pass.
    #[track_caller]
    fn await_state(&mut self, what: &str, condition: impl Fn(&Simulation) -> bool) {
        let deadline = self.event_queue.now() + 30 * SECOND;
        while !condition(self) {
            assert!(self.event_queue.now() < deadline, "it never came about that {what}");
            self.run_for(50);
        }
        trace!(self, "staged: {what}");
    }

    fn copy_of(&mut self, node: NodeId) -> Disk {
        self.machine(node).disk.clone()
    }

    fn has_mark(&self, node: NodeId, absent: NodeId) -> bool {
        self.machines[node as usize - 1].disk.marks().keys().any(|disk| disk.node == absent)
    }

    fn speaks(&self, node: NodeId, group: GroupId) -> bool {
        self.running(node).and_then(|it| it.view.as_ref()).is_some_and(|view| view.vouched(group))
    }

    /// Keeps the messages of `group` that `matches` from their receivers, until the filters are cleared.
    fn withhold(&mut self, group: GroupId, matches: impl Fn(&Envelope) -> bool + 'static) {
        self.network.filters.push(Box::new(move |_, _, packet| {
            matches!(packet, Packet::Message(_, it) if it.group == group && matches(it))
        }));
    }

    /// Keeps all news of `group` from `node`, which still looks healthy.
    fn starve(&mut self, group: GroupId, node: NodeId) {
        self.withhold(group, move |it| {
            it.to.node() == node && matches!(it.body, Body::Append { .. })
        });
        self.network.filters.push(Box::new(move |_, to, packet| {
            to == node && matches!(packet, Packet::Snapshot(it) if it.header.group == group)
        }));
    }

    /// Keeps the log of `node` short of the first membership that `matches`.
    fn stop_before(&mut self, group: GroupId, node: NodeId, matches: fn(&Membership) -> bool) {
        self.withhold(group, move |envelope| {
            let Body::Append { entries, .. } = &envelope.body else { return false };
            let changes = entries.iter().filter(|entry| entry.kind == EntryKind::Membership);
            let mut memberships = changes.map(crate::oracle::membership_in);
            envelope.to.node() == node && memberships.any(|it| matches(&it))
        });
    }

    /// The last membership in the log of `node`, committed or not.
    fn latest_membership(&self, node: NodeId, group: GroupId) -> Option<Membership> {
        Some(self.replica(node, group)?.summary()?.latest)
    }

    fn latest_map(&self) -> &Map {
        self.oracle.maps.latest().expect("it was bootstrapped")
    }

    fn record(&self, node: NodeId) -> &NodeRecord {
        &self.latest_map().nodes()[&node]
    }

    /// The nodes that `group` should be on, its preferred leader first.
    fn nodes_of(&self, group: GroupId) -> Vec<NodeId> {
        let assignment = self.latest_map().assignment(group).expect("the map has every group");
        assignment.wanted.iter().map(|id| id.node()).collect()
    }

    fn group_where(&mut self, fits: impl Fn(&[NodeId]) -> bool) -> GroupId {
        let groups = 0..self.scenario.groups;
        let fitting: Vec<_> = groups.filter(|&it| fits(&self.nodes_of(it))).collect();
        self.rng.pick(&fitting)
    }
}
