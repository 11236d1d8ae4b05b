//! Calls as requests, and replies as what the record keeps. `None` is a malformed reply.

use super::record::{
    Books, Call, Change, Key, Leg, MONEY, Op, Outcome, Page, Question, Token, Value,
};
use crate::api::{self, aborted, op::Kind, refusal::Reason, reply};

/// How one record spells its accounts, keys and ids.
#[derive(Clone)]
pub(super) struct Spelling {
    pub(super) run: u64,
    pub(super) accounts: Vec<String>,
    /// Those with rules.
    pub(super) ruled: Vec<String>,
}

impl Spelling {
    pub(super) fn place_of(&self, account: &[u8]) -> Option<usize> {
        self.accounts.iter().position(|it| it.as_bytes() == account)
    }

    pub(super) fn key(&self, key: Key) -> String {
        match key {
            Key::Balance => "balance".into(),
            Key::Funds => format!("funds-{:x}", self.run),
            Key::Halted => "halted".into(),
            Key::Paid(token) => format!("paid/{token:016x}"),
        }
    }

    pub(super) fn read_key(&self, name: &[u8]) -> Option<Key> {
        let token = str::from_utf8(name).ok()?.strip_prefix("paid/");
        let paid = token.and_then(|it| Token::from_str_radix(it, 16).ok()).map(Key::Paid);
        let mut keys = paid.into_iter().chain([Key::Balance, Key::Funds, Key::Halted]);
        keys.find(|&key| self.key(key).as_bytes() == name)
    }

    pub(super) fn id(&self, token: Token) -> Vec<u8> {
        [token.to_be_bytes(), self.run.to_be_bytes()].concat()
    }

    pub(super) fn request(&self, call: &Call) -> api::Request {
        let mut legs: Vec<_> = call.legs.iter().map(|leg| self.leg(leg)).collect();
        let account = legs[0].account.clone();
        let (request_id, memo) =
            if call.writes() { (self.id(call.token), memo(call.token)) } else { <_>::default() };
        let ops = match call.is_transact {
            true => vec![api::Op {
                kind: Some(Kind::Transact(api::Transact { legs, memo, ..<_>::default() })),
            }],
            false => legs.remove(0).ops,
        };
        let deadline_unix_micros = call.deadline;
        api::Request { account, ops, request_id, deadline_unix_micros, ..<_>::default() }
    }

    fn leg(&self, leg: &Leg) -> api::Leg {
        let op = |&(key, op): &(Key, Op)| {
            let key = self.key(key).into_bytes();
            let text = |number: i64| number.to_string().into_bytes();
            let kind = match op {
                Op::Get => Kind::Get(api::Get { key }),
                Op::Scan => {
                    let end = [&key[..], &[0]].concat();
                    Kind::Scan(api::Scan { start: key, end, ..<_>::default() })
                }
                Op::Expect(value) => Kind::Expect(api::Expect { key, value: value.map(text) }),
                Op::Set(Some(value)) => Kind::Put(api::Put { key, value: text(value) }),
                Op::Set(None) => Kind::Delete(api::Delete { key }),
                Op::Add { delta, floor } => Kind::Add(api::Add { key, delta, floor }),
            };
            api::Op { kind: Some(kind) }
        };
        let account = self.accounts[leg.account].clone().into();
        api::Leg { account, ops: leg.ops.iter().map(op).collect(), ..<_>::default() }
    }

    pub(super) fn outcome(&self, call: &Call, reply: &api::Reply) -> Option<Outcome> {
        let time = reply.time;
        match reply.outcome.as_ref()? {
            reply::Outcome::Refusal(refusal) => match refusal.reason() {
                Reason::Busy | Reason::Expired | Reason::NotLeader => Some(Outcome::Refused),
                Reason::OutcomeUnknown if call.writes() => Some(Outcome::Unknown),
                _ => None,
            },
            _ if call.is_transact && reply.version != 0 => None,
            reply::Outcome::Aborted(aborted) => {
                let (leg, op) = (aborted.leg as usize, aborted.op as usize);
                let fits = matches!(
                    (call.legs.get(leg)?.ops.get(op)?.1, aborted.reason()),
                    (Op::Expect(_), aborted::Reason::Mismatch)
                        | (Op::Add { .. }, aborted::Reason::BelowFloor)
                );
                let current = value(aborted.current.as_ref())?;
                fits.then_some(Outcome::Aborted { time, leg, op, current })
            }
            reply::Outcome::Done(api::Done { results }) => {
                let legs = match &results[..] {
                    _ if !call.is_transact => vec![(time, self.values(&call.legs[0], results)?)],
                    [result] if call.writes() => (*result == <_>::default()).then(Vec::new)?,
                    [api::OpResult { legs, .. }] if legs.len() == call.legs.len() => {
                        legs.iter().map(|it| it.time).max().filter(|&latest| latest == time)?;
                        (call.legs.iter().zip(legs))
                            .map(|(leg, it)| Some((it.time, self.values(leg, &it.results)?)))
                            .collect::<Option<_>>()?
                    }
                    _ => return None,
                };
                Some(Outcome::Done { time, legs })
            }
        }
    }

    fn values(&self, leg: &Leg, results: &[api::OpResult]) -> Option<Vec<Value>> {
        let read = |(&(key, op), result): (&(Key, Op), &api::OpResult)| match &result.entries[..] {
            [] => value(result.value.as_ref()),
            [entry] if op == Op::Scan && entry.key == self.key(key).as_bytes() => {
                value(Some(&entry.value))
            }
            _ => None,
        };
        (leg.ops.len() == results.len()).then(|| leg.ops.iter().zip(results).map(read).collect())?
    }

    pub(super) fn statement(&self, asked: Question, deadline_unix_micros: u64) -> api::Request {
        let Question { account, after, through, limit, reverse } = asked;
        let keys = MONEY.map(|key| self.key(key).into()).into();
        let kind = Some(Kind::Statement(api::Statement {
            after,
            through,
            limit,
            reverse,
            keys,
            ..<_>::default()
        }));
        let (account, ops) = (self.accounts[account].clone().into(), vec![api::Op { kind }]);
        api::Request { account, ops, deadline_unix_micros, ..<_>::default() }
    }

    pub(super) fn page(&self, asked: Question, sent: u64, reply: &api::Reply) -> Option<Page> {
        let reply::Outcome::Done(done) = reply.outcome.as_ref()? else { return None };
        let result = done.results.first()?.statement.as_ref()?;
        let &api::StatementResult { after, through, more, .. } = result;
        let changes = result.changes.iter().map(|it| self.change(asked.account, it));
        let (changes, mut values) = (changes.collect::<Option<_>>()?, [None; 2]);
        for entry in &result.values {
            let key = self.read_key(&entry.key)?;
            values[MONEY.iter().position(|&it| it == key)?] = value(Some(&entry.value))?;
        }
        (reply.time == through && reply.version == 0).then_some(Page {
            asked,
            sent,
            after,
            through,
            changes,
            more,
            values,
        })
    }

    pub(super) fn change(&self, account: usize, it: &api::Change) -> Option<Change> {
        let token = Token::from_be_bytes(*it.request_id.first_chunk()?);
        let key = |it: &api::KeyChange| {
            Some((self.read_key(&it.key)?, value(it.value.as_ref())?, it.delta))
        };
        let (keys, has_memo) =
            (it.keys.iter().map(key).collect::<Option<_>>()?, !it.memo.is_empty());
        let is_ours = it.account == self.accounts[account].as_bytes()
            && it.request_id == self.id(token)
            && (!has_memo || it.memo == memo(token));
        is_ours.then_some(Change { time: it.time, token, accounts: it.accounts, has_memo, keys })
    }
}

/// One in 64 is as long as a memo may be.
fn memo(token: Token) -> Vec<u8> {
    token.to_be_bytes().repeat(if token.is_multiple_of(64) { 128 } else { 1 })
}

pub(super) fn value(text: Option<&Vec<u8>>) -> Option<Value> {
    text.map_or(Some(None), |text| str::from_utf8(text).ok()?.parse().ok().map(Some))
}

impl Books {
    pub(super) fn spelling(&self) -> Spelling {
        let [accounts, ruled] = [&self.accounts, &self.ruled.accounts]
            .map(|all| all.iter().map(|it| it.0.clone()).collect());
        Spelling { run: self.run, accounts, ruled }
    }
}
