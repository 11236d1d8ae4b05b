//! Wrong clocks, and what the oracle is told of the times that nodes go by.

use crate::{
    event_queue::{Micros, SECOND},
    scenario::VICTIM,
    simulation::Simulation,
    world::EPOCH,
};
use quillmark_ledger::Command;
use quillmark_model::{Disk, LogRecord, METADATA_GROUP, NodeId, ReplicaId, World};
use quillmark_placement::NodeState;
use quillmark_replica::LogWrite;
use quillmark_runtime::time;
use quillmark_time::WallTime;

impl Simulation {
    /// The victim's clock steps, mostly ahead, while that node is down or cut off, or while all are down.
    pub(crate) fn step_clock_unseen(&mut self, until: Micros) {
        match self.rng.within(0..4) {
            0 => self.nodes().for_each(|node| self.crash(node)),
            1 | 2 => self.crash(VICTIM),
            _ => {}
        }
        if self.running(VICTIM).is_some() || self.rng.percent(50) {
            self.separate(&[VICTIM], until);
        }
        let step = self.rng.duration(60 * SECOND..400 * 86_400 * SECOND) as i64;
        self.machine(VICTIM).clock_error = self.rng.pick(&[step, step, step, -step, 0]);
    }

    /// Raises a node's ledger time whatever the clocks show, as a restore does.
    pub(crate) fn push_ledger_time(&mut self, node: NodeId, time: u64) {
        self.oracle.ledger_time.note_push(time, EPOCH + self.event_queue.now());
        self.process(node).budget.clock.observe(time);
    }

    /// What a node does first with a time that a call names.
    pub(crate) fn reach_time(&mut self, node: NodeId, named: u64) {
        for other in self.nodes() {
            if self.wire(node, |io| time::accept(io, named)) {
                return;
            } else if self.is_awake(other) && !self.is_ghost(other) && self.reaches(other, node) {
                let latest = self.wire(other, |io| time::latest(io));
                self.process(node).budget.clock.observe(latest);
            }
        }
    }

    /// Those are five, or three in a smaller cluster, however many nodes are absent or lost.
    pub(crate) fn note_clocks_that_count(&mut self, node: NodeId) {
        let view = self.running(node).and_then(|it| it.view.as_deref());
        let Some(view) = view.filter(|_| self.oracle.ledger_time.has_errors()) else { return };
        let (map, members) = (view.map(), &view.map().metadata().wanted);
        let mut nodes = Vec::from_iter(map.nodes());
        nodes.retain(|(_, it)| it.standing != NodeState::Retired);
        nodes.sort_by_key(|&(&node, it)| {
            let is_lost = view.is_destroyed(Disk { node, id: it.disk() });
            let is_member = members.iter().any(|it| it.node() == node);
            (is_lost, !is_lost && !is_member, !is_lost && (it.is_missing() || it.is_gone()))
        });
        let count = if nodes.len() < 5 { 3 } else { 5 };
        let clocks = Vec::from_iter(nodes[..count].iter().map(|it| *it.0));
        self.oracle.ledger_time.note_vote(&clocks);
    }

    pub(crate) fn check_ledger_time(&self, node: NodeId) {
        if let Some(process) = self.running(node).filter(|it| it.view.is_some()) {
            let time = process.budget.clock.latest_observed().time;
            self.oracle.ledger_time.check(node, time, EPOCH + self.event_queue.now());
        }
    }

    /// The leader of a group has proposed these. Steps that only end some work date nothing.
    pub(crate) fn check_dates(&mut self, node: NodeId, writes: &[LogWrite]) {
        for write in writes.iter().filter(|it| it.group != METADATA_GROUP) {
            let LogRecord::Tail(tail) = &write.record else { continue };
            let truth = EPOCH + self.event_queue.now();
            let bytes = tail.entries.iter().map(|it| it.data.len() as u64).sum();
            self.oracle.ledger_time.note_proposed(bytes, truth);
            for entry in tail.entries.iter().filter_map(Command::decode) {
                if let Command::Writes(batch) = entry.command
                    && batch.requests.iter().any(|it| !it.ends_work())
                {
                    self.oracle.ledger_time.check_date(node, entry.header.time, truth);
                }
            }
        }
    }

    pub(crate) fn review_clocks(&mut self) {
        self.nodes().for_each(|node| self.check_ledger_time(node));
        let now = self.event_queue.now();
        let error_of = |node: NodeId| self.machines[node as usize - 1].clock_error;
        let is_calm = !self.is_raging() && self.nodes().all(|it| error_of(it) == error_of(1));
        let astray = self.nodes().filter_map(|node| {
            let process = self.running(node)?;
            let view = process.view.as_ref()?;
            let own = (EPOCH + now).saturating_add_signed(error_of(node));
            let reckoned =
                view.time_of_day().for_deadlines(process.moment_at(now), WallTime(own)).0;
            let hears = |other: NodeId| {
                let replica = view.map().node(other).map(|it| ReplicaId::new(other, it.since()));
                other != node
                    && self.reaches(node, other)
                    && replica.is_some_and(|it| view.presence(it).is_some())
            };
            (reckoned != own).then(|| (node, self.nodes().any(hears)))
        });
        let is_held = !self.absences.is_empty() || self.twin.is_some();
        let astray = astray.collect();
        self.oracle.clocks.review(now, is_calm, is_held, &astray);
    }
}
