//! Searches for an order that explains an account's answers, without looking at any version.

use super::terms::{Event, Invocation, Verdict};
use crate::history::{Found, Micros};
use crate::{Violation, account::State};
use porcupine_rs::{CheckResult, Model, Operation};
use std::time::Duration;

/// The search takes time exponential in the number of overlapping requests, so it is kept to
/// accounts that never had more than this many begin within [`WINDOW`].
const MAX_IN_WINDOW: usize = 60;
const WINDOW: Micros = 5_000_000;
const TIME_LIMIT: Duration = Duration::from_secs(20);
/// A time limit costs a thread, which so short a history does not need.
const TRIVIAL_LENGTH: usize = 8;

#[derive(Debug, Clone)]
struct ExpectedLedger;

impl Model for ExpectedLedger {
    type State = State;
    /// With no answer, the request is a write that is known to have run.
    type Op = (Invocation, Option<Found>);
    type Metadata = ();

    fn init() -> State {
        State::default()
    }

    fn step(state: &State, (call, found): &Self::Op) -> (bool, State) {
        match state.after(call.number, call.action) {
            Ok(next) => (found.is_none_or(|found| found == Found::Done(*state)), next),
            Err(current) => (*found == Some(Found::Aborted(current)), *state),
        }
    }
}

pub(super) fn check(events: &[Event], unanswered: &[Invocation], verdict: &mut Verdict) {
    let answered = events.iter().map(|it| operation(it.call, Some(it.found), it.returned));
    let open = unanswered.iter().map(|&write| operation(write, None, Micros::MAX));
    let mut history: Vec<_> = answered.chain(open).collect();
    history.sort_by_key(|operation| operation.call_time);
    let crowded = |run: &[Operation<ExpectedLedger>]| {
        run[MAX_IN_WINDOW].call_time - run[0].call_time < WINDOW
    };
    if history.windows(MAX_IN_WINDOW + 1).any(crowded) {
        return verdict.count("accounts too hot for porcupine", 1);
    }
    verdict.count("accounts searched by porcupine", 1);
    verdict.count("operations searched by porcupine", history.len());
    let violation = match search(&history) {
        CheckResult::Ok => return,
        CheckResult::Illegal => Violation::NotLinearizable,
        CheckResult::Unknown => Violation::Undecided,
    };
    let slot = history[0].op.0.slot;
    verdict.report(violation, format_args!("account {slot}, {} operations", history.len()));
}

fn search(history: &[Operation<ExpectedLedger>]) -> CheckResult {
    if history.len() > TRIVIAL_LENGTH {
        porcupine_rs::check_operations_timeout(history, TIME_LIMIT)
    } else if porcupine_rs::check_operations(history) {
        CheckResult::Ok
    } else {
        CheckResult::Illegal
    }
}

fn operation(
    call: Invocation,
    found: Option<Found>,
    return_time: Micros,
) -> Operation<ExpectedLedger> {
    let call_time = call.sent;
    Operation { client_id: None, call_time, return_time, op: (call, found), metadata: None }
}
