//! What Raft promises, checked for one group.

use quillmark_ledger::{Command, Step};
use quillmark_model::{
    Body, Entry, EntryKind, Envelope, GroupId, HardState, IncarnationId, LogRecord, MapVersion,
    Membership, PeerLogPosition, Position, ReplicaId, Replicas, Stored, Tail,
};
use quillmark_proto::Request;
use rustc_hash::FxHashMap;
use std::{hash::Hash, mem};

pub(super) struct Group {
    id: GroupId,
    /// By term. An incarnation names both the node and one life of its process.
    leaders: FxHashMap<u64, IncarnationId>,
    votes: FxHashMap<(ReplicaId, u64), ReplicaId>,
    /// Where each candidate's log ended, by term.
    vote_requests: FxHashMap<(ReplicaId, u64), Position>,
    /// Everything after the bootstrap position.
    committed: Vec<Entry>,
    /// The term of the replica that first took the last of those to be committed.
    committed_in: u64,
    /// Each with the index that brought it in.
    memberships: Vec<(u64, Membership)>,
    /// The same, for those that may yet be committed.
    proposed: Vec<(u64, Membership)>,
    newest_voter: MapVersion,
    /// The newest voter in any log from which a restarted replica was answered.
    pub(super) newest_told: MapVersion,
    durable: FxHashMap<ReplicaId, Durable>,
    twin: Twin,
    /// What twins had synced that were deleted since. Their acknowledgements may still be on the way.
    deleted_twins: Vec<FxHashMap<ReplicaId, Durable>>,
}

/// The part of those records that belongs to the paused one of two twins.
#[derive(Default)]
struct Twin {
    votes: FxHashMap<(ReplicaId, u64), ReplicaId>,
    vote_requests: FxHashMap<(ReplicaId, u64), Position>,
    durable: FxHashMap<ReplicaId, Durable>,
}

/// What a replica has synced, whatever became of its disk afterwards.
#[derive(Default, Clone)]
struct Durable {
    hard_state: HardState,
    /// A snapshot covers everything up to here.
    restored: u64,
    /// By index. Zero where there is no entry.
    terms: Vec<u64>,
    /// The entries on the copy that was last restored, which may be from another branch of its history.
    regained: Vec<Position>,
    /// The end of the log that its disk has now.
    last: Position,
}

impl Durable {
    fn holds(&self, position @ Position { index, term }: Position) -> bool {
        index <= self.restored
            || self.terms.get(index as usize) == Some(&term)
            || self.regained.contains(&position)
    }
}

impl Group {
    pub(super) fn new(id: GroupId, voters: Replicas) -> Group {
        Group {
            id,
            leaders: FxHashMap::default(),
            votes: FxHashMap::default(),
            vote_requests: FxHashMap::default(),
            committed: Vec::new(),
            committed_in: 0,
            proposed: Vec::new(),
            newest_voter: 1,
            newest_told: 1,
            memberships: vec![(Position::BOOTSTRAP.index, Membership::bootstrap(voters))],
            durable: FxHashMap::default(),
            twin: Twin::default(),
            deleted_twins: Vec::new(),
        }
    }

    pub(super) fn last_committed(&self) -> u64 {
        Position::BOOTSTRAP.index + self.committed.len() as u64
    }

    pub(super) fn committed_position(&self) -> Position {
        let term = self.committed.last().map_or(Position::BOOTSTRAP.term, |entry| entry.term);
        Position { index: self.last_committed(), term }
    }

    pub(super) fn first_membership(&self) -> &Membership {
        &self.memberships[0].1
    }

    /// The last one that was committed.
    pub(super) fn membership(&self) -> &Membership {
        &self.memberships[self.memberships.len() - 1].1
    }

    /// The memberships from the last seal on. A majority knows that the earlier ones are over.
    pub(super) fn in_force(&self) -> Vec<Membership> {
        let sealed = self.memberships.iter().rposition(|(_, it)| it.sealed).unwrap_or_default();
        self.memberships[sealed..].iter().chain(&self.proposed).map(|(_, it)| it.clone()).collect()
    }

    pub(super) fn proposed_memberships(&self) -> usize {
        self.proposed.len()
    }

    /// The highest version of a replica that any leader has tried to make a voter.
    pub(super) fn newest_voter(&self) -> MapVersion {
        self.newest_voter
    }

    /// The term and the end of the log on the disk of `replica`.
    pub(super) fn stored(&self, replica: ReplicaId) -> PeerLogPosition {
        let bootstrap =
            PeerLogPosition { term: Position::BOOTSTRAP.term, last: Position::BOOTSTRAP };
        let position = |it: &Durable| PeerLogPosition { term: it.hard_state.term, last: it.last };
        bootstrap.max(self.durable.get(&replica).map(position).unwrap_or_default())
    }

    pub(super) fn campaigned_with(&self, candidate: ReplicaId, term: u64) -> Option<Position> {
        self.vote_requests.get(&(candidate, term)).copied()
    }

    /// If `leader` has only just been elected, returns where its log ended then.
    pub(super) fn leads(
        &mut self,
        leader: ReplicaId,
        term: u64,
        incarnation: IncarnationId,
    ) -> Option<Position> {
        // A sole voter wins at once, but can do nothing until its term is durable.
        if self.membership().has_sole_voter() && self.stored(leader).term < term {
            return None;
        }
        let (group, first) = (self.id, self.leaders.insert(term, incarnation));
        assert!(
            first.is_none_or(|it| it == incarnation),
            "group {group} has two leaders in term {term}"
        );
        let last = self.campaigned_with(leader, term).filter(|_| first.is_none())?;
        assert!(
            term <= self.committed_in || !last.is_behind(self.committed_position()),
            "group {group} elected {leader:?}, which lacks a committed entry"
        );
        Some(last)
    }

    /// A leader has appended these entries.
    pub(super) fn proposed(&mut self, tail: &Tail) {
        for (index, entry) in (tail.first_index..).zip(&tail.entries) {
            if entry.kind == EntryKind::Membership {
                let membership = decode(entry);
                let voters = membership.voters.iter().map(|voter| voter.version());
                self.newest_voter = voters.fold(self.newest_voter, u64::max);
                self.proposed
                    .extend((index > self.last_committed()).then_some((index, membership)));
            }
        }
    }

    /// A copy counts until its own group has committed its removal, and nothing else discards it.
    pub(super) fn check_is_removed(&self, replica: ReplicaId) {
        let membership = self.membership();
        assert!(
            membership.epoch >= replica.version() && !membership.members().any(|it| it == replica),
            "{replica:?} was discarded before group {} had committed its removal",
            self.id
        );
    }

    /// Returns whether the message is a vote that was not cast before.
    pub(super) fn sent(&mut self, &Envelope { from, to, term, ref body, .. }: &Envelope) -> bool {
        let candidate = match body {
            Body::RequestVote { pre_vote: false, last, .. } => {
                self.vote_requests.insert((from, term), *last);
                from
            }
            Body::Vote { pre_vote: false, granted: true, .. } => to,
            // By this very process, whatever a twin has synced. A later leader may have cut it since.
            // What is committed already may be in the state store, ahead of the log.
            Body::AppendAccepted { index } => {
                let stored = self.stored(from);
                assert!(
                    stored.last.index.max(self.last_committed()) >= *index || stored.term > term,
                    "{from:?} acknowledged entry {index} of group {} before that was durable",
                    self.id
                );
                return false;
            }
            _ => return false,
        };
        let is_new = !self.votes.contains_key(&(from, term));
        let first = *self.votes.entry((from, term)).or_insert(candidate);
        assert!(first == candidate, "{from:?} voted twice in term {term} of group {}", self.id);
        let synced = self.durable.entry(from).or_default().hard_state;
        assert!(
            synced.term > term || (synced.term, synced.vote) == (term, Some(candidate)),
            "{from:?} voted in term {term} of group {} before that was durable",
            self.id
        );
        is_new
    }

    pub(super) fn synced(&mut self, tail: &Tail) {
        let durable = self.durable.entry(tail.replica).or_default();
        let (old, new) = (durable.hard_state, tail.hard_state);
        assert!(
            new.term > old.term || (new.term == old.term && old.vote.or(new.vote) == new.vote),
            "{:?} forgot its vote or term in group {}: {old:?}, then {new:?}",
            tail.replica,
            self.id
        );
        durable.hard_state = new;
        if let Some(restore) = &tail.restore {
            durable.restored = restore.position.index;
            durable.last = restore.position;
            durable.terms.clear();
        }
        if !tail.entries.is_empty() {
            durable.terms.resize(tail.first_index as usize, 0);
            durable.terms.extend(tail.entries.iter().map(|entry| entry.term));
            let index = durable.terms.len() - 1;
            durable.last = Position { index: index as u64, term: durable.terms[index] };
        }
    }

    /// A disk has gone back to what is `found` on it. Its votes stay on record, except those that it
    /// gave itself and nobody seconded: no disk knows of them, and they elected no one.
    pub(super) fn rolled_back(
        &mut self,
        is_on_it: impl Fn(ReplicaId) -> bool,
        found: Option<&Stored>,
    ) {
        let kept_by = |replica| {
            let tail = match found.and_then(|stored| stored.record.as_ref()) {
                Some(LogRecord::Tail(tail)) if tail.replica == replica => tail,
                _ => return Default::default(),
            };
            let applied = found.and_then(|stored| stored.applied.as_ref());
            let base = tail.restore.as_deref().or(applied).map(|applied| applied.position);
            let last = (tail.first_index..).zip(&tail.entries).last();
            let last = last.map(|(index, entry)| Position { index, term: entry.term });
            (tail.hard_state, last.or(base).unwrap_or_default())
        };
        for (&replica, durable) in self.durable.iter_mut().filter(|(id, _)| is_on_it(**id)) {
            (durable.hard_state, durable.last) = kept_by(replica);
            if let Some(LogRecord::Tail(tail)) = found.and_then(|stored| stored.record.as_ref())
                && tail.replica == replica
            {
                let place = |(index, entry): (u64, &Entry)| Position { index, term: entry.term };
                durable.regained = (tail.first_index..).zip(&tail.entries).map(place).collect();
            }
        }
        let seconded: Vec<_> = (self.votes.iter())
            .filter(|&(&(voter, _), &candidate)| voter != candidate)
            .map(|(&(_, term), &candidate)| (candidate, term))
            .collect();
        self.votes.retain(|&(voter, term), &mut candidate| {
            let (is_own, (kept, _)) = (is_on_it(voter) && voter == candidate, kept_by(voter));
            let is_kept = kept.term > term || (kept.term, kept.vote) == (term, Some(voter));
            !is_own || is_kept || seconded.contains(&(voter, term))
        });
    }

    pub(super) fn cloned(&mut self, is_on_it: impl Fn(ReplicaId) -> bool) {
        self.deleted_twins.push(mem::take(&mut self.twin).durable);
        self.swap_twins(is_on_it);
        self.votes.extend(&self.twin.votes);
        self.vote_requests.extend(&self.twin.vote_requests);
        self.durable.extend(self.twin.durable.clone());
    }

    pub(super) fn swap_twins(&mut self, is_on_it: impl Fn(ReplicaId) -> bool) {
        swap_part(&mut self.votes, &mut self.twin.votes, |key| is_on_it(key.0));
        swap_part(&mut self.vote_requests, &mut self.twin.vote_requests, |key| is_on_it(key.0));
        swap_part(&mut self.durable, &mut self.twin.durable, |&key| is_on_it(key));
    }

    /// Returns whether the entry is news. Nothing is acknowledged before this has been called.
    pub(super) fn commit(&mut self, index: u64, entry: &Entry, term: u64) -> bool {
        let group = self.id;
        if let Some(first) = self.entry(index) {
            assert!(first == entry, "group {group} committed two different entries at {index}");
            return false;
        }
        assert!(index == self.last_committed() + 1, "group {group} skipped to {index}");
        let position = Position { index, term: entry.term };
        let synced = || [&self.durable, &self.twin.durable].into_iter().chain(&self.deleted_twins);
        let holds = |id| synced().filter_map(|all| all.get(&id)).any(|it| it.holds(position));
        // A membership takes effect once applied, which the latest one may not have been yet.
        let mut in_force = self.memberships.iter().rev().take(2);
        assert!(
            in_force.any(|(_, membership)| membership.has_quorum(holds)),
            "group {group} committed entry {index} before it was durable on a majority"
        );
        let is_write = super::requests_in(group, entry)
            .is_some_and(|it| !it.requests.iter().all(begins_nothing));
        assert!(
            !(is_write && self.membership().has_sole_voter()),
            "group {group} committed the write at {index} on one disk"
        );
        self.append(index, entry, term);
        true
    }

    pub(super) fn append(&mut self, index: u64, entry: &Entry, term: u64) {
        assert!(index == self.last_committed() + 1, "group {} skipped to {index}", self.id);
        if entry.kind == EntryKind::Membership {
            self.memberships.push((index, decode(entry)));
        }
        self.proposed.retain(|&(at, _)| at > index);
        self.committed_in = term;
        self.committed.push(entry.clone());
    }

    /// One of the `survivors` that has synced the committed entry at `index`.
    pub(super) fn holder(&self, index: u64, survivors: &[ReplicaId]) -> Option<ReplicaId> {
        let position = Position { index, term: self.entry(index).expect("it was committed").term };
        let holds = |id: &&ReplicaId| self.durable.get(id).is_some_and(|it| it.holds(position));
        survivors.iter().find(holds).copied()
    }

    /// Takes back the commits from `index` on, of which none of the `survivors` may hold the first.
    pub(super) fn forget_from(&mut self, index: u64, survivors: &[ReplicaId]) {
        let holder = self.holder(index, survivors);
        assert!(holder.is_none(), "group {} lost entry {index}, which {holder:?} held", self.id);
        self.committed.truncate((index - Position::BOOTSTRAP.index - 1) as usize);
        self.memberships.retain(|&(since, _)| since < index);
    }

    /// The group was revived in `term`. Only destroyed disks can have led in it, or in a later one.
    pub(super) fn begin_anew(&mut self, term: u64) {
        self.leaders.retain(|&led, _| led < term);
        self.proposed.clear();
    }

    pub(super) fn entry(&self, index: u64) -> Option<&Entry> {
        self.committed.get(index.checked_sub(Position::BOOTSTRAP.index + 1)? as usize)
    }
}

/// Exchanges the chosen entries of `all` for those of `part`.
fn swap_part<K: Eq + Hash, V>(
    all: &mut FxHashMap<K, V>,
    part: &mut FxHashMap<K, V>,
    is_chosen: impl Fn(&K) -> bool,
) {
    let chosen = all.extract_if(|key, _| is_chosen(key)).collect();
    all.extend(std::mem::replace(part, chosen));
}

pub(crate) fn decode(entry: &Entry) -> Membership {
    match Command::decode(entry).expect("an entry decodes").command {
        Command::Configure(membership) => membership,
        other => panic!("{other:?} is no membership"),
    }
}

/// They are listed here, so that a step which the ledger puts in the wrong class is caught.
fn begins_nothing(request: &Request) -> bool {
    use Step::{
        Collect, Decide, Deposit, Forget, HistoryRpc, QueryStatus, Reconcile, Resolve, Seal,
        WithdrawVote,
    };
    matches!(
        Step::of(request),
        Some(
            QueryStatus(_)
                | WithdrawVote(_)
                | Decide(..)
                | Resolve(..)
                | Forget(_)
                | HistoryRpc(_)
                | Deposit(_)
                | Seal(_)
                | Collect(_)
                | Reconcile(_)
        )
    )
}
