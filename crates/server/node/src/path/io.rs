//! The runtime crate's I/O, done with real clocks, queues, sockets and files.

use super::{Awaited, Waiter, output};
use crate::{
    Node, coordinator,
    snapshots::{self, Order},
};
use arc_swap::Guard;
use quillmark_control::{Event, FrameFilter, View};
use quillmark_gateway::Ticket;
use quillmark_model::{Body, CopyId, Data, Envelope, GroupId, IncarnationId, Moment, Urgency};
use quillmark_proto::Reply;
use quillmark_replica::{Applier, Budget, Input, SnapshotOrder, SpoolTask, Task};
use quillmark_runtime::{Handling, Io, Job, Mail, Payments, Write};
use quillmark_scheduler::{MailPriority, Router};
use quillmark_store as store;
use quillmark_transactions::Event as Managed;
use quillmark_transport::LaneSet;
use smallvec::SmallVec;
use std::{ops::Deref, sync::Arc};

/// About as many lines of memory as a processor can fetch at once.
const PREFETCHED_MAIL: usize = 16;

/// Beyond this the disk is not keeping up, and leaders must resend once it is.
const LOG_QUEUE_BYTES: usize = 64 << 20;

/// Holds the view without touching its reference count, which all threads would contend for.
pub(crate) struct ViewGuard(Guard<Option<Arc<View>>>);

impl Deref for ViewGuard {
    type Target = View;

    fn deref(&self) -> &View {
        self.0.as_deref().expect("only a published view is held")
    }
}

impl Io for Node {
    type Ticket = Ticket;
    type View = ViewGuard;

    fn now(&self) -> Moment {
        self.clock.now()
    }

    fn unix_micros(&self) -> u64 {
        quillmark_proto::unix_micros()
    }

    fn guess(&self) -> usize {
        rand::random::<u16>().into()
    }

    fn view(&self) -> Option<ViewGuard> {
        let view = self.view.load();
        view.is_some().then_some(ViewGuard(view))
    }

    fn budget(&self) -> &Budget {
        &self.budget
    }

    fn is_hot(ticket: &Ticket) -> bool {
        ticket.hot()
    }

    fn is_surging(ticket: &Ticket) -> bool {
        ticket.is_surging()
    }

    fn is_withdrawn(ticket: &Ticket) -> bool {
        ticket.is_withdrawn()
    }

    fn reply(&self, replies: impl IntoIterator<Item = (Ticket, Reply)>) {
        Ticket::reply_all(replies);
    }

    fn post(&self, mail: impl IntoIterator<Item = Mail<Input<Waiter>>>) -> u64 {
        deliver(&self.replicas, mail)
    }

    fn post_tasks(&self, mail: impl IntoIterator<Item = Mail<Task>>) {
        deliver(&self.appliers, mail);
    }

    fn with_idle_applier(&self, group: GroupId, run: impl FnOnce(&mut Applier, &dyn Data)) {
        self.appliers.with_idle(group, |applier| run(applier, &self.state));
    }

    fn tell(&self, event: Event) {
        self.control.tell(event);
    }

    fn coordinate(&self, mut event: Managed<Waiter>) {
        if let Managed::Request { ticket, .. } | Managed::Held { ticket, .. } = &mut event
            && let Waiter::Client(ticket) = ticket
        {
            ticket.leave_untimed();
            ticket.trace().note_coordination();
        }
        self.coordinator.post(coordinator::Mail::Event(event));
    }

    fn payments(&self) -> Option<&Payments<Ticket>> {
        Some(&self.payments)
    }

    fn leave_untimed(ticket: &mut Ticket) {
        ticket.leave_untimed();
    }

    fn is_shut(&self, group: GroupId) -> bool {
        self.coordinator.is_shut(group)
    }

    fn write(&self, jobs: impl IntoIterator<Item = Job>) {
        let mut lanes = LaneSet::default();
        let for_store = |Job { write, urgency, then }| {
            let write = match write {
                Write::Record(group, record) => store::Write::Record(group, record),
                Write::Values(values) => store::Write::Values(values),
            };
            let then = Awaited::pin(self, then);
            lanes.insert(then.lane());
            store::Job { write, urgency, then }
        };
        self.log.queue(jobs.into_iter().map(for_store));
        lanes.for_each(|lane| self.lanes.port(lane).ring_for_output());
    }

    fn is_log_full(&self) -> bool {
        self.log.queued_bytes() > LOG_QUEUE_BYTES
    }

    fn send(&self, messages: impl IntoIterator<Item = (Envelope, Urgency)>) {
        let with_lane = |(envelope, urgency): (Envelope, Urgency)| {
            let lane = match &envelope.body {
                // The answer returns to this lane, which then proposes the payments. No group's lane could do that for all.
                Body::Announce(it) => {
                    self.replicas.nearest_lane(it.groups.first().copied().unwrap_or(0))
                }
                Body::Announced { serial, .. } => self.replicas.nearest_lane(*serial),
                _ => self.replicas.lane_of(envelope.group),
            };
            (envelope, urgency, lane)
        };
        output::note_queued(self, self.transport.queue(messages.into_iter().map(with_lane)));
    }

    fn incarnation(&self) -> IncarnationId {
        self.incarnation
    }

    fn frame_filter(&self) -> &FrameFilter {
        &self.frame_filter
    }

    fn send_snapshot(&self, group: GroupId, order: SnapshotOrder) {
        snapshots::send(self, group, Order::Snapshot(order));
    }

    fn spool(&self, tasks: impl IntoIterator<Item = (GroupId, SpoolTask)>) {
        for (group, task) in tasks {
            match task {
                SpoolTask::Keep(excerpt) => self.spool.keep(group, excerpt),
                SpoolTask::Release => self.spool.release(group),
                SpoolTask::Send(order) => snapshots::send(self, group, Order::Entries(order)),
            }
        }
    }

    fn verify_soon(&self, group: GroupId) {
        self.copies.verify_soon(group);
    }

    fn discard(&self, group: GroupId, copy: CopyId) {
        self.snapshots.discard(&self.state, group, copy);
    }
}

/// Returns how much was shed.
fn deliver<S, M: Send>(router: &Router<S, M>, mail: impl IntoIterator<Item = Mail<M>>) -> u64 {
    let (mut delivery, mut shed) = (router.delivery(), 0);
    let (mut mail, mut chunk) = (mail.into_iter().fuse(), SmallVec::<[_; PREFETCHED_MAIL]>::new());
    loop {
        chunk.extend(mail.by_ref().take(PREFETCHED_MAIL));
        if chunk.is_empty() {
            return shed;
        }
        router.prefetch(chunk.iter().map(|mail| mail.group));
        for Mail { group, message, cost, handling, is_sheddable } in chunk.drain(..) {
            let priority = match handling {
                Handling::Prompt => MailPriority::Prompt,
                Handling::Deferred => MailPriority::Deferred,
                Handling::Unhurried => MailPriority::Unhurried,
                Handling::Lazy => MailPriority::Lazy,
                Handling::Idle => MailPriority::Idle,
                Handling::Answer => MailPriority::Answer,
            };
            if is_sheddable {
                shed += u64::from(delivery.try_send(group, message, cost, priority).is_err());
            } else {
                delivery.send(group, message, cost, priority);
            }
        }
    }
}
