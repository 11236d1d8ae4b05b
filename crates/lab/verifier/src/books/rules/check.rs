//! Replays the writes that ran on a model of the rules in `quillmark.proto`. No write may break one, and each decline must have one.

use super::record::{Call, Leg, Line, Op, Outcome, Ruled, State};
use crate::books::record::Token;
use crate::check::{Promise::*, Report};
use std::collections::BTreeMap;

#[derive(Clone, Default)]
struct Account {
    currency: Option<usize>,
    state: State,
    floor: Option<i64>,
    balance: Option<i64>,
    /// What is left of each hold, which is 0 once it has ended, and its expiry.
    holds: BTreeMap<Token, (i64, u64)>,
    /// The time of its last write.
    written: u64,
}

/// What is judged at one time, in this order.
enum Event<'a> {
    Write(&'a Call),
    Decline(&'a Call, &'a Leg, usize, &'a str),
    Sum(&'a str, &'a BTreeMap<usize, (i64, u64)>),
    Cut(&'a BTreeMap<usize, i64>),
}

impl Account {
    /// The names of all the rules that `op` would break at `time`. A hold may be released unless it had expired by `voted`.
    fn objections(&self, leg: &Leg, op: Op, (voted, time): (u64, u64)) -> Vec<&'static str> {
        let held: i64 = self.holds.values().filter(|it| it.1 > time).map(|it| it.0).sum();
        let moves = |delta: i64| {
            let available = self.balance.unwrap_or(0) - held + delta;
            vec![
                ("WRONG_CURRENCY", self.currency != leg.currency),
                ("FROZEN", self.state == State::Frozen),
                ("NO_DEBITS", delta < 0 && self.state == State::NoDebits),
                ("BELOW_FLOOR", delta < 0 && self.floor.is_some_and(|floor| available < floor)),
            ]
        };
        let rules = match op {
            Op::Add(delta) => moves(delta),
            Op::Hold { amount, .. } => moves(-amount),
            Op::Release { id, amount, .. } => match self.holds.get(&id) {
                None => vec![("NO_HOLD", true)],
                Some(&(left, expiry)) => vec![
                    ("HOLD_ENDED", left == 0),
                    ("HOLD_EXPIRED", expiry <= voted),
                    ("EXCEEDS_HOLD", amount > left),
                ],
            },
            Op::Open { .. } | Op::SetState(_) | Op::SetFloor(_) | Op::Key => Vec::new(),
        };
        rules.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }

    fn run(&mut self, op: Op, token: Token, time: u64) {
        match op {
            Op::Open { currency, floor } => (self.currency, self.floor) = (Some(currency), floor),
            Op::SetState(state) => self.state = state,
            Op::SetFloor(floor) => self.floor = floor,
            Op::Key => {}
            Op::Add(delta) => self.balance = Some(self.balance.unwrap_or(0) + delta),
            Op::Hold { amount, lifetime } => {
                _ = self.holds.insert(token, (amount, time + lifetime))
            }
            Op::Release { id, amount, keep_rest } => {
                self.holds
                    .entry(id)
                    .and_modify(|it| it.0 = if keep_rest { it.0 - amount } else { 0 });
            }
        }
    }
}

/// Adds its verdicts to `report`.
pub(in crate::books) fn check(ruled: &Ruled, report: &mut Report) {
    let is_closed = ruled.histories.len() == ruled.accounts.len();
    report.require(Service, is_closed, || "the accounts with rules could not be closed".into());
    if !is_closed {
        return;
    }
    let times = ruled.times();
    let mut events = Vec::new();
    for call in &ruled.calls {
        let ran = times.get(&call.token).copied();
        check_fate(call, ran, report);
        events.extend(ran.map(|time| ((time, 0, call.token), Event::Write(call))));
        for outcome in &call.outcomes {
            if let &Outcome::Declined { time, leg, op, ref reason } = outcome {
                events.push(((time, 1, 0), Event::Decline(call, &call.legs[leg], op, reason)));
            }
        }
    }
    events.extend(ruled.sums.iter().map(|it| ((it.time, 1, 0), Event::Sum(&it.prefix, &it.sums))));
    events.extend(ruled.cuts.iter().map(|(time, balances)| ((*time, 1, 0), Event::Cut(balances))));
    events.sort_by_key(|it| it.0);

    let mut accounts = vec![Account::default(); ruled.accounts.len()];
    let mut histories = vec![Vec::new(); accounts.len()];
    for ((time, ..), event) in events {
        match event {
            Event::Write(call) => write(call, time, (&mut accounts, &mut histories), report),
            Event::Decline(call, leg, op, reason) => {
                report.count(&format!("declined as {reason}"), 1);
                let mut account = accounts[leg.account].clone();
                leg.ops[..op].iter().for_each(|&it| account.run(it, call.token, time));
                let is_right = account.objections(leg, leg.ops[op], (time, time)).contains(&reason);
                report.require(Rules, is_right, || {
                    format!("no rule called for {reason} at {time}: {call:?}")
                });
            }
            Event::Sum(prefix, told) => {
                report.count("sums by currency", 1);
                let mut sums = BTreeMap::<_, (i64, u64)>::new();
                for (account, _) in
                    accounts.iter().zip(&ruled.accounts).filter(|it| it.1.0.starts_with(prefix))
                {
                    if let Some((currency, balance)) = account.currency.zip(account.balance) {
                        let sum = sums.entry(currency).or_default();
                        *sum = (sum.0 + balance, sum.1 + 1);
                    }
                }
                report.require(Conservation, *told == sums, || {
                    format!("`{prefix}` adds up to {told:?} at {time}, and not {sums:?}")
                });
            }
            Event::Cut(told) => {
                let truth = BTreeMap::from_iter(
                    accounts
                        .iter()
                        .enumerate()
                        .filter_map(|(place, it)| Some((place, it.balance?))),
                );
                report.require(Backups, *told == truth, || {
                    format!("the cut at {time} has the balances {told:?}, and not {truth:?}")
                });
            }
        }
    }
    for (account, (told, truth)) in ruled.histories.iter().zip(&histories).enumerate() {
        let place = told.iter().zip(truth).take_while(|(told, truth)| told == truth).count();
        report.require(History, told == truth, || {
            format!(
                "account {account} with rules has {:?}, and not {:?}",
                told.get(place),
                truth.get(place)
            )
        });
    }
    for &(token, found) in &ruled.lookups {
        let is_right = found.is_some() && found == times.get(&token).copied();
        report.require(History, is_right, || format!("payment {token} was looked up at {found:?}"));
    }
}

/// It `ran` at that time, if at all.
fn check_fate(call: &Call, ran: Option<u64>, report: &mut Report) {
    let is_kept =
        call.outcomes.iter().all(|it| !matches!(it, Outcome::Done(time) if ran != Some(*time)));
    report.require(Durable, is_kept, || format!("it ran at {ran:?}: {call:?}"));
    let is_declined = call.outcomes.iter().any(|it| matches!(it, Outcome::Declined { .. }));
    let may_run = !is_declined && call.outcomes.iter().any(|it| *it != Outcome::Refused);
    report.require(RefusalsHaveNoEffect, may_run || ran.is_none(), || {
        format!("it ran at {ran:?}: {call:?}")
    });
}

/// Runs a call on the model, and adds the lines that it must have made.
fn write(
    call: &Call,
    time: u64,
    (accounts, histories): (&mut [Account], &mut [Vec<Line>]),
    report: &mut Report,
) {
    report.count("writes to accounts with rules", 1);
    for (place, leg) in call.legs.iter().enumerate() {
        let account = &mut accounts[leg.account];
        for &op in &leg.ops {
            // A release is judged at its vote, of which it is known only that it followed the account's last write.
            let broken = account.objections(leg, op, (account.written, time));
            report.require(Rules, broken.is_empty(), || {
                format!("it ran at {time} despite {broken:?}: {call:?}")
            });
            report.count("captures and voids", matches!(op, Op::Release { .. }).into());
            account.run(op, call.token, time);
        }
        account.written = time;
        histories[leg.account].push(Line {
            time,
            token: call.token,
            balance: leg.delta().and(account.balance),
            first_account: call.legs[0].account,
            legs: call
                .legs
                .iter()
                .filter(|_| place == 0)
                .map(|it| (it.account, it.delta()))
                .collect(),
        });
    }
}

impl Ruled {
    /// That of each call that ran, by any of its lines.
    pub(in crate::books) fn times(&self) -> BTreeMap<Token, u64> {
        self.histories.iter().flatten().map(|it| (it.token, it.time)).collect()
    }
}
