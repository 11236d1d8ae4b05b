//! Rule 4: statements show exactly the writes of the replay, with its values.

use super::{
    Order,
    replay::{Replay, Version},
};
use bytes::Bytes;
use quillmark_proto::{
    Change, ChangedLeg, Done, Entry, KeyChange, Leg, Op, Statement, StatementResult, op::Kind,
};
use std::collections::BTreeMap;

impl Replay<'_> {
    pub(super) fn check_statement(
        &self,
        account: &Bytes,
        asked: &Statement,
        told: &Done,
        time: u64,
    ) {
        let told = told.results[0].statement.as_deref().expect("a statement has its result");
        let &StatementResult { after, through, ref changes, more, .. } = told;
        let is_as_asked = |asked, told| asked == 0 || asked == told;
        assert!(
            is_as_asked(asked.after, after)
                && is_as_asked(asked.through, through)
                && after <= through
                && through == time,
            "a statement of {account:?} has another span than was asked for: {asked:?}, {told:?}"
        );
        let first_payment = self.versions(account).iter().find(|it| it.order.is_transact());
        assert!(
            asked.after != 0
                || after <= self.expired.0
                || first_payment.is_none_or(|it| after < it.time),
            "{account:?} has lost a change since its first payment"
        );
        let is_lost = |it: &Version<'_>| it.time == after && after <= self.expired.1;
        assert!(
            after == asked.after || self.versions(account).iter().any(is_lost),
            "{account:?} answers only after {after}, when it has lost no change"
        );
        let within =
            self.versions(account).iter().filter(|it| after < it.time && it.time <= through);
        let mut due: Vec<_> = within.filter(|_| asked.limit > 0).collect();
        due.retain(|it| !asked.of_key || it.written.iter().any(|it| it.0 == asked.keys[0]));
        if asked.reverse {
            due.reverse();
        }
        let page: Vec<_> = due.iter().take(changes.len()).map(|it| change(account, it)).collect();
        assert!(*changes == page, "a statement has the changes {changes:?}, not {page:?}");
        let time_at = |place: usize| due.get(place).map(|it| it.time);
        let last = changes.last().map(|it| it.time);
        assert!(
            more == (changes.len() < due.len())
                && (!more || last.is_some() && last != time_at(changes.len()))
                && (changes.len() <= asked.limit as usize
                    || last == time_at(asked.limit as usize - 1)),
            "a statement of {account:?} ends in the wrong place: {asked:?}, {told:?}"
        );
        let keys = self.as_of(account, through);
        let entry = |key: &Bytes| Some(Entry { key: key.clone(), value: keys.get(key)?.clone() });
        let values: Vec<_> = asked.keys.iter().filter_map(entry).collect();
        assert!(
            told.values == values,
            "a statement of {account:?} at {through} has the values {:?}, not {values:?}",
            told.values
        );
    }

    /// One that leaves its time to the node covers every write that was answered before it was sent.
    pub(super) fn check_freshness(&self, order: &Order, asked: &Statement, time: u64) {
        let mut later =
            self.versions(&order.request.account).iter().rev().take_while(|it| it.time > time);
        let precedes = |it: &Version<'_>| {
            it.order.answer.as_ref().is_some_and(|(at, _)| Some(*at) < order.first_sent)
        };
        assert!(
            asked.through != 0 || !later.any(precedes),
            "a statement lacks a write that had been answered"
        );
    }
}

pub(super) fn change(
    account: &Bytes,
    &Version { time, order, ref written, ref keys }: &Version<'_>,
) -> Change {
    let mut deltas = BTreeMap::new();
    for (key, delta) in written {
        deltas.entry(key).or_insert_with(Vec::new).push(*delta);
    }
    let of_key = |(key, deltas): (&Bytes, Vec<Option<i64>>)| KeyChange {
        key: key.clone(),
        value: keys.get(key).cloned(),
        delta: deltas[0].filter(|_| deltas.len() == 1),
        delta_sum: (deltas.iter().map(|it| it.map(i128::from)).sum::<Option<i128>>())
            .and_then(|sum| sum.try_into().ok())
            .filter(|_| deltas.len() > 1),
    };
    let first = Some(&order.legs[0].account).filter(|_| order.is_transact());
    let listed = order.legs.iter().filter(|leg| leg.writes() && first == Some(account));
    Change {
        first_account: first.cloned().unwrap_or_default(),
        caller: order.request.clone().take_caller(),
        legs: listed.map(changed_leg).collect(),
        account: account.clone(),
        time,
        request_id: order.request.request_id.clone(),
        accounts: order.legs.iter().filter(|leg| leg.writes()).count() as u32,
        memo: if let Kind::Transact(it) = order.kind() { it.memo.clone() } else { Bytes::new() },
        keys: deltas.into_iter().map(of_key).collect(),
    }
}

fn changed_leg(Leg { account, ops, currency }: &Leg) -> ChangedLeg {
    let delta = |op: &Op| {
        if let Some(Kind::Add(it)) = &op.kind { Some(i128::from(it.delta)) } else { None }
    };
    let writes = ops.iter().filter(|op| op.writes() && op.key().is_some_and(|it| it == "balance"));
    let sum = writes.map(delta).reduce(|sum, next| Some(sum? + next?)).flatten();
    ChangedLeg {
        account: account.clone(),
        currency: currency.clone(),
        delta: sum.and_then(|it| it.try_into().ok()),
    }
}
