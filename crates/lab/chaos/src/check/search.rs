//! Searches for an order that explains an account's answers, without looking at any version.

use super::sightings::{Place, Sightings};
use super::terms::{Event, Invocation, Verdict};
use crate::Violation;
use crate::history::{Found, Micros};
use porcupine_rs::{CheckResult, Model, Operation};
use std::{sync::Arc, time::Duration};

/// The search takes time exponential in the number of overlapping requests, so it is kept to
/// accounts that never had more than this many begin within [`WINDOW`].
const MAX_IN_WINDOW: usize = 60;
const WINDOW: Micros = 5_000_000;
const TIME_LIMIT: Duration = Duration::from_secs(20);
/// A time limit costs a thread, which so short a history does not need.
const TRIVIAL_LENGTH: usize = 8;

#[derive(Debug, Clone)]
struct ExpectedLedger;

#[derive(Debug, Clone)]
struct Step {
    call: Invocation,
    /// With no answer, the request is a write that is known to have run.
    found: Option<Found>,
    /// If the reads of one state fit in any order, they fit in that in which they were sent.
    earlier_reads: usize,
    sightings: Arc<Sightings>,
}

impl Model for ExpectedLedger {
    type State = Place;
    type Op = Step;
    type Metadata = ();

    fn init() -> Place {
        Place::default()
    }

    fn step(place: &Place, step: &Step) -> (bool, Place) {
        step.take(*place).map_or((false, *place), |next| (true, next))
    }
}

impl Step {
    fn take(&self, place: Place) -> Option<Place> {
        let Step { call, found, .. } = *self;
        match place.state.after(call.number, call.action) {
            Err(current) => (found == Some(Found::Aborted(current))).then_some(place),
            Ok(_) if found.is_some_and(|found| found != Found::Done(place.state)) => None,
            Ok(next) if call.action.writes() => {
                self.sightings.advance(place, next, found.is_some())
            }
            Ok(_) => {
                let is_next = place.reads == self.earlier_reads;
                is_next.then_some(Place { reads: place.reads + 1, ..place })
            }
        }
    }
}

pub(super) fn check(events: &[Event], unanswered: &[Invocation], verdict: &mut Verdict) {
    let history = history(events, unanswered);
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
    let slot = history[0].op.call.slot;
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

/// In the order in which the requests were sent.
fn history(events: &[Event], unanswered: &[Invocation]) -> Vec<Operation<ExpectedLedger>> {
    let answered = events.iter().map(|it| (it.call, Some(it.found), it.returned));
    let open = unanswered.iter().map(|&write| (write, None, Micros::MAX));
    let mut requests = Vec::from_iter(answered.chain(open));
    requests.sort_by_key(|&(call, _, returned)| (call.sent, returned));
    let mut sightings = Sightings::default();
    let ranks = Vec::from_iter(requests.iter().map(|it| sightings.note(it.0, it.1)));
    let sightings = Arc::new(sightings);
    let operation = |((call, found, return_time), earlier_reads): ((Invocation, _, _), _)| {
        let op = Step { call, found, earlier_reads, sightings: Arc::clone(&sightings) };
        Operation { client_id: None, call_time: call.sent, return_time, op, metadata: None }
    };
    requests.into_iter().zip(ranks).map(operation).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::account::{Action, State};
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    /// Tries every order.
    #[derive(Debug, Clone)]
    struct Unaided;

    impl Model for Unaided {
        type State = State;
        type Op = Step;
        type Metadata = ();

        fn init() -> State {
            State::default()
        }

        fn step(state: &State, Step { call, found, .. }: &Step) -> (bool, State) {
            match state.after(call.number, call.action) {
                Ok(next) => (found.is_none_or(|found| found == Found::Done(*state)), next),
                Err(current) => (*found == Some(Found::Aborted(current)), *state),
            }
        }
    }

    /// Some requests are answered from an old state, or at the wrong time.
    fn dubious_history(random: &mut SmallRng) -> Vec<Operation<ExpectedLedger>> {
        let (mut states, mut events, mut unanswered) = (vec![State::default()], vec![], vec![]);
        for number in 1..=random.random_range(1..12) {
            let post = Action::Post(random.random_range(-2..3));
            let actions = [Action::Read, Action::Read, Action::Hold, Action::Release, post, post];
            let action = actions[random.random_range(0..actions.len())];
            let is_stale = random.random_ratio(1, 12);
            let state = states[states.len().saturating_sub(1 + usize::from(is_stale) * 2)];
            let sent = number as Micros - random.random_range(-1..6);
            let returned = sent.max(number as Micros + random.random_range(-2..6));
            let call = Invocation { number, slot: 0, action, deadline: Micros::MAX, sent };
            let next = state.after(number, action);
            states.extend(next.ok().filter(|_| action.writes()));
            if action.writes() && next.is_ok() && random.random_ratio(1, 3) {
                unanswered.push(call);
            } else {
                let found = next.map_or_else(Found::Aborted, |_| Found::Done(state));
                events.push(Event { call, returned, version: 0, found });
            }
        }
        history(&events, &unanswered)
    }

    #[test]
    fn sightings_change_no_verdict() {
        let (random, mut valid) = (&mut SmallRng::seed_from_u64(1), 0);
        for _ in 0..50_000 {
            let history = dubious_history(random);
            let unaided = history.iter().map(|it| Operation::<Unaided> {
                client_id: None,
                call_time: it.call_time,
                return_time: it.return_time,
                op: it.op.clone(),
                metadata: None,
            });
            let is_valid = porcupine_rs::check_operations(&Vec::from_iter(unaided));
            assert_eq!(porcupine_rs::check_operations(&history), is_valid, "{history:#?}");
            valid += u32::from(is_valid);
        }
        assert!((5_000..45_000).contains(&valid), "{valid} were valid");
    }
}
