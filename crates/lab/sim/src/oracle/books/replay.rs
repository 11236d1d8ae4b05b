//! Rule 1: all writes, run one at a time in the order of their times, explain every answer.

use super::{
    MONEY, Order, Votes,
    accounts::{Keys, Written, number, run},
};
use crate::Counts;
use bytes::Bytes;
use quillmark_proto::{
    Aborted, Done, LegResult, Op, OpResult, Reply, Statement, op::Kind, reply::Outcome,
};
use std::collections::BTreeMap;

pub(super) struct Replay<'a> {
    pub(super) orders: &'a [Order],
    /// As in the books.
    pub(super) expired: (u64, u64),
    /// Each account's, in order.
    versions: BTreeMap<&'a Bytes, Vec<Version<'a>>>,
}

/// An account after a write that changed it.
pub(super) struct Version<'a> {
    pub(super) time: u64,
    pub(super) order: &'a Order,
    pub(super) written: Written,
    pub(super) keys: Keys,
}

impl<'a> Replay<'a> {
    pub(super) fn of(
        orders: &'a [Order],
        writes: &BTreeMap<usize, u64>,
        votes: &Votes,
        expired: (u64, u64),
    ) -> Replay<'a> {
        let mut writes: Vec<_> = writes.iter().map(|(&number, &time)| (time, number)).collect();
        writes.sort_by_key(|&(time, number)| (time, &orders[number].request.request_id));
        let mut replay = Replay { orders, expired, versions: BTreeMap::new() };
        for (time, number) in writes {
            let order = &orders[number];
            for leg in &order.legs {
                let mut keys = replay.as_of(&leg.account, u64::MAX);
                let own = |vote| (number, leg.account.clone(), vote);
                let vote = votes.range(own(0)..=own(time)).next_back().map_or(time, |it| it.2);
                let (results, written) = run(leg, (vote, time), &mut keys).unwrap_or_else(|it| {
                    panic!("request {number} ran, and fails in the replay: {it:?}")
                });
                let results = if order.is_transact() { vec![OpResult::default()] } else { results };
                let due = Outcome::Done(Done { results });
                assert!(
                    order.outcome().is_none_or(|it| *it.0 == due),
                    "write {number} should have got {due:?}"
                );
                let version = leg.writes().then_some(Version { time, order, written, keys });
                replay.versions.entry(&leg.account).or_default().extend(version);
            }
        }
        replay
    }

    pub(super) fn versions(&self, account: &Bytes) -> &[Version<'a>] {
        self.versions.get(account).map_or(&[], Vec::as_slice)
    }

    pub(super) fn as_of(&self, account: &Bytes, time: u64) -> Keys {
        let versions = self.versions(account);
        let earlier = &versions[..versions.partition_point(|it| it.time <= time)];
        earlier.last().map(|it| it.keys.clone()).unwrap_or_default()
    }

    pub(super) fn check_reads(&self, counts: &mut Counts) {
        for (number, order) in self.orders.iter().enumerate() {
            let Some((outcome, time)) = order.outcome() else {
                counts.note("payments: never answered");
                continue;
            };
            let run_at = |place: usize, time| {
                let leg = &order.legs[place];
                run(leg, (time, time), &mut self.as_of(&leg.account, time)).map(|it| it.0)
            };
            let (name, due) = match (outcome, order.kind()) {
                (Outcome::Aborted(told), _) => {
                    let failure = run_at(told.leg as usize, time)
                        .map_err(|it| Aborted { leg: told.leg, ..it });
                    counts.add(
                        "payments: overflows",
                        (told.reason().as_str_name() == "OVERFLOW").into(),
                    );
                    if order.legs.iter().any(|leg| !leg.currency.is_empty()) {
                        counts.note(told.reason().as_str_name());
                    }
                    ("payments: conditions failed", failure)
                }
                _ if order.request.writes() => {
                    counts.note("payments: writes done");
                    let ops = order.legs.iter().flat_map(|leg| &leg.ops);
                    let is_capture =
                        |op: &&Op| matches!(&op.kind, Some(Kind::Release(it)) if it.amount > 0);
                    counts.add("rules: captures", ops.filter(is_capture).count() as u64);
                    continue;
                }
                (Outcome::Done(done), Kind::Statement(statement)) => {
                    self.check_statement(&order.request.account, statement, done, time);
                    self.check_freshness(order, statement, time);
                    counts.note("payments: statements");
                    continue;
                }
                (Outcome::Done(done), Kind::Transact(_)) => {
                    let times = || done.results[0].legs.iter().map(|leg| leg.time);
                    assert!(
                        times().max() == Some(time) && times().count() == order.legs.len(),
                        "read {number} has wrong times"
                    );
                    let leg = |(place, time)| LegResult {
                        results: run_at(place, time).unwrap_or_default(),
                        time,
                    };
                    let legs = times().enumerate().map(leg).collect();
                    (
                        "payments: reads of several accounts",
                        Ok(vec![OpResult { legs, ..OpResult::default() }]),
                    )
                }
                _ => ("payments: plain reads", run_at(0, time)),
            };
            let due = due.map_or_else(Outcome::Aborted, |results| Outcome::Done(Done { results }));
            assert!(
                *outcome == due,
                "request {number} got a wrong answer: {outcome:?}, not {due:?}"
            );
            counts.note(name);
        }
    }

    /// Checks what an account holds in the end, and its whole history. Returns its money.
    pub(super) fn check_account(&self, account: &Bytes, ask: impl Fn(Op) -> Reply) -> i64 {
        let done = |reply: Reply| match reply.outcome {
            Some(Outcome::Done(done)) => (done, reply.time),
            other => panic!("{account:?} cannot be read in the end: {other:?}"),
        };
        let entries = done(ask(Op::scan("", "", u32::MAX))).0.results.remove(0).entries;
        let found: Keys = entries.into_iter().map(|it| (it.key, it.value)).collect();
        let due = self.as_of(account, u64::MAX);
        assert!(found == due, "{account:?} ends with {found:?}, not {due:?}");
        let statement = Statement { limit: 1_000, ..Statement::default() };

        let (history, time) = done(ask(Kind::Statement(statement.clone()).into()));
        self.check_statement(account, &statement, &history, time);

        MONEY.iter().filter_map(|key| number(found.get(key.as_bytes()))).sum()
    }
}
