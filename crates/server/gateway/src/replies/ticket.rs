//! The way back from the node to a client.

use crate::{
    admission::Grant,
    replies::{answer::Answer, queue::ReplyQueue},
    shared::Shared,
};
use quillmark_proto::{Refusal, Reply, refusal::Reason};
use quillmark_recorder::{Kind, Trace};
use smallvec::SmallVec;
use std::{cell::Cell, fmt, iter, sync::Arc, task::Waker, time::Instant};
use tokio::sync::oneshot;

/// A thread keeps room for so many replies between its calls of [`Ticket::reply_all`].
const KEPT_REPLIES: usize = 512;

thread_local! {
    static ROOM: Cell<Vec<Closing>> = const { Cell::new(Vec::new()) };
}

/// The right, and the duty, to answer one request. Dropping it answers a write with
/// `OUTCOME_UNKNOWN`, and a read with `NOT_LEADER`.
pub struct Ticket(Option<Open>);

pub(crate) struct Open {
    pub(crate) grant: Grant,
    pub(crate) destination: Destination,
    pub(crate) tag: u64,
    pub(crate) writes: bool,
    /// See [`Ticket::leave_untimed`].
    pub(crate) is_timed: bool,
    /// See [`Ticket::note_bulk_waiting`].
    pub(crate) is_paced: bool,
    pub(crate) trace: Trace,
}

pub(crate) enum Destination {
    Pipeline(Arc<ReplyQueue>),
    Call(Arc<Shared>, oneshot::Sender<Answer>),
}

struct Closing {
    grant: Option<Grant>,
    destination: Destination,
    answer: Answer,
}

impl Ticket {
    pub(crate) fn new(open: Open) -> Ticket {
        Ticket(Some(open))
    }

    /// Must be called before any of `count` new tickets with this one's destination is answered.
    pub(crate) fn expect_replies(&self, count: usize) {
        if let Some(Open { destination: Destination::Pipeline(queue), .. }) = &self.0 {
            queue.expect_replies(count);
        }
    }

    /// Sets the reply's tag, sends it, and returns the request's credits. It never blocks, and may
    /// be called from any thread.
    pub fn reply(self, reply: Reply) {
        Ticket::reply_all([(self, reply)]);
    }

    /// Like [`Ticket::reply`] for each, but each stream's replies leave together. The tickets must
    /// all be of one gateway.
    pub fn reply_all(replies: impl IntoIterator<Item = (Ticket, Reply)>) {
        let mut replies = replies.into_iter().peekable();
        if replies.peek().is_none() {
            return;
        }
        // They are gathered first, since the iterator may itself drop tickets.
        let (mut closing, now) = (ROOM.take(), Instant::now());
        closing.extend(replies.map(|(mut ticket, reply)| {
            ticket.0.take().expect("a ticket is open until it is consumed").close(reply, now)
        }));
        deliver(&mut closing, now);
        closing.shrink_to(KEPT_REPLIES);
        ROOM.set(closing);
    }

    /// Whether the request's call has ended, so that it must not be started.
    pub fn is_withdrawn(&self) -> bool {
        self.0.as_ref().is_some_and(|open| match &open.destination {
            Destination::Pipeline(queue) => queue.has_ended(),
            Destination::Call(_, caller) => caller.is_closed(),
        })
    }

    /// Notes that the request may wait for other groups. How long it takes then says nothing about this node,
    /// so neither admission nor the histograms, and by them the background throttle, will hear of
    /// it. The flight recorder and the histogram of payments still do.
    pub fn leave_untimed(&mut self) {
        self.0.iter_mut().for_each(|open| open.is_timed = false);
    }

    /// Notes that the node's writes of `bytes` or more are waiting for their pace. If this is one, the
    /// histograms count it as hot, or the background throttle would take its wait for harm to quiet requests.
    pub fn note_bulk_waiting(&mut self, bytes: usize) {
        if let Some(open) = &mut self.0 {
            open.is_paced = open.writes && open.grant.charge as usize >= bytes;
        }
    }

    /// The request's times, for the flight recorder.
    pub fn trace(&mut self) -> &mut Trace {
        &mut self.0.as_mut().expect("a ticket is open until it is consumed").trace
    }

    /// Whether the request's group had asked for much lately when it was let in.
    pub fn hot(&self) -> bool {
        self.0.as_ref().is_some_and(|open| open.grant.hot)
    }

    /// Whether it is a payment, and those like it had a long queue in the node when it was let in.
    pub fn is_surging(&self) -> bool {
        self.0.as_ref().is_some_and(|open| open.grant.is_surging)
    }
}

/// Returns the credits under one lock, and takes a stream's lock once for each run of its replies.
fn deliver(closing: &mut Vec<Closing>, now: Instant) {
    let shared = match &closing[0].destination {
        Destination::Pipeline(queue) => queue.shared.clone(),
        Destination::Call(shared, _) => shared.clone(),
    };
    let mut admission = shared.admission.lock();
    for Closing { grant, answer, .. } in closing.iter_mut() {
        // One that ran out of time is the slowest sample of all, and must not pass for spare room.
        let is_late =
            |it: &Refusal| matches!(it.reason(), Reason::Expired | Reason::OutcomeUnknown);
        let counts = answer.reply.refusal().is_none_or(|it| !answer.hot && is_late(it));
        let ran = answer.times.filter(|_| counts);
        let grant = grant.take().expect("credits are returned once");
        if let Some(arrived) = answer.payment_arrived.filter(|_| counts && !answer.hot) {
            admission.observe_payment(now - arrived);
        }
        answer.window = admission.release(grant, ran.map(|(arrived, now)| now - arrived));
    }
    drop(admission);
    let answers = closing.iter().map(|it| &it.answer);
    shared.counters.paid(answers.filter(|it| it.payment_arrived.is_some()).map(|it| &it.reply));
    // The slowest may never leave, since their clients have given up.
    closing.iter_mut().for_each(|it| it.answer.note_if_slow(&shared.telemetry.recorder, now));
    let (mut rest, mut senders) = (closing.drain(..), SmallVec::<[Waker; 16]>::new());
    while let Some(Closing { destination, answer, .. }) = rest.next() {
        match destination {
            Destination::Call(_, caller) => _ = caller.send(answer),
            Destination::Pipeline(queue) => {
                let count = rest.as_slice().iter().take_while(|it| it.is_for(&queue)).count();
                let more = rest.by_ref().take(count).map(|it| it.answer);
                senders.extend(queue.fulfil(iter::once(answer).chain(more)));
            }
        }
    }
    senders.into_iter().for_each(Waker::wake);
}

impl Closing {
    fn is_for(&self, queue: &Arc<ReplyQueue>) -> bool {
        matches!(&self.destination, Destination::Pipeline(own) if Arc::ptr_eq(own, queue))
    }
}

impl Open {
    fn close(self, reply: Reply, now: Instant) -> Closing {
        let Open { grant, destination, tag, writes, is_timed, is_paced, mut trace } = self;
        let reason = reply.refusal().map(Refusal::reason);
        let turned_away = matches!(reason, Some(Reason::NotLeader | Reason::Busy));
        let arrived = (!turned_away).then_some(trace.arrived());
        let times = arrived.filter(|_| is_timed).map(|arrived| (arrived, now));
        let payment_arrived = arrived.filter(|_| trace.kind() == Kind::Payment);
        trace.note_answer(now);
        let (hot, trace) = (grant.hot, Some(trace));
        let reply = Reply { tag, ..reply };
        let answer =
            Answer { reply, hot, is_paced, writes, window: None, times, payment_arrived, trace };
        Closing { grant: Some(grant), destination, answer }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(open) = self.0.take() {
            let refusal = Refusal::unanswered(open.writes, "the node lost track of it");
            let now = Instant::now();
            deliver(&mut vec![open.close(refusal.into(), now)], now);
        }
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_tuple("Ticket").field(&self.0.as_ref().map(|open| open.tag)).finish()
    }
}
