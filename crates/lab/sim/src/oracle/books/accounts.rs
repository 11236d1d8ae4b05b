//! What operations make of an account, worked out without the ledger.

use super::rules::Declined;
use bytes::Bytes;
use quillmark_proto::{Aborted, Entry, Leg, Op, OpResult, Scan, aborted::Reason, op::Kind};
use std::collections::BTreeMap;

pub(super) type Keys = BTreeMap<Bytes, Bytes>;

/// Each key that was written, in order, with its delta if that was by adding.
pub(super) type Written = Vec<(Bytes, Option<i64>)>;

/// One leg, as it runs.
pub(super) struct Run<'a> {
    pub(super) keys: &'a mut Keys,
    pub(super) currency: &'a str,
    pub(super) time: u64,
    /// When its group judged it.
    pub(super) vote: u64,
    written: Written,
}

/// Runs a leg at a `time`. It leaves `keys` half changed if it fails.
pub(super) fn run(
    leg: &Leg,
    (vote, time): (u64, u64),
    keys: &mut Keys,
) -> Result<(Vec<OpResult>, Written), Aborted> {
    let mut run = Run { keys, currency: &leg.currency, time, vote, written: Vec::new() };
    let result_of = |(op, it)| {
        let fail =
            |(reason, current): Declined| Aborted { reason: reason.into(), op, current, leg: 0 };
        run.one(it).map_err(fail)
    };
    let results = (0..).zip(&leg.ops).map(result_of).collect::<Result<_, _>>()?;
    let sweeps =
        |op: &Op| matches!(op.kind, Some(Kind::SetRules(_) | Kind::Hold(_) | Kind::Release(_)));
    if leg.ops.iter().any(sweeps) {
        run.sweep();
    }
    Ok((results, run.written))
}

impl Run<'_> {
    fn one(&mut self, op: &Op) -> Result<OpResult, Declined> {
        let kind = op.kind.as_ref().expect("it is valid");
        if op.writes() && op.key().is_some_and(|key| key == "balance") {
            self.check_balance(if let Kind::Add(add) = kind { Some(add.delta) } else { None })?;
        }
        let current = op.key().and_then(|key| self.keys.get(key)).cloned();
        let (fail, mut result) = (|reason| (reason, current.clone()), OpResult::default());
        match kind {
            Kind::Get(_) => result.value = current,
            Kind::Put(put) => self.write(put.key.clone(), Some(put.value.clone()), None),
            Kind::Delete(delete) => self.write(delete.key.clone(), None, None),
            Kind::Expect(expect) if expect.value == current => {}
            Kind::Expect(_) => return Err(fail(Reason::Mismatch)),
            Kind::Add(add) => {
                let before = number(current.as_ref()).ok_or_else(|| fail(Reason::NotANumber))?;
                let sum = before.checked_add(add.delta).ok_or_else(|| fail(Reason::Overflow))?;
                if add.floor.is_some_and(|floor| sum < floor) {
                    return Err(fail(Reason::BelowFloor));
                }
                result.value = Some(sum.to_string().into());
                self.write(add.key.clone(), result.value.clone(), Some(add.delta));
            }
            Kind::Scan(it) => result = scan(it, self.keys),
            Kind::OpenAccount(asked) => self.open(asked)?,
            Kind::SetRules(asked) => self.set_rules(asked)?,
            Kind::Hold(asked) => self.hold(asked)?,
            Kind::Release(asked) => self.release(asked)?,
            Kind::GetAccount(asked) => {
                self.time = self.time.max(asked.time);
                result.account = Some(self.summary()?.into());
            }
            other => panic!("{other:?} is in a leg"),
        }
        Ok(result)
    }

    pub(super) fn write(&mut self, key: Bytes, value: Option<Bytes>, delta: Option<i64>) {
        self.keys.remove(&key);
        self.keys.extend(value.map(|it| (key.clone(), it)));
        self.written.push((key, delta));
    }
}

pub(super) fn number(text: Option<&Bytes>) -> Option<i64> {
    text.map_or(Some(0), |text| str::from_utf8(text).ok()?.parse().ok())
}

pub(super) fn is_in_range(key: &[u8], scan: &Scan) -> bool {
    *key >= scan.start && (scan.end.is_empty() || *key < scan.end)
}

fn scan(scan: &Scan, keys: &Keys) -> OpResult {
    let within = keys.iter().filter(|(key, _)| is_in_range(key, scan));
    let mut entries: Vec<_> =
        within.map(|(key, it)| Entry { key: key.clone(), value: it.clone() }).collect();
    if scan.reverse {
        entries.reverse();
    }
    let limit = if scan.limit == 0 { 100 } else { scan.limit as usize };
    let more = entries.len() > limit;
    entries.truncate(limit);
    OpResult { entries, more, ..OpResult::default() }
}
