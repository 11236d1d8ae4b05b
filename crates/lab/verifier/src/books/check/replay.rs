//! Rule 1: the writes, run one at a time in the order of their times, explain every answer.

use super::fates::{Read, Write};
use crate::books::record::{Books, Call, Change, Contents, Key, Leg, Op, Outcome, Value};
use crate::check::{Promise, Report};
use std::collections::{BTreeMap, HashMap};

/// Every account at every time.
pub(super) struct Replay {
    pub(super) accounts: Vec<Past>,
}

#[derive(Default)]
pub(super) struct Past {
    pub(super) changes: Vec<Change>,
    /// For each change, the first moment at which it or a later one had been acknowledged.
    pub(super) known_since: Vec<u64>,
    /// After each change.
    contents: Vec<Contents>,
    values: HashMap<Key, Vec<(u64, Value)>>,
}

/// What a leg makes of its account.
struct Effect {
    results: Vec<Value>,
    /// The first operation whose condition fails, and what its key held.
    failure: Option<(usize, Value)>,
    /// The value and the delta of each key that it writes.
    keys: BTreeMap<Key, (Value, Option<i64>)>,
}

impl Past {
    pub(super) fn value_at(&self, key: Key, time: u64) -> Value {
        let values = self.values.get(&key)?;
        values[..values.partition_point(|it| it.0 <= time)].last()?.1
    }

    /// How many changes have a time of at most this.
    pub(super) fn count_through(&self, time: u64) -> usize {
        self.changes.partition_point(|change| change.time <= time)
    }

    pub(super) fn contents_at(&self, time: u64) -> Contents {
        self.contents[..self.count_through(time)].last().copied().unwrap_or_default()
    }

    fn try_leg(&self, leg: &Leg, time: u64) -> Effect {
        let mut effect = Effect { results: Vec::new(), failure: None, keys: BTreeMap::new() };
        for (place, &(key, op)) in leg.ops.iter().enumerate() {
            let written = effect.keys.get(&key).map(|it| it.0);
            let current = written.unwrap_or_else(|| self.value_at(key, time));
            let (result, holds) = match op {
                Op::Get | Op::Scan => (current, true),
                Op::Expect(value) => (None, current == value),
                Op::Set(value) => {
                    effect.keys.insert(key, (value, None));
                    (None, true)
                }
                Op::Add { delta, floor } => {
                    let sum = Some(current.unwrap_or(0) + delta);
                    effect.keys.insert(key, (sum, written.is_none().then_some(delta)));
                    (sum, sum >= floor)
                }
            };
            effect.results.push(result);
            effect.failure = effect.failure.or((!holds).then_some((place, current)));
        }
        effect
    }

    fn record(&mut self, change: Change, call: &Call) {
        let mut contents = self.contents_at(u64::MAX);
        for &(key, value, _) in &change.keys {
            contents.replace(key, self.value_at(key, u64::MAX), value);
            self.values.entry(key).or_default().push((change.time, value));
        }
        self.contents.push(contents);
        self.known_since.push(call.acknowledged().unwrap_or(u64::MAX));
        self.changes.push(change);
    }
}

impl Replay {
    pub(super) fn run(books: &Books, writes: &[Write], report: &mut Report) -> Replay {
        let mut accounts: Vec<_> = books.accounts.iter().map(|_| Past::default()).collect();
        for write @ &Write { time, call } in writes {
            let changed = call.legs.iter().filter(|leg| leg.writes()).count() as u32;
            for leg in &call.legs {
                let past = &mut accounts[leg.account];
                let Effect { results, failure, keys } = past.try_leg(leg, time);
                let is_as_told = call.attempts.iter().all(|attempt| match &attempt.outcome {
                    Outcome::Done { legs, .. } => legs.iter().all(|told| told.1 == results),
                    _ => true,
                });
                report.require(Promise::Replay, failure.is_none() && is_as_told, || {
                    format!(
                        "account {} gives {results:?}, failing at {failure:?}, to {write:?}",
                        leg.account
                    )
                });
                if leg.writes() {
                    let keys = keys.into_iter().map(|(key, it)| (key, it.0, it.1)).collect();
                    let (token, has_memo) = (call.token, call.is_transact);
                    past.record(Change { time, token, accounts: changed, has_memo, keys }, call);
                }
            }
        }
        for Past { known_since, .. } in &mut accounts {
            for place in (1..known_since.len()).rev() {
                known_since[place - 1] = known_since[place - 1].min(known_since[place]);
            }
        }
        Replay { accounts }
    }

    pub(super) fn check_read(&self, read: &Read, report: &mut Report) {
        let try_leg = |leg: &Leg, time| self.accounts[leg.account].try_leg(leg, time);
        match read.answer.outcome {
            Outcome::Done { ref legs, .. } => {
                for (leg, (time, told)) in read.call.legs.iter().zip(legs) {
                    let truth = try_leg(leg, *time).results;
                    report.require(Promise::Replay, truth == *told, || {
                        format!("account {} held {truth:?} for {read:?}", leg.account)
                    });
                }
            }
            Outcome::Aborted { time, leg, op, current } => {
                let truth = try_leg(&read.call.legs[leg], time).failure;
                report.require(Promise::Replay, truth == Some((op, current)), || {
                    format!("it fails at {truth:?}: {read:?}")
                });
            }
            Outcome::Refused | Outcome::Unknown => {}
        }
    }
}
