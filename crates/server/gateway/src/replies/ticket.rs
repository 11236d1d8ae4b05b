//! The way back from the node to a client.

use crate::{
    admission::{Admission, Grant},
    replies::{answer::Answer, queue::ReplyQueue},
    shared::Shared,
};
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason};
use std::{fmt, sync::Arc, time::Instant};
use tokio::sync::oneshot;

/// The right, and the duty, to answer one request. Dropping it answers a write with
/// `OUTCOME_UNKNOWN`, and a read with `NOT_LEADER`.
pub struct Ticket(Option<Open>);

struct Open {
    shared: Arc<Shared>,
    grant: Grant,
    destination: Destination,
    tag: u64,
    writes: bool,
    arrived: Instant,
}

pub(crate) enum Destination {
    Pipeline(Arc<ReplyQueue>),
    Call(oneshot::Sender<Answer>),
}

impl Ticket {
    pub(crate) fn new(
        shared: Arc<Shared>,
        grant: Grant,
        request: &Request,
        arrived: Instant,
        destination: Destination,
    ) -> Ticket {
        let (tag, writes) = (request.tag, request.writes());
        Ticket(Some(Open { shared, grant, destination, tag, writes, arrived }))
    }

    /// Sets the reply's tag, sends it, and returns the request's credits. It never blocks, and may
    /// be called from any thread.
    pub fn reply(self, reply: Reply) {
        Ticket::reply_all([(self, reply)]);
    }

    /// Like [`Ticket::reply`] for each, but each stream's replies leave together. The tickets must
    /// all be of one gateway.
    pub fn reply_all(replies: impl IntoIterator<Item = (Ticket, Reply)>) {
        let open = |(mut ticket, reply): (Ticket, Reply)| {
            (ticket.0.take().expect("a ticket is open until it is consumed"), reply)
        };
        let replies: Vec<_> = replies.into_iter().map(open).collect();
        let Some(shared) = replies.first().map(|(open, _)| open.shared.clone()) else { return };
        let mut streams: Vec<(Arc<ReplyQueue>, Vec<Answer>)> = Vec::new();
        let mut calls = Vec::new();
        let (now, mut admission) = (Instant::now(), shared.admission.lock());
        for (open, reply) in replies {
            match open.close(reply, &mut admission, now) {
                (Destination::Call(caller), answer) => calls.push((caller, answer)),
                (Destination::Pipeline(queue), answer) => {
                    match streams.iter_mut().rfind(|(known, _)| Arc::ptr_eq(known, &queue)) {
                        Some((_, answers)) => answers.push(answer),
                        None => streams.push((queue, vec![answer])),
                    }
                }
            }
        }
        drop(admission);
        streams.into_iter().for_each(|(queue, answers)| queue.fulfil(answers));
        calls.into_iter().for_each(|(caller, answer)| _ = caller.send(answer));
    }

    /// Whether the request's call has ended, so that it must not be started.
    pub fn is_withdrawn(&self) -> bool {
        self.0.as_ref().is_some_and(|open| match &open.destination {
            Destination::Pipeline(queue) => queue.has_ended(),
            Destination::Call(caller) => caller.is_closed(),
        })
    }

    /// Whether the request's group had asked for much lately when it was let in.
    pub fn hot(&self) -> bool {
        self.0.as_ref().is_some_and(|open| open.grant.hot)
    }
}

impl Open {
    fn close(self, reply: Reply, admission: &mut Admission, now: Instant) -> (Destination, Answer) {
        let hot = self.grant.hot;
        let reason = reply.refusal().map(Refusal::reason);
        let ran = reason.is_none().then(|| now - self.arrived);
        let window = admission.release(self.grant, ran);

        let turned_away = matches!(reason, Some(Reason::NotLeader | Reason::Busy));
        let times = (!turned_away).then_some((self.arrived, now));
        let reply = Reply { tag: self.tag, ..reply };
        (self.destination, Answer { reply, hot, writes: self.writes, window, times })
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(open) = self.0.take() {
            let refusal = Refusal::unanswered(open.writes, "the node lost track of it");
            Ticket(Some(open)).reply(refusal.into());
        }
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_tuple("Ticket").field(&self.0.as_ref().map(|open| open.tag)).finish()
    }
}
