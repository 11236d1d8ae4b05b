//! The consensus workers. They only compute: all that could wait is handed to another thread.

use super::{AfterSync, Waiter};
use crate::Node;
use quillmark_coordinator::Event;
use quillmark_model::{DIRECTORY, GroupId};
use quillmark_proto::unix_micros;
use quillmark_replica::{Effects, Input, LogWrite, Replica, Turn};
use quillmark_scheduler::{Handler, Inbox, Router};
use quillmark_store::{Job, Write};
use quillmark_telemetry::Stage;
use std::{mem, sync::Arc, time::Instant};

/// Every replica's mailbox.
pub(crate) type Mailboxes = Router<Replica<Waiter>, Input<Waiter>>;

pub(crate) struct Worker {
    node: Arc<Node>,
    inputs: Vec<Input<Waiter>>,
    /// Gathered over a batch, so that many groups share each hand-off.
    effects: Effects<Waiter>,
}

impl Worker {
    pub(crate) fn new(node: Arc<Node>) -> Worker {
        Worker { node, inputs: Vec::new(), effects: Effects::default() }
    }
}

impl Handler for Worker {
    type State = Replica<Waiter>;
    type Message = Input<Waiter>;

    fn create(&mut self, group: GroupId) -> Replica<Waiter> {
        Replica::new(
            self.node.unloaded.remove(&group).map(|(_, stored)| stored).unwrap_or_default(),
        )
    }

    fn turn(
        &mut self,
        group: GroupId,
        replica: &mut Replica<Waiter>,
        inbox: &mut Inbox<'_, Input<Waiter>>,
    ) -> Option<Instant> {
        let node = &*self.node;
        node.metrics.telemetry.record(Stage::RunQueue, inbox.backlogged(), inbox.waited());
        self.inputs.extend(inbox);
        let view = node.view.load();
        let mut turn = Turn {
            group,
            now: node.clock.now(),
            unix_micros: unix_micros(),
            world: view.as_deref().expect("no replica has a turn before there is a map"),
            budget: &node.budget,
            effects: &mut self.effects,
        };
        let before = replica.status().role;
        let timer = replica.turn(self.inputs.drain(..), &mut turn);
        let after = replica.status().role;
        if before != after && group != DIRECTORY {
            node.metrics.role_changed(before, after);
        }
        timer.map(|moment| node.clock.instant(moment))
    }

    fn end_batch(&mut self) {
        let (node, effects) = (&*self.node, &mut self.effects);
        if !effects.writes.is_empty() {
            node.log.submit(effects.writes.drain(..).map(job).collect());
        }
        if !effects.messages.is_empty() {
            node.mesh.send(effects.messages.drain(..));
        }
        node.apply(effects.tasks.drain(..));
        for (waiter, reply) in effects.replies.drain(..) {
            node.reply(waiter, reply);
        }
        for (group, epoch) in effects.sealed.drain(..) {
            node.control.tell(Event::Sealed { group, epoch });
        }
        for group in effects.obstructed.drain(..) {
            node.control.tell(Event::Obstructed(group));
        }
        for (group, copy) in effects.discarded.drain(..) {
            node.snapshots.discard(&node.state, group, copy);
        }
        if effects.elections > 0 {
            node.metrics.elections.add(mem::take(&mut effects.elections));
            node.metrics.handovers.add(mem::take(&mut effects.handovers));
        }
    }
}

fn job(LogWrite { group, record, urgency, then_send }: LogWrite) -> Job<AfterSync> {
    Job {
        write: Write::Record(group, record),
        urgency,
        then: AfterSync::Replica { group, then_send, urgency },
    }
}
