//! Client requests, from the queue to the applier.
//!
//! A queued request or a read can always be refused, since it has had no effect. A proposed write
//! cannot: if it must be given up, its outcome is unknown.

mod deferred;

pub(crate) use deferred::Privilege;

use super::{disk_space, prune::entry_time, rate_limit::RateLimit, waiting::Waiting};
use crate::{
    Turn, Visit,
    consensus::{Consensus, MAX_LENT_ITEMS},
    member::{
        catch_up::retention::Retention,
        earliest,
        followers::Followers,
        read::batches::{Asking, ReadBatches},
    },
};
use deferred::Deferred;
use quillmark_ledger::{Batch, Command, EntryHeader, Step};
use quillmark_model::{METADATA_GROUP, Moment, NodeId, Position, Urgency};
use quillmark_proto::{Refusal, refusal::Reason};
use smallvec::SmallVec;
use std::{
    collections::VecDeque,
    hash::{Hash, Hasher},
    mem,
    time::Duration,
};

/// How much is started at once. It bounds a turn, here and at every later stage.
const QUANTUM_BYTES: usize = 64 << 10;
/// Entries and rounds of reads in flight. More requests wait, and then share an entry.
const IN_FLIGHT: usize = 8;
/// An entry costs its three nodes as much as fifty requests in it do. So with this many in flight, a hot group
/// starts another only for [`WORTH_AN_ENTRY`] requests.
const SPARSE_IN_FLIGHT: usize = 2;
const WORTH_AN_ENTRY: usize = 48;
/// The longest gap between looks at deadlines, since the wall clock may jump.
const INSPECTION_INTERVAL: Duration = Duration::from_millis(200);
/// Entries that may be drafted and not yet stored.
const UNSTORED: u64 = 16;
/// A leader transfer waits no longer for a second copy, since it may be the cure for a store that is stuck.
const TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct Requests<T> {
    queue: VecDeque<Waiting<T>>,
    deferred: Vec<Deferred<T>>,
    /// When those are next looked at.
    poll_at: Moment,
    proposals: VecDeque<Proposal<T>>,
    pub(crate) rounds: ReadBatches<T>,
    /// No deadline is earlier.
    earliest_deadline: u64,
    inspect_at: Option<Moment>,
    /// The slot that has been booked for the large write at the head of the queue.
    bulk_at: Option<Moment>,
    /// The writes that are about to be proposed. Between turns it is only kept for its memory.
    taken: Vec<Waiting<T>>,
}

/// Whoever waits for one request of an entry.
pub(crate) struct Client<T> {
    /// It is gone once the client has been refused.
    pub(crate) ticket: Option<T>,
    deadline: u64,
}

type Clients<T> = SmallVec<[Client<T>; 1]>;

struct Proposal<T> {
    position: Position,
    committed_at: Option<Moment>,
    clients: Clients<T>,
    /// With its place among the requests.
    privilege: Option<(usize, Box<Privilege>)>,
}

impl<T> Default for Requests<T> {
    fn default() -> Self {
        Requests {
            queue: VecDeque::new(),
            deferred: Vec::new(),
            poll_at: Moment::default(),
            proposals: VecDeque::new(),
            rounds: ReadBatches::default(),
            earliest_deadline: u64::MAX,
            inspect_at: None,
            bulk_at: None,
            taken: Vec::new(),
        }
    }
}

impl<T> Hash for Requests<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        [self.queue.len(), self.deferred.len(), self.proposals.len(), self.rounds.len()]
            .hash(state);
        (self.poll_at, self.earliest_deadline, self.inspect_at, self.bulk_at).hash(state);
    }
}

impl<T> Requests<T> {
    /// Makes an empty one equal to a new one, but for a little capacity.
    pub(crate) fn reset(&mut self) {
        let Requests {
            queue,
            deferred,
            poll_at,
            proposals,
            rounds: _,
            earliest_deadline,
            inspect_at,
            bulk_at,
            taken: _,
        } = self;
        (*poll_at, *earliest_deadline, *inspect_at, *bulk_at) =
            (Moment::default(), u64::MAX, None, None);
        if queue.capacity().max(proposals.capacity()).max(deferred.capacity()) > MAX_LENT_ITEMS {
            self.free();
        }
    }

    #[cold]
    fn free(&mut self) {
        *self = Requests::default();
    }

    pub(crate) fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.has_only_proposals() && self.proposals.is_empty()
    }

    pub(crate) fn is_in_flight(&self, now: Moment) -> bool {
        let is_recent = |it: &Proposal<T>| it.committed_at.is_none_or(|at| now - at < TIMEOUT);
        self.proposals.back().is_some_and(is_recent) || self.rounds.has_recent(TIMEOUT, now)
    }

    pub(crate) fn has_proposals(&self) -> bool {
        !self.proposals.is_empty()
    }

    pub(crate) fn has_only_proposals(&self) -> bool {
        self.queue.is_empty() && self.deferred.is_empty() && self.rounds.is_empty()
    }

    pub(crate) fn visit_memory(&self, visit: &impl Visit) {
        visit.visit(self.proposals.as_slices().0);
    }

    pub(crate) fn timer(&self) -> Option<Moment> {
        let at = self.inspect_at.filter(|_| !self.is_empty())?;
        Some(if self.deferred.is_empty() { at } else { at.min(self.poll_at) })
    }

    pub(crate) fn enqueue(&mut self, waiting: Waiting<T>) {
        self.earliest_deadline = self.earliest_deadline.min(waiting.request.deadline_unix_micros);
        self.queue.push_back(waiting);
    }

    /// Starts one quantum of the queue. Returns when to come back for more, if that is up to a timer.
    pub(crate) fn serve(
        &mut self,
        asking: &mut Asking<'_>,
        pace: &mut RateLimit,
        followers: &mut Followers,
        retention: &mut Retention,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        if let Some(until) = followers.slowed_until(turn.now) {
            let resume = self.serve_only_reads(asking, pace, retention, turn);
            return earliest([resume, (!self.queue.is_empty()).then_some(until)]);
        }
        let consensus = &mut *asking.consensus;
        let is_revived = consensus.membership().has_sole_voter() && turn.group != METADATA_GROUP;
        if is_revived {
            // One disk is no majority.
            let why = "this group was revived, and takes writes once it has other copies";
            self.refuse_writes(why, turn);
        }
        if turn.budget.clock.is_exhausted() && turn.group != METADATA_GROUP {
            self.refuse_writes("ledger time has run out, so no write can get a time", turn);
        }
        if turn.write_time.is_none() && turn.group != METADATA_GROUP {
            self.refuse_writes("too few clocks agree on the time for a write to be dated", turn);
        }
        let uncommitted = (consensus.last_index() - consensus.handed()) as usize;
        if self.queue.is_empty() || uncommitted + self.rounds.len() >= IN_FLIGHT {
            return None;
        }
        if consensus.last_index() - consensus.agreed() >= UNSTORED {
            return None;
        }
        let is_hot = pace.urgency(turn.now) == Urgency::Hot;
        if is_hot && uncommitted >= SPARSE_IN_FLIGHT && self.is_sparse() {
            return None;
        }
        if let Some(until) = pace.held_until(turn.now).or_else(|| self.await_bulk_slot(turn)) {
            return Some(until);
        }
        let may_read = consensus.has_committed_in_term();
        let full_voter = disk_space::full_voter(consensus, turn);
        let (mut writes, mut reads, mut bytes, mut weight) =
            (mem::take(&mut self.taken), Vec::new(), 0, 0);
        // So the number in flight does not cap a group whose pace allows more.
        let quantum = QUANTUM_BYTES * if uncommitted >= IN_FLIGHT / 2 { 2 } else { 1 };
        while weight < quantum
            && let Some(waiting) = self.queue.pop_front_if(|it| may_read || it.request.writes())
        {
            if waiting.request.deadline_unix_micros <= turn.unix_micros {
                turn.refuse(waiting.ticket, expired());
                continue;
            }
            if (turn.is_withdrawn)(&waiting.ticket) {
                turn.refuse(waiting.ticket, expired());
                continue;
            }
            if !waiting.request.writes() {
                (bytes, weight) = (bytes + waiting.cost, weight + waiting.cost);
                reads.push((waiting.request, waiting.ticket));
                continue;
            }
            let is_alone = uncommitted == 0 && writes.is_empty();
            if let Err(refusal) =
                disk_space::take_for(&waiting, (is_alone, full_voter), consensus, retention, turn)
            {
                turn.refuse(waiting.ticket, refusal);
                continue;
            }
            // The first has had its slot. Any others go with it, and put off later ones.
            if bytes > 0 && waiting.is_bulk() {
                turn.budget.book_bulk(waiting.known_bytes(), turn.now);
            }
            (bytes, weight) = (bytes + waiting.cost, weight + waiting.weight());
            writes.push(waiting);
        }
        let legs = writes.iter().filter(|it| it.is_paced_at_home());
        let spared = if is_hot { legs.map(|it| it.cost).sum() } else { 0 };
        if !writes.is_empty() {
            let is_expiry = |it: &Waiting<T>| {
                it.request.ends_work() && Step::of(&it.request).is_some_and(|it| it.is_expiry())
            };
            let header = match writes.iter().all(is_expiry) {
                true => turn.upkeep_heading(writes.len()),
                false => turn.header(writes.len()),
            };
            let times = (entry_time(pace, turn), header);
            self.propose(&mut writes, consensus, times);
            followers.charge(weight, turn.now);
        }
        self.taken = writes;
        if !reads.is_empty() {
            self.rounds.begin(reads, (is_revived, pace.urgency(turn.now)), asking, turn);
        }
        pace.spend_sparing(bytes, spared, turn);
        (weight >= quantum && !self.queue.is_empty())
            .then(|| pace.held_until(turn.now).unwrap_or(turn.now))
    }

    /// They add nothing to what a follower lacks, and so pass the writes that wait for its sake.
    #[cold]
    fn serve_only_reads(
        &mut self,
        asking: &mut Asking<'_>,
        pace: &mut RateLimit,
        retention: &mut Retention,
        turn: &mut Turn<'_, T>,
    ) -> Option<Moment> {
        let mut writes;
        (writes, self.queue) = self.queue.drain(..).partition(|it| it.request.writes());
        let resume = self.serve(asking, pace, &mut Followers::default(), retention, turn);
        self.queue.append(&mut writes);
        resume
    }

    /// Whether the queue holds only a few small writes.
    fn is_sparse(&self) -> bool {
        self.queue.len() < WORTH_AN_ENTRY
            && self.queue.iter().all(|it| it.is_small() && it.request.writes())
    }

    /// The writes leave the queue, so that they hold up no read.
    /// Steps that begin nothing still pass, or a group that can get no other copy could not be backed up.
    #[cold]
    fn refuse_writes(&mut self, why: &str, turn: &mut Turn<'_, T>) {
        let mut queue = Vec::from(mem::take(&mut self.queue));
        for Waiting { ticket, .. } in
            queue.extract_if(.., |it| it.request.writes() && !it.request.ends_work())
        {
            turn.refuse(ticket, Refusal { message: why.into(), ..Refusal::busy(100_000) });
        }
        self.queue = queue.into();
    }

    /// When the request at the head of the queue may start, if it is a large write that must wait.
    fn await_bulk_slot(&mut self, turn: &Turn<'_, T>) -> Option<Moment> {
        let booked = self.bulk_at.take();
        let bytes = self.queue.front().filter(|it| it.is_bulk())?.known_bytes();
        let at = booked.unwrap_or_else(|| turn.budget.book_bulk(bytes, turn.now));
        self.bulk_at = (at > turn.now).then_some(at);
        self.bulk_at
    }

    fn propose(
        &mut self,
        writes: &mut Vec<Waiting<T>>,
        consensus: &mut Consensus,
        (unix_micros, header): (u64, EntryHeader),
    ) {
        let mut batch = Batch::with_capacity(unix_micros, writes.len());
        let mut clients = Clients::with_capacity(writes.len());
        let mut privilege = None;
        for Waiting { request, allowance, ticket, privilege: own, .. } in writes.drain(..) {
            if let Some(own) = own {
                privilege = Some((clients.len(), own));
            }
            clients.push(Client { ticket: Some(ticket), deadline: request.deadline_unix_micros });
            batch.push(request, allowance);
        }
        let index = consensus.propose_at(&Command::Writes(batch), header);
        self.proposals.push_back(Proposal {
            position: Position { index, term: consensus.term() },
            committed_at: None,
            clients,
            privilege,
        });
    }

    /// Whether clients wait here for an entry. Its term tells it from another leader's at that index.
    pub(crate) fn awaits(&self, position: Position) -> bool {
        self.proposals.iter().rev().any(|proposal| proposal.position == position)
    }

    /// The same, but false once all of them have been refused.
    pub(crate) fn has_clients_for(&self, position: Position) -> bool {
        let is_wanted = |it: &Proposal<T>| it.clients.iter().any(|it| it.ticket.is_some());
        self.proposals.iter().any(|it| it.position == position && is_wanted(it))
    }

    pub(crate) fn note_committed(&mut self, position: Position, now: Moment) {
        if let Some(proposal) = self.proposals.iter_mut().find(|it| it.position == position) {
            proposal.committed_at = Some(now);
        }
    }

    /// Whoever still waits for each request of an entry that is now agreed on.
    pub(crate) fn finish(&mut self, position: Position) -> Option<Clients<T>> {
        self.proposals.pop_front_if(|it| it.position == position).map(|it| it.clients)
    }

    /// Answers whatever is past its deadline, and repeats the questions that may have been lost. Returns
    /// whether it was time for that, which shows that requests have been waiting.
    pub(crate) fn expire(&mut self, consensus: &mut Consensus, turn: &mut Turn<'_, T>) -> bool {
        if self.is_empty() {
            (self.earliest_deadline, self.inspect_at) = (u64::MAX, None);
            return false;
        }
        if !self.deferred.is_empty() && self.poll_at <= turn.now {
            self.poll_deferred(turn);
        }
        let is_due = self.inspect_at.take_if(|at| *at <= turn.now).is_some();
        if is_due {
            self.drop_overdue(consensus, turn);
        }
        // A millisecond at least, so that a long queue is not searched once for each request in it.
        let until_deadline =
            Duration::from_micros(self.earliest_deadline.saturating_sub(turn.unix_micros));
        let next = turn.now + until_deadline.clamp(Duration::from_millis(1), INSPECTION_INTERVAL);
        self.inspect_at = Some(self.inspect_at.map_or(next, |at| at.min(next)));
        is_due
    }

    #[cold]
    fn drop_overdue(&mut self, consensus: &mut Consensus, turn: &mut Turn<'_, T>) {
        let now = turn.unix_micros;
        let mut earliest = u64::MAX;
        let mut overdue = |deadline: u64| {
            earliest = if deadline > now { earliest.min(deadline) } else { earliest };
            deadline <= now
        };
        self.rounds.inspect(&mut overdue, consensus, turn);
        let mut queue = Vec::from(mem::take(&mut self.queue));
        for waiting in queue.extract_if(.., |it| overdue(it.request.deadline_unix_micros)) {
            turn.refuse(waiting.ticket, expired());
        }
        self.queue = queue.into();
        for proposal in &mut self.proposals {
            let why = match proposal.committed_at {
                None => "not committed by its deadline",
                Some(_) => "no second copy had worked out the same by its deadline",
            };
            for Client { ticket, deadline } in &mut proposal.clients {
                if let Some(ticket) = ticket.take_if(|_| overdue(*deadline)) {
                    turn.refuse(ticket, Refusal::new(Reason::OutcomeUnknown, why));
                }
            }
        }
        self.proposals.retain(|it| {
            it.committed_at.is_none() || it.clients.iter().any(|it| it.ticket.is_some())
        });
        self.earliest_deadline = earliest;
    }

    /// Gives up on everything, sending clients to `leader`.
    #[cold]
    pub(crate) fn abandon(&mut self, leader: NodeId, turn: &mut Turn<'_, T>) {
        self.abandon_in_flight(leader, turn);
        let deferred = self.deferred.drain(..).map(|it| it.leg);
        for Waiting { ticket, .. } in self.queue.drain(..).chain(deferred) {
            turn.redirect(ticket, leader);
        }
    }

    /// Gives up on what was started as leader.
    #[cold]
    pub(crate) fn abandon_in_flight(&mut self, leader: NodeId, turn: &mut Turn<'_, T>) {
        let unknown = |why| Refusal { leader, ..Refusal::new(Reason::OutcomeUnknown, why) };
        for ticket in self.proposals.drain(..).flat_map(|it| it.clients).flat_map(|it| it.ticket) {
            turn.refuse(ticket, unknown("the leader lost its majority, or its copy is damaged"));
        }
        self.rounds.abandon(leader, turn);
    }
}

fn expired() -> Refusal {
    Refusal::new(Reason::Expired, "")
}
