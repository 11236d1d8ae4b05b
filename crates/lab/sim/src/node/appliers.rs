//! Each group's applier, which runs behind its replica by any amount.

use super::io::Host;
use crate::{
    event_queue::{MILLISECOND, Micros},
    simulation::Simulation,
    world::Step,
};
use quillmark_control::StoreReport;
use quillmark_model::{Backpressure, Data, GroupId, NodeId};
use quillmark_replica::{Applier, Task};
use quillmark_runtime as runtime;
use std::mem;

impl Host<'_> {
    /// Now and then the data is not in memory.
    pub(super) fn lend_applier(&self, group: GroupId, run: impl FnOnce(&mut Applier, &dyn Data)) {
        let (node, mut simulation) = (self.node, self.simulation());
        let is_slow = simulation.machine(node).read_time.is_some();
        if is_slow || simulation.is_ghost(node) || simulation.hang_of_reads(node) > 0 {
            return;
        }
        let is_cached = simulation.rng.percent(70);
        let process = simulation.process(node);
        let Some(seat) = process.appliers.get_mut(&group).filter(|it| it.tasks.is_empty()) else {
            return;
        };
        let data = mem::take(&mut process.data);
        data.set_cached(is_cached);
        run(&mut seat.applier, &data);
        data.set_cached(true);
        simulation.process(node).data = data;
    }
}

impl Simulation {
    pub(super) fn hand_to_applier(&mut self, node: NodeId, group: GroupId, mut task: Task) {
        if let Task::Install(applied) = &mut task {
            self.inherit(node, group, applied);
        }
        let tasks = &mut self.process(node).appliers.entry(group).or_default().tasks;
        tasks.push_back(task);
        if tasks.len() == 1 {
            self.schedule_applier(node, group);
        }
    }

    /// How much longer the node's reads hang.
    fn hang_of_reads(&mut self, node: NodeId) -> Micros {
        self.machine(node).reads_hang_until.saturating_sub(self.event_queue.now())
    }

    pub(super) fn gauge_store(&mut self, node: NodeId) -> Backpressure {
        let (hangs, time) = (self.hang_of_reads(node) > 0, self.event_queue.now());
        let read = hangs.then_some(1).or(self.machine(node).read_time.map(|each| time / each));
        let process = self.process(node);
        let read = read.filter(|_| process.appliers.values().any(|it| !it.tasks.is_empty()));
        let reads = Vec::from_iter(read.map(|number| (0, number)));
        let report = StoreReport { reads, ..StoreReport::default() };
        let backpressure = process.gauge.observe(report, process.moment_at(time));
        process.budget.set_backpressure(backpressure);
        backpressure
    }

    pub(super) fn apply(&mut self, node: NodeId, group: GroupId) {
        if let hang @ 1.. = self.hang_of_reads(node) {
            return self.later(node, hang, Step::Apply(group));
        }
        let most_tasks = self.rng.pick(&[1, 3, usize::MAX]);
        let process = self.process(node);
        let mut seat = process.appliers.remove(&group).expect("it has tasks");
        let data = mem::take(&mut process.data);
        let batch = seat.tasks.drain(..most_tasks.min(seat.tasks.len()));
        self.wire(node, |io| {
            let before = data.applied(group).map(|applied| applied.replica);
            runtime::apply(io, &data, group, &mut seat.applier, batch);
            let mut simulation = io.simulation();
            if !simulation.is_ghost(node) {
                simulation.oracle.applied(group, before, &data);
            }
            simulation.process(node).data = data;
        });
        if !seat.tasks.is_empty() {
            self.schedule_applier(node, group);
        }
        self.process(node).appliers.insert(group, seat);
    }

    fn schedule_applier(&mut self, node: NodeId, group: GroupId) {
        if let Some(read_time) = self.machine(node).read_time {
            self.later(node, read_time, Step::Apply(group));
        } else if self.is_raging() && self.rng.percent(2) {
            let cold_read = self.rng.duration(MILLISECOND..1_000 * MILLISECOND);
            self.later(node, cold_read, Step::Apply(group));
        } else {
            self.soon(node, Step::Apply(group));
        }
    }
}
