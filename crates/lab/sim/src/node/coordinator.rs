//! The thread of the transaction coordinator, and the client by which its steps reach other groups.

use super::io::Host;
use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{CallId, Caller, Event, Packet, Step, StepCall, Waiter},
};
use quillmark_ledger::{Answer, Attempt, Demand, LookupResult};
use quillmark_model::{GroupId, NodeId};
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason};
use quillmark_replica::Role;
use quillmark_runtime::transactions::{CoordinatorIo, take_turn};
use quillmark_transactions::{
    Event as Managed, LATE_AFTER, Token, TransactionCoordinator, standing::addressee,
};
use std::{mem, time::Duration};

impl CoordinatorIo for &Host<'_> {
    fn call(&mut self, group: GroupId, step: Request, token: Token, timeout: Duration) {
        let incarnation = self.simulation().process(self.node).incarnation;
        let call = StepCall {
            incarnation,
            token,
            group,
            step,
            is_redirected: false,
            pause: 2 * MILLISECOND,
        };
        self.simulation().begin_call(self.node, call, timeout.as_micros() as Micros);
    }

    fn set_shut(&mut self, group: GroupId, is_shut: bool) {
        let mut simulation = self.simulation();
        simulation.counts.add("payments: gates shut for a reader", is_shut.into());
        let shut = &mut simulation.process(self.node).coordinator.shut;
        _ = if is_shut { shut.insert(group) } else { shut.remove(&group) };
    }

    /// The operator undoes it.
    fn note_doubt(&mut self, group: GroupId, attempt: Attempt) {
        self.simulation().counts.note("recover: intents in doubt");
        self.simulation().oracle.books.undone.insert(attempt);
        let step = quillmark_ledger::Step::Resolve(attempt, None).to_request("-".into());
        quillmark_runtime::submit(*self, [(group, step, Waiter::Local(Box::new(drop)))]);
    }
}

impl Simulation {
    pub(super) fn tell_coordinator(&mut self, node: NodeId, event: Managed<Waiter>) {
        if matches!(event, Managed::Held { .. }) {
            self.counts.note("payments: plain requests held");
        }
        let events = &mut self.process(node).coordinator.events;
        events.push(event);
        if events.len() == 1 {
            self.soon(node, Step::Manage);
        }
    }

    pub(super) fn coordinate(&mut self, node: NodeId) {
        let now = self.event_queue.now();
        let seat = &mut self.process(node).coordinator;
        let events = mem::take(&mut seat.events);
        if seat.timer.take_if(|at| *at <= now).is_none() && events.is_empty() {
            return;
        }
        let mut coordinator =
            mem::replace(&mut seat.coordinator, TransactionCoordinator::new(0, <_>::default()));
        let stretch = self.scenario.trade.as_ref().map_or(1, |it| it.stretch);
        coordinator.set_patience(LATE_AFTER * stretch as u32);
        let timer = self.wire(node, |mut io| take_turn(io, &mut io, &mut coordinator, events));
        let process = self.process(node);
        let timer = timer.map(|at| process.time_of(at));
        process.coordinator.coordinator = coordinator;
        if mem::replace(&mut process.coordinator.timer, timer) != timer
            && let Some(at) = timer
        {
            self.later(node, at.saturating_sub(now), Step::Manage);
        }
    }

    fn begin_call(&mut self, node: NodeId, call: StepCall, timeout: Micros) {
        self.payments.issued += 1;
        let id = self.payments.issued;
        trace!(
            self,
            "node {node} makes call {id} to group {}: {:?}",
            call.group,
            quillmark_ledger::Step::of(&call.step)
        );
        self.payments.calls.insert(id, call);
        let stretch = self.scenario.trade.as_ref().map_or(1, |it| it.stretch);
        self.later(node, timeout * stretch, Step::GiveUp(id));
        self.dial(node, id, None);
    }

    /// Sends a step to `hint`. Without one, it guesses, and does so again after a while.
    pub(super) fn dial(&mut self, node: NodeId, id: CallId, hint: Option<NodeId>) {
        let Some(StepCall { group, step, is_redirected, .. }) = self.payments.calls.get_mut(&id)
        else {
            return;
        };
        *is_redirected &= hint.is_none();
        let (group, packet) = (*group, Packet::Step(id, *group, Box::new(step.clone())));
        // Outside storms a node does not look elsewhere for a group that it leads.
        let leads = self.status(node, group).is_some_and(|it| it.role == Role::Leader);
        let own = (leads && !self.is_raging()).then_some(node);
        let to = addressee(group).or(hint).or(own).unwrap_or_else(|| self.guess_leader(group));
        self.carry(node, to, packet);
        if hint.is_none() {
            let silence = self.rng.within(100 * MILLISECOND..400 * MILLISECOND);
            self.later(node, silence, Step::Dial(id, None));
        }
    }

    /// Nobody awaits its reply.
    pub(crate) fn submit_for_operator(
        &mut self,
        node: NodeId,
        group: GroupId,
        step: &quillmark_ledger::Step,
    ) {
        if self.takes_calls(node) {
            let request = (group, step.to_request("-".into()), Waiter::Local(Box::new(drop)));
            self.wire(node, |io| quillmark_runtime::submit(io, [request]));
        }
    }

    pub(crate) fn receive_step(
        &mut self,
        from: NodeId,
        to: NodeId,
        id: CallId,
        group: GroupId,
        step: Request,
    ) {
        let ticket = self.issue_ticket(Caller::Node(from, id));
        self.submit(to, group, step, ticket);
    }

    pub(crate) fn receive_reply(&mut self, node: NodeId, id: CallId, reply: Reply) {
        let incarnation = self.process(node).incarnation;
        let Some(call) =
            self.payments.calls.get_mut(&id).filter(|it| it.incarnation == incarnation)
        else {
            return;
        };
        let is_astray =
            |it: &&Refusal| matches!(it.reason(), Reason::NotLeader | Reason::OutcomeUnknown);
        let Some(&Refusal { leader, .. }) = reply.refusal().filter(is_astray) else {
            return self.end_call(node, id, reply);
        };
        if !mem::replace(&mut call.is_redirected, true) {
            call.pause = SECOND.min(2 * call.pause);
            let pause = self.rng.within(call.pause..2 * call.pause);
            let hint = if leader == 0 { self.any_node() } else { leader };
            self.later(node, pause, Step::Dial(id, Some(hint)));
        }
    }

    pub(super) fn give_up(&mut self, node: NodeId, id: CallId) {
        self.end_call(node, id, Refusal::unanswered(true, "").into());
    }

    fn end_call(&mut self, node: NodeId, id: CallId, reply: Reply) {
        if let Some(StepCall { token, step, .. }) = self.payments.calls.remove(&id) {
            let is_sift = matches!(
                quillmark_ledger::Step::of(&step),
                Some(quillmark_ledger::Step::FilterGroups(..))
            );
            trace!(self, "call {id} ends: {:?} {:?}", Answer::of(&reply), reply.refusal());
            if let Some(quillmark_ledger::Step::Resume { mark: Some(_), .. }) =
                quillmark_ledger::Step::of(&step)
            {
                self.counts.note("standing: pauses for a read");
            }
            match Answer::of(&reply) {
                Some(Answer::LookupResult(LookupResult::Found(_))) => {
                    self.counts.note("recover: commits traced")
                }
                Some(Answer::Payers(_)) if is_sift => self.counts.note("standing: pages sifted"),
                Some(Answer::Payers(_)) => {
                    self.counts.note("standing: payers named by a neighbour")
                }
                Some(Answer::Standing(_, Demand::End)) => {
                    self.counts.note("standing: ends demanded")
                }
                Some(Answer::Credits(credits, _)) if !credits.is_empty() => {
                    self.counts.note(match token.is_for_holder() {
                        true => "standing: credits found after an unknown outcome",
                        false => "standing: credits found by a recovery",
                    })
                }
                _ => {}
            }
            self.tell_coordinator(node, Managed::Reply { token, reply });
        }
    }

    /// Between client ports, which any two nodes can reach. In a storm these have mishaps of their own.
    pub(crate) fn carry(&mut self, from: NodeId, to: NodeId, packet: Packet) {
        let trade = self.scenario.trade.as_ref().filter(|_| self.is_raging());
        let mishaps = trade.map_or(0, |it| it.mishaps);
        let is_withheld = self.network.filters.iter().any(|it| it(from, to, &packet));
        // A step for the node's own replica never leaves its process.
        if is_withheld || from != to && self.is_severed(from, to) || self.is_ghost(from) {
            return;
        }
        let now = self.event_queue.now();
        let [first, second] = self.network.journeys((from, to), &packet, now, &mut self.rng);
        let first = first.filter(|_| !self.rng.percent(mishaps));
        let late =
            self.rng.percent(mishaps).then(|| self.rng.duration(8 * MILLISECOND..2 * SECOND));
        for delay in [first, second.or(late)].into_iter().flatten() {
            self.event_queue.after(delay, Event::Arrival { from, to, packet: packet.clone() });
        }
    }
}
