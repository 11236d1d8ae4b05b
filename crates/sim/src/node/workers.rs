//! Each group's mailbox, and the turns that empty it.

use super::{Step, log::Then};
use crate::{
    agenda::{MILLISECOND, Micros},
    disk::Write,
    oracle::AttemptId,
    simulation::Simulation,
};
use quillmark_coordinator::Event;
use quillmark_model::{GroupId, NodeId, World};
use quillmark_proto::{Refusal, Reply, Request};
use quillmark_replica::{Effects, Input, LogWrite, Replica, Role, Turn, redirect};
use std::{collections::VecDeque, mem};

/// Whoever waits for an answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Ticket {
    Client(AttemptId),
    Coordinator(u64),
    Operator(u64),
}

pub(crate) struct Seat {
    pub(crate) replica: Replica<Ticket>,
    mailbox: VecDeque<Input<Ticket>>,
    pub(crate) timer: Option<Micros>,
    /// Whether a turn is due or under way.
    scheduled: bool,
    /// Whether it has been woken since its last turn began.
    woken: bool,
    has_had_turn: bool,
}

impl Simulation {
    pub(crate) fn submit(
        &mut self,
        node: NodeId,
        group: GroupId,
        request: Request,
        ticket: Ticket,
    ) {
        self.open_ticket(node, ticket);
        match self.process(node).view.clone() {
            Some(view) if view.own_replica(group).is_some() => {
                self.post(node, group, Input::Request(Box::new(request), ticket));
            }
            Some(view) => self.reply(node, ticket, redirect(&*view, group).into()),
            None => self.reply(node, ticket, Refusal::not_leader(0).into()),
        }
    }

    pub(crate) fn open_ticket(&mut self, node: NodeId, ticket: Ticket) {
        let now = self.agenda.now();
        self.process(node).unanswered.insert(ticket, now);
    }

    pub(super) fn close_ticket(&mut self, node: NodeId, ticket: Ticket) {
        let was_open = self.process(node).unanswered.remove(&ticket).is_some();
        assert!(was_open, "{ticket:?} was answered twice");
    }

    pub(super) fn reply(&mut self, node: NodeId, ticket: Ticket, reply: Reply) {
        self.close_ticket(node, ticket);
        match ticket {
            Ticket::Client(attempt) => self.answer_client(node, attempt, reply),
            Ticket::Coordinator(token) => self.tell(node, Event::DirectoryReply { token, reply }),
            Ticket::Operator(_) => unreachable!("commands go to the coordinator"),
        }
    }

    pub(crate) fn post(&mut self, node: NodeId, group: GroupId, input: Input<Ticket>) {
        self.seat(node, group).mailbox.push_back(input);
        self.wake(node, group);
    }

    pub(super) fn wake(&mut self, node: NodeId, group: GroupId) {
        let seat = self.seat(node, group);
        seat.woken = true;
        if !mem::replace(&mut seat.scheduled, true) {
            self.soon(node, Step::Turn(group));
        }
    }

    pub(super) fn ring(&mut self, node: NodeId, group: GroupId) {
        let now = self.agenda.now();
        if self.seat(node, group).timer.take_if(|at| *at <= now).is_some() {
            self.wake(node, group);
        }
    }

    pub(super) fn take_turn(&mut self, node: NodeId, group: GroupId) {
        let (now, unix_micros) = self.clocks(node);
        let most_inputs = self.dice.pick(&[1, 3, usize::MAX, usize::MAX]);
        let mut effects = Box::<Effects<Ticket>>::default();
        let process = self.process(node);
        let view = process.view.clone().expect("no replica has a turn before there is a map");
        let seat = process.replicas.get_mut(&group).expect("it was woken");
        let (world, budget) = (&*view, &process.budget);
        let mut turn = Turn { group, now, unix_micros, world, budget, effects: &mut effects };
        let before = seat.replica.status();
        let inputs = seat.mailbox.drain(..most_inputs.min(seat.mailbox.len()));
        let timer = seat.replica.turn(inputs, &mut turn).map(|at| process.started_at + at.0);
        let (status, boot) = (seat.replica.status(), process.boot);
        (seat.woken, seat.has_had_turn) = (!seat.mailbox.is_empty(), true);

        if mem::replace(&mut seat.timer, timer) != timer
            && let Some(at) = timer
        {
            self.later(node, at.saturating_sub(self.agenda.now()), Step::Timer(group));
        }
        if (before.role, before.term) != (status.role, status.term) {
            trace!(self, "node {node} group {} is now {status:?}", group as i64);
        }
        if status.role == Role::Leader {
            self.oracle.leads(group, status.term, boot, &effects.writes, unix_micros);
        }
        self.oracle.handed(&effects.tasks);
        self.soon(node, Step::EndTurn(group, effects));
    }

    /// A worker passes its effects on only at the end of its batch.
    pub(super) fn end_turn(&mut self, node: NodeId, group: GroupId, effects: Effects<Ticket>) {
        for LogWrite { group, record, urgency, then_send } in effects.writes {
            self.write(
                node,
                Write::Record(group, record),
                urgency,
                Then::Replica(group, then_send),
            );
        }
        for (envelope, urgency) in effects.messages {
            self.send(node, envelope, urgency);
        }
        for (group, task) in effects.tasks {
            self.hand_to_applier(node, group, task);
        }
        for (ticket, reply) in effects.replies {
            self.reply(node, ticket, reply);
        }
        for (group, epoch) in effects.sealed {
            self.tell(node, Event::Sealed { group, epoch });
        }
        for group in effects.obstructed {
            self.counts.note("replicas: held up by a floor");
            self.tell(node, Event::Obstructed(group));
        }
        for (group, copy) in effects.discarded {
            self.process(node).data.discard(group, copy);
        }
        if effects.elections > 0 {
            self.counts.add("replicas: elections", effects.elections);
            self.counts.add("replicas: handovers", effects.handovers);
        }
        let seat = self.seat(node, group);
        seat.scheduled = false;
        if seat.woken {
            self.wake(node, group);
        }
    }

    /// Waits, as the node does, until every replica that was on the disk has had its first turn.
    pub(super) fn measure(&mut self, node: NodeId, asker: NodeId, groups: Vec<GroupId>) {
        let replicas = &self.process(node).replicas;
        let seats = groups.iter().filter_map(|&group| Some((group, replicas.get(&group)?)));
        if !seats.clone().all(|(_, seat)| seat.has_had_turn) {
            return self.later(node, MILLISECOND, Step::Measure(asker, groups));
        }
        let floors =
            seats.filter_map(|(group, seat)| Some((group, seat.replica.floor()?))).collect();
        self.tell(node, Event::Measured { asker, floors });
    }

    fn seat(&mut self, node: NodeId, group: GroupId) -> &mut Seat {
        let process = self.process(node);
        process.replicas.entry(group).or_insert_with(|| Seat {
            replica: Replica::new(process.unloaded.remove(&group).unwrap_or_default()),
            mailbox: VecDeque::new(),
            timer: None,
            scheduled: false,
            woken: false,
            has_had_turn: false,
        })
    }
}
