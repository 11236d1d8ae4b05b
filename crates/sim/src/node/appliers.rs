//! Each group's applier, which runs behind its replica by any amount.

use super::{Step, Ticket};
use crate::{agenda::MILLISECOND, simulation::Simulation};
use quillmark_coordinator::Event;
use quillmark_model::{GroupId, NodeId};
use quillmark_replica::{Applier, Input, Outcome, Task};
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Seat {
    applier: Applier,
    tasks: VecDeque<Task<Ticket>>,
}

impl Simulation {
    pub(super) fn hand_to_applier(&mut self, node: NodeId, group: GroupId, task: Task<Ticket>) {
        let tasks = &mut self.process(node).appliers.entry(group).or_default().tasks;
        tasks.push_back(task);
        if tasks.len() == 1 {
            self.schedule_applier(node, group);
        }
    }

    pub(super) fn apply(&mut self, node: NodeId, group: GroupId) {
        let most_tasks = self.dice.pick(&[1, 3, usize::MAX]);
        let process = self.machines[node as usize - 1].process.as_mut().expect("it is running");
        let Seat { applier, tasks } = process.appliers.get_mut(&group).expect("it has tasks");
        let mut outcomes = Vec::new();
        let batch = tasks.drain(..most_tasks.min(tasks.len()));
        let emit = &mut |outcome| outcomes.push(outcome);
        applier.turn(group, batch, &process.data, &process.budget, emit);
        self.oracle.applied(group, &process.data);
        if !tasks.is_empty() {
            self.schedule_applier(node, group);
        }
        for outcome in outcomes {
            match outcome {
                Outcome::Reply(ticket, reply) => {
                    self.oracle.maps.check_may_serve(group, node);
                    self.reply(node, ticket, reply);
                }
                Outcome::Charge(bytes) => self.post(node, group, Input::Charge(bytes)),
                Outcome::SendSnapshot(order) => {
                    let queueing = self.dice.duration(100..100 * MILLISECOND);
                    self.later(node, queueing, Step::SendSnapshot(group, order));
                }
                Outcome::Enforced(version) => self.tell(node, Event::Enforced { group, version }),
            }
        }
    }

    fn schedule_applier(&mut self, node: NodeId, group: GroupId) {
        if self.is_raging() && self.dice.percent(2) {
            let cold_read = self.dice.duration(MILLISECOND..1_000 * MILLISECOND);
            self.later(node, cold_read, Step::Apply(group));
        } else {
            self.soon(node, Step::Apply(group));
        }
    }
}
