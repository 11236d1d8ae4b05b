//! Shorthand for building and reading requests.

use crate::{Add, Delete, Expect, Get, Leg, Op, Put, Request, Scan, Transact, op::Kind};
use bytes::Bytes;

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

    /// Whether `account` is its own, or that of one of its legs.
    pub fn names(&self, account: &[u8]) -> bool {
        match &self.ops[..] {
            [Op { kind: Some(Kind::Transact(it)) }] => {
                it.legs.iter().any(|leg| leg.account == account)
            }
            _ => self.account == account,
        }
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
        Leg { account: account.into(), ops: ops.into() }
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

impl Op {
    /// Whether it could change its group.
    pub fn writes(&self) -> bool {
        match &self.kind {
            Some(Kind::Put(_) | Kind::Delete(_) | Kind::Add(_) | Kind::Load(_)) => true,
            Some(Kind::Transact(transact)) => transact.legs.iter().any(Leg::writes),
            Some(Kind::Step(step)) => step.first() != Some(&step_class::READS),
            _ => false,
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
            _ => false,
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

    /// Runs `legs` together or not at all. It must be its request's only operation.
    pub fn transact(legs: impl Into<Vec<Leg>>, memo: impl Into<Bytes>) -> Op {
        Kind::Transact(Transact { legs: legs.into(), memo: memo.into() }).into()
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
