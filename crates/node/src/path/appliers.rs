//! The apply pool: a second scheduler, with enough threads to wait on cold reads.

use super::Waiter;
use crate::{Node, snapshots};
use quillmark_coordinator::Event;
use quillmark_model::GroupId;
use quillmark_replica::{Applier, Input, Outcome, Task};
use quillmark_scheduler::{Handler, Inbox, Router};
use quillmark_telemetry::Stage;
use std::{sync::Arc, time::Instant};

/// Every applier's mailbox.
pub(crate) type Appliers = Router<Applier, Task<Waiter>>;

impl Node {
    /// Entries are bounded by the node's budget, and reads by the gateway's credits.
    pub(crate) fn apply(&self, tasks: impl Iterator<Item = (GroupId, Task<Waiter>)>) {
        let mut delivery = self.appliers.delivery();
        for (group, task) in tasks {
            let cost = task.cost() as u32;
            match &task {
                Task::Apply { tickets, .. } if tickets.is_empty() => {
                    delivery.send_unhurried(group, task, cost)
                }
                _ => delivery.send(group, task, cost),
            }
        }
    }
}

pub(crate) struct ApplyWorker(pub(crate) Arc<Node>);

impl Handler for ApplyWorker {
    type State = Applier;
    type Message = Task<Waiter>;

    fn create(&mut self, _: GroupId) -> Applier {
        Applier::default()
    }

    fn turn(
        &mut self,
        group: GroupId,
        applier: &mut Applier,
        inbox: &mut Inbox<'_, Task<Waiter>>,
    ) -> Option<Instant> {
        let node = &self.0;
        let started = Instant::now();
        let mut reply_bytes = 0;
        applier.turn(group, &mut *inbox, &node.state, &node.budget, &mut |outcome| match outcome {
            Outcome::Reply(waiter, reply) => node.reply(waiter, reply),
            Outcome::Charge(bytes) => reply_bytes += bytes,
            Outcome::SendSnapshot(order) => snapshots::send(node, group, order),
            Outcome::Enforced(version) => node.control.tell(Event::Enforced { group, version }),
        });
        if reply_bytes > 0 {
            inbox.charge(reply_bytes.try_into().unwrap_or(u32::MAX));
            node.replicas.send(group, Input::Charge(reply_bytes), 0);
        }
        node.metrics.telemetry.record(
            Stage::Apply,
            inbox.backlogged(),
            inbox.waited() + started.elapsed(),
        );
        None
    }
}
