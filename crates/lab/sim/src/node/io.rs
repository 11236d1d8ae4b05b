//! The runtime crate's I/O, done in virtual time.

use crate::{
    event_queue::MILLISECOND,
    oracle::AttemptId,
    simulation::Simulation,
    world::{Step, Ticket, Waiter},
};
use quillmark_control::{Event, FrameFilter, View};
use quillmark_model::{CopyId, Data, Envelope, GroupId, IncarnationId, Moment, NodeId, Urgency};
use quillmark_proto::Reply;
use quillmark_replica::{Applier, Budget, Input, Path, SnapshotOrder, SpoolTask, Task};
use quillmark_runtime::forced_recovery::Log;
use quillmark_runtime::{Io, Job, Mail, Payments};
use std::{
    cell::{RefCell, RefMut},
    rc::Rc,
    sync::Arc,
};

/// The simulation as one running node sees it, for the length of one step.
pub(crate) struct Host<'a> {
    simulation: RefCell<&'a mut Simulation>,
    pub(super) node: NodeId,
    budget: Rc<Budget>,
    frame_filter: Arc<FrameFilter>,
    payments: Option<Rc<Payments<AttemptId>>>,
    /// They wait for the end of the step, by when the oracle has seen what they rest on.
    replies: RefCell<Vec<(AttemptId, Reply)>>,
}

impl Simulation {
    /// Calls the runtime crate on a running node.
    pub(crate) fn wire<R>(&mut self, node: NodeId, call: impl FnOnce(&Host<'_>) -> R) -> R {
        let budget = self.process(node).budget.clone();
        let frame_filter = self.process(node).frame_filter.clone();
        let payments = self.process(node).coordinator.payments.clone();
        let host = Host {
            simulation: RefCell::new(self),
            node,
            budget,
            frame_filter,
            payments,
            replies: Vec::new().into(),
        };
        let result = call(&host);
        for (attempt, reply) in host.replies.into_inner() {
            self.answer_client(node, attempt, reply);
        }
        result
    }
}

impl Host<'_> {
    pub(crate) fn log_of(&self, group: GroupId) -> Option<Log> {
        self.simulation().log_of(self.node, group)
    }

    pub(super) fn simulation(&self) -> RefMut<'_, Simulation> {
        RefMut::map(self.simulation.borrow_mut(), |simulation| &mut **simulation)
    }
}

impl Io for Host<'_> {
    type Ticket = AttemptId;
    type View = Arc<View>;

    fn now(&self) -> Moment {
        self.simulation().clocks(self.node).0
    }

    fn unix_micros(&self) -> u64 {
        self.simulation().clocks(self.node).1
    }

    /// A replica may be made to leave the fast path at any point. It draws no number, so that a
    /// seed keeps its faults.
    fn path(&self) -> Path {
        match self.now().0 % 16 {
            0 => Path::Library,
            1..8 => Path::Compared,
            _ => Path::Fast,
        }
    }

    fn view(&self) -> Option<Arc<View>> {
        self.simulation().process(self.node).view.clone()
    }

    fn budget(&self) -> &Budget {
        &self.budget
    }

    /// It only decides how soon mail is read, and here all mail may wait.
    fn is_withdrawn(ticket: &AttemptId) -> bool {
        crate::payments::CANCELLED.get() == Some(*ticket)
    }

    fn is_surging(_: &AttemptId) -> bool {
        crate::payments::IS_SURGING.get()
    }

    fn is_hot(_: &AttemptId) -> bool {
        false
    }

    fn reply(&self, replies: impl IntoIterator<Item = (AttemptId, Reply)>) {
        for (attempt, reply) in replies {
            self.simulation().close_ticket(self.node, Ticket::Client(attempt));
            self.replies.borrow_mut().push((attempt, reply));
        }
    }

    /// Mailboxes never fill up here. The network loses messages instead.
    fn post(&self, mail: impl IntoIterator<Item = Mail<Input<Waiter>>>) -> u64 {
        for Mail { group, message, .. } in mail {
            self.simulation().post(self.node, group, message);
        }
        0
    }

    fn post_tasks(&self, mail: impl IntoIterator<Item = Mail<Task>>) {
        for Mail { group, message, .. } in mail {
            self.simulation().hand_to_applier(self.node, group, message);
        }
    }

    fn with_idle_applier(&self, group: GroupId, run: impl FnOnce(&mut Applier, &dyn Data)) {
        self.lend_applier(group, run);
    }

    fn tell(&self, event: Event) {
        if let Event::MetadataReply { token, ref reply } = event {
            let (incarnation, mut simulation) = (self.incarnation(), self.simulation());
            simulation.close_ticket(self.node, Ticket::ControlPlane(token));
            let request =
                simulation.oracle.copies.questions.remove(&(self.node, incarnation, token));
            if !simulation.is_ghost(self.node) {
                simulation.oracle.check_metadata_reply(&request.expect("it was asked"), reply);
            }
        }
        self.simulation().tell(self.node, event);
    }

    fn coordinate(&self, event: quillmark_transactions::Event<Waiter>) {
        self.simulation().tell_coordinator(self.node, event);
    }

    fn payments(&self) -> Option<&Payments<AttemptId>> {
        self.payments.as_deref()
    }

    fn is_shut(&self, group: GroupId) -> bool {
        self.simulation().process(self.node).coordinator.shut.contains(&group)
    }

    fn write(&self, jobs: impl IntoIterator<Item = Job>) {
        jobs.into_iter().for_each(|job| self.simulation().write(self.node, job));
    }

    fn is_log_full(&self) -> bool {
        false
    }

    fn send(&self, messages: impl IntoIterator<Item = (Envelope, Urgency)>) {
        for (envelope, urgency) in messages {
            self.simulation().send(self.node, envelope, urgency);
        }
    }

    fn incarnation(&self) -> IncarnationId {
        self.simulation().process(self.node).incarnation
    }

    fn frame_filter(&self) -> &FrameFilter {
        &self.frame_filter
    }

    fn send_snapshot(&self, group: GroupId, order: SnapshotOrder) {
        let mut simulation = self.simulation();
        let queueing = simulation.rng.duration(100..100 * MILLISECOND);
        simulation.later(self.node, queueing, Step::SendSnapshot(group, order));
    }

    fn spool(&self, tasks: impl IntoIterator<Item = (GroupId, SpoolTask)>) {
        for (group, task) in tasks {
            self.simulation().hand_to_spool(self.node, group, task);
        }
    }

    fn verify_soon(&self, group: GroupId) {
        self.simulation().verify_soon(self.node, group);
    }

    fn discard(&self, group: GroupId, copy: CopyId) {
        self.simulation().process(self.node).data.discard(group, copy);
    }
}
