//! Replays an account in the order of its versions, and compares each answer with the model's.

use super::{
    terms::{Event, Invocation, Setting, Verdict},
    versions::{Gaps, PROPOSAL_SLACK},
};
use crate::{
    Violation,
    account::State,
    history::{Found, Micros},
};
use std::collections::HashMap;

pub(super) fn check(
    events: &[Event],
    unanswered: &[Invocation],
    gaps: &Gaps,
    setting: &Setting,
    verdict: &mut Verdict,
) {
    let mut unplaced: HashMap<u64, &Invocation> =
        unanswered.iter().map(|write| (write.number, write)).collect();
    let (mut state, mut version) = (State::default(), gaps.first);
    let sent = sorted(unanswered, |write| write.sent);
    let lapsed =
        sorted(unanswered, |it| it.sent.max(it.deadline) + setting.clock_error + PROPOSAL_SLACK);
    let mut newest_write = Micros::MIN;
    for event in events {
        let unseen = gaps.through(event.version_found()).saturating_sub(gaps.through(version));
        // Payments leave many gaps, and excuse nothing here. Only this account's own writes do: those
        // that had been sent, and whose deadline had not passed before an earlier write was sent.
        let possible = sent
            .partition_point(|&at| at <= event.returned)
            .saturating_sub(lapsed.partition_point(|&at| at < newest_write));
        let unseen = unseen.min(possible as u64);
        if event.wrote() {
            newest_write = newest_write.max(event.call.sent);
        }
        let after = |state: State| state.after(event.call.number, event.call.action);
        let right = match event.found {
            // An abort shows too little of the state to say which unseen writes led to it.
            Found::Aborted(current) => unseen > 0 || after(state) == Err(current),
            Found::Done(found) => {
                let mut last_write = || unplaced.remove(&found.last);
                after(found).is_ok()
                    && (found == state
                        || last_write().is_some_and(|it| explains(it, unseen, state, found)))
            }
        };
        if !right {
            let detail = format_args!("{event:?}, {unseen} unseen writes after {state:?}");
            verdict.report(Violation::WrongValue, detail);
        }
        if let Found::Done(found) = event.found {
            (state, version) = (after(found).unwrap_or(found), event.version);
        }
    }
}

fn sorted(writes: &[Invocation], time: impl Fn(&Invocation) -> Micros) -> Vec<Micros> {
    let mut times: Vec<_> = writes.iter().map(time).collect();
    times.sort_unstable();
    times
}

/// Whether `unseen` writes to the group, the account's last being `write`, could turn `state` into
/// `found`. Longer stretches are left to the final balance and to the search.
fn explains(write: &Invocation, unseen: u64, state: State, found: State) -> bool {
    unseen > 1 || unseen == 1 && state.after(write.number, write.action) == Ok(found)
}
