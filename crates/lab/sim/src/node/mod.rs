//! A node's threads, each as a step that takes no time but may wait any time to run.
//!
//! The steps call the same runtime code as the real node does. `io` is how it reaches back.

mod appliers;
mod care;
mod control;
mod coordinator;
mod expiry;
mod feed;
mod io;
mod log;
mod reports;
mod snapshots;
mod spool;
mod workers;

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{CoordinatorSeat, EPOCH, Event, Expirer, Log, Machine, Packet, Process, Spool, Step},
};
use quillmark_control::{ControlPlane, Settings, StartError, StopReason, next_incarnation};
use quillmark_model::{DiskId, Moment, NodeId};
use quillmark_replica::Budget;
use quillmark_transactions::ProtectedTimestamps;
use std::{collections::BTreeMap, rc::Rc, time::Duration};

impl Simulation {
    pub(crate) fn add_machine(&mut self) {
        self.machines.push(Machine::default());
        let delay = self.rng.duration(MILLISECOND..300 * MILLISECOND);
        self.event_queue.after(delay, Event::Start(self.machines.len() as NodeId));
    }

    pub(crate) fn start(&mut self, node: NodeId) {
        if self.running(node).is_some() || self.stays_down(node) {
            return;
        }
        let (mounted, marks) = (self.mounted(node), self.machine(node).disk.marks());
        let has_company = self.accidents.disks().any(|&disk| Some(disk) != mounted);
        if !self.is_ghost(node) {
            self.oracle.started(node, mounted.map(|disk| (disk, marks)), has_company);
        }
        self.oracle.ledger_time.note_incarnation();
        let file = self.file_at_start(node);
        let machine = &mut self.machines[node as usize - 1];
        let wall = (EPOCH + self.event_queue.now()).saturating_add_signed(machine.clock_error);
        let settings = Settings {
            node,
            file,
            repair_after: Duration::from_micros(self.scenario.repair_after),
            incarnation: next_incarnation(node, &machine.disk.values, wall, self.rng.any()),
            disk: DiskId(self.rng.any()),
            versions: machine.build.unwrap_or(quillmark_model::Versions::BUILD),
        };
        let (incarnation, disk) = (settings.incarnation, &mut machine.disk);
        if !self.disaster.ghosts.contains_key(&node) {
            self.counts
                .add("nodes: started after a parting", u64::from(disk.shutdown_fence().is_some()));
            self.oracle.restarts.name_incarnation(node, incarnation, disk.shutdown_fence());
        }
        if disk.is_empty() {
            disk.id = Some(settings.disk);
        }
        let started = ControlPlane::start(settings, disk.values.clone(), Moment(0));
        let control_plane = match started {
            Err(_) if self.disaster.ghosts.contains_key(&node) => return self.lay_ghost(node),
            Err(StartError::Barred(StopReason::Retired)) => return machine.retired = true,
            Err(StartError::Barred(StopReason::Destroyed)) => return self.replace_disk(node),
            started => started.expect("a node starts on its own disk"),
        };
        let (data, unloaded) = disk.recover(self.scenario.all_groups());
        if self.scenario.has_damage() {
            data.allow_malformed();
        }
        machine.latest_incarnation = machine.latest_incarnation.max(Some(incarnation));
        let mut budget = Budget::new(self.scenario.limits);
        budget.protected_timestamps =
            ProtectedTimestamps::lasting(Duration::from_micros(crate::aging::HOLD));
        if !unloaded.is_empty() {
            budget.protected_timestamps.note_gap(Moment(0));
        }
        machine.process = Some(Process {
            spares: <_>::default(),
            incarnation,
            started_at: self.event_queue.now(),
            drift_ppm: self.scenario.drift_ppm * (i64::from(node % 3) - 1),
            paused_until: 0,
            frame_filter: control_plane.frame_filter(),
            control_plane,
            tick_at: None,
            hot_work_taken_at: None,
            addresses: BTreeMap::new(),
            removal_acks: BTreeMap::new(),
            view: None,
            has_had_write_time: false,
            budget: Rc::new(budget),
            gauge: <_>::default(),
            data,
            care: BTreeMap::new(),
            unloaded,
            loading: Vec::new(),
            replicas: BTreeMap::new(),
            appliers: BTreeMap::new(),
            coordinator: CoordinatorSeat::new(
                incarnation.0 ^ u64::from(node).reverse_bits(),
                self.scenario.trade.as_ref().map(|it| it.last_agent).unwrap_or_default(),
                self.scenario.trade.as_ref().and_then(|it| it.standing),
            ),
            log: Log::default(),
            spool: Spool::default(),
            unread_appends: BTreeMap::new(),
            is_catching_up: false,
            unanswered: BTreeMap::new(),
            leaving: false,
            expirer: Expirer::default(),
        });
        trace!(self, "node {node} starts");
        self.later(node, SECOND, Step::Flush);
        if self.scenario.ages_history {
            self.later(node, MILLISECOND, Step::Expire);
        }
        if self.scenario.has_damage() {
            self.later(node, SECOND, Step::Scrub);
        }
        self.carry_out_actions(node);
    }

    /// Ends the process as a power cut would, except that its peers may be told.
    pub(crate) fn halt(&mut self, node: NodeId) {
        trace!(self, "node {node} halts");
        self.tear_log(node);
        if self.rng.percent(60) {
            for peer in self.nodes().filter(|&peer| peer != node) {
                self.transmit(node, peer, Packet::Reset, 0);
            }
        }
        self.machine(node).process = None;
    }

    pub(crate) fn later(&mut self, node: NodeId, delay: Micros, step: Step) {
        let incarnation = self.process(node).incarnation;
        self.event_queue.after(delay, Event::Step(node, incarnation, step));
    }

    /// Takes `step` once its thread gets to run.
    fn soon(&mut self, node: NodeId, step: Step) {
        let longest = if self.rng.percent(80) { 50 } else { self.scenario.scheduling };
        let delay = self.rng.duration(5..longest);
        self.later(node, delay, step);
    }

    pub(crate) fn step(&mut self, node: NodeId, step: Step) {
        match step {
            Step::Tick => self.tick(node),
            Step::Control(event) => self.run_control_plane(node, event),
            Step::Timer(group) => self.ring(node, group),
            Step::Turn(group) => self.take_turn(node, group),
            Step::EndTurn(group, effects) => self.end_turn(node, group, *effects),
            Step::Measure(requester, groups) => self.measure(node, requester, groups),
            Step::Apply(group) => self.apply(node, group),
            Step::Manage => self.coordinate(node),
            Step::Dial(call, hint) => self.dial(node, call, hint),
            Step::GiveUp(call) => self.give_up(node, call),
            Step::GiveUpQuestion(call) => {
                self.receive_answer(node, call, quillmark_feed::Answer::Again(0))
            }
            Step::BeginSync => self.begin_sync(node),
            Step::EndSync => self.end_sync(node),
            Step::Flush => self.flush_now_and_then(node),
            Step::SendEntries(group, order) => self.send_entries(node, group, order),
            Step::TakeEntries(from) => self.take_entries(from, node),
            Step::EndEntries(group, to, how) => self.end_entries(node, group, to, how),
            Step::SendSnapshot(group, order) => self.send_snapshot(node, group, order),
            Step::StageSnapshot(transfer) => self.stage_snapshot(node, *transfer),
            Step::EndSnapshot(group, to, how) => self.end_snapshot(node, group, to, how),
            Step::Expire => self.tick_expiry(node),
            Step::Scrub => self.scrub(node),
            Step::Prove(group) => self.prove_own_copy(node, group),
            Step::Care(group, copy, step) => self.take_step_of_care(node, group, copy, step),
            Step::Leave(deadline) => self.leave(node, deadline),
        }
    }

    /// The node's monotonic clock, and its wall clock.
    pub(crate) fn clocks(&mut self, node: NodeId) -> (Moment, u64) {
        let now = self.event_queue.now();
        let error = self.machine(node).clock_error;
        self.oracle.clocks.note(node, error);
        self.oracle.ledger_time.note_error(node, error);
        let wall = (EPOCH + now).saturating_add_signed(error);
        (self.process(node).moment_at(now), wall)
    }
}
