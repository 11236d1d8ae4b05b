//! Shorthand for building and reading requests.

use crate::{
    Add, Delete, Expect, Get, Hold, Leg, Op, OpenAccount, Put, Release, Request, Scan, SetRules,
    Transact, op::Kind,
};
use bytes::Bytes;
use std::time::Duration;

/// The first byte of a step, which is all that those who only carry it need to know.
pub mod step_class {
    /// It changes nothing.
    pub const READS: u8 = 0;
    /// It begins work, which takes room.
    pub const BEGINS: u8 = 1;
    /// It helps to end work, so a full disk does not stop it.
    pub const ENDS: u8 = 2;
    /// It begins work too, for a transaction whose home is another group.
    pub const JOINS: u8 = 3;
}

impl Request {
    /// Whether any operation could change its group.
    pub fn writes(&self) -> bool {
        self.ops.iter().any(Op::writes)
    }

    /// Its own account, and then those of its legs.
    pub fn accounts(&self) -> impl Iterator<Item = &[u8]> {
        let legs = self.ops.iter().flat_map(|op| match &op.kind {
            Some(Kind::Transact(it)) => &it.legs[..],
            _ => &[],
        });
        std::iter::once(&self.account[..]).chain(legs.map(|leg| &leg.account[..]))
    }

    /// Whether `account` is its own, or that of one of its legs.
    pub fn names(&self, account: &[u8]) -> bool {
        match &self.ops[..] {
            [Op { kind: Some(Kind::Transact(it)) }] => {
                it.legs.iter().any(|leg| leg.account == account)
            }
            _ => self.account == account,
        }
    }

    /// Takes out whatever it says of its caller.
    pub fn take_caller(&mut self) -> String {
        let own = std::mem::take(&mut self.caller);
        match &mut self.ops[..] {
            [Op { kind: Some(Kind::Transact(it)) }] => std::mem::take(&mut it.caller),
            _ => own,
        }
    }

    /// Names its caller for history. A transaction carries that itself, since its steps keep no request.
    pub fn set_caller(&mut self, caller: String) {
        match &mut self.ops[..] {
            [Op { kind: Some(Kind::Transact(it)) }] => it.caller = caller,
            _ => self.caller = caller,
        }
    }

    /// Whether it opens an account, or changes the rules of one.
    pub fn sets_rules(&self) -> bool {
        let [Op { kind: Some(Kind::Transact(it)) }] = &self.ops[..] else { return false };
        let mut ops = it.legs.iter().flat_map(|leg| &leg.ops);
        ops.any(|op| matches!(op.kind, Some(Kind::OpenAccount(_) | Kind::SetRules(_))))
    }

    /// Whether any operation could make its group larger.
    pub fn adds_data(&self) -> bool {
        self.ops.iter().any(Op::adds_data)
    }

    /// Whether it is a step that frees what a transaction holds.
    pub fn ends_work(&self) -> bool {
        self.step_class() == Some(step_class::ENDS)
    }

    /// Whether it is a step that writes only because some other step has begun a transaction.
    pub fn follows_work(&self) -> bool {
        matches!(self.step_class(), Some(step_class::JOINS | step_class::ENDS))
    }

    fn step_class(&self) -> Option<u8> {
        let Kind::Step(step) = self.ops.first()?.kind.as_ref()? else { return None };
        step.first().copied()
    }
}

impl Leg {
    /// Operations on one account.
    pub fn new(account: impl Into<Bytes>, ops: impl Into<Vec<Op>>) -> Leg {
        Leg { account: account.into(), ops: ops.into(), currency: String::new() }
    }

    /// The same for an account with rules, which must have this currency.
    pub fn in_currency(self, currency: impl Into<String>) -> Leg {
        Leg { currency: currency.into(), ..self }
    }

    /// Whether any operation could change the account.
    pub fn writes(&self) -> bool {
        self.ops.iter().any(Op::writes)
    }
}

impl From<Kind> for Op {
    fn from(kind: Kind) -> Self {
        Op { kind: Some(kind) }
    }
}

impl From<SetRules> for Op {
    fn from(change: SetRules) -> Self {
        Kind::SetRules(change).into()
    }
}

impl Op {
    /// Whether it changes an account's rules or holds.
    pub fn changes_rules_or_holds(&self) -> bool {
        use Kind::*;
        matches!(self.kind, Some(OpenAccount(_) | SetRules(_) | Hold(_) | Release(_)))
    }

    /// Whether it could change its group.
    pub fn writes(&self) -> bool {
        match &self.kind {
            Some(Kind::Put(_) | Kind::Delete(_) | Kind::Add(_) | Kind::Load(_)) => true,
            Some(Kind::Transact(transact)) => transact.legs.iter().any(Leg::writes),
            Some(Kind::Step(step)) => step.first() != Some(&step_class::READS),
            _ => self.changes_rules_or_holds(),
        }
    }

    /// Whether it could make its group larger.
    pub fn adds_data(&self) -> bool {
        match &self.kind {
            Some(Kind::Put(_) | Kind::Add(_) | Kind::Load(_)) => true,
            Some(Kind::Transact(it)) => it.legs.iter().flat_map(|leg| &leg.ops).any(Op::adds_data),
            Some(Kind::Step(step)) => {
                matches!(step[..], [step_class::BEGINS | step_class::JOINS, ..])
            }
            _ => self.changes_rules_or_holds(),
        }
    }

    /// The one key that it names, unless it is of a kind that has none.
    pub fn key(&self) -> Option<&Bytes> {
        match self.kind.as_ref()? {
            Kind::Get(Get { key })
            | Kind::Put(Put { key, .. })
            | Kind::Delete(Delete { key })
            | Kind::Add(Add { key, .. })
            | Kind::Expect(Expect { key, .. }) => Some(key),
            _ => None,
        }
    }

    /// Reads `key`.
    pub fn get(key: impl Into<Bytes>) -> Op {
        Kind::Get(Get { key: key.into() }).into()
    }

    /// Sets `key` to `value`.
    pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Op {
        Kind::Put(Put { key: key.into(), value: value.into() }).into()
    }

    /// Removes `key`.
    pub fn delete(key: impl Into<Bytes>) -> Op {
        Kind::Delete(Delete { key: key.into() }).into()
    }

    /// Adds `delta` to the number at `key`, aborting if the sum would be below `floor`.
    pub fn add(key: impl Into<Bytes>, delta: i64, floor: Option<i64>) -> Op {
        Kind::Add(Add { key: key.into(), delta, floor }).into()
    }

    /// Aborts unless `key` holds `value`.
    pub fn expect(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Op {
        Kind::Expect(Expect { key: key.into(), value: Some(value.into()) }).into()
    }

    /// Aborts unless `key` is missing.
    pub fn expect_missing(key: impl Into<Bytes>) -> Op {
        Kind::Expect(Expect { key: key.into(), value: None }).into()
    }

    /// Gives an account rules. It runs only in a leg, as do the next two.
    pub fn open_account(currency: impl Into<String>, floor: Option<i64>) -> Op {
        Kind::OpenAccount(OpenAccount { currency: currency.into(), floor }).into()
    }

    /// Reserves `amount` of the balance for a `lifetime`.
    pub fn hold(id: impl Into<Bytes>, amount: i64, lifetime: Duration) -> Op {
        let lifetime_nanos = lifetime.as_nanos().try_into().unwrap_or(u64::MAX);
        Kind::Hold(Hold { id: id.into(), amount, lifetime_nanos }).into()
    }

    /// Frees `amount` of a hold for a debit that follows, or with 0 voids it.
    pub fn release(id: impl Into<Bytes>, amount: i64, keep_rest: bool) -> Op {
        Kind::Release(Release { id: id.into(), amount, keep_rest }).into()
    }

    /// Runs `legs` together or not at all. It must be its request's only operation.
    pub fn transact(legs: impl Into<Vec<Leg>>, memo: impl Into<Bytes>) -> Op {
        Kind::Transact(Transact { legs: legs.into(), memo: memo.into(), caller: String::new() })
            .into()
    }

    /// Reads up to `limit` keys in `[start, end)`. An empty `end` means no bound.
    pub fn scan(start: impl Into<Bytes>, end: impl Into<Bytes>, limit: u32) -> Op {
        Kind::Scan(Scan { start: start.into(), end: end.into(), limit, reverse: false }).into()
    }

    /// Like [`Op::scan`], but descending from the last key in the range.
    pub fn scan_reverse(start: impl Into<Bytes>, end: impl Into<Bytes>, limit: u32) -> Op {
        Kind::Scan(Scan { start: start.into(), end: end.into(), limit, reverse: true }).into()
    }
}
