//! Raft while nothing unusual happens: one term, one leader, and appends that arrive in order.
//!
//! Rebuilding the library's state costs more than all the rest of a quiet write. So a member wakes into
//! this, which knows only a few [`Event`]s and does with them exactly what the library would. Anything
//! else rebuilds the library's state from it.

use super::{APPENDS_IN_FLIGHT, log::Log};
use quillmark_model::{Body, Entries, Entry, Envelope, Position, ReplicaId};
use smallvec::SmallVec;

/// What may be handled without the library.
#[derive(Debug, Clone)]
pub(super) enum Event<'a> {
    Message(&'a Envelope),
    Propose(Entry),
    /// The log is durable up to here.
    Persisted(Position),
    /// A leader begins this round of reads.
    Confirm(u64),
    /// A leader stops building appends for this follower, until it answers.
    Suspend(ReplicaId),
}

/// What comes of events.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Output {
    /// They lack their group, their reported hash and, if they are appends, what is settled.
    pub(super) messages: Vec<Envelope>,
    pub(super) confirmed: Rounds,
}

type Rounds = SmallVec<[u64; 1]>;

#[derive(Clone)]
pub(super) struct FastPath {
    pub(super) id: ReplicaId,
    /// Its term and vote are the member's own, since only the library changes those.
    pub(super) log: Log,
    /// The entries after the log's, which have yet to be taken for the disk.
    pub(super) unwritten: Entries,
    pub(super) committed: u64,
    pub(super) persisted: u64,
    /// Whom it has followed since it woke.
    pub(super) leader: Option<ReplicaId>,
    /// Empty unless leading. It lives in memory only: a leader that crashed may have forgotten
    /// entries that it had sent, and must not reuse their indexes.
    pub(super) followers: Followers,
    /// The rounds of reads that no follower has answered, oldest first.
    pub(super) unconfirmed: Rounds,
}

pub(super) type Followers = SmallVec<[Follower; 2]>;

#[derive(Clone, Copy)]
pub(super) struct Follower {
    pub(super) id: ReplicaId,
    pub(super) matched: u64,
    /// The entry that it is to be sent next, unless it has been sent all, one to an append.
    pub(super) probe_at: Option<u64>,
    pub(super) is_suspended: bool,
}

impl FastPath {
    /// One whose whole log is durable.
    pub(super) fn new(id: ReplicaId, log: Log, followers: Followers) -> FastPath {
        let (committed, persisted) = (log.hard_state.commit, log.last());
        let (unwritten, leader, unconfirmed) = Default::default();
        FastPath { id, log, unwritten, committed, persisted, leader, followers, unconfirmed }
    }

    #[inline]
    pub(super) fn is_leader(&self) -> bool {
        !self.followers.is_empty()
    }

    #[inline]
    pub(super) fn last_index(&self) -> u64 {
        self.log.last() + self.unwritten.len() as u64
    }

    /// The term of the entry at `index`, unless that is not known.
    #[inline]
    pub(super) fn term_at(&self, index: u64) -> Option<u64> {
        match index.checked_sub(self.log.last() + 1) {
            Some(place) => self.unwritten.get(place as usize).map(|entry| entry.term),
            None => self.log.position(index).map(|position| position.term),
        }
    }

    #[inline]
    pub(super) fn follower(&self, id: ReplicaId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.id == id)
    }

    /// Whether it can [`handle`](Self::handle) `event`.
    #[inline(always)]
    pub(super) fn knows(&self, event: &Event<'_>) -> bool {
        let (follows, leads) = (!self.is_leader(), self.leads_only_voters());
        // Among five a round needs two answers, which only the library counts.
        let reads = || leads && self.followers.len() == 2;
        match event {
            Event::Suspend(id) => self.follower(*id).is_some(),
            Event::Persisted(_) => follows || leads,
            Event::Confirm(_) => reads(),
            Event::Propose(_) => {
                leads && self.followers.iter().all(|it| it.is_suspended || self.supplies(it))
            }
            Event::Message(Envelope { term, .. }) if *term != self.term() => false,
            Event::Message(Envelope { from, body, .. }) => match body {
                Body::Append { previous, .. } => follows && *previous == self.last(),
                Body::Notice { commit, .. } => follows && *commit <= self.last_index(),
                Body::ReadIndex { round } => follows && *round != 0,
                Body::ReadIndexAck { .. } => {
                    reads() && self.follower(*from).is_some_and(|it| self.supplies(it))
                }
                Body::AppendAccepted { .. } => {
                    leads && self.follower(*from).is_some_and(|it| self.supplies(it))
                }
                _ => false,
            },
        }
    }

    #[inline(always)]
    pub(super) fn handle(&mut self, event: Event<'_>, output: &mut Output) {
        let (id, term) = (self.id, self.term());
        let to = |follower: &Follower, body| Envelope::new(0, id, follower.id, term, body);
        match event {
            Event::Message(Envelope { from, body, .. }) => self.receive(*from, body, output),
            Event::Propose(entry) => {
                for follower in self.followers.iter().filter(|it| !it.is_suspended) {
                    output.messages.push(to(follower, self.append(Some(entry.clone()))));
                }
                self.unwritten.push(entry);
            }
            Event::Persisted(last) if self.log.position(last.index) == Some(last) => {
                self.persisted = self.persisted.max(last.index);
                self.commit_by_majority();
            }
            Event::Persisted(_) => {}
            Event::Suspend(id) => {
                for follower in self.followers.iter_mut().filter(|it| it.id == id) {
                    follower.probe_at.get_or_insert(follower.matched + 1);
                    follower.is_suspended = true;
                }
            }
            Event::Confirm(round) => {
                self.unconfirmed.push(round);
                let ask = |follower| to(follower, Body::ReadIndex { round });
                output.messages.extend(self.followers.iter().map(ask));
            }
        }
    }

    fn receive(&mut self, from: ReplicaId, body: &Body, output: &mut Output) {
        let (id, term) = (self.id, self.term());
        let mut answer = |body| output.messages.push(Envelope::new(0, id, from, term, body));
        match *body {
            Body::Append { ref entries, commit, .. } => {
                for entry in entries {
                    self.unwritten.push(entry.clone());
                }
                self.follow(from, commit.min(self.last_index()));
                answer(Body::AppendAccepted { index: self.last_index() });
            }
            Body::Notice { commit, .. } => self.follow(from, commit),
            Body::ReadIndex { round } => {
                self.follow(from, 0);
                answer(Body::ReadIndexAck { round });
            }
            Body::AppendAccepted { index } => {
                for follower in self.followers.iter_mut().filter(|it| it.id == from) {
                    follower.matched = follower.matched.max(index);
                }
                self.commit_by_majority();
            }
            Body::ReadIndexAck { round } => {
                // An append may have been lost, which an empty one finds out.
                if self.follower(from).is_some_and(|it| it.matched < self.last_index()) {
                    answer(self.append(None));
                }
                // The leader and one follower are a majority, for this round and all before it.
                if let Some(place) = self.unconfirmed.iter().position(|&it| it == round) {
                    output.confirmed.extend(self.unconfirmed.drain(..=place));
                }
            }
            _ => unreachable!("{body:?} is for the library"),
        }
    }

    #[inline]
    pub(super) fn term(&self) -> u64 {
        self.log.hard_state.term
    }

    #[inline]
    pub(super) fn last(&self) -> Position {
        let term = self.unwritten.last().map_or_else(|| self.log.last_term(), |entry| entry.term);
        Position { index: self.last_index(), term }
    }

    #[inline]
    fn leads_only_voters(&self) -> bool {
        let membership = &self.log.membership;
        matches!((self.followers.len(), membership.voters.len()), (2, 3) | (4, 5))
            && membership.outgoing.is_empty()
    }

    /// Whether `follower` has been sent all, and can take more.
    #[inline]
    fn supplies(&self, follower: &Follower) -> bool {
        let in_flight = self.last_index() - follower.matched;
        follower.probe_at.is_none() && in_flight + 1 < APPENDS_IN_FLIGHT as u64
    }

    fn append(&self, entry: Option<Entry>) -> Body {
        let entries = entry.map_or_else(Entries::new, |entry| Entries::from_buf([entry]));
        Body::Append { previous: self.last(), entries, commit: self.committed, settled: 0 }
    }

    #[inline]
    fn follow(&mut self, leader: ReplicaId, commit: u64) {
        (self.leader, self.committed) = (Some(leader), self.committed.max(commit));
    }

    fn commit_by_majority(&mut self) {
        let (one, other) = match self.followers[..] {
            [one, other] => (one.matched, other.matched),
            [a, b, c, d] => middle_two([a, b, c, d].map(|it| it.matched)),
            _ => return,
        };
        let median = self.persisted.clamp(one.min(other), one.max(other));
        if median > self.committed && self.term_at(median) == Some(self.term()) {
            self.committed = median;
        }
    }
}

/// In either order.
fn middle_two([a, b, c, d]: [u64; 4]) -> (u64, u64) {
    (a.min(b).max(c.min(d)), a.max(b).min(c.max(d)))
}
