//! The library's state of replicas that have quiesced, kept for the next to wake.
//!
//! Building it takes dozens of allocations, nearly all for the membership, and whole spans of groups
//! have the same one. This is only a cache: a spare that has been reset equals a new one.

use super::log::Log;
use quillmark_model::{Membership, ReplicaId, Replicas};
use raft::{Raft, RaftLog};
use rustc_hash::FxHashMap;
use std::{
    cell::RefCell,
    mem,
    sync::{LazyLock, Mutex},
};

const MAX_PER_THREAD: usize = 64;
/// At a node's peak rate, the number that are awake swings by thousands. Each takes about 1.5 KiB.
const MAX_SHARED: usize = 4096;
/// With more kinds than this, few wakes would find theirs anyway.
const MAX_KINDS: usize = 512;
/// How many a thread takes from the shared ones at once.
const REFILL: usize = 16;

pub(super) type Machine = Box<Raft<Log>>;
/// Its owner and the voters.
type Kind = (ReplicaId, Replicas);

#[derive(Default)]
struct Spares {
    by_kind: FxHashMap<Kind, Vec<Machine>>,
    count: usize,
}

thread_local! {
    static OWN: RefCell<Spares> = RefCell::default();
}
/// Followers wake on one thread and quiesce on others. Nobody ever waits for this lock.
static SHARED: LazyLock<Mutex<Spares>> = LazyLock::new(Mutex::default);

/// A spare that was built for this owner and membership. It must be [`reset`].
pub(super) fn take(id: ReplicaId, membership: &Membership) -> Option<Machine> {
    let kind = kind_of(id, membership)?;
    OWN.with_borrow_mut(|own| {
        own.pop(&kind).or_else(|| {
            let mut shared = SHARED.try_lock().ok()?;
            let first = shared.pop(&kind)?;
            own.by_kind.retain(|_, kept| !kept.is_empty());
            own.add(kind.clone(), (1..REFILL).map_while(|_| shared.pop(&kind)));
            Some(first)
        })
    })
}

/// Keeps one whose membership is still the one that it was built with.
pub(super) fn keep(raft: Machine) {
    let Some(kind) = kind_of(ReplicaId(raft.id), &raft.store().membership) else { return };
    OWN.with_borrow_mut(|own| {
        own.add(kind, [raft]);
        if own.count.max(own.by_kind.len()) > MAX_PER_THREAD {
            share(mem::take(own));
        }
    });
}

fn share(spares: Spares) {
    let Ok(mut shared) = SHARED.try_lock() else { return };
    for (kind, machines) in spares.by_kind.into_iter().filter(|(_, it)| !it.is_empty()) {
        shared.add(kind, machines);
    }
    let surplus = shared.trim();
    drop(shared);
    drop(surplus);
}

/// Does to a spare what [`Raft::new`] does once it has restored the membership.
pub(super) fn reset(raft: &mut Raft<Log>, log: Log, applied: u64) {
    let hard_state = log.raft_hard_state();
    raft.raft_log = RaftLog::new(log, raft.raft_log.unstable.logger.clone());
    raft.read_states.clear();
    raft.pending_request_snapshot = raft::INVALID_INDEX;
    raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.committed_index = 0);
    raft.load_state(&hard_state);
    raft.become_follower(hard_state.term, raft::INVALID_ID);
    raft.commit_apply(applied);
}

/// Memberships in the middle of a move are too rare to be worth keeping.
fn kind_of(id: ReplicaId, membership: &Membership) -> Option<Kind> {
    let is_plain = membership.outgoing.is_empty() && membership.learners.is_empty();
    is_plain.then(|| (id, Replicas::from_slice(&membership.voters)))
}

impl Spares {
    fn pop(&mut self, kind: &Kind) -> Option<Machine> {
        self.by_kind.get_mut(kind)?.pop().inspect(|_| self.count -= 1)
    }

    fn add(&mut self, kind: Kind, machines: impl IntoIterator<Item = Machine>) {
        let kept = self.by_kind.entry(kind).or_default();
        self.count -= kept.len();
        kept.extend(machines);
        self.count += kept.len();
    }

    /// Takes the surplus evenly from all kinds, so those that nobody asks for any more die out.
    fn trim(&mut self) -> Vec<Machine> {
        let mut surplus = Vec::new();
        while self.count > MAX_SHARED || self.by_kind.len() > MAX_KINDS {
            self.by_kind.retain(|_, kept| kept.pop().map(|it| surplus.push(it)).is_some());
            self.count = self.by_kind.values().map(Vec::len).sum();
        }
        surplus
    }
}

#[cfg(test)]
mod tests {
    use super::{super::library::build, *};
    use quillmark_model::{Entry, EntryKind, HardState, Position};

    const ID: ReplicaId = ReplicaId(2);

    fn log(base: Position, hard_state: HardState) -> Log {
        let voters = [3, 2, 1].into_iter().map(ReplicaId).collect();
        let mut log = Log::new(base, hard_state, Membership::bootstrap(voters));
        let entry = Entry { term: base.term, kind: EntryKind::Requests, data: Default::default() };
        log.append(base.index + 1, vec![entry; 3]);
        log
    }

    fn describe(raft: &Raft<Log>) -> String {
        let progress: Vec<_> = raft.prs().iter().collect();
        let states = (raft.hard_state(), raft.soft_state(), raft.promotable(), raft.prs().votes());
        let pending = (&raft.read_only, &raft.read_states, raft.pending_conf_index);
        let (log, transferee) = (raft.raft_log.to_string(), raft.lead_transferee);
        format!("{progress:?} {states:?} {pending:?} {log} {transferee:?}")
    }

    #[test]
    fn a_spare_that_has_led_another_group_equals_a_new_one_once_it_is_reset() {
        let hard_state = HardState { term: 9, vote: None, commit: 52 };
        let mut used = build(ID, log(Position { index: 50, term: 9 }, hard_state), 51);
        used.become_candidate();
        used.become_leader();
        used.mut_prs().record_vote(1, true);
        used.lead_transferee = Some(1);
        used.read_states.push(raft::ReadState::default());
        for (_, progress) in used.mut_prs().iter_mut() {
            progress.become_replicate();
            progress.update_state(54);
            (progress.matched, progress.committed_index, progress.recent_active) = (53, 52, true);
        }
        let hard_state = HardState { term: 3, vote: Some(ReplicaId(1)), commit: 9 };
        let other = || log(Position { index: 7, term: 2 }, hard_state);
        reset(&mut used, other(), 8);
        assert_eq!(describe(&used), describe(&build(ID, other(), 8)));
    }
}
