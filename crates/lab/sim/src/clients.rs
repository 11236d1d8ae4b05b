//! Clients that follow redirects, resend, and sometimes ask the wrong node on purpose.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    oracle::{AttemptId, Deposit, Operation, OperationId},
    simulation::Simulation,
    world::{EPOCH, Event},
};
use quillmark_model::{GroupId, NodeId};
use quillmark_proto::{Reply, refusal::Reason, reply::Outcome};

const MAX_ATTEMPTS: u8 = 6;

impl Simulation {
    pub(crate) fn next_operation(&mut self) {
        if let Some(trade) = self.scenario.trade.clone() {
            return self.next_payments(&trade);
        }
        let group = self.rng.within(0..self.scenario.groups);
        let (count, padding) = match self.rng.within(0..100) {
            0 => (self.rng.within(20..60), 2_000),
            1..5 => (self.rng.within(2..20), 0),
            _ => (1, self.rng.pick(&[0, 0, 0, 300])),
        };
        for _ in 0..count {
            let deposit = self.rng.percent(60).then(|| Deposit {
                amount: self.rng.within(0..200) as i64 - 90,
                padding,
                has_id: self.rng.percent(85),
            });
            let patience = self.rng.duration(MILLISECOND..8 * SECOND);
            let patience = self.rng.pick(&[patience, 5 * SECOND]);
            let operation = self.begin_operation(group, deposit, patience);
            self.send_attempt(operation, group, 0);
            if deposit.is_some_and(|deposit| deposit.has_id) && self.rng.percent(15) {
                let delay = self.rng.duration(100..3 * SECOND);
                self.send_attempt(operation, group, delay);
            }
        }
    }

    pub(crate) fn begin_operation(
        &mut self,
        group: GroupId,
        deposit: Option<Deposit>,
        patience: Micros,
    ) -> OperationId {
        self.counts.note(if deposit.is_some() {
            "operations: writes"
        } else {
            "operations: reads"
        });
        let deadline = (EPOCH + self.event_queue.now() + patience)
            .saturating_add_signed(self.clients.clock_error);
        self.oracle.history.begin(Operation { group, deposit, deadline })
    }

    pub(crate) fn attempt(&mut self, operation: OperationId, node: NodeId) {
        let group = self.oracle.history.operation(operation).group;
        if self.running(node).is_none() || self.is_ghost(node) {
            self.clients.leaders.remove(&group);
            return self.retry(operation, 0);
        }
        let (attempt, request) = self.oracle.history.attempt(operation);
        trace!(self, "node {node} gets attempt {attempt} of {operation} for group {group}");
        if self.oracle.maps.are_all_removed(group, node) {
            self.clients.to_removed.insert(attempt);
        }
        self.submit(node, group, request, attempt);
    }

    pub(crate) fn answer_client(&mut self, node: NodeId, attempt: AttemptId, reply: Reply) {
        if let Some(caller) = self.payments.tickets.remove(&attempt) {
            return self.answer_caller(node, caller, reply);
        }
        let id = self.oracle.history.operation_of(attempt);
        let Operation { group, deposit, .. } = self.oracle.history.operation(id);
        let reason = reply.refusal().map(|refusal| refusal.reason());
        trace!(self, "node {node} answers attempt {attempt}: {reason:?} version {}", reply.version);
        self.oracle.history.answered(attempt, &reply);
        self.counts.note(match reason {
            None => "replies: done or aborted",
            Some(Reason::Busy) => "replies: busy",
            Some(Reason::Expired) => "replies: expired",
            Some(Reason::NotLeader) => "replies: not leader",
            Some(Reason::OutcomeUnknown) => "replies: outcome unknown",
            Some(other) => panic!("a valid request was refused as {other:?}"),
        });
        let Some(Outcome::Refusal(refusal)) = reply.outcome else {
            // Not even by a twin that has yet to hear of the removal.
            assert!(
                !(self.clients.to_removed.contains(&attempt)
                    && self.oracle.maps.are_all_removed(group, node)),
                "node {node} served a request that came after its removal from group {group}"
            );
            self.clients.leaders.insert(group, node);
            return;
        };
        if !refusal.fresh_id.is_empty()
            && let Some(successor) = self.oracle.history.renew(id, refusal.fresh_id.clone())
        {
            self.counts.note("operations: writes under fresh ids");
            // Two copies, of which only one may run.
            [node, 0].into_iter().for_each(|hint| self.retry(successor, hint));
        }
        let may_resend = match refusal.reason() {
            Reason::OutcomeUnknown => deposit.is_some_and(|deposit| deposit.has_id),
            reason => reason != Reason::Expired,
        };
        if may_resend {
            self.retry(id, refusal.leader);
        }
    }

    fn retry(&mut self, operation: OperationId, hint: NodeId) {
        let attempts = self.clients.attempts.entry(operation).or_default();
        *attempts = attempts.saturating_add(1);
        if *attempts < MAX_ATTEMPTS && self.is_raging() {
            let node = if hint == 0 { self.any_node() } else { hint };
            let delay = self.rng.duration(200..500 * MILLISECOND);
            self.event_queue.after(delay, Event::Attempt(operation, node));
        }
    }

    fn send_attempt(&mut self, operation: OperationId, group: GroupId, delay: Micros) {
        let known = self.clients.leaders.get(&group).copied().filter(|_| self.rng.percent(75));
        let node = known.unwrap_or_else(|| self.any_node());
        self.event_queue
            .after(delay + self.rng.within(0..MILLISECOND), Event::Attempt(operation, node));
    }
}
