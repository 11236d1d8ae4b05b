//! The Raft library's state: how it is rebuilt, and how it is given an event.

use super::{
    APPENDS_IN_FLIGHT,
    engine::Marks,
    fast_path::{Event, FastPath, Follower, Followers},
    log::Log,
    spares::{self, Machine},
    wire,
};
use quillmark_model::{Entries, Entry, Position, ReplicaId};
use raft::{
    Config, ProgressState, Raft, StateRole,
    eraftpb::{self, Message, MessageType},
};

const APPEND_BYTES: u64 = 64 << 10;

thread_local! {
    /// One per thread, because every rebuild clones it and the workers would fight over its count.
    static SILENCE: slog::Logger = slog::Logger::root(slog::Discard, slog::o!());
}

/// What the library would hold had it been given all of `fast`'s events, and entries up to `handed`
/// been taken.
pub(super) fn rebuild(fast: FastPath, handed: u64) -> Machine {
    let last = fast.last_index();
    let FastPath { id, mut log, unwritten, committed, persisted, leader, followers, unconfirmed } =
        fast;
    let (applied, first_unwritten) = (handed.min(persisted), log.last() + 1);
    // The library wants a commit index within the log that it starts from.
    let written_commit = log.hard_state.commit;
    log.hard_state.commit = committed.min(log.last());
    let mut raft = match spares::take(id, &log.membership) {
        Some(mut spare) => {
            spares::reset(&mut spare, log, applied);
            spare
        }
        None => build(id, log, applied),
    };
    let numbered = (first_unwritten..).zip(unwritten);
    raft.raft_log.append(&Vec::from_iter(numbered.map(|(at, it)| wire::to_raft_entry(at, it))));
    raft.raft_log.commit_to(committed);
    raft.raft_log.persisted = persisted;
    raft.mut_store().hard_state.commit = written_commit;
    if followers.is_empty() {
        raft.leader_id = leader.map_or(raft::INVALID_ID, |leader| leader.0);
        return raft;
    }
    (raft.state, raft.leader_id) = (StateRole::Leader, id.0);
    let own = raft.mut_prs().get_mut(id.0).expect("a leader is a member");
    own.matched = persisted;
    own.become_replicate();
    for Follower { id, matched, probe_at, is_suspended } in followers {
        let progress = raft.mut_prs().get_mut(id.0).expect("a follower is a member");
        progress.matched = matched;
        match probe_at {
            Some(index) => (progress.next_idx, progress.paused) = (index, is_suspended),
            None => {
                progress.become_replicate();
                (matched + 1..=last).for_each(|index| progress.update_state(index));
            }
        }
    }
    // Their questions have been sent already.
    unconfirmed.into_iter().for_each(|round| handle(&mut raft, Event::Confirm(round)));
    raft.msgs.clear();
    raft
}

pub(super) fn build(id: ReplicaId, log: Log, applied: u64) -> Machine {
    // `batch_append` stays off: with it the library has committed an entry held by one replica.
    let config = Config {
        id: id.0,
        applied,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: APPEND_BYTES,
        max_inflight_msgs: APPENDS_IN_FLIGHT,
        ..Config::default()
    };
    let built = SILENCE.with(|logger| Raft::new(&config, log, logger));
    Box::new(built.expect("a stored membership is valid"))
}

pub(super) fn handle(raft: &mut Raft<Log>, event: Event<'_>) {
    match event {
        Event::Message(envelope) => {
            let from = envelope.from.0;
            let Some(message) = wire::to_raft(envelope.clone()) else { return };
            raft.step(message).expect("only proposals can be refused");
            // After reordering, this release of the library can fall back to entries already matched.
            if let Some(progress) = raft.mut_prs().get_mut(from) {
                progress.next_idx = progress.next_idx.max(progress.matched + 1);
            }
        }
        Event::Propose(entry) => {
            let entry = wire::to_raft_entry(0, entry);
            assert!(raft.append_entry(&mut [entry]), "the library has no limit set");
            raft.bcast_append();
        }
        Event::Persisted(last) => raft.on_persist_entries(last.index, last.term),
        Event::Suspend(follower) => probe(raft, follower).pause(),
        Event::Confirm(round) => {
            let data = wire::round_to_context(round);
            let entries = vec![eraftpb::Entry { data, ..Default::default() }].into();
            let message =
                Message { msg_type: MessageType::MsgReadIndex, entries, ..Message::default() };
            raft.step(message).expect("only proposals can be refused");
        }
    }
}

/// Has a leader stop taking it for granted that its appends reach `follower`.
pub(super) fn probe(raft: &mut Raft<Log>, follower: ReplicaId) -> &mut raft::Progress {
    let progress = raft.mut_prs().get_mut(follower.0).expect("a follower is a member");
    // Probing anew would forget how far the present probe has got.
    if progress.state == ProgressState::Replicate {
        progress.become_probe();
    }
    progress
}

/// What a leader knows of the others. Whatever they have not acknowledged is taken for lost.
pub(super) fn followers(raft: &Raft<Log>) -> Followers {
    let others = raft.prs().iter().filter(|(id, _)| **id != raft.id);
    let follower = |(&id, progress): (_, &raft::Progress)| {
        let is_replicating = progress.state == ProgressState::Replicate;
        let next = if is_replicating { progress.matched + 1 } else { progress.next_idx };
        let probe_at = (progress.matched < raft.raft_log.last_index()).then_some(next);
        Follower { id: ReplicaId(id), matched: progress.matched, probe_at, is_suspended: false }
    };
    others.filter(|_| raft.state == StateRole::Leader).map(follower).collect()
}

#[cold]
pub(super) fn marks(raft: &Raft<Log>) -> Marks {
    let log = &raft.raft_log;
    Marks {
        id: ReplicaId(raft.id),
        is_leader: raft.state == StateRole::Leader,
        term: raft.term,
        last: Position { index: log.last_index(), term: term_at(raft, log.last_index()) },
        committed: log.committed,
        persisted: log.persisted,
        first_unwritten: log.unstable.offset,
    }
}

#[cold]
pub(super) fn term_at(raft: &Raft<Log>, index: u64) -> u64 {
    raft.raft_log.term(index).unwrap_or(0)
}

#[cold]
pub(super) fn unwritten(raft: &Raft<Log>, place: usize) -> Option<Entry> {
    raft.raft_log.unstable_entries().get(place).map(wire::from_raft_entry)
}

#[cold]
pub(super) fn any_unwritten(raft: &Raft<Log>, is_it: &dyn Fn(&Entry) -> bool) -> bool {
    raft.raft_log.unstable_entries().iter().any(|it| is_it(&wire::from_raft_entry(it)))
}

#[cold]
pub(super) fn take_unwritten(raft: &mut Raft<Log>) -> Entries {
    let unstable = raft.raft_log.unstable_entries();
    let entries = unstable.iter().map(wire::from_raft_entry).collect();
    if let Some((index, term)) = unstable.last().map(|it| (it.index, it.term)) {
        raft.raft_log.stable_entries(index, term);
    }
    entries
}

#[cold]
pub(super) fn progress(raft: &Raft<Log>, member: ReplicaId) -> (u64, u64) {
    let progress = raft.prs().get(member.0).expect("a follower is a member");
    (progress.matched, progress.next_idx)
}
