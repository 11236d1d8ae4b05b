//! What the runtime crate needs from the process that runs it.

use crate::{Job, Payments, Waiter};
use quillmark_control::{Event, FrameFilter, View};
use quillmark_model::{
    CopyId, Data, Envelope, GroupId, IncarnationId, IncarnationStamp, Moment, Urgency,
};
use quillmark_proto::Reply;
use quillmark_replica::{Applier, Budget, Input, Path, SnapshotOrder, SpoolTask, Task};
use std::ops::Deref;

/// One node's clocks, queues and shared state.
///
/// No method may block. Those that take an iterator are given a whole batch, so that its items can
/// share one lock and one wake-up. What is queued for one group must stay in order.
pub trait Io {
    /// What it takes to answer a client.
    type Ticket;
    /// A hold on a published view.
    type View: Deref<Target = View>;

    /// The monotonic clock.
    fn now(&self) -> Moment;

    /// This machine's wall clock, right or wrong.
    fn unix_micros(&self) -> u64;

    /// Chooses among nodes of which nothing is known. Any number is safe, and one that varies is best.
    fn guess(&self) -> usize {
        0
    }

    /// Which code is to run Raft in the next turn.
    fn path(&self) -> Path {
        Path::Fast
    }

    /// The view that was last published. There is none until a map that admits this disk is durable.
    fn view(&self) -> Option<Self::View>;

    /// The limits that the node's replicas share.
    fn budget(&self) -> &Budget;

    /// Whether the client's group asks for so much work that it is being paced.
    fn is_hot(ticket: &Self::Ticket) -> bool;

    /// Whether the client's payment is part of a surge, and so gives way to other payments.
    fn is_surging(_ticket: &Self::Ticket) -> bool {
        false
    }

    /// Whether the client has cancelled its request.
    fn is_withdrawn(ticket: &Self::Ticket) -> bool;

    /// Answers clients.
    fn reply(&self, replies: impl IntoIterator<Item = (Self::Ticket, Reply)>);

    /// Puts inputs in replicas' mailboxes. Returns how many were shed.
    fn post(&self, mail: impl IntoIterator<Item = Mail<Input<Waiter<Self::Ticket>>>>) -> u64;

    /// Puts tasks in appliers' mailboxes.
    fn post_tasks(&self, mail: impl IntoIterator<Item = Mail<Task>>);

    /// Calls `run` with the group's applier and the state store, unless the applier has tasks or is in use.
    fn with_idle_applier(&self, group: GroupId, run: impl FnOnce(&mut Applier, &dyn Data));

    /// Queues an event for the control plane.
    fn tell(&self, event: Event);

    /// Queues an event for [the transaction coordinator](crate::transactions). A process without
    /// one must take no request that is for it.
    fn coordinate(&self, _event: quillmark_transactions::Event<Waiter<Self::Ticket>>) {
        unreachable!("this process takes part in no transaction");
    }

    /// What the node's threads share of standing prepares. Without it, every transaction goes to
    /// the transaction coordinator.
    fn payments(&self) -> Option<&Payments<Self::Ticket>> {
        None
    }

    /// Notes that a client's request may wait for other groups, so that its delay says nothing about this node.
    fn leave_untimed(_ticket: &mut Self::Ticket) {}

    /// Whether the transaction coordinator wants to see every write to `group`. It is asked for
    /// each, and may lag.
    fn is_shut(&self, _group: GroupId) -> bool {
        false
    }

    /// Queues jobs for the log, and calls [`synced`](crate::synced) once they are durable.
    fn write(&self, jobs: impl IntoIterator<Item = Job>);

    /// Whether the disk has fallen so far behind that followers should take no more entries.
    fn is_log_full(&self) -> bool;

    /// Sends messages to other nodes, where they reach [`receive`](crate::receive) or are lost.
    fn send(&self, messages: impl IntoIterator<Item = (Envelope, Urgency)>);

    /// This incarnation.
    fn incarnation(&self) -> IncarnationId;

    /// The control plane's frame filter.
    fn frame_filter(&self) -> &FrameFilter;

    /// What must go with any message or copy that has been handed over for sending by now.
    fn stamp(&self) -> IncarnationStamp {
        IncarnationStamp {
            incarnation: self.incarnation(),
            table_version: self.frame_filter().table_version(),
        }
    }

    /// Starts a transfer, by the steps in [`snapshots`](crate::snapshots).
    fn send_snapshot(&self, group: GroupId, order: SnapshotOrder);

    /// Queues tasks for the spool. Orders are carried out by the steps in [`spool`](crate::spool).
    fn spool(&self, tasks: impl IntoIterator<Item = (GroupId, SpoolTask)>);

    /// Has this node's copy verified soon, since it has differed from another. It may be called
    /// often.
    fn verify_soon(&self, group: GroupId);

    /// Gives up a received copy that was not needed.
    fn discard(&self, group: GroupId, copy: CopyId);
}

/// Something for a group's mailbox.
#[allow(missing_docs)]
pub struct Mail<M> {
    pub group: GroupId,
    pub message: M,
    /// Roughly its size in bytes, which counts against the group's turn.
    pub cost: u32,
    pub handling: Handling,
    /// Whether it is dropped at a full mailbox. If not, its sender bounds how much there can be.
    pub is_sheddable: bool,
}

/// How soon mail is to be read. Other mail for its group may have it read sooner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Handling {
    /// At once.
    Prompt,
    /// No client waits for it, so other groups' prompt mail goes first.
    Deferred,
    /// It is not worth a wake-up of its own, and may wait a little.
    Unhurried,
    /// No client waits for it, so it may wait for several milliseconds.
    Lazy,
    /// The same, and other mail is likely to follow it.
    Idle,
    /// It counts towards [`Replica::answers_needed`](quillmark_replica::Replica::answers_needed).
    Answer,
}

impl<M> Mail<M> {
    /// Prompt mail that costs next to nothing to read.
    pub(crate) fn signal(group: GroupId, message: M) -> Mail<M> {
        Mail { group, message, cost: 0, handling: Handling::Prompt, is_sheddable: false }
    }

    /// One that no client waits for, and that may come for many groups at once. It stays off the poller.
    pub(crate) fn chore(group: GroupId, message: M) -> Mail<M> {
        Mail { handling: Handling::Unhurried, ..Mail::signal(group, message) }
    }
}
