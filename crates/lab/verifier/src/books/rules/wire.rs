//! Calls as requests, and replies as what the record keeps. `None` is a malformed reply.

use super::record::{Call, Leg, Line, Op, Outcome, State, Sum};
use crate::api::{self, AccountState, op::Kind, refusal::Reason, reply};
use crate::books::{record::Token, wire::Spelling, wire::value};

const CURRENCIES: [&str; 2] = ["EUR", "JPY"];
const BALANCE: &[u8] = b"balance";

pub(super) fn payment_key(token: Token) -> Vec<u8> {
    format!("payment/{token:016x}").into()
}

impl Spelling {
    pub(in crate::books) fn ruled_place_of(&self, account: &[u8]) -> Option<usize> {
        self.ruled.iter().position(|it| it.as_bytes() == account)
    }

    pub(super) fn ruled_request(&self, call: &Call, deadline_unix_micros: u64) -> api::Request {
        let leg = |leg: &Leg| api::Leg {
            account: self.ruled[leg.account].clone().into(),
            ops: leg.ops.iter().map(|&it| api::Op { kind: Some(kind(it, call.token)) }).collect(),
            currency: leg.currency.map_or("", |it| CURRENCIES[it]).into(),
        };
        let transact =
            api::Transact { legs: call.legs.iter().map(leg).collect(), ..<_>::default() };
        let request =
            self.ruled_read(call.legs[0].account, Kind::Transact(transact), deadline_unix_micros);
        api::Request { request_id: self.id(call.token), ..request }
    }

    pub(super) fn ruled_read(
        &self,
        account: usize,
        kind: Kind,
        deadline_unix_micros: u64,
    ) -> api::Request {
        let (account, ops) =
            (self.ruled[account].clone().into(), vec![api::Op { kind: Some(kind) }]);
        api::Request { account, ops, deadline_unix_micros, ..<_>::default() }
    }

    pub(super) fn line(&self, change: &api::Change) -> Option<Line> {
        let token = Token::from_be_bytes(*change.request_id.first_chunk()?);
        let balance =
            change.keys.iter().find(|it| it.key == BALANCE).and_then(|it| it.value.as_ref());
        let legs = change.legs.iter().map(|it| Some((self.ruled_place_of(&it.account)?, it.delta)));
        Some(Line {
            time: change.time,
            token,
            balance: value(balance)?,
            first_account: self.ruled_place_of(&change.first_account)?,
            legs: legs.collect::<Option<_>>()?,
        })
    }
}

fn kind(op: Op, token: Token) -> Kind {
    let id = |token: Token| format!("{token:016x}").into_bytes();
    match op {
        Op::Open { currency, floor } => {
            Kind::OpenAccount(api::OpenAccount { currency: CURRENCIES[currency].into(), floor })
        }
        Op::SetState(state) => {
            let state = match state {
                State::Open => AccountState::Open,
                State::NoDebits => AccountState::NoDebits,
                State::Frozen => AccountState::Frozen,
            };
            Kind::SetRules(api::SetRules { state: state.into(), ..<_>::default() })
        }
        Op::SetFloor(floor) => {
            Kind::SetRules(api::SetRules { state: 0, floor, no_floor: floor.is_none() })
        }
        Op::Key => Kind::Put(api::Put { key: payment_key(token), value: Vec::new() }),
        Op::Add(delta) => Kind::Add(api::Add { key: BALANCE.into(), delta, floor: None }),
        Op::Hold { amount, lifetime } => {
            Kind::Hold(api::Hold { id: id(token), amount, lifetime_nanos: lifetime })
        }
        Op::Release { id: hold, amount, keep_rest } => {
            Kind::Release(api::Release { id: id(hold), amount, keep_rest })
        }
    }
}

pub(super) fn outcome(call: &Call, reply: &api::Reply) -> Option<Outcome> {
    match reply.outcome.as_ref()? {
        reply::Outcome::Done(_) => Some(Outcome::Done(reply.time)),
        reply::Outcome::Aborted(it) => {
            let (leg, op, reason) =
                (it.leg as usize, it.op as usize, it.reason().as_str_name().into());
            call.legs.get(leg)?.ops.get(op).map(|_| Outcome::Declined {
                time: reply.time,
                leg,
                op,
                reason,
            })
        }
        reply::Outcome::Refusal(it) => match it.reason() {
            Reason::Busy | Reason::Expired | Reason::NotLeader => Some(Outcome::Refused),
            Reason::OutcomeUnknown => Some(Outcome::Unknown),
            _ => None,
        },
    }
}

pub(super) fn sum(prefix: String, reply: &api::SumReply) -> Option<Sum> {
    let one = |it: &api::CurrencySum| {
        Some((
            CURRENCIES.iter().position(|code| *code == it.currency)?,
            (it.sum.parse().ok()?, it.accounts),
        ))
    };
    Some(Sum { time: reply.time, prefix, sums: reply.sums.iter().map(one).collect::<Option<_>>()? })
}
