//! Clients that make payments, resend them, and read the books.

mod backups;
mod now;
pub(crate) mod past;
mod repair;
mod rules;
mod trade;

pub(crate) use trade::{Trade, whole};

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    oracle::{AttemptId, MONEY},
    simulation::Simulation,
    world::{Caller, EPOCH, Event, Packet, Process},
};
use quillmark_ledger::Head;
use quillmark_model::{Data, GroupId, NodeId};
use quillmark_proto::{Leg, Op, Reply, Statement, group_of, op::Kind, refusal::Reason};
use quillmark_replica::Role;
use quillmark_time::Purpose;
use std::cell::Cell;
use trade::Sort;

const RESENDS: u8 = 6;

thread_local! {
    /// The ticket whose call a staged test has cancelled. A ticket is asked that without its simulation.
    pub(crate) static CANCELLED: Cell<Option<AttemptId>> = const { Cell::new(None) };
    /// Whether the payments that now arrive are part of a surge.
    pub(crate) static IS_SURGING: Cell<bool> = const { Cell::new(false) };
}

impl Simulation {
    /// Begins one request, or a burst in which they meet.
    pub(crate) fn next_payments(&mut self, trade: &Trade) {
        self.disturb_consumers();
        self.disturb_aging();
        if trade.has_rules() && self.oracle.books.some_time(1) == 0 {
            (0..trade.accounts.len())
                .for_each(|it| _ = self.order(trade.opening(it), 5 * SECOND, 0));
        }
        let node = self.any_node();
        if self.rng.percent(trade.leaps) && self.is_awake(node) {
            let leap = self.rng.duration(SECOND..SECOND * SECOND);
            let time = self.process(node).budget.clock.latest_observed().time + leap;
            self.push_ledger_time(node, time);
        }
        let spread = self.rng.duration(MILLISECOND..100 * MILLISECOND);
        for _ in 0..self.rng.pick(&[1, 1, 1, 2, 4, 12]) {
            let (sort, delay) = (trade.any_sort(&mut self.rng), self.rng.within(0..spread));
            if sort == Sort::Cut {
                self.make_cut(trade);
                continue;
            }
            let times = [(); 2].map(|()| self.oracle.books.some_time(self.rng.duration(1..64)));
            let leg = match sort {
                Sort::Ruled => trade.ruled_request(&self.oracle.books, times[0], &mut self.rng),
                _ => trade.request(sort, times, &mut self.rng),
            };
            let (writes, patience) = (leg.writes(), self.rng.duration(MILLISECOND..8 * SECOND));
            let patience = self.rng.pick(&[patience, 5 * SECOND, 5 * SECOND]);
            let number = self.order(leg, patience, delay);
            if writes && self.rng.percent(20) {
                let delay = self.rng.duration(100..3 * SECOND);
                self.send_order(number, RESENDS, 0, delay);
            }
        }
    }

    /// Has a client send a request after `delay`, and returns its number.
    pub(crate) fn order(&mut self, leg: Leg, patience: Micros, delay: Micros) -> usize {
        let number = self.begin_order(leg, delay + patience);
        self.send_order(number, RESENDS, 0, delay);
        number
    }

    pub(crate) fn begin_order(&mut self, leg: Leg, patience: Micros) -> usize {
        let deadline = EPOCH + self.event_queue.now() + patience;
        self.oracle.aging.begin_order(EPOCH + self.event_queue.now());
        self.oracle.books.begin(leg, deadline.saturating_add_signed(self.clients.clock_error))
    }

    /// Mostly a node that takes itself for the leader, rightly or not.
    pub(crate) fn guess_leader(&mut self, group: GroupId) -> NodeId {
        let leads = |&node: &NodeId| {
            let seat = self.running(node).and_then(|it| it.replicas.get(&group));
            seat.is_some_and(|it| it.replica.status().role == Role::Leader)
        };
        let leaders: Vec<_> = self.nodes().filter(leads).collect();
        let is_astray = (self.is_raging() || !self.absences.is_empty()) && self.rng.percent(15);
        let leader = self.rng.pick_from(leaders.into_iter()).filter(|_| !is_astray);
        leader.unwrap_or_else(|| self.any_node())
    }

    fn send_order(&mut self, number: usize, resends: u8, hint: NodeId, delay: Micros) {
        let group = group_of(&self.oracle.books.request(number).account, self.scenario.groups);
        let node = if hint == 0 { self.guess_leader(group) } else { hint };
        self.event_queue.after(delay, Event::Order { number, resends, node });
    }

    pub(crate) fn deliver_payment(&mut self, number: usize, resends: u8, node: NodeId) {
        if self.running(node).is_none() || self.is_ghost(node) {
            return self.resend(number, resends, 0);
        }
        let request = self.oracle.books.send(number);
        trace!(self, "node {node} gets request {number}: {request:?}");
        let ticket = self.issue_ticket(Caller::Client(number, resends));
        self.submit(node, group_of(&request.account, self.scenario.groups), request, ticket);
    }

    /// They count down from the top, and those of deposits up from zero.
    pub(crate) fn issue_ticket(&mut self, caller: Caller) -> AttemptId {
        self.payments.issued += 1;
        let ticket = AttemptId::MAX - self.payments.issued;
        self.payments.tickets.insert(ticket, caller);
        ticket
    }

    pub(crate) fn answer_caller(&mut self, node: NodeId, caller: Caller, reply: Reply) {
        let (number, resends) = match caller {
            Caller::Node(to, call) => {
                return self.carry(node, to, Packet::Stepped(call, reply.into()));
            }
            Caller::Stream(to, call) => {
                return self.carry(node, to, Packet::Answer(call, Box::new(reply.into())));
            }
            Caller::Expiry(group) => return self.go_on_expiring(node, group, reply.into()),
            Caller::Client(number, resends) => (number, resends),
        };
        trace!(self, "node {node} answers request {number}: {reply:?}");
        match reply.refusal().map(|it| (it.reason(), it.leader)) {
            None if self.oracle.books.request(number).writes() => {
                self.oracle.aging.note_write(number, &reply);
                // Its control plane has answered, and may not have had it decided.
                if self.rng.percent(10) {
                    self.tempt_fate(node);
                }
            }
            None | Some((Reason::Expired | Reason::TooOld, _)) => {}
            Some((Reason::Busy | Reason::NotLeader | Reason::OutcomeUnknown, leader)) => {
                self.resend(number, resends, leader)
            }
            Some(_) => panic!("a valid request was refused: {reply:?}"),
        }
        self.oracle.books.answered(number, reply);
    }

    fn resend(&mut self, number: usize, resends: u8, hint: NodeId) {
        if let Some(left) = resends.checked_sub(1) {
            let delay = self.rng.duration(200..500 * MILLISECOND);
            self.send_order(number, left, hint, delay);
        }
    }

    /// The nodes that would answer a call of `Now`.
    pub(crate) fn nodes_with_times(&self) -> Vec<NodeId> {
        let may_answer = |&node: &NodeId| {
            self.is_awake(node)
                && !self.is_ghost(node)
                && self.running(node).is_some_and(has_read_its_heads)
        };
        self.nodes().filter(may_answer).collect()
    }

    fn make_cut(&mut self, trade: &Trade) {
        let mut nodes = self.nodes_with_times();
        self.try_every_few(&nodes);
        nodes.retain(|_| self.rng.percent(80));
        let Some(call) = self.begin_telling(Purpose::Client, &nodes) else { return };
        let through = call.time;
        if !self.scenario.has_disaster {
            self.telling.get_or_insert(call);
        }
        if self.rng.percent(15) {
            self.begin_backup(through);
        }
        if self.rng.percent(20) {
            nodes.iter().for_each(|&node| self.reach_time(node, through));
            let statement =
                Statement { through, keys: MONEY.map(Into::into).into(), ..<_>::default() };
            for account in &trade.accounts {
                let op = Kind::Statement(statement.clone()).into();
                self.order(Leg::new(account.clone(), [op]), 5 * SECOND, 0);
            }
        }
    }

    /// Whether a payment to every account goes through, and every intent and decision has ended.
    pub(crate) fn closes_its_books(&mut self) -> Result<(), String> {
        let Some(Trade { accounts, .. }) = self.scenario.trade.clone() else { return Ok(()) };
        if let Some(group) = (0..self.scenario.groups).find(|&it| self.oracle.has_unfinished(it)) {
            return Err(format!("group {group} keeps an intent, a lock or a decision"));
        }
        let post = |(place, account)| {
            let delta = if place == 0 { 1 - accounts.len() as i64 } else { 1 };
            Leg::new(account, [Op::add(MONEY[0], delta, None)])
        };
        let legs = accounts.iter().cloned().enumerate().map(post).collect();
        let number = self.order(whole(legs, ""), 5 * SECOND, 0);
        let is_done = self.run_until(2 * SECOND, |it| it.oracle.books.reply(number).is_some());
        is_done.then_some(()).ok_or_else(|| "no payment goes through".into())
    }
}

fn has_read_its_heads(process: &Process) -> bool {
    let is_good = |&group: &_| process.data.applied(group).is_none_or(|it| Head::of(&it).is_some());
    process.loading.iter().all(|group| process.replicas[group].has_had_turn && is_good(group))
}
