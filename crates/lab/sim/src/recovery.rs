//! What the cluster must achieve once the faults have stopped.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    lulls::SERVICE_TIMEOUT,
    oracle::Deposit,
    rescue::Stranded,
    simulation::Simulation,
    world::{Process, Ticket},
};
use quillmark_health::Verdict;
use quillmark_integrity::{CopyReport, Standing};
use quillmark_model::{Data, GroupId, METADATA_GROUP, NodeId, ReplicaId};
use quillmark_placement::{Change, Map, NodeState};
use quillmark_replica::{Role, Status};
use std::sync::Arc;

/// For each goal. Without clients, the last of five candidates waits over a minute for its turn.
const TIMEOUT: Micros = 120 * SECOND;
const POLL: Micros = 250 * MILLISECOND;
/// How long nothing may happen before the cluster counts as quiet.
const SILENCE: Micros = 2 * SECOND;

/// What is still amiss, if anything.
type Progress = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($complaint:tt)+) => {
        if !$condition {
            return Err(format!($($complaint)+));
        }
    };
}

impl Simulation {
    /// Ends the absences, and demands a cluster as good as new.
    pub(crate) fn recover(&mut self) -> Result<(), Stranded> {
        trace!(self, "the faults stop");
        self.is_over = true;
        self.set_all_clocks(0);
        // Only the scrubber finds damage that nothing reads.
        self.scenario.scrubbing = self.scenario.scrubbing.max(20);
        self.absences.clone().iter().for_each(|absence| self.end_absence(absence));
        self.await_goal("settle without clients", Simulation::is_settled)?;
        for group in 0..self.scenario.groups {
            self.await_goal("take a write", |simulation| simulation.serves(group))?;
        }
        self.await_goal("finish its transactions", Simulation::closes_its_books)?;
        self.await_goal("acknowledge its removals", |simulation| {
            simulation.call_owed_an_answer().map_or(Ok(()), |command| Err(format!("{command:?}")))
        })?;
        self.await_goal("acknowledge the removals from destroyed disks", |simulation| {
            simulation.destroy_awaited_disks();
            simulation.calls.first().map_or(Ok(()), |call| Err(format!("{:?}", call.command)))
        })?;
        self.probe_the_removed();
        self.await_goal("fall quiet", |simulation| {
            simulation.is_settled()?;
            simulation.has_converged()?;
            let health = simulation.survey().health();
            require!(Verdict::of(&health) == Verdict::Healthy, "it is said to be ill: {health:?}");
            simulation.is_quiet()
        })?;
        self.await_goal("feed its consumers", Simulation::feeds_its_consumers)?;
        // This comes last, since a write would hide what the metadata group's followers had missed.
        self.await_goal("edit the map", |simulation| {
            if simulation.map()?.is_paused() {
                return Ok(());
            }
            simulation.command("commands: pause", Change::PauseRebalancer(true).into());
            Err("the metadata group takes no write".into())
        })
    }

    /// An excuse holds only for the groups that it concerns. Every other that has a majority must serve,
    /// and beside a bad copy it must become as good as new, if the map can still be edited.
    pub(crate) fn recover_the_rest(&mut self, stranded: Stranded) {
        trace!(self, "some groups are stranded");
        let lost = [self.groups_lost_to_bad_copies(), self.groups_without_sound_copy()].concat();
        self.demand_service(SERVICE_TIMEOUT);
        if stranded != Stranded::TwoDisks && !lost.contains(&METADATA_GROUP) {
            for group in self.scenario.all_groups().filter(|it| !lost.contains(it)) {
                let deadline = self.event_queue.now() + TIMEOUT;
                while let Err(complaint) = self.is_as_good_as_new(group) {
                    if self.event_queue.now() >= deadline {
                        self.trace_copies();
                        panic!("beside a bad copy, {complaint}");
                    }
                    self.run_for(POLL);
                }
                self.counts.note("groups: recovered beside one that is stranded");
            }
        }
        self.probe_the_removed();
    }

    fn is_as_good_as_new(&mut self, group: GroupId) -> Progress {
        self.is_group_settled(group, &*self.map()?)?;
        if group != METADATA_GROUP {
            self.serves(group)?;
            self.run_for(POLL);
        }
        require!(self.survey().is_replicated(group), "group {group} is short of a copy");
        self.has_group_converged(group, &*self.map()?)
    }

    fn probe_the_removed(&mut self) {
        let removed: Vec<_> = self.oracle.maps.removed().collect();
        removed.into_iter().for_each(|(group, replica)| self.probe(group, replica));
        self.run_for(POLL);
    }

    fn await_goal(
        &mut self,
        goal: &str,
        mut check: impl FnMut(&mut Simulation) -> Progress,
    ) -> Result<(), Stranded> {
        let deadline = self.event_queue.now() + TIMEOUT + self.scenario.repair_after;
        while let Err(complaint) = check(self) {
            if self.event_queue.now() >= deadline && !self.groups_lost_to_bad_copies().is_empty() {
                return Err(Stranded::BadCopy);
            }
            if self.event_queue.now() >= deadline && !self.groups_without_sound_copy().is_empty() {
                return Err(Stranded::NoSoundCopy);
            }
            if self.event_queue.now() >= deadline {
                self.trace_copies();
                panic!("the cluster did not {goal}: {complaint}");
            }
            self.help_where_needed()?;
            self.run_for(POLL);
        }
        trace!(self, "the cluster did {goal}");
        Ok(())
    }

    /// Whether every move is done, and every group is led by the node that it prefers.
    fn is_settled(&mut self) -> Progress {
        let map = self.map()?;
        self.nodes().try_for_each(|node| self.is_in_place(node, &map))?;
        self.scenario.all_groups().try_for_each(|it| self.is_group_settled(it, &map))?;
        require!(!map.is_rebalancing(), "the rebalancer has not finished");
        Ok(())
    }

    fn is_group_settled(&self, group: GroupId, map: &Map) -> Progress {
        let assignment = map.assignment(group).expect("the map has every group");
        let status = |node| self.status(node, group);
        let statuses = || self.nodes().map(|node| (node, status(node))).collect::<Vec<_>>();
        require!(assignment.moving.is_none(), "group {group} is still moving");
        let is_lost = |replica: ReplicaId| map.needs_repair(replica);
        require!(!assignment.replicas().any(is_lost), "group {group} keeps a lost replica");
        let preferred = assignment.wanted[0].node();
        let leads = |node| status(node).is_some_and(|status| status.role == Role::Leader);
        require!(
            self.nodes().filter(|&node| leads(node)).eq([preferred]),
            "group {group} is not led by node {preferred} alone: {:?}",
            statuses()
        );
        Ok(())
    }

    fn is_in_place(&self, node: NodeId, map: &Map) -> Progress {
        let (machine, record) = (&self.machines[node as usize - 1], map.node(node));
        let standing = record.map(|record| record.standing);
        // It may have joined and retired by maps that were all lost.
        let is_forgotten = self.scenario.has_disaster && machine.retired && record.is_none();
        if machine.is_dead {
            let needed = self.scenario.all_groups().any(|it| map.replica_on(it, node).is_some());
            require!(!needed, "dead node {node} is not given up on");
        } else if standing == Some(NodeState::Retired) || is_forgotten {
            require!(machine.process.is_none(), "retired node {node} still runs");
        } else {
            require!(standing == Some(NodeState::Active), "node {node} is {standing:?}");
            let process = machine.process.as_ref().filter(|process| !process.leaving);
            let view = process.and_then(|process| process.view.as_ref());
            let Some(view) = view else {
                let waiting = process.map(|process| process.control_plane.waiting());
                return Err(format!("node {node} has no view: {waiting:?}"));
            };
            require!(view.enforced_map_version() == map.version(), "node {node} has an old map");
            let waiting =
                process.map(|process| process.control_plane.waiting()).unwrap_or_default();
            require!(waiting.is_empty(), "node {node} waits: {waiting:?}");
        }
        Ok(())
    }

    /// Whether the preferred node acknowledges a write, and then answers a read.
    fn serves(&mut self, group: GroupId) -> Progress {
        let node = self.map()?.assignment(group).expect("a data group").wanted[0].node();
        let write = Deposit { amount: 1, padding: 0, has_id: true };
        for deposit in [Some(write), None] {
            let operation = self.begin_operation(group, deposit, SECOND);
            self.attempt(operation, node);
            let deadline = self.event_queue.now() + SECOND;
            while !self.oracle.history.is_complete(operation) {
                require!(self.event_queue.now() < deadline, "group {group} does not answer");
                self.run_for(5 * MILLISECOND);
            }
        }
        Ok(())
    }

    /// Whether each replica has applied all that was ever committed, and nothing else is left.
    fn has_converged(&self) -> Progress {
        let map = self.map()?;
        self.scenario.all_groups().try_for_each(|it| self.has_group_converged(it, &map))?;
        for (node, process) in self.processes() {
            let held = process.budget.entry_bytes();
            require!(held == 0, "node {node} still holds {held} bytes of entries");
        }
        Ok(())
    }

    fn has_group_converged(&self, group: GroupId, map: &Map) -> Progress {
        for (node, process) in self.processes() {
            let copy = process.data.applied(group).map(|it| (it.replica, it.position.index));
            let last = self.oracle.last_committed(group);
            let expected = map.replica_on(group, node).map(|replica| (replica, last));
            require!(copy == expected, "group {group} is at {copy:?}, not {expected:?}");
            let is_serving = |it: CopyReport| it.is_adopted && it.standing() == Standing::Serving;
            let is_mended = |(id, _)| {
                self.is_sound(group, id) && self.describe_copy(node, group).is_some_and(is_serving)
            };
            let is_owed = self.scenario.has_damage();
            require!(
                !is_owed || copy.is_none_or(is_mended),
                "group {group} keeps a bad copy on {node}"
            );
        }
        Ok(())
    }

    fn is_quiet(&self) -> Progress {
        let now = self.event_queue.now();
        for (node, process) in self.processes() {
            // The metadata group has its routine, so a request and its timer may be caught in passing.
            let is_routine = |(ticket, since): (&Ticket, &Micros)| {
                matches!(ticket, Ticket::ControlPlane(_)) && now - since < POLL
            };
            let unanswered = &process.unanswered;
            require!(unanswered.iter().all(is_routine), "node {node} owes answers: {unanswered:?}");
            let seat = &process.coordinator;
            require!(
                seat.coordinator.is_idle()
                    && seat.shut.is_empty()
                    && seat.payments.as_ref().is_none_or(|it| it.holder.prepares() == 0),
                "the manager of node {node} is not idle"
            );
            require!(
                process.budget.are_permits_unused(),
                "node {node} has a permit out, or owes one"
            );
            for (&group, seat) in &process.replicas {
                let excused = group == METADATA_GROUP && !unanswered.is_empty();
                require!(
                    seat.timer.is_none() || excused,
                    "group {group} has a timer on node {node}"
                );
            }
        }
        require!(now - self.last_activity >= SILENCE, "replicas keep talking");
        Ok(())
    }

    fn map(&self) -> Result<Arc<Map>, String> {
        self.oracle.maps.latest().cloned().ok_or_else(|| "there is no cluster".into())
    }

    fn processes(&self) -> impl Iterator<Item = (NodeId, &Process)> {
        self.nodes().filter_map(|node| Some((node, self.running(node)?)))
    }

    pub(crate) fn status(&self, node: NodeId, group: GroupId) -> Option<Status> {
        Some(self.running(node)?.replicas.get(&group)?.replica.status())
    }
}
