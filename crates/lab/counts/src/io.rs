//! The runtime crate's I/O, which counts what passes, and in which nothing goes wrong.

use crate::{
    agenda::{Micros, Step},
    coordinator::Ticket,
    node::{Node, Waiter, wait_for},
};
use quillmark_control::{Event, FrameFilter, View};
use quillmark_model::{CopyId, Data, Envelope, GroupId, IncarnationId, Moment, NodeId, Urgency};
use quillmark_proto::{Reply, reply::Outcome};
use quillmark_replica::{Applier, Budget, Input, SnapshotOrder, SpoolTask, Task};
use quillmark_runtime::{Io, Job, Mail, Payments};
use std::sync::Arc;

pub(crate) const LINK_TIME: Micros = 150;
/// Each node's takes a little longer than the last one's, so no two answers arrive together.
const SYNC_TIME: Micros = 1_000;
const SYNC_TIME_STEP: Micros = 200;

impl Node {
    pub(crate) fn later(&self, delay: Micros, node: NodeId, step: Step) {
        self.shared.agenda.add(self.shared.agenda.now() + delay, node, step);
    }
}

impl Io for Node {
    type Ticket = Ticket;
    type View = Arc<View>;

    fn now(&self) -> Moment {
        Moment(self.founder.now.0 + self.shared.agenda.now())
    }

    fn unix_micros(&self) -> u64 {
        self.founder.unix_micros + self.shared.agenda.now()
    }

    fn view(&self) -> Option<Arc<View>> {
        Some(self.founder.view.clone())
    }

    fn budget(&self) -> &Budget {
        &self.budget
    }

    fn is_hot(_: &Ticket) -> bool {
        false
    }

    fn is_withdrawn(_: &Ticket) -> bool {
        false
    }

    fn reply(&self, replies: impl IntoIterator<Item = (Ticket, Reply)>) {
        for (ticket, reply) in replies {
            let Some(caller) = ticket else {
                assert!(reply.outcome.is_some() && reply.refusal().is_none(), "{reply:?}");
                assert!(!matches!(reply.outcome, Some(Outcome::Aborted(_))), "{reply:?}");
                self.shared.count(|counts| counts.writes += 1);
                continue;
            };
            self.shared.uncounted(|| {
                let (node, token) = *caller;
                self.later(LINK_TIME, node, Step::Answer(token, reply.into()));
            });
        }
    }

    fn coordinate(&self, event: quillmark_transactions::Event<Waiter>) {
        self.tell_coordinator(event);
    }

    fn payments(&self) -> Option<&Payments<Ticket>> {
        Some(&self.coordinator.payments)
    }

    fn post(&self, mail: impl IntoIterator<Item = Mail<Input<Waiter>>>) -> u64 {
        for Mail { group, message, handling, .. } in mail {
            self.shared.uncounted(|| self.deliver(group, message, handling));
        }
        0
    }

    fn post_tasks(&self, mail: impl IntoIterator<Item = Mail<Task>>) {
        for Mail { group, message, handling, .. } in mail {
            self.shared.uncounted(|| {
                self.seats[group as usize].tasks.borrow_mut().push(message);
                self.later(wait_for(handling), self.id(), Step::Apply(group));
            });
        }
    }

    fn with_idle_applier(&self, group: GroupId, run: impl FnOnce(&mut Applier, &dyn Data)) {
        let seat = &self.seats[group as usize];
        if seat.tasks.borrow().is_empty() {
            run(&mut seat.applier.borrow_mut(), &self.store);
        }
    }

    fn write(&self, jobs: impl IntoIterator<Item = Job>) {
        for Job { then, .. } in jobs {
            self.shared.count(|counts| counts.log_writes += 1);
            self.shared.uncounted(|| {
                if self.unsynced.borrow().is_empty() {
                    let time = SYNC_TIME + SYNC_TIME_STEP * Micros::from(self.id());
                    self.later(time, self.id(), Step::EndSync);
                }
                self.unsynced.borrow_mut().push(then);
            });
        }
    }

    fn is_log_full(&self) -> bool {
        false
    }

    fn send(&self, messages: impl IntoIterator<Item = (Envelope, Urgency)>) {
        for (envelope, _) in messages {
            self.shared.count(|counts| counts.messages += 1);
            self.shared.uncounted(|| {
                let to = envelope.to.node();
                self.later(LINK_TIME, to, Step::Receive(self.id(), self.stamp(), vec![envelope]));
            });
        }
    }

    fn incarnation(&self) -> IncarnationId {
        self.founder.incarnation
    }

    fn frame_filter(&self) -> &FrameFilter {
        &self.founder.frame_filter
    }

    fn tell(&self, _: Event) {
        not_calm("the coordinator")
    }

    fn send_snapshot(&self, _: GroupId, _: SnapshotOrder) {
        not_calm("a snapshot")
    }

    fn spool(&self, _: impl IntoIterator<Item = (GroupId, SpoolTask)>) {
        not_calm("the spool")
    }

    fn verify_soon(&self, _: GroupId) {
        not_calm("a proof")
    }

    fn discard(&self, _: GroupId, _: CopyId) {
        not_calm("a second copy")
    }
}

pub(crate) fn not_calm(what: &str) {
    panic!("a calm write has needed {what}");
}
