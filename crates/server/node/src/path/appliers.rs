//! The apply pool: a second scheduler, with enough threads to wait on cold reads.

use super::priority::priority_for;
use crate::Node;
use quillmark_model::GroupId;
use quillmark_recorder::Meter;
use quillmark_replica::{Applier, Task};
use quillmark_runtime as runtime;
use quillmark_scheduler::{Handler, Inbox, WorkerRole};
use quillmark_telemetry::Stage;
use std::{sync::Arc, time::Instant};

pub(crate) struct ApplyWorker {
    node: Arc<Node>,
    /// Made on its own thread.
    meter: Option<Meter>,
}

impl ApplyWorker {
    pub(crate) fn new(node: Arc<Node>) -> ApplyWorker {
        ApplyWorker { node, meter: None }
    }
}

impl Handler for ApplyWorker {
    type State = Applier;
    type Message = Task;

    fn start(&mut self, role: WorkerRole) {
        priority_for(role).apply();
        self.meter = Some(Meter::new(quillmark_recorder::Stage::Apply));
    }

    fn create(&mut self, _: GroupId) -> Applier {
        Applier::default()
    }

    fn turn(
        &mut self,
        group: GroupId,
        applier: &mut Applier,
        inbox: &mut Inbox<'_, Task>,
    ) -> Option<Instant> {
        let node = &*self.node;
        node.metrics.applier_turns.add(1);
        node.budget.backlogs.observe(node.appliers.waiting_groups(), node.clock.now());
        let started = Instant::now();
        let reply_bytes = runtime::apply(node, &node.state, group, applier, &mut *inbox);
        if reply_bytes > 0 {
            inbox.charge(reply_bytes.try_into().unwrap_or(u32::MAX));
        }
        let (waited, ended) = (inbox.waited(), Instant::now());
        node.metrics.telemetry.record(Stage::Apply, inbox.hot(), waited + (ended - started));
        if let Some(meter) = &mut self.meter {
            meter.note_turn(node.recorder(), Some(group), waited, started..ended);
        }
        None
    }
}
