//! What the cluster must do between storms, while the long absences last and no operator helps.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    oracle::{Deposit, OperationId},
    simulation::Simulation,
};
use quillmark_control::GrayFailureReason;
use quillmark_model::{GroupId, METADATA_GROUP, NodeId, ReplicaId, World};
use quillmark_placement::{Change, MIN_VOTERS, NodeState};
use std::collections::BTreeMap;

/// Long enough for the last stragglers of a storm, and for the requests that they made time out.
pub(crate) const SERVICE_TIMEOUT: Micros = 30 * SECOND;
/// How soon after a node is ready its groups must be back.
pub(crate) const RESTART_TIMEOUT: Micros = 5 * SECOND;
/// A node that is killed this long after another's death must have a mark.
pub(crate) const MARK_TIMEOUT: Micros = 10 * SECOND;
const POLL: Micros = 200 * MILLISECOND;

/// How a node is stopped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stop {
    Clean,
    Kill,
}

/// The requests to one group since it has been owed service, and when that began.
struct Demand {
    since: Micros,
    writes: Vec<OperationId>,
    commands: Vec<u64>,
}

impl Simulation {
    pub(crate) fn run_lull(&mut self) {
        trace!(self, "a lull begins, with {:?}", self.absences);
        for node in self.nodes() {
            match self.running(node).and_then(|it| it.view.as_ref()?.symptom()) {
                Some(GrayFailureReason::Late) => self.counts.note("storms: ended with a node late"),
                Some(GrayFailureReason::Flapping) => {
                    self.counts.note("storms: ended with a node flapping")
                }
                None => {}
            }
        }
        self.set_all_clocks(0);
        // A node counts towards a majority only once it has started.
        self.run_for(SECOND);
        if self.scenario.has_trust {
            self.trust_disks();
        }
        self.demand_service(SERVICE_TIMEOUT);
        if self.rng.percent(30) {
            self.run_for(self.scenario.repair_after.min(10 * SECOND) + 2 * SECOND);
            self.demand_service(SERVICE_TIMEOUT);
        }
        while self.rng.percent(if self.scenario.is_large() { 70 } else { 40 }) {
            let (node, stop) = (self.any_node(), self.rng.pick(&[Stop::Clean, Stop::Kill]));
            if self.is_owed_marks(node) {
                self.run_for(if stop == Stop::Kill { MARK_TIMEOUT } else { 0 });
            }
            if self.scenario.is_large() && self.is_owed_marks(node) && self.rng.percent(70) {
                self.move_groups_to(node);
                let delay = self.rng.within(0..2 * SECOND);
                self.run_for(delay);
            }
            if self.is_owed_marks(node) {
                self.counts.note("lulls: restarts with a member away");
                self.restart_alone(node, stop);
                self.demand_service(SERVICE_TIMEOUT);
            }
        }
    }

    /// Every group that is owed service must take a write before it has been so for `timeout`.
    /// Returns how many did.
    pub(crate) fn demand_service(&mut self, timeout: Micros) -> usize {
        let (mut served, mut open) = (Vec::new(), BTreeMap::<GroupId, Demand>::new());
        loop {
            let mut owed = self.groups_owed_service();
            owed.retain(|group| !served.contains(group));
            open.retain(|group, _| owed.contains(group));
            if owed.is_empty() {
                break;
            }
            for group in owed {
                let since = self.event_queue.now();
                let fresh = Demand { since, writes: Vec::new(), commands: Vec::new() };
                let demand = open.entry(group).or_insert(fresh);
                if since - demand.since >= timeout {
                    self.trace_copies();
                    panic!("group {} has a connected majority, and does not serve", group as i64);
                }
                self.ask_everywhere(group, demand);
            }
            self.run_for(POLL);
            let is_met = |demand: &Demand| {
                demand.writes.iter().any(|&write| self.oracle.history.is_complete(write))
                    || demand.commands.iter().any(|token| self.accepted.contains(token))
            };
            served.extend(open.iter().filter(|(_, it)| is_met(it)).map(|(&group, _)| group));
        }
        let excused = self.scenario.all_groups().count() - served.len();
        let during_fault = if self.absences.is_empty() { 0 } else { served.len() };
        self.counts.add("lulls: groups served during an absence", during_fault as u64);
        self.counts.add("lulls: groups excused", excused as u64);
        served.len()
    }

    /// Restarts `node`, whose replicas must then speak again though other members are away. Returns when
    /// it was ready.
    pub(crate) fn restart_alone(&mut self, node: NodeId, stop: Stop) -> Micros {
        trace!(
            self,
            "node {node} is restarted ({stop:?}), and must do without those that are away"
        );
        let incarnation = self.process(node).incarnation;
        match stop {
            Stop::Clean => self.terminate(node),
            Stop::Kill => self.crash(node),
        }
        let is_ready = |simulation: &Simulation| match simulation.running(node) {
            Some(it) => {
                it.incarnation != incarnation && it.view.as_ref().is_some_and(|view| view.ready())
            }
            None => simulation.machines[node as usize - 1].retired,
        };
        assert!(self.run_until(SERVICE_TIMEOUT, is_ready), "node {node} does not get ready");
        let ready_at = self.event_queue.now();
        let is_back = self.run_until(RESTART_TIMEOUT, |it| it.speaks_everywhere(node));
        assert!(is_back, "node {node} was owed a mark, and waits all the same");
        ready_at
    }

    /// Runs until `condition` holds, and returns whether it did within `timeout`.
    pub(crate) fn run_until(
        &mut self,
        timeout: Micros,
        condition: impl Fn(&Simulation) -> bool,
    ) -> bool {
        let deadline = self.event_queue.now() + timeout;
        while !condition(self) && self.event_queue.now() < deadline {
            self.run_for(10 * MILLISECOND);
        }
        condition(self)
    }

    fn ask_everywhere(&mut self, group: GroupId, demand: &mut Demand) {
        let mut hosts: Vec<_> = self.members(group).into_iter().map(ReplicaId::node).collect();
        hosts.retain(|&node| self.is_awake(node));
        for node in hosts {
            if group == METADATA_GROUP {
                let command = Change::PauseRebalancer(false).into();
                demand.commands.push(self.command_at(node, command));
            } else {
                let deposit = Deposit { amount: 1, padding: 0, has_id: false };
                let write = self.begin_operation(group, Some(deposit), SECOND);
                self.attempt(write, node);
                demand.writes.push(write);
            }
        }
    }

    /// Whether exactly one node is away, and the others are enough to fence it and have recovered.
    fn is_owed_marks(&self, node: NodeId) -> bool {
        let Some(map) = self.oracle.maps.latest() else { return false };
        let (present, away): (Vec<_>, Vec<_>) = (self.nodes())
            .filter(|&other| !self.machines[other as usize - 1].retired)
            .partition(|&other| self.reaches(node, other));
        let is_sound = |&one: &NodeId| {
            let talks = |other| !self.is_severed(one, other) || !self.is_severed(other, one);
            present.iter().all(|&other| self.reaches(one, other))
                && !away.iter().any(|&other| self.is_awake(other) && talks(other))
                && self.running(one).is_some_and(|process| !process.leaving)
                && map.node(one).map(|record| record.disk()) == self.mounted(one).map(|it| it.id)
                && self.speaks_everywhere(one)
        };
        let may_stay = |it| matches!(it, NodeState::Active | NodeState::Drained);
        let stays = |&&it: &&NodeId| map.node(it).is_some_and(|it| may_stay(it.standing));
        let is_accounted_for = |id: ReplicaId| self.view_of(id).is_some() || away == [id.node()];
        away.len() == 1
            && present.iter().all(is_sound)
            && present.iter().filter(stays).count() >= MIN_VOTERS
            && self.scenario.all_groups().flat_map(|it| self.members(it)).all(is_accounted_for)
            && self.groups_owed_service().contains(&METADATA_GROUP)
    }

    pub(crate) fn speaks_everywhere(&self, node: NodeId) -> bool {
        let view = self.running(node).and_then(|process| process.view.as_ref());
        self.machines[node as usize - 1].retired
            || view.is_some_and(|view| self.scenario.all_groups().all(|group| view.vouched(group)))
    }
}
