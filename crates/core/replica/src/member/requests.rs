//! Client requests, from the queue to the applier.
//!
//! A queued request or a read can always be refused, since it has had no effect. A proposed write
//! cannot: if it must be given up, its outcome is unknown.

use super::pace::Pace;
use crate::{Task, Turn, consensus::Consensus};
use prost::Message;
use quillmark_ledger::Batch;
use quillmark_model::{Moment, NodeId, Position};
use quillmark_proto::{Refusal, Request, op::Kind, refusal::Reason};
use std::{collections::VecDeque, mem, time::Duration};

/// How much is started at once. It bounds a turn, here and at every later stage.
const QUANTUM_BYTES: usize = 64 << 10;
/// What handling a request costs besides its bytes, and what seeking for a scan does.
const REQUEST_OVERHEAD_BYTES: usize = 64;
const SCAN_OVERHEAD_BYTES: usize = 1 << 10;
/// What each group may hold beyond the node's budget, if it holds nothing else.
const MAX_SMALL_BYTES: usize = 512;
/// A write this large waits for a slot, so that the store is given no more than it can compact.
const MIN_BULK_BYTES: usize = 2 << 10;
/// Entries and rounds of reads in flight. More requests wait, and then share an entry.
const IN_FLIGHT: usize = 8;
/// The longest gap between looks at deadlines, since the wall clock may jump.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Requests<T> {
    queue: VecDeque<(Request, T)>,
    proposals: VecDeque<Proposal<T>>,
    rounds: VecDeque<Round<T>>,
    /// No deadline is earlier.
    earliest_deadline: u64,
    inspect_at: Option<Moment>,
    /// The slot that has been booked for the large write at the head of the queue.
    bulk_at: Option<Moment>,
}

struct Proposal<T> {
    position: Position,
    deadlines: Vec<u64>,
    tickets: Vec<Option<T>>,
}

struct Round<T> {
    term: u64,
    number: u64,
    /// Known once a quorum has confirmed the round.
    index: Option<u64>,
    reads: Vec<(Request, T)>,
}

impl<T> Default for Requests<T> {
    fn default() -> Self {
        Requests {
            queue: VecDeque::new(),
            proposals: VecDeque::new(),
            rounds: VecDeque::new(),
            earliest_deadline: u64::MAX,
            inspect_at: None,
            bulk_at: None,
        }
    }
}

impl<T> Requests<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty() && !self.is_in_flight()
    }

    pub(super) fn is_in_flight(&self) -> bool {
        !self.proposals.is_empty() || !self.rounds.is_empty()
    }

    pub(super) fn has_only_proposals(&self) -> bool {
        self.queue.is_empty() && self.rounds.is_empty()
    }

    pub(super) fn timer(&self) -> Option<Moment> {
        self.inspect_at.filter(|_| !self.is_empty())
    }

    pub(super) fn enqueue(&mut self, request: Request, ticket: T) {
        self.earliest_deadline = self.earliest_deadline.min(request.deadline_unix_micros);
        self.queue.push_back((request, ticket));
    }

    /// Starts one quantum of the queue. Returns when to come back for more, if that is up to a timer.
    pub(super) fn serve(
        &mut self,
        consensus: &mut Consensus,
        pace: &mut Pace,
        ceiling: Option<u64>,
        round: &mut u64,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let uncommitted = (consensus.last_index() - consensus.handed()) as usize;
        if self.queue.is_empty() || uncommitted + self.rounds.len() >= IN_FLIGHT {
            return None;
        }
        if let Some(until) = pace.held_until(turn.now).or_else(|| self.await_bulk_slot(turn)) {
            return Some(until);
        }
        let may_read = consensus.has_committed_in_term();
        let (mut writes, mut reads, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < QUANTUM_BYTES
            && let Some((request, ticket)) =
                self.queue.pop_front_if(|(request, _)| may_read || request.writes())
        {
            if request.deadline_unix_micros <= turn.unix_micros {
                turn.refuse(ticket, expired());
                continue;
            }
            let cost = cost(&request);
            // The first has had its slot. Any others go with it, and put off later ones.
            if bytes > 0 && is_bulk(&request, cost) {
                turn.budget.book_bulk(cost, turn.now);
            }
            bytes += cost;
            if request.writes() { &mut writes } else { &mut reads }.push((request, ticket));
        }
        if !writes.is_empty() {
            self.propose(writes, consensus, turn.unix_micros);
            if let Some(rate) = ceiling {
                pace.hold_to(rate, bytes, turn.now);
            }
        }
        if !reads.is_empty() {
            *round += 1;
            consensus.confirm(*round);
            self.rounds.push_back(Round {
                term: consensus.term(),
                number: *round,
                index: None,
                reads,
            });
        }
        pace.spend(bytes, turn);
        (bytes >= QUANTUM_BYTES && !self.queue.is_empty())
            .then(|| pace.held_until(turn.now).unwrap_or(turn.now))
    }

    /// When the request at the head of the queue may start, if it is a large write that must wait.
    fn await_bulk_slot(&mut self, turn: &Turn<'_, T>) -> Option<Moment> {
        let (booked, (request, _)) = (self.bulk_at.take(), self.queue.front()?);
        let cost = Some(cost(request)).filter(|&cost| is_bulk(request, cost))?;
        let at = booked.unwrap_or_else(|| turn.budget.book_bulk(cost, turn.now));
        self.bulk_at = (at > turn.now).then_some(at);
        self.bulk_at
    }

    fn propose(&mut self, writes: Vec<(Request, T)>, consensus: &mut Consensus, unix_micros: u64) {
        let (requests, tickets): (Vec<_>, _) =
            writes.into_iter().map(|(request, ticket)| (request, Some(ticket))).unzip();
        let deadlines = requests.iter().map(|request| request.deadline_unix_micros).collect();
        let index = consensus.propose(Batch { unix_micros, requests }.to_bytes());
        self.proposals.push_back(Proposal {
            position: Position { index, term: consensus.term() },
            deadlines,
            tickets,
        });
    }

    /// Those who wait for a committed entry. Its term tells it from another leader's at that index.
    pub(super) fn take_proposal(&mut self, position: Position) -> Vec<Option<T>> {
        let proposal = self.proposals.pop_front_if(|proposal| proposal.position == position);
        proposal.map_or_else(Vec::new, |proposal| proposal.tickets)
    }

    /// Sends confirmed reads to the applier, behind the entries that they must see.
    pub(super) fn release_reads(&mut self, consensus: &mut Consensus, turn: &mut Turn<'_, T>) {
        let (term, handed) = (consensus.term(), consensus.handed());
        for (number, index) in consensus.take_confirmed() {
            if let Some(round) =
                self.rounds.iter_mut().find(|round| (round.term, round.number) == (term, number))
            {
                round.index = Some(index);
            }
        }
        while let Some(round) =
            self.rounds.pop_front_if(|round| round.index.is_some_and(|index| index <= handed))
        {
            turn.hand_to_applier(Task::Read(round.reads));
        }
    }

    /// Answers whatever is past its deadline, and asks again about reads that may have been lost.
    pub(super) fn expire(&mut self, consensus: &mut Consensus, turn: &mut Turn<'_, T>) {
        if self.is_empty() {
            (self.earliest_deadline, self.inspect_at) = (u64::MAX, None);
            return;
        }
        if self.inspect_at.take_if(|at| *at <= turn.now).is_some() {
            self.drop_overdue(turn);
            if !self.rounds.is_empty() {
                consensus.confirm_again();
            }
        }
        // A millisecond at least, so that a long queue is not searched once for each request in it.
        let until_deadline =
            Duration::from_micros(self.earliest_deadline.saturating_sub(turn.unix_micros));
        let next = turn.now + until_deadline.clamp(Duration::from_millis(1), INSPECTION_INTERVAL);
        self.inspect_at = Some(self.inspect_at.map_or(next, |at| at.min(next)));
    }

    fn drop_overdue(&mut self, turn: &mut Turn<'_, T>) {
        let now = turn.unix_micros;
        let mut earliest = u64::MAX;
        let mut overdue = |deadline: u64| {
            earliest = if deadline > now { earliest.min(deadline) } else { earliest };
            deadline <= now
        };
        let mut queue = Vec::from(mem::take(&mut self.queue));
        for waiting in self.rounds.iter_mut().map(|round| &mut round.reads).chain([&mut queue]) {
            for (_, ticket) in
                waiting.extract_if(.., |(request, _)| overdue(request.deadline_unix_micros))
            {
                turn.refuse(ticket, expired());
            }
        }
        self.queue = queue.into();
        for proposal in &mut self.proposals {
            for (ticket, &deadline) in proposal.tickets.iter_mut().zip(&proposal.deadlines) {
                if let Some(ticket) = ticket.take_if(|_| overdue(deadline)) {
                    turn.refuse(
                        ticket,
                        Refusal::new(Reason::OutcomeUnknown, "not committed by its deadline"),
                    );
                }
            }
        }
        self.earliest_deadline = earliest;
    }

    /// Gives up on everything, sending clients to `leader`.
    pub(super) fn abandon(&mut self, leader: NodeId, turn: &mut Turn<'_, T>) {
        self.abandon_in_flight(leader, turn);
        for (_, ticket) in self.queue.drain(..) {
            turn.refuse(ticket, Refusal::not_leader(leader));
        }
    }

    /// Gives up on what was started as leader.
    pub(super) fn abandon_in_flight(&mut self, leader: NodeId, turn: &mut Turn<'_, T>) {
        for ticket in self.proposals.drain(..).flat_map(|proposal| proposal.tickets).flatten() {
            turn.refuse(
                ticket,
                Refusal {
                    leader,
                    ..Refusal::new(Reason::OutcomeUnknown, "the leader lost its majority")
                },
            );
        }
        for (_, ticket) in self.rounds.drain(..).flat_map(|round| round.reads) {
            turn.refuse(ticket, Refusal::not_leader(leader));
        }
    }
}

pub(super) fn is_small(request: &Request) -> bool {
    cost(request) <= MAX_SMALL_BYTES
}

fn is_bulk(request: &Request, cost: usize) -> bool {
    cost >= MIN_BULK_BYTES && request.adds_data()
}

fn cost(request: &Request) -> usize {
    let scans = request.ops.iter().filter(|op| matches!(op.kind, Some(Kind::Scan(_)))).count();
    request.encoded_len() + REQUEST_OVERHEAD_BYTES + scans * SCAN_OVERHEAD_BYTES
}

fn expired() -> Refusal {
    Refusal::new(Reason::Expired, "")
}
