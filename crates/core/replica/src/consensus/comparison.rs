//! A differential check, that the fast path does with an event just what the library does.

use super::{
    fast_path::{Event, FastPath, Output},
    library,
    log::Log,
    wire,
};
use raft::{Raft, StateRole};
use std::fmt::Debug;

/// Gives `event` to copies of `fast` and of the library's state, and panics unless they end alike.
#[cold]
pub(super) fn compare(fast: &FastPath, handed: u64, event: Event<'_>) {
    let mut raft = library::rebuild(fast.clone(), handed);
    library::handle(&mut raft, event.clone());
    raft.commit_apply(handed.min(raft.raft_log.persisted));
    let sent = raft.msgs.drain(..).filter_map(wire::from_raft);
    let messages = sent.collect();
    let rounds = raft.read_states.iter().map(|state| wire::round_of_context(&state.request_ctx));
    let mut expected = Output { messages, confirmed: rounds.collect() };

    let (mut after, mut output) = (fast.clone(), Output::default());
    after.handle(event.clone(), &mut output);
    for Output { messages, .. } in [&mut expected, &mut output] {
        messages.sort_by_key(|it| it.to);
    }
    assert_eq!(output, expected, "the steady path and the library differ over {event:?}");
    let rebuilt = library::rebuild(after, handed);
    assert_eq!(
        state(&rebuilt),
        state(&raft),
        "the steady path strays from the library at {event:?}"
    );
}

/// All that bears on what the library does next.
fn state(raft: &Raft<Log>) -> impl PartialEq + Debug + use<> {
    let mut members = Vec::new();
    for (&id, it) in raft.prs().iter().filter(|_| raft.state == StateRole::Leader) {
        members.push((id, it.matched, it.next_idx, it.state, it.paused, it.ins.count()));
    }
    members.sort_by_key(|&(id, ..)| id);
    let log = &raft.raft_log;
    let entries = (log.persisted, log.applied, log.last_index(), log.unstable.entries.clone());
    let rounds = raft.read_only.read_index_queue.clone();
    (raft.hard_state(), raft.soft_state(), entries, members, rounds)
}
