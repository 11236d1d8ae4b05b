//! Linearizability. Versions order a group's answers, and an account's count orders its own. Each
//! posting also names the one before it, so the order is not taken on the version's word alone.

use super::{Promise::Linearizable, Report, history::History};
use crate::record::{Call, Outcome, Posting, State, Token, Work};
use std::collections::{BTreeMap, HashMap, HashSet};

/// One answer, which took effect at `position` in some order, between two times.
#[derive(Clone, Copy, Debug)]
struct Sighting {
    position: u64,
    /// The posting that made this position, if it is that posting's own answer.
    by: Option<Token>,
    from: u64,
    to: u64,
}

/// The furthest position that had been seen by each time.
struct Frontier(Vec<(u64, u64)>);

impl Frontier {
    fn new(sightings: &[Sighting]) -> Self {
        let mut steps: Vec<_> = sightings.iter().map(|seen| (seen.to, seen.position)).collect();
        steps.sort_unstable();
        let mut furthest = 0;
        for (_, position) in &mut steps {
            furthest = furthest.max(*position);
            *position = furthest;
        }
        Self(steps)
    }

    fn before(&self, time: u64) -> u64 {
        self.0[..self.0.partition_point(|step| step.0 < time)].last().map_or(0, |step| step.1)
    }
}

/// Every answer for an account, as a sighting of its group's version, with the call it is from.
fn answers<'a>(history: &'a History) -> impl Iterator<Item = (Sighting, &'a Call, &'a Outcome)> {
    history.calls.iter().flat_map(|&call| {
        call.attempts.iter().filter_map(move |attempt| {
            let (by, from) = match (call.work, &attempt.outcome) {
                (Work::Post(posting), Outcome::Done { .. }) => {
                    (Some(posting.token), call.first_sent())
                }
                (Work::Post(_), _) => (None, call.first_sent()),
                (Work::Read { .. }, _) => (None, attempt.sent),
            };
            let seen =
                Sighting { position: attempt.outcome.version()?, by, from, to: attempt.received };
            Some((seen, call, &attempt.outcome))
        })
    })
}

/// `payments` is how many writes the books made to the group.
pub(super) fn check_group(group: u64, histories: &[History], payments: usize, report: &mut Report) {
    let sightings: Vec<Sighting> =
        histories.iter().flat_map(answers).map(|answer| answer.0).collect();
    let frontier = Frontier::new(&sightings);
    let mut makers = HashMap::new();
    for seen in &sightings {
        let known = frontier.before(seen.from);
        report.require(Linearizable, seen.position >= known + u64::from(seen.by.is_some()), || {
            format!("group {group}: version {known} had been seen before {seen:?}")
        });
        if let Some(token) = seen.by {
            let maker = *makers.entry(seen.position).or_insert(token);
            report.require(Linearizable, maker == token, || {
                format!("group {group}: posting {maker} has the version of {seen:?}")
            });
        }
    }
    let Some(audits) = histories.iter().map(|history| history.audit).collect::<Option<Vec<_>>>()
    else {
        return;
    };
    let writes = audits.iter().map(|audit| audit.state.count).sum::<u64>() + payments as u64;
    let expected = histories[0].first_version + writes;
    let is_right = audits.iter().all(|audit| audit.version == expected)
        && frontier.before(u64::MAX) <= expected;
    report.require(Linearizable, is_right, || {
        format!("group {group} did not end at version {expected}, after {writes} writes")
    });
}

pub(super) fn check_account(history: &History, report: &mut Report) {
    let mut chain =
        Chain { account: history.account, states: BTreeMap::from([(0, State::default())]) };
    let (mut sightings, mut counts) = (Vec::new(), BTreeMap::new());
    for (seen, call, outcome) in answers(history) {
        let Outcome::Done { mut state, .. } = *outcome else { continue };
        let mut seen_at = vec![(seen.position, state.count)];
        if let Work::Post(posting) = call.work {
            let count = state.count.saturating_sub(1);
            chain.learn(State { count, balance: state.balance - posting.delta, ..state }, report);
            seen_at.push((seen.position.saturating_sub(1), count));
            state.last = Some(posting.token);
        }
        chain.learn(state, report);
        sightings.push(Sighting { position: state.count, ..seen });
        for (version, count) in seen_at {
            let known = *counts.entry(version).or_insert(count);
            report.require(Linearizable, known == count, || {
                format!("one version has two counts, {known} and {count}: {call:?}")
            });
        }
    }
    report.require(Linearizable, counts.values().is_sorted(), || {
        format!("account {}: the count fell as the version rose", chain.account)
    });
    history.audit.inspect(|audit| chain.learn(audit.state, report));
    chain.check_postings(history, &Frontier::new(&sightings), report);
    chain.check_aborts(history, &counts, report);
}

/// The states that an account was seen in, by their count.
struct Chain {
    account: usize,
    states: BTreeMap<u64, State>,
}

impl Chain {
    fn learn(&mut self, state: State, report: &mut Report) {
        let known = *self.states.entry(state.count).or_insert(state);
        report.require(Linearizable, known == state && state.balance >= 0, || {
            format!("account {} was both {known:?} and {state:?}", self.account)
        });
    }

    /// Each posting that ran needs a place of its own, after all that was seen before it was sent.
    fn check_postings(&self, history: &History, frontier: &Frontier, report: &mut Report) {
        let account = self.account;
        let mut unplaced: HashMap<Token, (Posting, u64)> = history
            .postings()
            .map(|(p, call)| (p.token, (p, frontier.before(call.first_sent()))))
            .collect();
        let ran: Option<HashSet<Token>> =
            history.audit.map(|audit| audit.runs.iter().map(|run| run.0).collect());
        unplaced.retain(|token, _| ran.as_ref().is_none_or(|ran| ran.contains(token)));
        for (&count, state) in self.states.range(1..) {
            let fits = state.last.and_then(|token| unplaced.remove(&token)).is_some_and(
                |(posting, known)| {
                    let before = self.states.get(&(count - 1));
                    count > known
                        && before
                            .is_none_or(|before| before.balance + posting.delta == state.balance)
                },
            );
            report.require(Linearizable, fits, || {
                format!("account {account}: {state:?} was undone, repeated or out of order")
            });
        }
        let Some(audit) = history.audit else { return };
        let mut earliest: Vec<u64> = unplaced.values().map(|&(_, known)| known + 1).collect();
        earliest.sort_unstable();
        let free: Vec<u64> =
            (1..=audit.state.count).filter(|count| !self.states.contains_key(count)).collect();
        let fits = earliest.len() == free.len() && earliest.iter().zip(&free).all(|(a, b)| a <= b);
        report.require(Linearizable, fits, || {
            format!("account {account}: the postings that nobody saw fit no order")
        });
    }

    /// An abort must name a balance that was too low, and that the account had at that version.
    fn check_aborts(&self, history: &History, counts: &BTreeMap<u64, u64>, report: &mut Report) {
        for (_, call, outcome) in answers(history) {
            let (&Outcome::Overdrawn { version, balance }, Work::Post(posting)) =
                (outcome, call.work)
            else {
                continue;
            };
            let least = counts.range(..=version).next_back().map_or(0, |(_, &count)| count);
            let most = counts.range(version..).next().map_or(u64::MAX, |(_, &count)| count);
            let was_so = (least..=most)
                .any(|count| self.states.get(&count).is_none_or(|state| state.balance == balance));
            report.require(Linearizable, was_so && balance + posting.delta < 0, || {
                format!("a wrong abort: {call:?}")
            });
            report.count("aborts", 1);
        }
    }
}
