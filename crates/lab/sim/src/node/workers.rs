//! Each group's mailbox, and the turns that empty it.

use crate::{
    event_queue::MILLISECOND,
    oracle::AttemptId,
    simulation::Simulation,
    world::{EPOCH, Seat, Step, Ticket, Waiter},
};
use quillmark_model::{Data, GroupId, NodeId, Position, Stored};
use quillmark_proto::Request;
use quillmark_replica::{Effects, Input, Replica, Role};
use quillmark_runtime::{self as runtime, loading};
use std::{collections::VecDeque, mem};

impl Simulation {
    pub(crate) fn submit(
        &mut self,
        node: NodeId,
        group: GroupId,
        request: Request,
        attempt: AttemptId,
    ) {
        self.open_ticket(node, Ticket::Client(attempt));
        self.wire(node, |io| runtime::submit(io, [(group, request, Waiter::Client(attempt))]));
    }

    pub(crate) fn open_ticket(&mut self, node: NodeId, ticket: Ticket) {
        let now = self.event_queue.now();
        self.process(node).unanswered.insert(ticket, now);
    }

    pub(super) fn close_ticket(&mut self, node: NodeId, ticket: Ticket) {
        let was_open = self.process(node).unanswered.remove(&ticket).is_some();
        assert!(was_open, "{ticket:?} was answered twice");
    }

    pub(crate) fn post(&mut self, node: NodeId, group: GroupId, input: Input<Waiter>) {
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
        let now = self.event_queue.now();
        if self.seat(node, group).timer.take_if(|at| *at <= now).is_some() {
            self.wake(node, group);
        }
    }

    pub(super) fn take_turn(&mut self, node: NodeId, group: GroupId) {
        let (now, own) = self.clocks(node);
        let view = self.process(node).view.as_ref();
        let unix_micros = view.map_or(own, |view| {
            view.time_of_day().for_deadlines(now, quillmark_time::WallTime(own)).0
        });
        self.oracle.clocks.check(node, unix_micros, own, EPOCH + self.event_queue.now());
        self.check_ledger_time(node);
        let most_inputs = self.rng.pick(&[1, 3, usize::MAX, usize::MAX]);
        let mut effects = Box::new(Effects { committed: Some(Vec::new()), ..Effects::default() });
        mem::swap(&mut effects.spares, &mut self.process(node).spares);
        let seat = self.seat(node, group);
        let mut inputs: Vec<_> =
            seat.mailbox.drain(..most_inputs.min(seat.mailbox.len())).collect();
        let mut replica = mem::replace(&mut seat.replica, Replica::new(Stored::default()));
        let (before, incarnation) = (replica.status(), self.process(node).incarnation);
        for input in &inputs {
            if let Input::Request(request, _) = input {
                self.oracle.past.note_arrival((node, incarnation), group, request);
            }
        }
        let timer = self.wire(node, |io| {
            runtime::take_turn(io, group, &mut replica, &mut inputs, &mut effects)
        });
        assert!(replica.answers_needed() <= 1 || timer.is_some(), "an answer could wait for ever");
        let process = self.process(node);
        mem::swap(&mut effects.spares, &mut process.spares);
        let timer = timer.map(|at| process.time_of(at));
        let status = replica.status();
        let seat = self.seat(node, group);
        (seat.replica, seat.woken, seat.has_had_turn) = (replica, !seat.mailbox.is_empty(), true);
        let committed = effects.committed.take().expect("they were asked for");
        effects.tasks.iter().for_each(|(_, task)| seat.note_handed(task));
        seat.note_committed(&committed);

        if mem::replace(&mut seat.timer, timer) != timer
            && let Some(at) = timer
        {
            self.later(node, at.saturating_sub(self.event_queue.now()), Step::Timer(group));
        }
        if (before.role, before.term) != (status.role, status.term) {
            trace!(self, "node {node} group {} is now {status:?}", group as i64);
            self.process(node).budget.led_groups.set(group, status.role == Role::Leader);
        }
        if self.is_ghost(node) {
            return self.soon(node, Step::EndTurn(group, effects));
        }
        if self.oracle.follow_revival(group, status, &effects.writes, &committed) {
            self.counts.note("recover: groups that lost committed entries");
            self.surveys.clear();
        }
        if status.role == Role::Leader {
            self.oracle.leads(group, status, incarnation, &effects.writes, unix_micros);
            self.oracle.past.check((node, incarnation), &effects.writes);
            self.check_dates(node, &effects.writes);
        }
        self.oracle.handed(group, status.term, &committed);
        let data = mem::take(&mut self.process(node).data);
        self.oracle.applied(group, data.applied(group).map(|it| it.replica), &data);
        self.process(node).data = data;
        if !committed.is_empty() {
            self.oracle.maps.check_may_serve(group, node);
        }
        self.soon(node, Step::EndTurn(group, effects));
    }

    /// A worker passes its effects on only at the end of its batch.
    pub(super) fn end_turn(&mut self, node: NodeId, group: GroupId, mut effects: Effects<Waiter>) {
        effects.obstructed.iter().for_each(|_| self.counts.note("replicas: held up by a floor"));
        let has_served = effects.replies.iter().any(|(_, reply)| reply.refusal().is_none());
        if has_served && !self.is_ghost(node) {
            self.oracle.maps.check_may_serve(group, node);
        }
        self.wire(node, |io| runtime::flush(io, &mut effects));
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

    pub(super) fn load(&mut self, node: NodeId) {
        let on_disk: Vec<_> = self.process(node).unloaded.keys().copied().collect();
        let groups = self.wire(node, |io| loading::groups(io, node, on_disk.into_iter()));
        groups.iter().for_each(|&group| self.wake(node, group));
        self.process(node).loading = groups;
    }

    pub(super) fn measure(&mut self, node: NodeId, requester: NodeId, groups: Vec<GroupId>) {
        let process = self.process(node);
        if !process.loading.iter().all(|group| process.replicas[group].has_had_turn) {
            return self.later(node, MILLISECOND, Step::Measure(requester, groups));
        }
        let responder = self.mounted(node).expect("it runs");
        for &group in &groups {
            let replica = self.replica(node, group);
            let log = replica.and_then(|it| it.status().id.zip(it.summary()));
            if !self.is_ghost(node) && !self.is_ghost(requester) {
                self.oracle.answered(group, (requester, responder), log);
            }
        }
        self.wire(node, |io| {
            loading::measure(io, requester, groups, |group| {
                let mut simulation = io.simulation();
                let seat = simulation.process(node).replicas.get(&group)?;
                seat.has_had_turn.then(|| seat.replica.summary())?
            });
        });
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
            entrusted: Position::default(),
            knows_of_damage: false,
        })
    }
}
